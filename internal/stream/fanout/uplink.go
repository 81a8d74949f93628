package fanout

import (
	"net/netip"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
)

// uplinkCensus collects the sessions' part of a utilization.UplinkSample.
type uplinkCensus struct {
	// queueDelay is what the probes suggest, or 0.
	queueDelay                atomic.Int64
	promptCount, delayedCount atomic.Int64
}

// uplinkUse is one session's state for the census.
type uplinkUse struct {
	sentBytes int64
	// The output that ends at timedOffset was written at timedAt. With 0, none is being timed.
	timedOffset int64
	timedAt     time.Duration
}

// SetProbePeers sets the TCP listeners on other hosts through which the engine measures its uplink.
func (e *Engine) SetProbePeers(peers []netip.AddrPort) { e.probePeers.Store(&peers) }

func (e *Engine) beginUplinkSample(now time.Duration) utilization.UplinkSample {
	sample := utilization.UplinkSample{SentAt: now, PromptCount: e.census.promptCount.Swap(0), DelayedCount: e.census.delayedCount.Swap(0)}
	sample.SessionCount, _ = e.capacity.ledger.GetTotals()
	for _, w := range e.workspaces {
		sample.SentBytes += w.uplinkBytes.Load()
	}
	sample.SentBytes += int64(e.background.sentBytes.Load())
	return sample
}

// recordUplinkUse follows a run, before which the kernel had accepted earlierBytes. While the
// uplink has a queue, much of what is written stays in the socket, so the kernel is asked.
func (s *session) recordUplinkUse(now time.Duration, earlierBytes int64) {
	if s.phase != phasePlaying {
		return
	}
	endOffset := s.socket.writtenBytes + int64(s.socket.backlogBytes)
	sentBytes := endOffset - s.sendQueue.unsentBytes
	if queueDelay := time.Duration(s.engine.census.queueDelay.Load()); queueDelay == 0 {
		s.uplink.timedOffset = 0
	} else if state, err := s.socket.control.readTransportState(now); err == nil {
		const drainDivisor = 3 // the queue may have shrunk since the probe
		minDelay, acknowledgedBytes := state.MinRoundTrip+queueDelay/drainDivisor, endOffset-int64(state.PendingBytes)
		sentBytes = s.socket.writtenBytes - int64(state.UnsentBytes)
		s.judgeTimedWrite(now, minDelay, acknowledgedBytes)
		if s.uplink.timedOffset == 0 && s.socket.writtenBytes > earlierBytes {
			// A receiver may delay the acknowledgement of a write's last segment, but not of its first.
			s.uplink.timedOffset, s.uplink.timedAt = earlierBytes+1, now
			s.judgeTimedWrite(now, minDelay, acknowledgedBytes)
		}
	}
	s.socket.workspace.uplinkBytes.Add(sentBytes - s.uplink.sentBytes)
	s.uplink.sentBytes = sentBytes
}

// judgeTimedWrite counts the timed write once it is known whether its acknowledgement took minDelay.
func (s *session) judgeTimedWrite(now, minDelay time.Duration, acknowledgedBytes int64) {
	isDue := now-s.uplink.timedAt >= minDelay
	switch isAcknowledged := acknowledgedBytes >= s.uplink.timedOffset; {
	case s.uplink.timedOffset == 0, !isAcknowledged && !isDue:
		return
	case !isDue:
		s.engine.census.promptCount.Add(1)
	case !isAcknowledged:
		s.engine.census.delayedCount.Add(1)
	}
	s.uplink.timedOffset = 0
}
