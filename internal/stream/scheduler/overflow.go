package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// journal/proven-capacity.md has the measurements behind these constants.
const (
	// recoveryTime is how much a packet dropped from a full queue can delay its frame.
	// A frame with less slack must not overflow the link's queue.
	recoveryTime = time.Second
	// shortRecoveryTime is the same if no other bytes are in flight.
	shortRecoveryTime = 350 * time.Millisecond
	// safeQueueTime is what any link's queue is assumed to hold.
	safeQueueTime = 180 * time.Millisecond
	// A lossless link may also be sent a multiple of the largest flight that it has
	// delivered: flightGrowthRatio, or slowFlightRatio if it may be slow. The second
	// allows for the bytes of that flight that were not in the queue at the same time.
	flightGrowthRatio = 2.0
	slowFlightRatio   = 0.6
	// A first acknowledgement that took longer than slowFirstAckTime is more likely
	// to be distant than slow.
	slowFirstAckTime = 200 * time.Millisecond
)

// flightHistory records how many bytes a link has had in flight.
type flightHistory struct {
	// peakBytes is the most, within 10%. That flight ended at peakOffset.
	peakBytes  int
	peakOffset uint64
	// deliveredBytes is the largest peak that was acknowledged.
	deliveredBytes int
}

func (f *flightHistory) recordFlight(byteCount int, endOffset uint64) {
	const toleranceDivisor = 10
	if byteCount > f.peakBytes+f.peakBytes/toleranceDivisor {
		f.peakBytes, f.peakOffset = byteCount, endOffset
	}
}

func (f *flightHistory) recordAck(offset uint64) {
	if offset >= f.peakOffset {
		f.deliveredBytes = f.peakBytes
	}
}

// mayOverflowQueue reports whether frame could be held up by a packet dropped from a
// full queue, if its last chunk were sent now. It is false on an idle link.
func (s *Subscriber) mayOverflowQueue(now time.Duration, frame *ring.Frame) bool {
	link, remaining := &s.link, s.countRemainingBytes(frame)
	inFlight := link.countBytesInFlight()
	switch {
	case inFlight == 0 || inFlight+remaining <= burstBytes || link.getTrustedPropagation(now) > distantRoundTrip:
		return false
	case frame.Kind == protocol.Keyframe && link.ackedBytes < link.flights.peakOffset && link.rate.isSlow() && now-s.dipTime >= linkMemory:
		// Its earlier chunks may have been dropped, and the loss not yet be reported.
		return true
	case !link.isLossy(now) && (!link.hasLostPackets() || !s.isWeak(now)) &&
		float64(inFlight+remaining) <= s.getFlightRatio(now)*float64(link.flights.deliveredBytes):
		return false
	}
	queueTime := divideByRate(inFlight, link.getProvenRate(now))
	if link.ackedBytes > 0 {
		queueTime -= now - max(link.getOldestSendTime(now), link.getLastArrivalTime()-link.roundTrip.getPropagationTime())
	}
	return queueTime > max(safeQueueTime+s.wakeDelay-divideByRate(remaining, link.capacity.byteRate), 0)
}

// mayOverflowEmptyQueue reports whether the rest of frame alone may exceed the queue of a
// link that has lost packets. Its retransmission would then find that queue nearly empty.
func (s *Subscriber) mayOverflowEmptyQueue(frame *ring.Frame) bool {
	link := &s.link
	return link.hasLostPackets() && link.rate.isSlow() && divideByRate(s.countRemainingBytes(frame)-burstBytes, link.capacity.byteRate) > safeQueueTime
}

// getFlightRatio lets the flights of a link grow while its low rate may be an effect of
// small flights and a round trip.
func (s *Subscriber) getFlightRatio(now time.Duration) float64 {
	link, rate := &s.link, &s.link.rate
	switch {
	case link.capacity.latestRate > slowRateRatio*rate.streamRate:
		return flightGrowthRatio
	case s.isUnprovenResumer() && link.roundTrip.limit < minRoundTripRise:
		// The round trip is too short to explain a low rate, and padding can prove a higher one.
	case rate.deficitTime == 0 && (!rate.afterSlow || rate.isMeasured() || min(link.roundTrip.least.duration, link.roundTrip.limit) > slowFirstAckTime),
		!s.isWeak(now) && (link.hasCarriedStream || rate.isMeasured() && !rate.isSlow() && link.getTrustedPropagation(now) > minRoundTripRise):
		return flightGrowthRatio
	}
	return slowFlightRatio
}
