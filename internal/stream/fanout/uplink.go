package fanout

import (
	"cmp"
	"net/netip"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

const (
	// ProbePeerCount probes may be pending.
	ProbePeerCount = 3
	// Until the controller suspects the uplink, some viewer gives a verdict every verdictInterval.
	verdictInterval = 4 * time.Millisecond
)

// SetProbePeers sets up to ProbePeerCount TCP listeners on other hosts, through which the engine measures its uplink.
func (e *Engine) SetProbePeers(peers []netip.AddrPort) { e.probePeers.Store(&peers) }

// runProbes probes the peer at index, in turn with the others. A lost probe gives no answer, because
// a dead peer says nothing about the uplink.
func (e *Engine) runProbes(index int) {
	var peer netip.AddrPort
	var baseline utilization.Baseline
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-e.probeDue:
		}
		peers := *e.probePeers.Load()
		if len(peers) == 0 {
			continue
		}
		if next := peers[index%len(peers)]; next != peer {
			peer, baseline = next, utilization.Baseline{}
		}
		probe := overload.Probe{UplinkCounters: e.readUplinkCounters(e.readClock())}
		overdueAfter := cmp.Or(baseline.RoundTrip, utilization.ProbeTimeout) + overload.UpdateInterval
		overdue := time.AfterFunc(overdueAfter, func() { e.overdueProbeCount.Add(1) })
		if roundTrip, err := utilization.ProbeRoundTrip(peer); err != nil {
			baseline = utilization.Baseline{}
		} else {
			probe.Delay = baseline.AddSample(probe.At, roundTrip)
			e.Controller.AddProbe(probe, e.readUplinkCounters(e.readClock()))
		}
		if !overdue.Stop() {
			e.overdueProbeCount.Add(-1)
		}
	}
}

// uplinkUse is what a session remembers for the controller's model of the uplink.
type uplinkUse struct {
	// unsentBytes is from the latest verdict.
	sentBytes, unsentBytes int64
	connection             overload.Connection
	hasBeenFast            bool
}

// recordUplinkUse follows a run, before which the output ended at earlierOffset. While the uplink
// has a queue, much of what is written stays in the socket, so the kernel is asked.
func (s *session) recordUplinkUse(now time.Duration, earlierOffset int64) {
	if s.phase != phasePlaying {
		return
	}
	use, status := &s.uplink, s.engine.status.Load()
	use.hasBeenFast = use.hasBeenFast || s.class == classLive && s.subscriber.IsFull()
	isDue := now >= use.connection.Latest.At+time.Duration(status.ViewerCount)*verdictInterval
	if s.kind == Viewers && (isDue || status.SuspectsUplink || s.engine.overdueProbeCount.Load() > 0) {
		if state, err := s.socket.Control.ReadTransportState(now); err == nil {
			state.PendingBytes -= int(s.socket.GetOutputOffset() - earlierOffset)
			s.workspace.verdictCounts[s.judgeConnection(now, &state)].Add(1)
			if use.connection.HasUnqueuedLoss() {
				s.workspace.unqueuedLossCount.Add(1)
			}
			if use.connection.IsWitness() {
				s.workspace.witnessCount.Add(1)
			}
			if s.lastFrameAge != protocol.MaxFrameAge { // a connection without a frame has tested nothing
				s.reservation.SetHealth(use.connection.GetHealth())
			}
			use.unsentBytes = int64(state.UnsentBytes)
		}
	}
	sentBytes := s.socket.WrittenBytes - use.unsentBytes
	s.workspace.uplinkBytes.Add(sentBytes - use.sentBytes)
	use.sentBytes = sentBytes
}

func (s *session) judgeConnection(now time.Duration, state *scheduler.TransportState) overload.Verdict {
	return s.uplink.connection.AddSample(overload.ConnectionSample{
		At: now, RoundTrip: state.RoundTrip, MinRoundTrip: state.MinRoundTrip,
		PendingTime:    time.Duration(state.PendingBytes) * time.Second / time.Duration(max(s.stream.getByteRate(), 1)),
		DeliveredCount: state.PacketCount - state.LossCount, LossCount: state.LossCount + state.LocalDropCount,
		IsStarting: s.class == classJoining, HasBeenFast: s.uplink.hasBeenFast,
	})
}
