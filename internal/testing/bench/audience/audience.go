// Package audience runs simulated browsers: the real client's state machine, on
// real TCP, TLS and WebSocket connections, behind the link model of package link.
//
// Bytes are read from a socket only while the link's queue has space, so a slow
// link pushes back on the relay's kernel. They are decrypted, hashed and given to
// the client at once, with the time at which they will have crossed the link. A few event loops poll all
// sockets once per tick, because blocking in epoll_wait would make the relay pay
// for each wake-up on loopback.
package audience

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

// minViewersPerLoop keeps a small audience from paying for many tick timers.
const minViewersPerLoop = 100

// Config describes one worker's share of a run.
type Config struct {
	Scenario *scenario.Scenario
	// WorkerIndex counts from 0 among the WorkerCount workers of all hosts.
	WorkerIndex, WorkerCount int
	// Start is the reading of clock.Now at run time 0.
	Start time.Duration
	// Coordinators are the URLs that issue tickets. With sites, they are those of Relays.
	Coordinators []string
	// JoinsInOneConnection is false for a release whose servers do not speak protocol.JoinSubprotocol.
	JoinsInOneConnection bool
	// Relays, by index, is needed for initial_relay and for sites.
	Relays []protocol.Endpoint
	TLS    *tls.Config
	// Token may be nil for a cluster without credentials.
	Token client.TokenSource
	// PeerURL replaces the cluster with a generic WebSocket server, which sends each
	// payload of a match as one message at PeerURL followed by the match's ID.
	PeerURL string
}

// worker is what the loops of one Run share.
type worker struct {
	Config
	digests     *checker.Digests
	kernelLinks map[population.ID]*kernellink.Link
	slots       handshakeSlots
	verifier    chainVerifier
	dialCount   atomic.Int64
}

func (w *worker) getRunTime() time.Duration { return clock.Now() - w.Start }

// Run returns once the worker's last viewer has left. If ctx ends first, it returns
// the error of ctx with the counters so far.
func Run(ctx context.Context, config Config) (*checker.Result, error) {
	if config.WorkerIndex < 0 || config.WorkerIndex >= config.WorkerCount {
		return nil, fmt.Errorf("WorkerIndex %d must be at least 0 and below WorkerCount %d", config.WorkerIndex, config.WorkerCount)
	}
	everyone := population.New(config.Scenario)
	viewers := slices.SortedFunc(everyone.ListViewers(config.WorkerIndex, config.WorkerCount),
		func(a, b *population.Viewer) int { return cmp.Compare(a.GetArrivalTime(), b.GetArrivalTime()) })
	for _, viewer := range viewers {
		if viewer.InitialRelay >= len(config.Relays) {
			return nil, fmt.Errorf("viewer %v has initial_relay %d, but Relays has %d entries", viewer, viewer.InitialRelay, len(config.Relays))
		}
	}
	w := &worker{
		Config: config, digests: checker.NewDigests(len(everyone.Matches)),
		slots: handshakeSlots{tokens: make(chan struct{}, runtime.GOMAXPROCS(0))},
	}
	defer w.prepareForStorms()()
	loops := make([]loop, min(runtime.GOMAXPROCS(0), len(viewers)/minViewersPerLoop+1))
	lines, err := w.startDelayLines(viewers)
	if err != nil {
		return nil, errors.Join(err, kernellink.CloseAll(lines))
	}
	if len(lines) > 0 { // A delay line never waits for a processor of the Go scheduler.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(lines)))
	}
	result, err := w.runLoops(ctx, loops, viewers)
	if lineError := kernellink.CloseAll(lines); lineError != nil {
		result.InvalidReasons = append(result.InvalidReasons, lineError.Error())
	}
	for _, line := range lines {
		for lag, count := range line.ListLags() {
			result.DelayLineLag.AddCount(lag, count)
		}
	}
	return result, err
}

func (w *worker) runLoops(ctx context.Context, loops []loop, viewers []*population.Viewer) (*checker.Result, error) {
	for index, viewer := range viewers {
		l := &loops[index%len(loops)]
		l.arrivals = append(l.arrivals, viewer)
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range loops {
		group.Go(func() error { return loops[index].run(ctx, w) })
	}
	err := group.Wait()
	result := &checker.Result{Digests: w.digests.List()}
	var lag lagMeter
	for index := range loops {
		result.Merge(&loops[index].result)
		lag.merge(&loops[index].lag)
	}
	if err := lag.checkLimits(); err != nil {
		result.InvalidReasons = append(result.InvalidReasons, err.Error())
	}
	result.InvalidReasons = slices.Compact(result.InvalidReasons)
	for index, reason := range result.InvalidReasons {
		result.InvalidReasons[index] = fmt.Sprintf("viewer worker %d %s", w.WorkerIndex, reason)
	}
	return result, err
}
