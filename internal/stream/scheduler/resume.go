package scheduler

import (
	"math/bits"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// A viewer is told its link's rate and passes it to its next connection, which then need
// not measure the link before it sends old frames. journal/connection-start.md has the measurements.
const (
	// minReportedRatio of the stream's rate is about what a link of fastRateRatio can prove.
	minReportedRatio = 1.25
	// reportChangeRatio is the change of rate that causes another Delivery message.
	reportChangeRatio = 1.5
)

// SetPreviousRate takes the LinkKbps of a Subscribe or Resume message. It has no effect on a
// child relay or once the connection has sent a chunk. A false value affects only its sender.
func (s *Subscriber) SetPreviousRate(rateKbps int) {
	if !s.relay && s.link.sentBytes == 0 {
		s.previousRate = float64(max(rateKbps, 0)) * ring.BytesPerKilobit
	}
}

// updateReportedRate reports the proven rate of a fast link, the sustained rate of one
// that was slow within fastMemory, and otherwise 0.
func (s *Subscriber) updateReportedRate(now time.Duration, streamRate float64) {
	link, reportedRate := &s.link, float64(s.reportedKbps)*ring.BytesPerKilobit
	byteRate, wasFast := min(link.capacity.byteRate, maxRiseRatio*streamRate), reportedRate > streamRate
	switch {
	case s.relay || link.ackedBytes == 0:
		return
	case now-s.weakTime < fastMemory:
		byteRate = min(link.rate.sustained, adequateRateRatio*streamRate)
	case s.isWeak(now) || link.rate.isSlow() || byteRate < streamRate || !wasFast && byteRate < minReportedRatio*streamRate:
		byteRate = 0
	}
	if max(byteRate, reportedRate) > reportChangeRatio*min(byteRate, reportedRate) || byteRate > streamRate != wasFast {
		s.reportedKbps = int(byteRate / ring.BytesPerKilobit)
	}
}

// assumeInitialRates sets the estimates of a link that has acknowledged nothing.
func (s *Subscriber) assumeInitialRates(now time.Duration) {
	link, streamRate := &s.link, s.link.rate.streamRate
	link.rate.current, link.capacity.byteRate = clampRate(fastRateRatio*streamRate), clampRate(resumeRateRatio*streamRate)
	if 0 < s.previousRate && s.previousRate < streamRate {
		// The evidence is dated back, so that it is not passed on to a third connection.
		s.weakTime, s.weakStartTime = now-fastMemory, now
	}
}

func (s *Subscriber) wasPreviouslyFast() bool {
	return s.previousRate > slowRateRatio*s.link.rate.streamRate
}

// isUnprovenResumer reports whether a resumed viewer gets the margins of a slow link,
// because neither this connection nor the previous one has proven a fast one.
func (s *Subscriber) isUnprovenResumer() bool {
	link := &s.link
	return s.isResumer && !s.wasPreviouslyFast() && link.ackedBytes > 0 && link.capacity.byteRate < minReportedRatio*link.rate.streamRate
}

// fitsInFirstFlight reports whether frame may be sent before the first acknowledgement: it
// reaches the viewer in time at the previous connection's rate, in the slow start of the
// relay's own TCP. What a proxy can send at once is unknown, so it withholds no frame.
// A viewer that lost its reference was away for too long for that rate to count.
func (s *Subscriber) fitsInFirstFlight(now time.Duration, frame *ring.Frame) bool {
	link, roundTrip := &s.link, s.link.roundTrip.limit
	if link.ackedBytes > 0 || !s.wasPreviouslyFast() || s.isJoining() || s.referenceLost || roundTrip > protocol.MaxFrameAge ||
		float64(link.sentBytes) > link.rate.streamRate*protocol.MaxFrameAge.Seconds() {
		return false
	}
	byteCount := link.countBytesInFlight() + s.countRemainingBytes(frame)
	fullFlightCount := bits.Len(uint((byteCount-1)/initialCongestionWindow+1)) - 1
	lastFlightBytes := byteCount - (1<<fullFlightCount-1)*initialCongestionWindow
	slowStartTime := time.Duration(fullFlightCount)*min(roundTrip, link.transportRoundTrip) + divideByRate(lastFlightBytes, s.previousRate)
	return now+roundTrip/2+max(slowStartTime, divideByRate(byteCount, s.previousRate)) < frame.Deadline()-receiptMargin
}
