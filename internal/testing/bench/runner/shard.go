package runner

import (
	"context"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/encoder"
	"tuvalo.example/spectator/internal/testing/bench/fault"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const (
	// workerLead is how long before run time 0 the workers start.
	workerLead       = 1500 * time.Millisecond
	sampleInterval   = time.Second
	progressInterval = 5 * sampleInterval
)

// shardRun is one host's part of a run.
type shardRun struct {
	scenario  *scenario.Scenario
	layout    *Layout
	options   Options
	directory string

	// The following are constant once the run time starts.
	addresses   map[string]netip.Addr // by host name
	clock       runclock.Clock
	clockServer *runclock.Server // nil in a local run
	cores       corePlan
	cluster     *localcluster.Cluster
	access      clusterAccess
	nodes       []monitor.Node   // those on this host
	matches     []scenario.Match // those on this host
	log         *encoder.Log
	encoders    []*encoderWorker
	audience    []worker
	replayers   []worker
	uplinks     []*kernellink.Line
	cleanups    []func()

	// mutex guards shard.InvalidReasons and options.Progress. Each other field of
	// shard is written by one goroutine.
	mutex sync.Mutex
	shard report.Shard
}

func (r *shardRun) addCleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

func (r *shardRun) logf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.options.Progress, "%6.1fs  %s\n", r.clock.Now().Seconds(), fmt.Sprintf(format, arguments...))
}

// invalidateOnError records a failure of the harness itself, if err is not nil.
func (r *shardRun) invalidateOnError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil && !slices.Contains(r.shard.InvalidReasons, err.Error()) {
		r.shard.InvalidReasons = append(r.shard.InvalidReasons, err.Error())
	}
}

func (r *shardRun) execute(ctx context.Context) (*report.Shard, error) {
	defer func() {
		for _, cleanup := range slices.Backward(r.cleanups) {
			cleanup()
		}
	}()
	r.initializeShard()
	r.addCleanup(func() { r.invalidateOnError(kernellink.CloseAll(r.uplinks)) })
	if err := r.startProcesses(ctx); err != nil {
		return nil, err
	}
	if err := r.observeRun(ctx); err != nil {
		return nil, err
	}
	r.summarizeMatches()
	return &r.shard, nil
}

func (r *shardRun) initializeShard() {
	networkKind := networkHost
	if r.layout == nil {
		r.layout, networkKind = newLocalLayout(), networkLoopback
		if needsNamespaces(r.scenario) {
			networkKind = networkNamespaces
		}
	}
	r.shard = report.Shard{
		RunID:        xxhash.Sum64String(fmt.Sprintln(string(r.scenario.Source), r.scenario.Seed, r.layout.Hosts)),
		ScenarioName: r.scenario.Name, ScenarioSource: r.scenario.Source, Seed: r.scenario.Seed,
		HostName: r.layout.Host, HostNames: r.layout.listHosts(),
		Host:        report.Host{CoreCount: runtime.NumCPU(), Network: networkKind},
		PinnedCores: map[string][]int{}, ExtraKeyframes: map[string][]time.Duration{},
	}
}

func (r *shardRun) startProcesses(ctx context.Context) error {
	isSharded := r.shard.Host.Network == networkHost
	if isSharded {
		if err := r.joinHosts(ctx); err != nil {
			return err
		}
	}
	if err := r.createCluster(); err != nil {
		return err
	}
	fmt.Fprintf(r.options.Progress, "%s (seed %d, %v): starting %d nodes, network %s, %d relays pinned\n",
		r.scenario.Name, r.scenario.Seed, r.scenario.Duration, len(r.nodes), r.shard.Host.Network, len(r.shard.PinnedCores))
	if increment := r.cores.relayNiceIncrement; increment > 0 {
		fmt.Fprintf(r.options.Progress, "the relays outnumber the %d cores, and run at nice +%d\n", len(r.cores.others), increment)
	}
	if err := r.startNodes(ctx); err != nil {
		return err
	}
	if !isSharded {
		r.clock = runclock.StartAt(time.Now().Add(workerLead))
	}
	r.shard.Host.StartedAt = r.clock.ToTime(0).Round(time.Millisecond)
	r.logf("run time 0 is at %s", r.shard.Host.StartedAt.Format("15:04:05.000"))
	if err := r.startEncoders(); err != nil {
		return err
	}
	if err := r.startReplayViewers(); err != nil {
		return err
	}
	return r.startAudience()
}

// observeRun covers the time from run time 0 to the end of the final replay.
func (r *shardRun) observeRun(ctx context.Context) error {
	// Faults without a duration last until stopBackground.
	backgroundContext, stopBackground := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stopBackground()

	r.clock.SleepUntil(ctx, 0)
	kernel, tree := monitor.NewKernel(r.nodes), monitor.NewTree()
	background.Go(func() { r.shard.Faults = r.newInjector(kernel, tree).Run(backgroundContext, r.scenario.Faults) })
	background.Go(func() { r.invalidateOnError(r.sampleTree(backgroundContext, tree)) })
	background.Go(func() {
		r.clock.SleepUntil(backgroundContext, r.scenario.Warmup)
		kernel.EndWarmup()
	})
	if r.layout.Host != r.layout.getReferenceHost() {
		background.Go(func() { r.trackClockError(backgroundContext) })
	}
	var sampler sync.WaitGroup
	sampler.Go(func() {
		r.shard.Snapshots = kernel.TakeSnapshots(ctx, r.clock, r.scenario.GetPhaseEnds(), r.cores.listAll())
	})
	r.sampleKernel(ctx, kernel)
	sampler.Wait()
	r.collectEncoders(ctx)
	r.shard.Results = collectResults[checker.Result](ctx, r, r.audience)
	r.collectReplayViewers(ctx)
	r.invalidateOnError(r.replayMatches(ctx))
	if r.clockServer != nil {
		r.waitForReplays(ctx)
	}
	r.shard.Errors = r.listFailures()
	return context.Cause(ctx)
}

