// Package origin is the origin role. It accepts encoders, saves their frames on
// archive nodes, and serves the frames to root relays.
package origin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/origin/delay"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/internal/stream/streamhost"
	"tuvalo.example/spectator/protocol"
)

const (
	// lingerPeriod is how long the origin remembers a match that has neither
	// encoder nor subscriber.
	lingerPeriod = 10 * time.Second
	// unsavedMemoryShare is the part of the memory for frames that wait for the archive.
	unsavedMemoryShare = 0.4
	// delayMemoryShare of 4 GiB holds 12 matches of 2.5 Mbit/s with a spectator delay of 2 minutes.
	delayMemoryShare = 0.15
)

// Config holds the origin's own flags.
type Config struct {
	Fanout fanout.Config `embed:""`
	// MaxMatches is off because CPU limits matches without it. Set it where the network or
	// the memory for unsaved frames is scarcer. See journal/decisions/origin-admission.md.
	MaxMatches     int    `help:"Matches received at which new ones are refused. With 0, only CPU limits them."`
	DelayMemoryMiB uint32 `name:"delay-memory-mib" help:"Memory in MiB for the frames of delayed matches (default: 15% of the node's memory)." placeholder:"N"`
}

type origin struct {
	*streamhost.Host[*match]
	encoderLoop *wsconn.Loop
	capacity    *capacity
	handover    handover
	replicator  *replicator.Replicator
	commands    *prometheus.CounterVec
	ends        *endReporter
	delayConfig delay.Config
	// mergesSaved is true while more than maxUnmergedEncoderCount encoders are active.
	mergesSaved atomic.Bool
	fences      fenceTable
	replicaSets replicaSetTable
}

// Run serves until ctx ends, then moves its encoders to their standby origins and returns.
func Run(ctx context.Context, nodeRuntime *node.Runtime, config Config) (err error) {
	if config.MaxMatches < 0 {
		return fmt.Errorf("--max-matches %d must not be negative", config.MaxMatches)
	}
	o := &origin{capacity: newCapacity(runtime.GOMAXPROCS(0), config.MaxMatches, nodeRuntime.Metrics)}
	if o.encoderLoop, err = wsconn.NewLoop(); err != nil {
		return err
	}
	defer o.encoderLoop.Close()
	if o.Host, err = streamhost.New(nodeRuntime, config.Fanout, lingerPeriod, o.createMatch); err != nil {
		return err
	}
	o.AddRoleLoad = func(load *cluster.Load) {
		load.Utilization, load.ArchiveLinks = max(load.Utilization, o.capacity.GetUtilization()), o.replicator.DescribeLinks()
	}
	o.replicator = replicator.New(replicator.Config{
		View: o.Membership.View, TLS: o.Security.InternalClientTLS(cluster.RoleArchive), Logger: o.Logger, Metrics: o.Metrics,
		BudgetBytes: node.GetMemoryBudget(unsavedMemoryShare),
	})
	defer o.replicator.Close()
	o.delayConfig = delay.Config{
		Budget:  delay.NewBudget(cmp.Or(int64(config.DelayMemoryMiB)<<20, node.GetMemoryBudget(delayMemoryShare))),
		Archive: nodeapi.NewClient(o.Membership.View, o.Security.InternalClientTLS(cluster.RoleArchive)), Logger: o.Logger,
	}
	defer o.delayConfig.Archive.Close()
	promauto.With(o.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_origin_delay_reserved_bytes", Help: "Memory reserved for the frames of delayed matches.",
	}, func() float64 { return float64(o.delayConfig.Budget.GetReservedBytes()) })
	o.commands = promauto.With(o.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_origin_encoder_commands_total", Help: "Keyframe and bitrate commands sent to encoders.",
	}, []string{"command"})

	// Encoders stay connected during the drain.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	go o.capacity.cores.Run(serving)
	o.ends = &endReporter{ctx: serving, endMatch: o.Membership.EndMatch, endUnrecordedMatch: o.Membership.EndUnrecordedMatch}
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+protocol.PublishPath, func(writer http.ResponseWriter, request *http.Request) {
		o.serveEncoder(serving, writer, request)
	})
	public := o.NewPublicServer(admission.RunningWork{GetDelay: o.encoderLoop.GetReadDelay, MaxDelay: maxNewMatchDelay})
	ctx, startDrain := context.WithCancelCause(ctx)
	go func() { startDrain(public.Serve(serving, routes)) }() // returns early only if the listener fails
	defer o.Engine.Close()
	if err := o.StartRelayListener(o.admitSubscriber); err != nil {
		return err
	}

	activeCount := 0
	o.Supervise(ctx, ingest.TickInterval,
		func() {
			o.capacity.addSample(o.encoderLoop.GetReadDelay(), o.Engine.Controller.GetStatus().RelayCount)
			o.handover.update(clock.Now(), o.HostMonitor.GetStatus(), o.capacity.GetUtilization(), o.replicator.MeasureSharedLag())
			activeCount = o.tickMatches(ctx.Err() != nil)
			o.handover.limitMatches(activeCount, o.Membership.GetHandoverLimit())
		},
		func() bool { return activeCount == 0 })
	return context.Cause(ctx)
}

