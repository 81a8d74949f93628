package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

const (
	// InitialAckInterval is the acknowledgement interval of a new connection. It
	// is short because the first keyframe waits for a rate sample.
	InitialAckInterval = 20 * time.Millisecond
	// startupAckInterval follows it, because jitter makes shorter samples too noisy to prove a link slow.
	startupAckInterval = 40 * time.Millisecond
	weakAckInterval    = 80 * time.Millisecond
	fastAckInterval    = 250 * time.Millisecond
	// Only a link with a proven rareAckRateRatio of the stream's rate acknowledges more rarely.
	rareAckRateRatio = 1.7
	// A connection keeps InitialAckInterval until it has acknowledged startupTime of the stream.
	startupTime = 500 * time.Millisecond

	// StallTimeout is how long an acknowledgement is overdue on a stalled
	// connection. It exceeds the usual outage of a phone.
	StallTimeout = 5 * time.Second
	// strugglingOverdueTime exceeds any delay that a busy driver adds. A link that is
	// not weak is given maxStallTime.
	strugglingOverdueTime = time.Second
	// strugglingMemory exceeds the time for which a deferred keyframe delays drops.
	strugglingMemory = 2500 * time.Millisecond
	// maxSampleAge ends the verdict on an idle link, which may have recovered.
	maxSampleAge = 1500 * time.Millisecond
	// strugglingRateRatio bounds a struggling link by the configured bitrate, which
	// a stream with many extra keyframes exceeds.
	strugglingRateRatio = 1.2

	// A link has stopped if an acknowledgement is overdue by stoppedOverdueTime, which
	// exceeds a distant viewer's round trip. stoppedLinkMargin is the time of a short queue.
	stoppedOverdueTime = 400 * time.Millisecond
	stoppedLinkMargin  = 400 * time.Millisecond

	// keyframeDueSoon is how long a joiner waits for a periodic keyframe. With
	// maxJoinAge, a GOP of up to 2.2 s never needs a request.
	keyframeDueSoon = 700 * time.Millisecond
	// resumerKeyframeDueSoon is longer, because it is mostly slow viewers that
	// resume without a reference, and their links are not measured yet.
	resumerKeyframeDueSoon = 3 * time.Second
	// A ring whose newest frame is older than maxLiveEdgeAge is being backfilled
	// or has no source, so a request would not help.
	maxLiveEdgeAge = 500 * time.Millisecond
)

// Status is the scheduler's verdict on a subscriber.
type Status struct {
	// Delivery must be sent to the subscriber if DeliveryChanged is true.
	Delivery        protocol.Delivery
	DeliveryChanged bool
	// Struggling is true if the link is measurably slower than the stream and
	// loses frames for it, or if acknowledgements have stopped.
	Struggling bool
	// RateKbps is the measured link rate, or 0 if there is no measurement. It
	// understates a link that is several times faster than the stream.
	RateKbps int
	// Stalled is true if an acknowledgement is overdue by StallTimeout. The driver
	// should close the connection.
	Stalled bool
}

// PollStatus returns the current verdicts. Call it every 100 to 250 ms for each
// subscriber that is not paused, after reading its acknowledgements.
func (s *Subscriber) PollStatus(now time.Duration, snapshot *ring.Snapshot) Status {
	link, previous := &s.link, s.getDelivery()
	s.updateReportedRate(now, snapshot.ByteRate)
	s.history.updateLevel(now, link)
	if link.rate.sampledTime >= weakEvidence {
		link.ackInterval = max(link.ackInterval, startupAckInterval)
	}
	switch {
	case s.isWeak(now):
		link.ackInterval = max(weakAckInterval, s.writeInterval)
	case link.rate.isSlow():
		// After a stall, each acknowledgement releases the next flight.
		link.ackInterval = min(link.ackInterval, weakAckInterval)
	case s.started && float64(link.ackedBytes) > snapshot.ByteRate*startupTime.Seconds() && s.IsCaughtUp(snapshot):
		// A link that barely keeps up must report a slowdown before a second of frames is queued.
		if link.ackInterval = fastAckInterval; link.capacity.byteRate > rareAckRateRatio*snapshot.ByteRate {
			link.ackInterval = max(fastAckInterval, 2*s.writeInterval)
		}
	}
	overdue, rateKbps := link.getOverdueTime(now), int(link.rate.sustained/ring.BytesPerKilobit)
	shedding := link.rate.isSlowOnAverage() && now-link.lastAckTime < maxSampleAge && now-s.history.shedTime < strugglingMemory &&
		(s.history.bitrateKbps == 0 || float64(rateKbps) < strugglingRateRatio*float64(s.history.bitrateKbps))
	return Status{
		Delivery:        s.getDelivery(),
		DeliveryChanged: s.getDelivery() != previous,
		Struggling:      shedding || overdue > strugglingOverdueTime && (s.isWeak(now) || overdue > maxStallTime),
		RateKbps:        rateKbps,
		Stalled:         overdue > StallTimeout,
	}
}

func (s *Subscriber) getDelivery() protocol.Delivery {
	return protocol.Delivery{Level: s.history.level, AckIntervalMillis: int(s.link.ackInterval.Milliseconds()), LinkKbps: s.reportedKbps}
}

// GetTransmitMargin reports whether the link has stopped, so that every unacknowledged
// byte may be transmitted again. margin is how long before its deadline a frame must then
// have left the sender for the last time, to pass the queue of a slow link.
func (s *Subscriber) GetTransmitMargin(now time.Duration) (margin time.Duration, hasStopped bool) {
	link := &s.link
	if s.relay || link.getOverdueTime(now) <= stoppedOverdueTime {
		return 0, false
	}
	if s.isWeak(now) || link.ackedBytes > 0 && link.capacity.byteRate < adequateRateRatio*link.rate.streamRate {
		margin = stoppedLinkMargin
	}
	return margin, true
}

// NeedsKeyframe reports whether the driver should request a keyframe later than
// snapshot.Keyframe.FrameID, urgently. It is cheap: call it whenever Next has
// returned false. It stays true until a keyframe arrives or is due soon. A link
// that is known to be slow never needs one.
func (s *Subscriber) NeedsKeyframe(now time.Duration, snapshot *ring.Snapshot) bool {
	if s.relay || !s.referenceLost && !s.isJoining() || len(snapshot.Frames) == 0 || !s.IsCaughtUp(snapshot) {
		return false
	}
	newest := snapshot.Frames[len(snapshot.Frames)-1]
	if s.isWeak(now) || s.link.rate.isSlow() || s.link.countBytesInFlight() > 0 || now-newest.CaptureTime > maxLiveEdgeAge {
		return false
	}
	interval := snapshot.KeyframeInterval
	if interval <= maxJoinAge+keyframeDueSoon {
		return interval == 0
	}
	maxWait := keyframeDueSoon
	if !s.isJoining() && !s.started {
		maxWait = resumerKeyframeDueSoon
	}
	// A keyframe that is long overdue is not due soon either.
	return snapshot.KeyframeIndex < 0 || (snapshot.Keyframe.CaptureTime+interval-newest.CaptureTime).Abs() > maxWait
}
