package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
)

// linkState is what a subscriber's link is known to carry. A connection starts in the
// state that assumeInitialState selects. The transitions are:
//
//	full             -> probing   a viewer's slowTime exceeds maxStallTime (updateSlowTime)
//	probing, full    -> reduced   slowTime also exceeds TCP's slow start, or a slow link has lost a base
//	                              frame (checkLag); a saturated link is slower than the stream (checkSaturation)
//	probing, reduced -> full      slowTime is 0, and the link is measured and has caught up (updateSlowTime)
type linkState uint8

const (
	// stateProbing gets every frame that arrives in time at the lower bound of the rate.
	stateProbing linkState = iota
	// stateFull gets every frame that arrives in time at the expected rate.
	stateFull
	// stateReduced gets the frames that keep it well inside the deadline.
	stateReduced
)

const (
	// No decision distinguishes rates above ampleRateRatio of the stream's.
	ampleRateRatio = 4.0
	// fastRateRatio is the least ratio of link rate to stream rate at which a viewer is promised every frame.
	fastRateRatio = 1.5
	// An unknown link is assumed to have initialRateRatio of the stream's rate.
	initialRateRatio = 0.3
	// A link is measured once it has acknowledged measuredTime of the stream, or more if its rate ratio is below 2.
	measuredTime = time.Second
	// No token bucket holds maxBurstTime of the stream.
	maxBurstTime = 2 * time.Second
	// A link that keeps up delivers at the stream's rate, whatever its own. So a low
	// rate is evidence only at a lag above keepUpLag.
	keepUpLag = 300 * time.Millisecond

	// A fast link can be slow for minSlowTime without losing a frame, and for
	// slowStartRoundTrips more while TCP finds its rate.
	minSlowTime         = 1800 * time.Millisecond
	slowStartRoundTrips = 4
	// maxSlowTime keeps a link reduced through the good phases of a phone's link.
	maxSlowTime = 8 * time.Second
	// A child relay loses no frame before relayReducedLag, so that it can first move its viewers.
	relayReducedLag = 1500 * time.Millisecond
)

// SetPreviousRate takes the LinkKbps of a Subscribe or Resume message. It has no effect on a
// child relay or once the connection has sent a chunk. A false value affects only its sender.
func (s *Subscriber) SetPreviousRate(rateKbps int) {
	if !s.relay && s.link.sentBytes == 0 {
		s.delivery.LinkKbps = max(rateKbps, 0)
	}
}

// assumeInitialState sets the state and the rate of a link that has been sent nothing.
func (s *Subscriber) assumeInitialState() {
	link, previousRate := &s.link, float64(s.delivery.LinkKbps)*ring.BytesPerKilobit
	switch {
	case s.relay:
		s.state, link.rate = stateFull, ampleRateRatio*s.streamRate
	case previousRate > s.streamRate && !s.isJoining() && !s.referenceLost:
		s.state, link.rate = stateFull, min(max(previousRate, fastRateRatio*s.streamRate), ampleRateRatio*s.streamRate)
	case 0 < previousRate && previousRate < s.streamRate:
		s.state, link.rate, s.slowTime = stateReduced, max(previousRate, minByteRate), maxSlowTime
	default:
		s.state, link.rate = stateProbing, initialRateRatio*s.streamRate+s.audio.byteRate
	}
}

func (s *Subscriber) getRateRatio() float64 { return min(s.link.rate/s.streamRate, ampleRateRatio) }

func (s *Subscriber) isMeasured() bool {
	return float64(s.link.ackedBytes)*min(s.getRateRatio()/2, 1) > s.streamRate*measuredTime.Seconds()
}

// hasOutlastedBurst reports whether the link has carried more than a token bucket passes at any speed.
func (s *Subscriber) hasOutlastedBurst() bool {
	return float64(s.link.ackedBytes) > s.streamRate*maxBurstTime.Seconds()
}

// mayBeFast reports whether the link has not been slow for longer than a fast viewer's stall.
func (s *Subscriber) mayBeFast() bool {
	return s.state == stateFull || s.state == stateProbing && s.slowTime <= maxStallTime
}

// IsFull reports whether the link is taken to carry the whole stream.
func (s *Subscriber) IsFull() bool { return s.state == stateFull }

func (s *Subscriber) isSlow() bool { return s.link.rate < s.streamRate }

// updateSlowTime takes the time for which a new sample's bytes were awaited.
func (s *Subscriber) updateSlowTime(elapsed time.Duration) {
	if s.isSlow() && (s.state == stateReduced || s.lag > keepUpLag) {
		if s.slowTime = min(s.slowTime+elapsed, maxSlowTime); s.state == stateFull && s.slowTime > maxStallTime && !s.relay {
			s.state = stateProbing
		}
		return
	}
	s.slowTime = max(s.slowTime-scaleDuration(elapsed, s.link.rate/s.streamRate), 0)
	if s.slowTime == 0 && s.isMeasured() && !s.isJoining() && s.lag < keepUpLag {
		s.state = stateFull
	}
}

// checkLag reduces a slow link. frame is the next one to send.
func (s *Subscriber) checkLag(now time.Duration, frame *ring.Frame) {
	s.lag = s.getLag(now, frame)
	slowTimeLimit := minSlowTime + slowStartRoundTrips*s.link.roundTrip
	if s.started && s.referenceLost && !s.relay {
		slowTimeLimit = minSlowTime / 2 // the viewer is no longer owed every frame
	}
	if s.slowTime >= slowTimeLimit && s.isSlow() && (!s.relay || s.lag > relayReducedLag) {
		s.state, s.slowTime = stateReduced, maxSlowTime
	}
}

// getLag returns how long after it entered the ring the link is expected to start on frame.
func (s *Subscriber) getLag(now time.Duration, frame *ring.Frame) time.Duration {
	return now - frame.AppendTime + s.getQueueTime(now)
}

// getQueueTime returns how long a byte sent now is expected to wait for the link.
func (s *Subscriber) getQueueTime(now time.Duration) time.Duration {
	link := &s.link
	return max(min(link.predictArrival(now, 0, link.rate)-now, divideByRate(s.countQueuedBytes(), link.rate))-link.roundTrip, 0)
}
