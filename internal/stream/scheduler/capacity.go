package scheduler

import "time"

// journal/proven-capacity.md has the measurements behind these constants.
const (
	// burstBytes is what a token bucket may pass at any speed: three full-size packets.
	burstBytes = 4500
	// capacityTimeConstant is the busy time in which a proven rate decays to 37%.
	capacityTimeConstant = 8 * time.Second
	// proofTimingError is added to the transfer time of a proof.
	proofTimingError = 10 * time.Millisecond
	// The round trip may be overstated, so a proof counts minTransferShare of it as
	// transfer time. It counts doubtfulTransferShare after slow samples, and for the
	// firstFlightsBytes of a connection, which one pause can have delayed.
	minTransferShare      = 1.0 / 3
	doubtfulTransferShare = 0.8
	firstFlightsBytes     = 20_000
	// Beyond distantRoundTrip, a fast link that started with small flights would fall
	// behind the stream before it had proven its rate. It is assumed to have no token bucket.
	distantRoundTrip = 120 * time.Millisecond
	// maxUnprovenRatio is how far the steady samples of a slow link may exceed its
	// capacity bound, which is loose if the link is often idle.
	maxUnprovenRatio = 2.0
	// maxBurstRatio limits a sample that a retransmission may have compressed, relative
	// to the capacity bound. It exceeds 1 so that a rising rate is used and then proven.
	maxBurstRatio = 1.5
	// ampleRateRatio is the proven ratio of link rate to stream rate that cancels all
	// earlier evidence of a slow link. A phone's link rarely swings that far.
	ampleRateRatio = 3.0
)

// capacityBound is a lower bound on a link's rate that no timing of acknowledgements can
// inflate. Bytes cannot enter the link before they are written, so the bytes from any
// write to an acknowledgement, divided by the time between the two, are such a bound.
// The time between two acknowledgements proves nothing: a retransmission or the end of
// a pause releases bytes that crossed the link earlier.
type capacityBound struct {
	// byteRate is the highest rate proven lately. It starts at resumeRateRatio of the stream's.
	byteRate float64
	// latestRate is what the writes of the latest acknowledgement prove by themselves.
	latestRate float64
	// anchorOffset and anchorTime are the start of the acknowledged write that gives
	// the best bound: the latest one that would have found a link of byteRate idle.
	anchorOffset uint64
	anchorTime   time.Duration
}

// delivery says that the bytes up to endOffset had arrived by arrivalTime.
type delivery struct {
	endOffset                uint64
	arrivalTime, propagation time.Duration
	// transferShare of the propagation time may really be transfer time.
	transferShare float64
	// burstBytes of them may have taken no time.
	burstBytes int
}

// computeRate returns the least rate that delivers the bytes from startOffset on, sent from sendTime on.
func (d *delivery) computeRate(startOffset uint64, sendTime time.Duration) float64 {
	elapsed := d.arrivalTime - sendTime
	transferTime := max(elapsed-d.propagation, time.Duration(d.transferShare*float64(min(d.propagation, elapsed)))) + proofTimingError
	return (float64(d.endOffset-startOffset) - float64(d.burstBytes)) / transferTime.Seconds()
}

// addDelivery must be called before the delivered writes are removed from log.
func (c *capacityBound) addDelivery(log *sendLog, delivered delivery) {
	c.latestRate = 0
	for index, start := 0, log.startOffset; start < delivered.endOffset; index++ {
		sent := log.getWrite(index)
		if start == 0 || start > c.anchorOffset && float64(start-c.anchorOffset) <= c.byteRate*(sent.sendTime-c.anchorTime).Seconds() {
			c.anchorOffset, c.anchorTime = start, sent.sendTime
		}
		c.latestRate, start = max(c.latestRate, delivered.computeRate(start, sent.sendTime)), sent.endOffset
	}
	c.byteRate = max(c.byteRate, c.latestRate, delivered.computeRate(c.anchorOffset, c.anchorTime))
}

func (l *linkModel) isLossy(now time.Duration) bool { return now-l.lossTime < linkMemory }

