package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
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

// SetPreviousRate takes the LinkKbps of a Subscribe or Resume message. It has no effect on a
// child relay or once the connection has sent a chunk. A false value affects only its sender.
func (s *Subscriber) SetPreviousRate(rateKbps int) {
	if !s.relay && s.link.SentBytes == 0 {
		s.delivery.LinkKbps = max(rateKbps, 0)
	}
}

// assumeInitialState sets the state and the rate of a link that has been sent nothing.
func (s *Subscriber) assumeInitialState() {
	link, previousRate := &s.link, float64(s.delivery.LinkKbps)*ring.BytesPerKilobit
	var byteRate float64
	switch {
	case s.relay:
		s.state, byteRate = stateFull, ampleRateRatio*s.streamRate
	case previousRate > s.streamRate && !s.isJoining() && !s.referenceLost:
		maxRate := max(ampleRateRatio*s.streamRate, fastRateRatio*s.configuredRate)
		s.state, byteRate = stateFull, min(max(previousRate, fastRateRatio*s.streamRate), maxRate)
	case 0 < previousRate && previousRate < s.streamRate:
		s.state, byteRate, s.slowTime = stateReduced, max(previousRate, estimator.MinByteRate), s.tuning.MaxSlowTime
	default:
		s.state, byteRate = stateProbing, estimator.InitialRateRatio*s.streamRate+s.audio.byteRate
	}
	link.AssumeRate(byteRate)
}

func (s *Subscriber) getRateRatio() float64 { return min(s.link.Rate/s.streamRate, ampleRateRatio) }

func (s *Subscriber) isMeasured() bool {
	return float64(s.link.AckedBytes)*min(s.getRateRatio()/2, 1) > s.streamRate*s.tuning.MeasuredTime.Seconds()
}

// hasOutlastedBurst reports whether the link has carried more than a token bucket passes at any speed.
func (s *Subscriber) hasOutlastedBurst() bool {
	return float64(s.link.AckedBytes) > s.streamRate*s.tuning.MaxBurstTime.Seconds()
}

// mayBeFast reports whether the link has not been slow for longer than a fast viewer's stall.
func (s *Subscriber) mayBeFast() bool {
	return s.state == stateFull || s.state == stateProbing && s.slowTime <= maxStallTime
}

// IsFull reports whether the link is taken to carry the whole stream.
func (s *Subscriber) IsFull() bool { return s.state == stateFull }

func (s *Subscriber) isSlow() bool { return s.link.Rate < s.streamRate }

// updateSlowTime takes the time for which a new sample's bytes were awaited.
func (s *Subscriber) updateSlowTime(elapsed time.Duration) {
	if s.isSlow() && (s.state == stateReduced || s.lag > s.tuning.KeepUpLag) {
		if s.slowTime = min(s.slowTime+elapsed, s.tuning.MaxSlowTime); s.state == stateFull && s.slowTime > maxStallTime && !s.relay {
			s.state = stateProbing
		}
		return
	}
	s.slowTime = max(s.slowTime-estimator.ScaleDuration(elapsed, s.link.Rate/s.streamRate), 0)
	if s.slowTime == 0 && s.isMeasured() && !s.isJoining() && s.lag < s.tuning.KeepUpLag {
		s.state = stateFull
	}
}

// checkLag reduces a slow link. frame is the next one to send.
func (s *Subscriber) checkLag(now time.Duration, frame *ring.Frame) {
	s.lag = s.getLag(now, frame)
	slowTimeLimit := s.tuning.MinSlowTime + estimator.ScaleDuration(s.link.RoundTrip, s.tuning.SlowStartRoundTrips)
	if s.started && s.referenceLost && !s.relay {
		slowTimeLimit = s.tuning.MinSlowTime / 2 // the viewer is no longer owed every frame
	}
	if s.slowTime >= slowTimeLimit && s.isSlow() && (!s.relay || s.lag > s.tuning.RelayReducedLag) {
		s.state, s.slowTime = stateReduced, s.tuning.MaxSlowTime
	}
}

// getLag returns how long after it entered the ring the link is expected to start on frame.
func (s *Subscriber) getLag(now time.Duration, frame *ring.Frame) time.Duration {
	return now - frame.AppendTime + s.getQueueTime(now)
}

// getQueueTime returns how long a byte sent now is expected to wait for the link.
func (s *Subscriber) getQueueTime(now time.Duration) time.Duration {
	link := &s.link
	return max(min(link.PredictArrival(now, 0, link.Rate)-now, estimator.DivideByRate(s.countQueuedBytes(), link.Rate))-link.RoundTrip, 0)
}
