// Package fanout serves the subscribers of a relay or an origin. docs/fanout.md
// describes its behavior and limits.
//
// A connection starts on its own goroutine (listener.go, handshake.go). Once it is
// admitted (admission.go) it becomes a session (session*.go), which never blocks.
// A driver decides when each session runs: event loops on Linux (loop_linux.go),
// or goroutines (goroutines.go).
package fanout

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

const ringExpiryInterval = time.Second

// driver runs sessions.
type driver interface {
	// addSession takes ownership of s, unless it returns an error.
	addSession(s *session) error
	// stop releases the driver's resources. Every session must have finished.
	stop()
}

// Engine serves any number of streams on any number of listeners. It is safe for
// concurrent use.
type Engine struct {
	config       Config
	nodeID       string
	logger       *slog.Logger
	readClock    func() time.Duration
	driver       driver
	workspaces   []*workspace
	ringBudget   *ring.Budget
	capacity     *capacity
	handshakes   admission.ConnectionSet
	keyExchanges *admission.Queue
	background   *Background
	census       uplinkCensus
	counters     engineCounters

	viewingMetrics *viewingMetrics
	// standbyStream never has a frame. It tells standby sessions of Drain and Close.
	standbyStream *Stream
	// streamsByMatch holds the newest *Stream of each match ID, for standbys.
	streamsByMatch sync.Map

	lastSessionID atomic.Uint64
	// probePeers holds a change that the monitor has not seen.
	probePeers atomic.Pointer[[]netip.AddrPort]
	// overloadedUntil is overloadMemory after the clock reading at which viewers were last shed.
	overloadedUntil atomic.Int64
	// drainTime is the clock reading at Drain, or scheduler.Never.
	drainTime atomic.Int64

	// ctx is cancelled by Close, with mutex held.
	ctx    context.Context
	cancel context.CancelFunc
	// tasks counts listeners, handshakes, sessions and the background goroutines.
	tasks     sync.WaitGroup
	closeOnce sync.Once

	mutex   sync.Mutex
	streams map[*Stream]struct{}
}

// New starts an engine that uses up to GOMAXPROCS cores.
func New(config Config, environment Environment) (*Engine, error) {
	e, err := newEngine(config, environment, runtime.GOMAXPROCS(0), clock.Now)
	if err != nil {
		return nil, err
	}
	if e.driver, err = e.newDriver(); err != nil {
		return nil, err
	}
	if environment.Metrics != nil {
		if err := environment.Metrics.Register(collector{e}); err != nil {
			e.driver.stop()
			return nil, fmt.Errorf("register the fan-out metrics: %w", err)
		}
	}
	e.tasks.Go(e.runMonitor)
	e.tasks.Go(func() {
		for wait.Sleep(e.ctx, ringExpiryInterval) == nil {
			e.expireFrames()
		}
	})
	return e, nil
}

// newEngine returns an engine without a driver or goroutines.
func newEngine(config Config, environment Environment, coreCount int, readClock func() time.Duration) (*Engine, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	descriptorLimit, err := getDescriptorLimit()
	if err != nil {
		return nil, err
	}
	e := &Engine{
		viewingMetrics: newViewingMetrics(environment.Metrics),

		config: config, nodeID: environment.NodeID, logger: cmp.Or(environment.Logger, slog.New(slog.DiscardHandler)),
		readClock:  readClock,
		ringBudget: ring.NewBudget(int64(config.RingMemoryMiB) << 20),
		capacity:   newCapacity(config, coreCount, descriptorLimit),
		streams:    map[*Stream]struct{}{},
	}
	if config.MaxEgressMbps == 0 {
		e.capacity.deviceRate = float64(environment.DeviceMbps) * bytesPerMegabit
	}
	e.keyExchanges = e.newKeyExchangeQueue(coreCount)
	e.drainTime.Store(int64(scheduler.Never))
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.standbyStream = e.NewStream("", StreamHooks{})
	for range coreCount {
		e.workspaces = append(e.workspaces, new(workspace))
	}
	e.background = newBackground(e)
	e.background.updateRates(clock.Now())
	return e, nil
}

func (e *Engine) newDriver() (driver, error) {
	switch e.config.Driver {
	case DriverEpoll:
		return newEpollDriver(e)
	case DriverGoroutine:
		return newGoroutineDriver(e.workspaces), nil
	}
	return nil, fmt.Errorf("--fanout-driver is %q; expected %s, %s or %s", e.config.Driver, DriverAuto, DriverEpoll, DriverGoroutine)
}

// Drain refuses new subscribers and tells current ones to move, relays at once and
// viewers within drainSpread. They are served until they leave.
func (e *Engine) Drain() {
	e.drainTime.CompareAndSwap(int64(scheduler.Never), int64(e.readClock()))
	for _, stream := range e.listStreams() {
		stream.notifyWatchers(statusChanged)
	}
}

// Close closes every listener, connection and stream, and waits for the engine's
// goroutines, calls of ListenerConfig.Admit included.
func (e *Engine) Close() {
	e.closeOnce.Do(func() {
		e.mutex.Lock()
		e.cancel()
		e.mutex.Unlock()
		e.handshakes.EvictBeyond(0)
		for _, stream := range e.listStreams() {
			stream.Close()
		}
		e.tasks.Wait()
		e.driver.stop()
	})
}

// Stats is a summary of the engine's load.
type Stats struct {
	// ViewerCount and RelayCount count subscriptions, paused ones included.
	ViewerCount, RelayCount, StandbyCount int
	// EgressBytes is the total written to subscribers and to Background's connections.
	EgressBytes uint64
	// SpareByteRate is how many more bytes per second Background could send.
	SpareByteRate int64
	// Utilization is the used fraction of the scarcest resource, the queue of handshakes included.
	Utilization float64
	// Full is true while new viewers are refused.
	Full bool
	// Drops counts the frames not sent, by reason.
	Drops map[string]uint64
}

// Stats returns the current load.
func (e *Engine) Stats() Stats {
	stats := Stats{
		ViewerCount:   int(e.capacity.sessionCounts[Viewers].Load()),
		RelayCount:    int(e.capacity.sessionCounts[Relays].Load()),
		StandbyCount:  e.standbyStream.SubscriberCount(),
		EgressBytes:   e.sumWork().ByteCount + e.background.sentBytes.Load(),
		SpareByteRate: max(e.background.spareRate.Load(), 0),
		Utilization:   max(e.capacity.GetUtilization(), e.keyExchanges.GetUtilization()),
		Drops:         map[string]uint64{},
	}
	_, stats.Full = e.capacity.findExhaustedResource(newViewer)
	for reason := range scheduler.DropReasonCount {
		if count := e.counters.drops[reason].Load(); count > 0 {
			stats.Drops[reason.String()] = count
		}
	}
	return stats
}

func (e *Engine) isDraining() bool { return e.drainTime.Load() != int64(scheduler.Never) }

func (e *Engine) isClosed() bool { return e.ctx.Err() != nil }

func (e *Engine) listStreams() []*Stream {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Keys(e.streams))
}

func (e *Engine) expireFrames() {
	for _, stream := range e.listStreams() {
		stream.expireFrames()
	}
}