// hasLostPackets does not expire, because a link stops losing packets once its queue is kept short.
func (l *linkModel) hasLostPackets() bool { return l.lossTime != distantPast }

// getTrustedPropagation does not take the wait for a retransmission for distance.
func (l *linkModel) getTrustedPropagation(now time.Duration) time.Duration {
	if l.isLossy(now) {
		return min(l.roundTrip.getPropagationTime(), l.transportRoundTrip)
	}
	return l.roundTrip.getPropagationTime()
}

// getProvenRate returns the highest rate that a frame's deadline may rely on.
func (l *linkModel) getProvenRate(now time.Duration) float64 {
	if l.rate.isSlow() && l.rate.deficitTime >= maxStallTime && !l.isLossy(now) && l.rate.sustained < maxUnprovenRatio*l.capacity.byteRate {
		return max(l.capacity.byteRate, min(l.rate.sustained, l.rate.current))
	}
	return l.capacity.byteRate
}

func (l *linkModel) hasAmpleRate() bool {
	return l.capacity.latestRate > ampleRateRatio*l.rate.streamRate
}

// updateCapacity lets the bound decay only while the link is busy, because an idle link cannot renew it.
func (l *linkModel) updateCapacity(now time.Duration, endOffset uint64, arrival, busyTime time.Duration) {
	l.capacity.byteRate = blendRates(min(l.capacity.byteRate, maxRiseRatio*l.rate.streamRate), capacityTimeConstant, 0, min(busyTime, maxSampleWeight))
	delivered := delivery{endOffset: endOffset, arrivalTime: arrival, propagation: l.getTrustedPropagation(now)}
	if delivered.transferShare = minTransferShare; l.rate.deficitTime > 0 || endOffset < firstFlightsBytes {
		delivered.transferShare = doubtfulTransferShare
	}
	if delivered.propagation <= distantRoundTrip || l.isLossy(now) {
		delivered.burstBytes = burstBytes
	}
	l.capacity.addDelivery(&l.log, delivered)
	l.hasCarriedStream = l.hasCarriedStream || l.capacity.byteRate > recoveredRateRatio*l.rate.streamRate
}

// updateBusyRate is given a sample whose last byte was delayed by queueTime.
func (l *linkModel) updateBusyRate(sample rateSample, endOffset uint64, queueTime time.Duration) {
	_, writeStart := l.log.findWrite(endOffset)
	switch isFast := l.ackInterval >= fastAckInterval; {
	case l.hasAmpleRate(), isFast && (queueTime < weakQueueTime || endOffset == l.sentBytes):
		l.busyRate = maxByteRate
	case isFast || writeStart < l.ackedBytes || sample.busyTime == sample.elapsed:
		l.busyRate = clampRate(sample.deliveryRate)
	default:
		l.busyRate = max(l.busyRate, sample.deliveryRate)
	}
}

// limitBurst returns the rate that a sample of byteRate may count as. Bytes that were
// in flight at the previous arrival may have been waiting for a retransmission.
func (l *linkModel) limitBurst(now time.Duration, byteRate float64) float64 {
	if l.isLossy(now) && l.log.getWrite(0).sendTime+l.roundTrip.getPropagationTime()+minBusyTime < l.getLastArrivalTime() {
		return min(byteRate, maxBurstRatio*l.capacity.byteRate)
	}
	return byteRate
}

// restoreRates undoes what a stall did to the filtered rates, once a sample of byteRate
// or a proof is fast again. It does not restore the capacity bound itself, because the
// burst after a pause looks the same on a link that has really slowed.
func (l *linkModel) restoreRates(byteRate float64) {
	rate, fastRate := &l.rate, fastRateRatio*l.rate.streamRate
	if max(l.capacity.latestRate, byteRate) > fastRate || l.capacity.latestRate > outlierRatio*rate.current {
		restored := max(l.capacity.latestRate, min(rate.sustained, l.capacity.byteRate))
		rate.current, rate.sustained = clampRate(max(rate.current, restored)), max(rate.sustained, min(restored, fastRate))
	}
	if l.hasAmpleRate() {
		rate.deficitTime = 0
	}
}