func (r *shardRun) newInjector(kernel *monitor.Kernel, tree *monitor.Tree) *fault.Injector {
	injector := &fault.Injector{
		Clock: r.clock, Nodes: r.nodes, Kernel: kernel, Tree: tree, Logf: r.logf, Ports: network.PortBlock(r.layout.BasePort),
		Encoders: map[string][]fault.Process{}, Addresses: map[cluster.Role][]netip.Addr{}, Seed: uint64(r.scenario.Seed),
	}
	for _, process := range r.encoders {
		injector.Encoders[process.group] = append(injector.Encoders[process.group], process)
	}
	for _, node := range r.cluster.Nodes {
		injector.Addresses[node.Role] = append(injector.Addresses[node.Role], netip.MustParseAddr(node.Internal.IP))
	}
	return injector
}

// sampleTree runs on the reference host, whose samples go into the report, and on
// a host that must resolve a target such as relay:interior.
func (r *shardRun) sampleTree(ctx context.Context, tree *monitor.Tree) error {
	isReference := r.layout.Host == r.layout.getReferenceHost()
	isResolvedHere := func(fault scenario.Fault) bool {
		return fault.Target.Role != scenario.RoleEncoder && fault.Target.Selector != "" && r.layout.getHost(fault.Target.Role, 0) == r.layout.Host
	}
	if !isReference && !slices.ContainsFunc(r.scenario.Faults, isResolvedHere) {
		return nil
	}
	var coordinators []*client.Client
	for _, address := range r.access.Coordinators {
		coordinator, err := clusterAccess{Coordinators: []string{address}, CredentialsDirectory: r.access.CredentialsDirectory}.newClient(auth.ScopeAdmin)
		if err != nil {
			return err
		}
		defer coordinator.Close()
		coordinators = append(coordinators, coordinator)
	}
	ctx, cancel := context.WithDeadline(ctx, r.clock.ToTime(r.scenario.Duration))
	defer cancel()
	if tree.PollStatus(ctx, r.clock, coordinators); isReference {
		r.shard.Tree = new(tree.GetHistory())
	}
	return nil
}

// sampleKernel returns at the run's end.
func (r *shardRun) sampleKernel(ctx context.Context, kernel *monitor.Kernel) {
	for at := time.Duration(0); at < r.scenario.Duration; {
		at = min(r.clock.Now().Truncate(sampleInterval)+sampleInterval, r.scenario.Duration)
		if !r.clock.SleepUntil(ctx, at) {
			return
		}
		if err := kernel.SampleAll(at); runtime.GOOS == "linux" { // Elsewhere the figures are null.
			r.invalidateOnError(err)
		}
		if r.shard.Usages = kernel.GetUsages(); at%progressInterval == 0 {
			r.printProgress()
		}
	}
}

func (r *shardRun) printProgress() {
	total, busiest := 0, 0
	for _, node := range r.nodes {
		if count := r.shard.Usages[node.ID].ConnectionCount; node.Role == cluster.RoleRelay {
			total, busiest = total+count, max(busiest, count)
		}
	}
	encodedCount, savedCount := r.log.CountFrames()
	r.logf("%d viewer and standby connections (%d on the busiest relay), %d frames encoded, %d saved", total, busiest, encodedCount, savedCount)
}

func (r *shardRun) replayMatches(ctx context.Context) error {
	if r.scenario.Cluster.Archives == 0 || len(r.matches) == 0 || ctx.Err() != nil {
		return nil
	}
	adminClient, err := r.access.newClient(auth.ScopeAdmin + " " + auth.ScopeUndelayed)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	if !r.scenario.TLS { // no token then has a scope
		var delay time.Duration
		for _, group := range r.scenario.Matches {
			delay = max(delay, group.Delay)
		}
		r.clock.SleepUntil(ctx, r.clock.Now()+delay)
	}
	r.logf("replaying %d matches", len(r.matches))
	r.log.ReplayMatches(ctx, adminClient)
	r.logf("replay finished")
	return nil
}

func (r *shardRun) summarizeMatches() {
	summarizer := checker.NewSummarizer(r.scenario)
	for _, match := range r.matches {
		log, group := r.log.Matches[match.Index], match.Group.Name
		summary, err := summarizer.Summarize(log)
		r.invalidateOnError(err)
		r.shard.Matches = append(r.shard.Matches, summary)
		r.shard.ExtraKeyframes[group] = append(r.shard.ExtraKeyframes[group], log.ExtraKeyframes...)
	}
	r.shard.Stalls, r.shard.Warnings = r.log.Stalls, append(r.shard.Warnings, r.log.Warnings...)
	r.shard.Errors = append(r.shard.Errors, r.log.Errors...)
}