// tickMatches returns how many matches send their frames to this origin.
func (o *origin) tickMatches(draining bool) (activeCount int) {
	for _, m := range o.ListMatches() {
		m.withState(func(now time.Duration, state *ingest.Match) {
			if draining {
				state.Drain()
			}
			if state.Tick(now); state.IsActive() {
				activeCount++
			}
			if m.streams.line != nil && !state.HasEncoder() {
				m.streams.line.TrimReservation()
			}
			if relays := state.PollSilentRelays(now); len(relays) > 0 {
				go o.checkSilentRelays(m, m.key.Name(), relays)
			}
		})
	}
	o.mergesSaved.Store(activeCount > maxUnmergedEncoderCount)
	return activeCount
}

// checkSilentRelays asks a coordinator which of relays have left m. Without an answer their viewers still count.
func (o *origin) checkSilentRelays(m *match, id string, relays []string) {
	ctx, cancel := context.WithTimeout(context.Background(), ingest.RelayCheckInterval)
	defer cancel()
	departedRelays, err := o.Membership.FindDepartedRelays(ctx, id, relays)
	if err != nil {
		o.Logger.Debug("check of silent relays failed", "match", id, "error", err)
		return
	}
	m.withState(func(now time.Duration, state *ingest.Match) { state.HandleDepartedRelays(now, departedRelays) })
}

// admitSubscriber admits a relay, or a coordinator's Probe. The route's epoch
// fences older encoders before the status is read.
func (o *origin) admitSubscriber(subscribe *protocol.Subscribe, accept *protocol.Accept) (*fanout.Stream, error) {
	assignment, err := o.VerifyAssignment(auth.PurposeRoute, subscribe.Route, subscribe.Match)
	if err != nil {
		return nil, err
	}
	o.fences.addEpoch(assignment.Key(), assignment.Epoch)
	m := o.acquireMatch(&assignment)
	stream := m.streams.spectators
	m.withState(func(now time.Duration, state *ingest.Match) {
		// Casters of a schedule get their own stream, because it may start with a delay.
		if subscribe.Undelayed && (m.streams.line != nil || assignment.Epoch == 0 && m.key == m.key.StreamKey()) {
			o.openCasterStream(m)
			stream = m.streams.casters
		}
		state.ObserveEpoch(assignment.Epoch)
		accept.Encoder = new(state.GetEncoderStatus(now))
		end := o.ends.getEnd(assignment.Key())
		last := end.getUnansweredFrame()
		accept.Encoder.EndedEpoch, accept.Encoder.EndedSequence, accept.Encoder.Instance = last.Epoch, last.Sequence, o.Membership.Instance()
		// The stream may be newer than the End, of which no coordinator can tell a relay.
		// After a rollback of etcd, the stream of a schedule can have the encoder of a second broadcast.
		if end.announced != nil && accept.Encoder.Epoch <= end.last.Epoch && (!end.isRecorded() || !state.HasEncoder()) {
			m.streams.announceEnd(*end.announced)
		}
	})
	if err := topology.CheckFeedLimit(subscribe, stream.SubscriberCount()); err != nil {
		return nil, err
	}
	return stream, nil
}

// match joins one match's ingest state to its local streams.
type match struct {
	// verifiedEpoch is the latest epoch that the coordinators confirmed to verifyEpoch.
	verifiedEpoch atomic.Uint32

	mutex   sync.Mutex
	state   *ingest.Match // guarded by mutex
	streams streamSet     // guarded by mutex
	// writer is that of the active encoder, if any. Guarded by mutex.
	writer *replicator.Writer
	// key changes once, from that of a schedule to that of its broadcast. Guarded by mutex.
	key cluster.MatchKey
}

// acquireMatch is AcquireMatch, and applies the fence and the spectator delay of the assignment's key.
func (o *origin) acquireMatch(assignment *cluster.Assignment) *match {
	key := assignment.Key()
	m := o.AcquireMatch(key)
	m.withState(func(_ time.Duration, state *ingest.Match) {
		if key != key.StreamKey() {
			m.key = key
		}
		if key.GetDelay() > 0 {
			if o.openCasterStream(m); m.streams.line == nil {
				m.streams.line = delay.NewLine(o.delayConfig, key, m.streams.spectators)
			}
			m.streams.line.AddReplicaSet(assignment.ReplicaSet)
		}
		fencedEpoch, _ := o.fences.getEpoch(key)
		state.ObserveEpoch(fencedEpoch)
	})
	return m
}

func (o *origin) createMatch(key cluster.MatchKey) *match {
	m := &match{key: key}
	m.streams.spectators = o.newStream(m, false)
	m.state = ingest.NewMatch(o.Self.ID, &m.streams)
	return m
}

// withState calls action with exclusive access to the ingest state.
func (m *match) withState(action func(now time.Duration, state *ingest.Match)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action(clock.Now(), m.state)
}

func (m *match) IsInUse() (isInUse bool) {
	m.withState(func(_ time.Duration, state *ingest.Match) { isInUse = state.HasEncoder() || m.streams.isInUse() })
	return isInUse
}

// SubscriberCount omits the subscribers that get the End only after a spectator delay.
func (m *match) SubscriberCount() (count int) {
	m.withState(func(time.Duration, *ingest.Match) { count = m.streams.countUndelayedSubscribers() })
	return count
}

func (m *match) GetLoad() cluster.MatchLoad {
	var load cluster.MatchLoad
	m.withState(func(now time.Duration, state *ingest.Match) {
		load.Publishing, load.Silent, load.Unsaved = state.IsActive(), state.IsSilent(now), state.HasSaveError()
		load.Match, load.Key = m.key.Name(), m.key
		if m.writer != nil {
			m.writer.Describe(&load)
		}
	})
	return load
}

func (m *match) Close() {
	m.withState(func(time.Duration, *ingest.Match) { m.streams.close() })
}
