package scheduler

import (
	"math/bits"
	"time"
)

// journal/scheduler-rewrite.md has the measurements behind these constants.
const (
	// lossMemory is the number of packets over which the loss ratio is averaged.
	lossMemory = 4000
	// A path that loses more than shortQueueLossRatio of its packets is taken to have a queue that overflows.
	shortQueueLossRatio = 0.045
	// Retransmissions hold up a byte for a round trip for each lossPerRoundTrip of the loss
	// ratio. A margin above maxRecoveryTime would leave a distant viewer no frames.
	lossPerRoundTrip = 0.015
	maxRecoveryTime  = 300 * time.Millisecond
	// The bytes of at most maxHeldRoundTrips count as held up.
	maxHeldRoundTrips = 3
	// Congestion control is restarted within these intervals. After 10 s without
	// a restart, bbr nearly stops for two round trips to measure the least one.
	minRestartInterval = 500 * time.Millisecond
	maxRestartInterval = 8 * time.Second
)

// TransportState is what the sender's TCP knows about a connection.
type TransportState struct {
	// The peer has acknowledged PendingBytes neither cumulatively nor selectively.
	// UnsentBytes of them have never been transmitted.
	PendingBytes, UnsentBytes int
	// WindowBytes is the congestion window.
	WindowBytes int
	// PacketCount counts the connection's transmissions, and LossCount the lost ones. They may wrap around.
	PacketCount, LossCount uint32
	MinRoundTrip           time.Duration
}

// transportEstimate corrects acknowledgements for packet loss. It stays near zero behind a proxy.
type transportEstimate struct {
	// crossedBytes have crossed the link, although some may wait for a retransmission.
	crossedBytes uint64
	lossRatio    float64
	latest       TransportState
	restartTime  time.Duration
}

// NeedsTransportState reports whether the driver should call SetTransportState before
// Next. It is rarely true for a viewer that gets every frame at once.
func (s *Subscriber) NeedsTransportState(now time.Duration) bool {
	return now-s.transport.restartTime >= maxRestartInterval ||
		s.link.countBytesInFlight() > 0 && (s.state == stateReduced || s.wakeTime != Never || s.GetExcessDelay(now) > 0)
}

// SetTransportState is optional. It reports whether TCP should restart its congestion control:
// after its startup, bbr takes seconds to follow a link out of a dip.
func (s *Subscriber) SetTransportState(now time.Duration, state TransportState) (shouldRestart bool) {
	link, transport := &s.link, &s.transport
	// A proxy acknowledges bytes that have not crossed the link, but its round trip is short.
	maxHeldBytes := int(max(link.rate, s.streamRate) * maxHeldRoundTrips * state.MinRoundTrip.Seconds())
	// The window already allows for the bytes that wait for the next Ack message.
	heldBytes := link.countBytesInFlight() - state.PendingBytes - int(link.rate*reducedAckInterval.Seconds())
	transport.crossedBytes = link.ackedBytes + uint64(max(min(heldBytes, maxHeldBytes), 0))

	// LossCount decreases when a retransmission turns out to be spurious.
	packetCount, lossCount := float64(state.PacketCount-transport.latest.PacketCount), float64(int32(state.LossCount-transport.latest.LossCount))
	weight := float64(min(transport.latest.PacketCount, lossMemory))
	transport.lossRatio = max(transport.lossRatio*weight+lossCount, 0) / max(weight+packetCount, 1)
	transport.latest = state
	link.roundTrip = max(link.roundTrip, min(state.MinRoundTrip, link.roundTripLimit))
	// A retransmission also waits in the queue.
	link.recoveryTime = min(scaleDuration(max(state.MinRoundTrip, shortQueueTime), transport.lossRatio/lossPerRoundTrip), maxRecoveryTime)

	interval := maxRestartInterval
	if state.UnsentBytes > 0 && s.slowTime > 0 {
		interval = minRestartInterval
	}
	if now-transport.restartTime < interval {
		return false
	}
	transport.restartTime = now
	return !transport.hasShortQueue()
}

// getSlowStartTime returns how long the last of byteCount pending bytes waits for a window that doubles in each round trip.
func (t *transportEstimate) getSlowStartTime(byteCount int) time.Duration {
	return time.Duration(bits.Len(uint(byteCount/max(t.latest.WindowBytes, 1)+1))-1) * t.latest.MinRoundTrip
}

func (t *transportEstimate) hasShortQueue() bool { return t.lossRatio > shortQueueLossRatio }

// countQueuedBytes returns the bytes in flight that are not known to have crossed the link.
func (s *Subscriber) countQueuedBytes() int {
	return int(s.link.sentBytes - max(s.link.ackedBytes, s.transport.crossedBytes))
}
