// Package estimator measures the rate, the round trip and the jitter of one connection from its subscriber's
// acknowledgements, and predicts when bytes arrive. It knows nothing of frames, does no I/O and does not allocate.
package estimator

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// roundTripSample is the time from a write to the arrival of its first byteCount bytes.
type roundTripSample struct {
	duration, sendTime time.Duration
	byteCount          int
}

// Link models a connection's path as one first-in, first-out queue followed by a delay.
//
// The arrival time of a byte is defined on the server's clock, as the time at which an
// immediate acknowledgement of it would be back. That needs no synchronized clocks, and it
// is the time that a viewer compares with the deadline.
//
// Its exported fields are read-only.
type Link struct {
	tuning *Parameters

	// Rate is the expected bytes per second while the link is busy.
	Rate float64
	// SustainedRate is the least rate of this period and the one before, or 0 in the first two.
	// This period began at periodOffset, and its least rate is periodRate.
	SustainedRate, periodRate float64
	periodOffset              uint64
	periodTime                time.Duration
	// PeakRate is the highest SustainedRate.
	PeakRate float64
	// RoundTrip is that of a message of no size on an idle link.
	RoundTrip time.Duration
	// Jitter is the mean time by which acknowledgements are read later than predicted.
	Jitter time.Duration
	// ReadDelay is the part of Jitter between an acknowledgement's earliest arrival and its reading.
	ReadDelay time.Duration
	// RecoveryTime is how long retransmissions may hold up a byte.
	RecoveryTime time.Duration
	// extraMemory is added to RateMemory.
	extraMemory time.Duration

	// unmeasuredTime is for how long only small writes have been acknowledged, or the length of an outage.
	unmeasuredTime time.Duration
	// RemeasureTime is when a sample last replaced an outdated rate.
	RemeasureTime time.Duration

	SentBytes, AckedBytes uint64
	// videoEndOffset is SentBytes after the latest video chunk.
	videoEndOffset uint64
	// videoStartTime is when video was last sent while none was in flight.
	videoStartTime time.Duration
	// SampleTime is the arrival time of the latest bytes that measured the rate, or DistantPast.
	SampleTime time.Duration
	// IsAudioTimely is true if the latest acknowledgement was for audio that found no queue.
	IsAudioTimely bool
	// byteSum and busySeconds are exponentially decayed sums over the samples.
	byteSum, busySeconds float64
	// least is the shortest recent sample. Another last came close to it at LeastTime.
	least     roundTripSample
	LeastTime time.Duration
	// longer, if not zero, is a later sample of an idle link that did not.
	longer roundTripSample
	// RoundTripLimit is the handshake's round trip, until writes on an idle link have shown a longer one.
	RoundTripLimit time.Duration
	// idleOffset is where the latest write that found nothing in flight begins.
	idleOffset uint64
	// LastArrival is the arrival time of AckedBytes. clockOffset translates the subscriber's clock into such times.
	LastArrival, clockOffset time.Duration
	log                      sendLog
}

// NewLink takes the round trip of the handshake, or 0. It retains tuning.
func NewLink(tuning *Parameters, handshakeRoundTrip time.Duration) Link {
	e := Link{
		tuning: tuning, Rate: MinByteRate, least: roundTripSample{duration: protocol.MaxFrameAge}, LeastTime: DistantPast, LastArrival: DistantPast,
		RemeasureTime: DistantPast, SampleTime: DistantPast,
	}
	e.SetHandshakeRoundTrip(handshakeRoundTrip)
	return e
}

// SetHandshakeRoundTrip must precede the first sample.
func (e *Link) SetHandshakeRoundTrip(roundTrip time.Duration) {
	e.RoundTripLimit = min(max(roundTrip, 0), maxRoundTrip)
	e.RoundTrip = min(e.RoundTripLimit, e.tuning.MaxInitialRoundTrip)
}

// AssumeRate sets the rate of a link that has no rate sample.
func (e *Link) AssumeRate(byteRate float64) { e.Rate = byteRate }

// SetMinRoundTrip takes TCP's least round trip, which is a lower bound because it may end at a proxy.
func (e *Link) SetMinRoundTrip(roundTrip time.Duration) {
	e.RoundTrip = max(e.RoundTrip, min(roundTrip, e.RoundTripLimit))
}

// SetRecovery takes how long retransmissions may hold up a byte, and by how much they lengthen the rate's average.
func (e *Link) SetRecovery(recoveryTime, extraMemory time.Duration) {
	e.RecoveryTime, e.extraMemory = recoveryTime, extraMemory
}

// GetLastSendTime returns the time of the latest write.
func (e *Link) GetLastSendTime() time.Duration { return e.log.lastSendTime }

// GetLargestWriteSize returns the size in bytes of the largest write in flight.
func (e *Link) GetLargestWriteSize() int { return e.log.findLargestWrite(e.SentBytes) }

// ScaleDuration returns duration times factor.
func ScaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// DivideByRate returns the time that byteCount bytes take at byteRate.
func DivideByRate(byteCount int, byteRate float64) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / byteRate)
}

