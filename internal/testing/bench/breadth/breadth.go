// Package breadth measures real coordinators and archive nodes under many live matches and relays. The origins and
// all relays but one are simulated: they send real heartbeats and follow real snapshots, but no video flows.
// scenarios/README.md describes the phases.
package breadth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/bench/history"
)

const (
	coordinatorCount = 3
	archiveCount     = 3
	// The ratios are those of the peak. At ten times the peak, a round replaces 2,000 matches.
	matchesPerOrigin  = 166
	matchesPerRelay   = 110
	roundMatchDivisor = 10
	roundDuration     = 5 * time.Second
	// maxUpdateDelay is the limit from a grant until every relay has the match.
	maxUpdateDelay = 2 * time.Second
	pollInterval   = 50 * time.Millisecond
	phaseTimeout   = time.Minute
)

// Options configures Run. Every field is required.
type Options struct {
	// Binary is the path of the tuvalo program, and Directory holds the nodes' data and logs.
	Binary, Directory      string
	MatchCount, RelayCount int
	// Window is the least duration of each phase.
	Window time.Duration
	Output io.Writer
}

type benchmark struct {
	Options
	*localcluster.Cluster
	report    history.Report
	matches   *matchTable
	followers *followerGroup
	samples   sampleSet
	// tasks ends with the context of Run.
	tasks sync.WaitGroup
}

// Run returns a report unless it could not start the cluster.
func Run(ctx context.Context, options Options) (_ *history.Report, err error) {
	if options.MatchCount < roundMatchDivisor || options.RelayCount < 1 {
		return nil, fmt.Errorf("%d matches and %d relays are too few; the least are %d and 1",
			options.MatchCount, options.RelayCount, roundMatchDivisor)
	}
	b := &benchmark{Options: options}
	b.report = history.Report{MatchCount: options.MatchCount, ArchiveCount: archiveCount, CoreCount: runtime.NumCPU()}
	b.Cluster, err = localcluster.New(localcluster.Spec{
		Binary: options.Binary, Directory: options.Directory, TLS: true,
		Coordinators: coordinatorCount, Archives: archiveCount, Relays: 1,
	})
	if err != nil {
		return nil, err
	}
	defer b.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer b.tasks.Wait()
	defer cancel()
	if err := b.startCluster(ctx); err != nil {
		return nil, err
	}
	victim := b.ListNodes(cluster.RoleCoordinator)[coordinatorCount-1]
	for _, phase := range []struct {
		name string
		// hasLimits is false for the phases that only fill the cluster.
		hasLimits bool
		run       func(context.Context) error
	}{
		{"fill", false, b.matches.startAll},
		{"join", false, func(phaseContext context.Context) error { return b.startRelays(ctx, phaseContext) }},
		{"steady", true, func(context.Context) error { return nil }},
		{"round", true, b.matches.replaceRound},
		{"kill", true, func(context.Context) error { victim.Kill(); return nil }},
		{"restart", true, b.Start},
	} {
		if err := b.measurePhase(ctx, phase.name, phase.hasLimits, phase.run); err != nil {
			b.report.AddMeasurement(b.Output, history.Measurement{Name: phase.name, Error: err.Error()})
			break
		}
	}
	return &b.report, ctx.Err()
}

func (b *benchmark) startCluster(ctx context.Context) (err error) {
	if b.matches, err = newMatchTable(b); err != nil {
		return err
	}
	for index := range max(b.MatchCount/matchesPerOrigin, cluster.OriginCount) {
		if _, err := b.startNode(ctx, cluster.RoleOrigin, index, b.matches.describeOrigin); err != nil {
			return err
		}
	}
	startContext, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	return b.Start(startContext)
}

// startRelays starts all relays at once. They run until ctx ends.
func (b *benchmark) startRelays(ctx, phaseContext context.Context) error {
	b.followers = newFollowerGroup(b)
	for index := range b.RelayCount {
		node, err := b.startNode(ctx, cluster.RoleRelay, index, b.matches.describeRelay)
		if err != nil {
			return err
		}
		b.tasks.Go(func() { b.followers.followSnapshots(ctx, node) })
	}
	return b.followers.waitForMatches(phaseContext)
}

// measurePhase calls run, and then starts single matches for the rest of the window to sample the updates' delay.
func (b *benchmark) measurePhase(ctx context.Context, name string, hasLimits bool, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	startedAt, startUsage := time.Now(), b.readCoordinatorUsage()
	b.samples.takeSamples()
	var profile errgroup.Group
	profile.Go(func() error { return b.saveProfile(ctx, name) })
	result := make(chan error, 1)
	var duration time.Duration
	go func() {
		err := run(ctx)
		duration = time.Since(startedAt)
		result <- err
	}()
	for hasLimits && (len(result) == 0 || time.Since(startedAt) < b.Window) && wait.Sleep(ctx, 5*pollInterval) == nil {
		b.matches.startProbe(ctx)
	}
	err := <-result
	if err == nil && hasLimits {
		err = b.followers.waitForMatches(ctx)
	}
	usage, elapsed := b.readCoordinatorUsage(), time.Since(startedAt)
	addValue := func(suffix string, value, limit float64) {
		if !hasLimits {
			limit = 0
		}
		b.report.AddMeasurement(b.Output, history.Measurement{Name: name + "." + suffix, Value: value, Max: limit})
	}
	if !hasLimits {
		addValue("duration_s", duration.Seconds(), 0)
	}
	var cpuSeconds, rssMiB float64
	for pid, current := range usage {
		cpuSeconds = max(cpuSeconds, current.CPUTime()-startUsage[pid].CPUTime())
		rssMiB = max(rssMiB, float64(current.ResidentMemory()>>20))
	}
	addValue("coordinator_cores", cpuSeconds/elapsed.Seconds(), 0)
	addValue("coordinator_rss_mib", rssMiB, 0)
	b.samples.takeSamples().report(addValue)
	return errors.Join(err, profile.Wait())
}

// saveProfile writes a CPU profile of the first coordinator into Directory.
func (b *benchmark) saveProfile(ctx context.Context, name string) error {
	address := fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", b.Nodes[0].AdminURL, max(b.Window/time.Second-1, 1))
	response, err := b.matches.sendAdminRequest(ctx, http.MethodGet, address)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return cmp.Or(err, os.WriteFile(filepath.Join(b.Directory, name+".pprof"), content, 0o644))
}

// readCoordinatorUsage returns the statistics of the running coordinators, by process ID.
func (b *benchmark) readCoordinatorUsage() map[int]procfs.ProcStat {
	usage := map[int]procfs.ProcStat{}
	for _, coordinator := range b.ListNodes(cluster.RoleCoordinator) {
		if process, err := procfs.NewProc(coordinator.PID()); err == nil {
			usage[process.PID], _ = process.Stat() // zero if it has exited since
		}
	}
	return usage
}
