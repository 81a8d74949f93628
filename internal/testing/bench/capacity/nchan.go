package capacity

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/audience"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// publishBufferSize lets a frame and its WebSocket header leave in one write.
const publishBufferSize = 256 << 10

// nchanRun is one trial of Nchan. Its encoders and viewers run in this process.
type nchanRun struct {
	scenario *scenario.Scenario
	server   *nginx
	clock    runclock.Clock
}

// runNchan runs a scenario with nginx in place of its only relay.
func runNchan(
	ctx context.Context, source *scenario.Scenario, options runner.Options, namespace *network.Namespace,
) (shard *report.Shard, err error) {
	directory, err := os.MkdirTemp(options.DataDirectory, "tuvalo-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	server, err := startNginx(ctx, namespace, directory, options.RelayCores, source.CountViewers())
	if err != nil {
		return nil, err
	}
	defer server.stop()
	allCores := runner.ListCores()
	defer func() { err = errors.Join(err, runner.PinProcess(allCores)) }()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(options.OtherCores)))
	if err := runner.PinProcess(options.OtherCores); err != nil {
		return nil, err
	}
	return (&nchanRun{scenario: source, server: server, clock: runclock.StartAt(time.Now())}).execute(ctx)
}

func (r *nchanRun) execute(ctx context.Context) (*report.Shard, error) {
	matches := r.scenario.ListMatches()
	shard := &report.Shard{
		ScenarioName: r.scenario.Name, ScenarioSource: r.scenario.Source, Seed: r.scenario.Seed, HostName: string(Nchan),
		Results: make([]*checker.Result, 1), Matches: make([]checker.MatchSummary, len(matches)),
	}
	summarizer := checker.NewSummarizer(r.scenario)
	group, ctx := errgroup.WithContext(ctx)
	for index, match := range matches {
		group.Go(func() error {
			log, err := r.publishMatch(ctx, match)
			if err != nil {
				return fmt.Errorf("publish %s: %w", match.ID, err)
			}
			shard.Matches[index], err = summarizer.Summarize(log)
			return err
		})
	}
	group.Go(func() (err error) {
		shard.Results[0], err = audience.Run(ctx, audience.Config{
			Scenario: r.scenario, WorkerCount: 1, Start: clock.FromTime(r.clock.ToTime(0)),
			TLS: r.server.clientTLS, PeerURL: "wss://" + r.server.address + "/subscribe/",
		})
		return err
	})
	shard.PinnedCores = map[string][]int{localcluster.FormatNodeID(cluster.RoleRelay, 0): r.server.cores}
	group.Go(func() error {
		cores := append(runner.ListCores(), r.server.cores...)
		shard.Snapshots = monitor.NewKernel(nil).TakeSnapshots(ctx, r.clock, r.scenario.GetPhaseEnds(), cores)
		return nil
	})
	group.Go(func() error {
		usage, err := r.measureUsage(ctx)
		shard.Usages = map[string]monitor.Usage{localcluster.FormatNodeID(cluster.RoleRelay, 0): usage}
		return err
	})
	return shard, group.Wait()
}

// measureUsage returns at the run's end.
func (r *nchanRun) measureUsage(ctx context.Context) (monitor.Usage, error) {
	r.clock.SleepUntil(ctx, r.scenario.Warmup)
	meter := monitor.StartCoreMeter(r.server.cores)
	usage := monitor.Usage{SampleCount: 1, CongestionControl: monitor.AlgorithmCounts{}}
	sockets, err := r.server.namespace.ListSockets()
	if err != nil {
		return usage, err
	}
	usage.CongestionControl.AddSockets(sockets, netip.MustParseAddrPort(r.server.address))
	for _, count := range usage.CongestionControl {
		usage.ConnectionCountPeak += count
	}
	r.clock.SleepUntil(ctx, r.scenario.Duration)
	usage.CoreSecondsAfterWarmup = meter.GetBusySeconds()
	return usage, r.server.addWorkerUsage(&usage)
}

// publishMatch sends each of the synthetic encoder's payloads as one message.
func (r *nchanRun) publishMatch(ctx context.Context, match scenario.Match) (*checker.MatchLog, error) {
	group := match.Group
	source, err := synthetic.NewEncoder(synthetic.Config{
		Match: match.ID, Seed: uint64(r.scenario.Seed), BitrateKbps: group.BitrateKbps,
		KeyframeInterval: group.KeyframeInterval, KeyframeSizeRatio: group.KeyframeSizeRatio, FrameSizeCV: group.FrameSizeCV,
	})
	if err != nil {
		return nil, err
	}
	source.StartEpoch(1, 0)
	socket, _, _, err := ws.Dialer{TLSConfig: r.server.clientTLS}.Dial(ctx, "wss://"+r.server.address+"/publish/"+match.ID)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	go func() { _, _ = io.Copy(io.Discard, socket) }() // Nchan answers each message
	// An overloaded server stops reading. The log goes on, so that counts as loss.
	_ = socket.SetWriteDeadline(r.clock.ToTime(match.End))
	writer := bufio.NewWriterSize(socket, publishBufferSize)
	log := &checker.MatchLog{Match: match.ID}
	for due := match.Start; due < match.End && r.clock.SleepUntil(ctx, due); due = match.Start + synthetic.GetFrameTime(len(log.Frames)) {
		// A write that blocks must not postpone later captures; Tuvalo's encoders never block.
		capturedAt := min(r.clock.Now(), due+synthetic.GetFrameTime(1)).Truncate(time.Microsecond)
		frame := source.Encode(capturedAt)
		log.Frames = append(log.Frames, checker.DescribeFrame(&frame.FrameHeader, frame.Payload, capturedAt))
		_ = errors.Join(wsutil.WriteClientBinary(writer, frame.Payload), writer.Flush())
	}
	return log, ctx.Err()
}