// getRetention returns the weight that an average with the given time constant keeps after elapsed.
func getRetention(timeConstant, elapsed time.Duration) float64 {
	return float64(timeConstant) / float64(timeConstant+elapsed)
}

// GetMinSampleSize returns the size in bytes from which a write measures the rate.
func (e *Link) GetMinSampleSize(streamRate float64) int {
	return max(e.tuning.MinSampleBytes, int(streamRate*e.tuning.MinSampleTime.Seconds()))
}

// IsRateOutdated reports whether no sample has measured the rate for a long time.
func (e *Link) IsRateOutdated() bool { return e.unmeasuredTime > e.tuning.MaxRateAge }

// HasRateSample is false while Rate is an assumption.
func (e *Link) HasRateSample() bool { return e.SampleTime != DistantPast }

// HasVideoInFlight reports whether a video byte is unacknowledged.
func (e *Link) HasVideoInFlight() bool { return e.AckedBytes < e.videoEndOffset }

// GetLowerRate returns the lower bound of Rate.
func (e *Link) GetLowerRate() float64 { return LowerBoundRatio * e.Rate }

// CountBytesInFlight returns the bytes that are sent and not acknowledged.
func (e *Link) CountBytesInFlight() int { return int(e.SentBytes - e.AckedBytes) }

// GetOldestSendTime returns when the oldest byte in flight was sent, or now if there is none.
func (e *Link) GetOldestSendTime(now time.Duration) time.Duration {
	if e.log.length == 0 {
		return now
	}
	return e.log.getWrite(0).sendTime
}

// WasIdle reports whether the write at now found nothing in flight, or only audio without a queue.
func (e *Link) WasIdle(now time.Duration) bool {
	return e.GetOldestSendTime(now) == now || e.IsAudioTimely && (!e.HasVideoInFlight() || e.videoStartTime == now)
}

// GetFlightStart returns the earliest arrival time of the oldest byte in flight.
func (e *Link) GetFlightStart(now time.Duration) time.Duration {
	return max(e.GetOldestSendTime(now)+e.RoundTrip, e.LastArrival)
}

// PredictArrival returns the arrival time of byteCount more bytes that are sent now, if the link has byteRate.
func (e *Link) PredictArrival(now time.Duration, byteCount int, byteRate float64) time.Duration {
	transferTime := DivideByRate(e.CountBytesInFlight(), byteRate)
	flightEnd := e.GetFlightStart(now) + transferTime
	if e.AckedBytes > 0 {
		// Heartbeats queue up behind a write that takes a narrow link seconds, and remain after its acknowledgement.
		heartbeatTime := DivideByRate(heartbeatBytes*e.log.countHeartbeats(now), max(byteRate, MinByteRate))
		flightEnd = max(flightEnd, e.LastArrival+transferTime+heartbeatTime)
	}
	return max(flightEnd, now+e.RoundTrip) + DivideByRate(byteCount, byteRate)
}

// PredictOldestArrival returns the arrival time of the oldest write in flight, which must exist.
func (e *Link) PredictOldestArrival(now time.Duration) time.Duration {
	return e.GetFlightStart(now) + DivideByRate(min(int(e.log.getWrite(0).endOffset-e.AckedBytes), protocol.MaxMessageSize), e.Rate)
}

// PredictOffsetArrival returns the arrival time of the bytes before offset, which is at most SentBytes, if the link has byteRate.
func (e *Link) PredictOffsetArrival(offset uint64, byteRate float64) time.Duration {
	arrival := e.LastArrival
	for index, start := 0, e.AckedBytes; start < offset; index++ {
		sent := e.log.getWrite(index)
		end := min(sent.endOffset, offset)
		arrival, start = max(arrival, sent.sendTime+e.RoundTrip)+DivideByRate(int(end-start), byteRate), end
	}
	return arrival
}

// GetSilence returns for how long bytes could have been acknowledged, and none was.
func (e *Link) GetSilence(now time.Duration) time.Duration {
	return now - e.GetFlightStart(now)
}

// GetResponseTime returns the least time in which the subscriber has answered. Unlike
// RoundTrip, it includes the transfer of a chunk and the delay of a busy driver.
func (e *Link) GetResponseTime() time.Duration {
	if e.AckedBytes == 0 {
		return e.RoundTripLimit
	}
	return e.least.duration
}

// RecordSend takes a message of byteCount bytes. All messages of one write have the same now.
func (e *Link) RecordSend(now time.Duration, byteCount int, isVideo bool) {
	// Heartbeats can remain on a narrow link, and their delay would count as distance.
	if e.SentBytes == e.AckedBytes && e.PredictArrival(now, 0, e.Rate) < now+e.RoundTrip+MinQueueDelay {
		e.idleOffset = e.SentBytes
	}
	if isVideo && !e.HasVideoInFlight() {
		e.videoStartTime = now
	}
	e.log.appendWrite(now, e.SentBytes, e.SentBytes+uint64(byteCount), isVideo)
	if e.SentBytes += uint64(byteCount); isVideo {
		e.videoEndOffset = e.SentBytes
	}
}

// HasSentVideo reports whether RecordSend has had a video chunk.
func (e *Link) HasSentVideo() bool { return e.videoEndOffset > 0 }
