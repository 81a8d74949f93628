package scheduler

import (
	"math/bits"
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// journal/decisions/driving-tcp.md has the measurements behind these constants.
const (
	// The loss ratio is averaged over lossMemory packets, and the recent one over recentLossMemory.
	lossMemory       = 4000
	recentLossMemory = 30
	// Above minLossRatio, a segment is missing for much of the time.
	minLossRatio = 0.005
	// The recent loss ratio falls to minRecentLossRatio about 300 packets after an overflow.
	minRecentLossRatio = 0.00005
	// Random loss stays below a recent loss ratio of overflowLossRatio, and a queue that overflows exceeds it.
	overflowLossRatio = 0.2
	// A fast link whose queue has overflowed is slow for less than maxOverflowTime.
	maxOverflowTime = 800 * time.Millisecond
	// A queue counts as short until its link has kept up for overflowMemory without an overflow.
	overflowMemory = 20 * time.Second
	// A new connection to a slow link is paced at newLinkPacingGain times its rate, in bursts of newLinkBurstTime.
	// See journal/bugs/rare-late-frames.md.
	newLinkPacingGain = 2
	newLinkBurstTime  = 20 * time.Millisecond
	// A queue that holds minDeepQueueTime at the link's rate does not overflow with the window of a reduced link.
	minDeepQueueTime = 150 * time.Millisecond
	// TCP may send into a short queue at pacingGain times the link's rate, so that a higher rate can show.
	pacingGain = 1.35
	// Each burst costs the relay a timer interrupt. A slow link's bursts may fill 1/burstsPerQueue of the queue that its
	// latest overflow showed, to which delayed acknowledgements may have added maxAckDelay. See journal/decisions/lossy-viewers.md.
	burstsPerQueue    = 3
	maxAckDelay       = 40 * time.Millisecond
	maxPacedBurstTime = 40 * time.Millisecond
	// Retransmissions hold up a byte for a round trip for each lossPerRoundTrip of the loss
	// ratio. A margin above maxRecoveryTime would leave a distant viewer no frames.
	lossPerRoundTrip = 0.015
	maxRecoveryTime  = 300 * time.Millisecond
	// Under random loss the rate is averaged over recoveryMemoryFactor more recovery times,
	// because each retransmission causes a gap and then a burst.
	recoveryMemoryFactor = 4
	// The bytes of at most maxHeldRoundTrips count as held up.
	maxHeldRoundTrips = 3
	// A reduced link that lags is polled once in maxLaggingPollInterval, because a loss would make its frames late.
	maxLaggingPollInterval = 700 * time.Millisecond
	// After 10 s without a restart, bbr nearly stops for two round trips to measure the least one.
	maxRestartInterval = 8 * time.Second
	// A restart also doubles the pacing rate of bbr's slow start, in which a distant fast viewer would lose frames.
	minRestartInterval = 500 * time.Millisecond
)

// TransportState is what the sender's TCP knows about a connection.
type TransportState struct {
	// The peer has acknowledged PendingBytes neither cumulatively nor selectively. UnsentBytes
	// of them have never been transmitted. It holds HeldBytes behind a missing segment.
	PendingBytes, UnsentBytes, HeldBytes int
	// WindowBytes is the congestion window.
	WindowBytes int
	// PacketCount counts the transmissions that were delivered or lost, and LossCount the lost ones. They may wrap around.
	PacketCount, LossCount uint32
	// LocalDropCount counts the packets that the sender's own queue has refused. TCP counts no loss for them.
	LocalDropCount uint32
	// RoundTrip is the smoothed one.
	RoundTrip, MinRoundTrip time.Duration
}

// TransportControl is what the scheduler asks of the sender's TCP.
type TransportControl struct {
	// MaxPacingRate is 0 unless the path may have a short queue. Then it limits the bytes per second,
	// retransmissions included. TCP should then send no more at once than BurstTime at that rate, or two segments.
	MaxPacingRate float64
	BurstTime     time.Duration
	// HasShortQueue asks TCP to retransmit no expired frame.
	HasShortQueue bool
	// PathDelay is how long before its deadline TCP must have transmitted a frame for the last time. It is 0
	// without HasShortQueue, and for a viewer that may be owed every frame.
	PathDelay time.Duration
	// ShouldRestart asks for a restart of the congestion control.
	ShouldRestart bool
}

// transportEstimate is what packet loss has shown. It stays near zero behind a proxy.
type transportEstimate struct {
	// crossedBytes have crossed the link, although some may wait for a retransmission.
	crossedBytes               uint64
	lossRatio, recentLossRatio float64
	hasShortQueue              bool
	// hasSlowed is the result of detectSlowdown at the latest poll.
	hasSlowed bool
	// hasMissedSegment is true once the peer has held bytes behind a missing segment, which an outage alone does not cause.
	hasMissedSegment bool
	// peakQueueBytes is the most that the link's queue has held before the first loss.
	peakQueueBytes float64
	// hasRandomLoss is true once a packet was lost without a queue.
	hasRandomLoss                       bool
	latest                              TransportState
	pollTime, overflowTime, restartTime time.Duration
	// fullQueueDelay is how long packets waited at the latest overflow.
	fullQueueDelay time.Duration
	// The link has been paced since pacingTime, most recently at pacingRate.
	pacingTime time.Duration
	pacingRate float64
	// The link has been saturated since saturationTime, when it had delivered saturationOffset bytes.
	saturationTime   time.Duration
	saturationOffset int
	// wasSlow is true if the link delivered less than the stream in its previous saturated round trip.
	wasSlow bool
}

// NeedsTransportState reports whether the driver should call SetTransportState before Next.
// It is rarely true for a link that loses no packets.
func (s *Subscriber) NeedsTransportState(now time.Duration) bool {
	switch {
	case now-s.transport.restartTime >= maxRestartInterval, s.transport.hasSlowed:
		return true
	case s.link.CountBytesInFlight() == 0:
		return false
	case s.transport.pacingRate > 0 || !s.link.HasRateSample() || s.isNewSlowLink():
		return true
	case s.guardsAudio() && (s.getAckInterval() < ampleAckInterval || now-s.link.GetLastSendTime() < reducedAckInterval):
		// A driver that batches its writes is short of CPU, and then does not poll an ample link.
		return true
	}
	isOverdue := now > s.link.PredictOldestArrival(now)+s.getAckInterval()
	if s.state == stateReduced {
		// A late driver reads the acknowledgements of a retransmission before they are overdue.
		isPollDue := !s.isJoining() && s.lag > s.tuning.KeepUpLag && now-s.transport.pollTime > maxLaggingPollInterval
		return isOverdue || isPollDue || s.transport.isLossy()
	}
	return isOverdue || s.wakeTime != Never
}

// SetTransportState is optional. Its result holds until the next call.
func (s *Subscriber) SetTransportState(now time.Duration, state TransportState) (control TransportControl) {
	link, transport := &s.link, &s.transport
	// A proxy acknowledges bytes that have not crossed the link, but its round trip is short.
	maxHeldBytes := int(max(link.Rate, s.streamRate) * maxHeldRoundTrips * state.MinRoundTrip.Seconds())
	// The window already allows for the bytes that wait for the next Ack message.
	heldBytes := link.CountBytesInFlight() - state.PendingBytes - int(link.Rate*reducedAckInterval.Seconds())
	transport.crossedBytes = link.AckedBytes + uint64(max(min(heldBytes, maxHeldBytes), 0))
	transport.pollTime = now
	link.SetMinRoundTrip(state.MinRoundTrip)

	if transport.updateLossRatios(state); transport.isOverflowing() {
		transport.fullQueueDelay = transport.getQueueDelay()
	}
	if state.LossCount == 0 && link.HasRateSample() {
		transport.peakQueueBytes = max(transport.peakQueueBytes, link.Rate*(state.RoundTrip-state.MinRoundTrip).Seconds())
	}
	if transport.isOverflowing() || now-transport.overflowTime < overflowMemory && s.slowTime > 0 {
		transport.overflowTime = now
	}
	if !transport.hasShortQueue {
		transport.pacingTime = now
	}
	transport.hasShortQueue = !s.relay && now-transport.overflowTime < overflowMemory
	s.checkSaturation(now)
	transport.hasSlowed = s.guardsAudio() && s.detectSlowdown(now)
	s.raiseRate()
	// A retransmission also waits in the queue.
	recoveryTime := estimator.ScaleDuration(max(state.MinRoundTrip, s.tuning.ShortQueueTime), transport.lossRatio/lossPerRoundTrip)
	recoveryTime = min(recoveryTime, maxRecoveryTime)
	link.SetRecovery(recoveryTime, recoveryMemoryFactor*recoveryTime)
	switch {
	case transport.hasShortQueue:
		control = s.driveShortQueue()
	case s.isNewSlowLink() && state.LossCount == 0:
		// The slow start of bbr would overflow a short queue with the first whole window.
		control.MaxPacingRate = newLinkPacingGain * max(link.Rate, float64(s.delivery.LinkKbps)*ring.BytesPerKilobit)
		control.BurstTime = newLinkBurstTime
	case s.state == stateProbing && state.MinRoundTrip > maxNearRoundTrip:
		// The queue may be short, and TCP's recovery from a burst would make a fast link appear slow.
		control.MaxPacingRate = ampleRateRatio * s.streamRate
	}
	transport.pacingRate, control.HasShortQueue = control.MaxPacingRate, transport.hasShortQueue

	restartInterval := maxRestartInterval
	// A restart during TCP's recovery from a loss would keep the small window of that recovery.
	isInSlowStart := state.UnsentBytes > 0 && state.HeldBytes == 0 && s.slowTime > 0
	// After repeated losses, bbr assumes a policer and paces at their delivery rate for 48 round trips, even
	// if the congestion has ended. On a short queue, MaxPacingRate bounds the slow start after the restart.
	if isInSlowStart && s.state != stateReduced && (!transport.hasShortQueue || transport.isSenderLimited()) {
		restartInterval = minRestartInterval
	}
	if now-transport.restartTime >= restartInterval {
		transport.restartTime, control.ShouldRestart = now, true
	}
	return control
}

// isNewSlowLink reports whether the link is reduced although it may not yet have filled its queue, as after a
// failover. Its first overflow may delay no acknowledgement, so only TCP's state shows it. A joiner is
// exempt, because the margin for the losses of its first flight would cost a narrow link its first keyframe.
func (s *Subscriber) isNewSlowLink() bool {
	return s.state == stateReduced && !s.relay && !s.isJoining() && !s.hasOutlastedBurst()
}

func (s *Subscriber) hasDeepQueue() bool {
	return s.transport.peakQueueBytes > s.link.Rate*minDeepQueueTime.Seconds()
}

// driveShortQueue adapts the estimator to a queue that overflows, and returns TCP's limits.
func (s *Subscriber) driveShortQueue() (control TransportControl) {
	link, state := &s.link, &s.transport.latest
	recoveryTime, extraMemory := link.RecoveryTime, min(state.MinRoundTrip+2*s.tuning.ShortQueueTime, maxRecoveryTime)
	control.MaxPacingRate = max(pacingGain*link.Rate, s.getMinPacingRate())
	if s.transport.isSenderLimited() {
		// The limit itself holds the bytes back, so a lower rate says nothing about the link.
		control.MaxPacingRate = max(control.MaxPacingRate, s.transport.pacingRate)
	}
	if s.state == stateReduced {
		// Pacing usually ends the overflows, and this margin would then only cost a narrow link its keyframes.
		if s.transport.recentLossRatio > minRecentLossRatio {
			recoveryTime = min(state.MinRoundTrip, maxRecoveryTime) + 2*s.tuning.ShortQueueTime
		} else {
			recoveryTime = 0
		}
		control.PathDelay = state.MinRoundTrip / 2
		control.BurstTime = min(max(s.transport.fullQueueDelay-maxAckDelay, 0)/burstsPerQueue, maxPacedBurstTime)
	} else if s.slowTime > maxOverflowTime {
		// These frames were sent without that margin for the queue.
		control.PathDelay = state.RoundTrip - state.MinRoundTrip/2
	}
	link.SetRecovery(recoveryTime, extraMemory)
	return control
}

func (t *transportEstimate) updateLossRatios(state TransportState) {
	packetCount := float64(state.PacketCount - t.latest.PacketCount)
	// LossCount decreases when a retransmission turns out to be spurious.
	lossCount := float64(int32(state.LossCount - t.latest.LossCount))
	addPackets := func(ratio, weight float64) float64 {
		return max(ratio*weight+lossCount, 0) / max(weight+packetCount, 1)
	}
	t.lossRatio = addPackets(t.lossRatio, float64(min(t.latest.PacketCount, lossMemory)))
	t.recentLossRatio = addPackets(t.recentLossRatio, recentLossMemory)
	t.latest, t.hasMissedSegment = state, t.hasMissedSegment || state.HeldBytes > 0
	if lossCount > 0 {
		t.hasRandomLoss = t.hasRandomLoss || t.getQueueDelay() < estimator.RoundTripTolerance
	}
}

// checkSaturation reduces a link that is saturated for a round trip, and delivers less than the stream meanwhile.
// It counts the bytes that TCP has delivered, because Ack messages wait for retransmissions.
func (s *Subscriber) checkSaturation(now time.Duration) {
	t := &s.transport
	// A burst overflows a fast link's queue too, but paced packets do not.
	overflowsPaced := t.isOverflowing() && now-t.pacingTime > t.latest.MinRoundTrip &&
		t.getQueueDelay() > estimator.RoundTripTolerance
	offset, elapsed := int(s.link.SentBytes)-t.latest.PendingBytes, now-t.saturationTime
	// The queue of a link that has been fast may hold a standby's handshake and padding.
	isQueueOwn := s.state == stateProbing || s.slowTime > maxOverflowTime
	isSaturated := !s.relay && (overflowsPaced || isQueueOwn && t.showsQueue())
	switch {
	case !isSaturated || t.latest.PendingBytes < estimator.MinFlightSize || now < s.link.GetFlightStart(now):
		// A link that was idle delivers nothing in its first round trip.
		t.saturationTime, t.wasSlow = estimator.DistantPast, false
	case elapsed > t.latest.MinRoundTrip:
		// A link that was not polled for longer may have been idle.
		byteRate := float64(offset-t.saturationOffset) / elapsed.Seconds()
		isSlow := elapsed < 2*t.latest.RoundTrip && byteRate < estimator.LowerBoundRatio*s.streamRate
		// A distant joiner's standby gets its padding before the link is measured. That fills at most one round trip.
		mayHoldPadding := t.latest.MinRoundTrip > protocol.EarlyWarmUpRoundTrip && !overflowsPaced
		if isSlow && (t.wasSlow || !mayHoldPadding) {
			s.state, s.slowTime = stateReduced, s.tuning.MaxSlowTime
		}
		t.saturationTime, t.saturationOffset, t.wasSlow = now, offset, isSlow
	}
}

// getMinPacingRate returns the rate of a fast link, unless the link is known to be slow. TCP's recovery
// from an overflow lowers the measured rate of a fast link, but not the link's own.
func (s *Subscriber) getMinPacingRate() float64 {
	if s.state == stateReduced {
		return 0
	}
	return fastRateRatio * s.streamRate
}

// getQueueDelay returns how long packets wait for a distant link. It is 0 near the server, where an
// overflow is repaired quickly, and a stall is the likelier cause of a long round trip.
func (t *transportEstimate) getQueueDelay() time.Duration {
	if t.latest.MinRoundTrip <= maxNearRoundTrip {
		return 0
	}
	return t.latest.RoundTrip - t.latest.MinRoundTrip
}

func (t *transportEstimate) showsQueue() bool { return t.getQueueDelay() > estimator.MinQueueDelay }

// isSenderLimited reports whether TCP holds bytes back although the path shows neither a missing segment nor a queue.
func (t *transportEstimate) isSenderLimited() bool {
	return t.latest.UnsentBytes > 0 && t.latest.HeldBytes == 0 && !t.hasQueue()
}

// hasQueue reports whether packets wait on the path at all, at any distance.
func (t *transportEstimate) hasQueue() bool {
	return t.latest.RoundTrip-t.latest.MinRoundTrip >= estimator.RoundTripTolerance
}

func (t *transportEstimate) isOverflowing() bool {
	return t.recentLossRatio > overflowLossRatio && t.latest.HeldBytes > 0
}

func (t *transportEstimate) isLossy() bool { return t.hasShortQueue || t.lossRatio > minLossRatio }

// getSlowStartTime returns how long the last of byteCount pending bytes waits for a window that doubles in each round trip.
func (t *transportEstimate) getSlowStartTime(byteCount int) time.Duration {
	return time.Duration(bits.Len(uint(byteCount/max(t.latest.WindowBytes, 1)+1))-1) * t.latest.MinRoundTrip
}

// countQueuedBytes returns the bytes in flight that are not known to have crossed the link.
func (s *Subscriber) countQueuedBytes() int {
	return int(s.link.SentBytes - max(s.link.AckedBytes, s.transport.crossedBytes))
}
