package tcplink

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// ackSample is what one acknowledgement tells a controller. Counts are in segments.
type ackSample struct {
	now, roundTrip            time.Duration
	ackedCount, inFlightCount int
	// deliveredCount is the connection's total, which was priorDeliveredCount when the packet was sent.
	priorDeliveredCount, deliveredCount int
	// segmentRate is the delivery rate per second between those two times.
	segmentRate                                  float64
	isApplicationLimited                         bool
	startsRecovery, isRecovering, followsTimeout bool
}

// controller is a congestion control algorithm.
type controller interface {
	handleAck(sample ackSample)
	// getWindow returns how many segments may be in flight.
	getWindow() int
	// getPacingRate returns bytes per second.
	getPacingRate() float64
}

// The parameters of RFC 9438, and the bounds of Linux's HyStart.
const (
	cubicBeta        = 0.7
	cubicScale       = 0.4
	cubicRenoGain    = 3 * (1 - cubicBeta) / (1 + cubicBeta)
	minHyStartWindow = 16
	minHyStartDelay  = 4 * time.Millisecond
	maxHyStartDelay  = 16 * time.Millisecond
)

type cubic struct {
	window, slowStartThreshold float64
	// peakWindow is the window at epochStart, before its reduction.
	peakWindow float64
	epochStart time.Duration
	// The current round trip ends at nextRoundCount. roundMinimum is its least sample.
	nextRoundCount             int
	minRoundTrip, roundMinimum time.Duration
	peakInFlightCount          int
}

func newCubic(window float64) *cubic {
	return &cubic{window: window, slowStartThreshold: math.Inf(1), minRoundTrip: Never}
}

func (c *cubic) getWindow() int       { return int(c.window) }
func (*cubic) getPacingRate() float64 { return math.Inf(1) }

func (c *cubic) handleAck(sample ackSample) {
	if sample.priorDeliveredCount >= c.nextRoundCount {
		hasQueue := c.roundMinimum > c.minRoundTrip+min(max(c.minRoundTrip/8, minHyStartDelay), maxHyStartDelay)
		if hasQueue && minHyStartWindow <= c.window && c.window < c.slowStartThreshold {
			c.slowStartThreshold, c.peakWindow, c.epochStart = c.window, c.window, sample.now
		}
		c.nextRoundCount, c.roundMinimum, c.peakInFlightCount = sample.deliveredCount, Never, 0
	}
	c.minRoundTrip, c.roundMinimum = min(c.minRoundTrip, sample.roundTrip), min(c.roundMinimum, sample.roundTrip)
	c.peakInFlightCount = max(c.peakInFlightCount, sample.inFlightCount+sample.ackedCount)
	switch {
	case sample.startsRecovery || sample.followsTimeout:
		c.peakWindow, c.epochStart, c.slowStartThreshold = c.window, sample.now, max(cubicBeta*c.window, 2)
		if c.window = c.slowStartThreshold; sample.followsTimeout {
			c.window = 2
		}
	case c.window < c.slowStartThreshold:
		c.window = max(c.window, min(c.window+float64(sample.ackedCount), float64(2*c.peakInFlightCount)))
	case !sample.isRecovering && c.peakInFlightCount >= c.getWindow():
		sincePeak := (sample.now + c.minRoundTrip - c.epochStart).Seconds() - math.Cbrt((c.peakWindow-c.slowStartThreshold)/cubicScale)
		target := min(c.peakWindow+cubicScale*sincePeak*sincePeak*sincePeak, 1.5*c.window)
		c.window += max(target-c.window, cubicRenoGain) * float64(sample.ackedCount) / c.window
	}
}

// The parameters of draft-cardwell-iccrg-bbr-congestion-control-00.
const (
	startupGain         = 2.885
	steadyWindowGain    = 2
	probeGain           = 1.25
	gainCycleLength     = 8
	bandwidthRoundCount = 10
	plateauRoundCount   = 3
	minBBRWindow        = 4
	// offloadAllowance is three packets of two segments.
	offloadAllowance       = 6
	minRoundTripLifetime   = 10 * time.Second
	roundTripProbeDuration = 200 * time.Millisecond
)

type bbrMode uint8

const (
	modeStartup bbrMode = iota
	modeDrain
	modeProbeBandwidth
)

// bbr omits Linux's detection of policers and its allowance for aggregated acknowledgements.
// Rates are in segments per second.
type bbr struct {
	random             *rand.Rand
	mode               bbrMode
	window, pacingRate float64
	// recoveryWindow, if not 0, replaces window during loss recovery, which began in recoveryRound.
	recoveryWindow, recoveryRound int

	roundCount, nextRoundCount int
	// bandwidths holds the highest rate of each recent round, the last of which is bandwidthRound.
	bandwidths     [bandwidthRoundCount]float64
	bandwidthRound int
	bandwidth      float64
	// The bandwidth has not grown beyond plateau for plateauCount rounds.
	plateau      float64
	plateauCount int

	cycleIndex int
	cycleStart time.Duration

	minRoundTrip, minRoundTripTime time.Duration
	// probeEndTime is Never while the flight drains for a round-trip probe, and 0 outside one.
	probeEndTime time.Duration
	wasIdle      bool
}

func (b *bbr) getWindow() int {
	switch {
	case b.probeEndTime != 0:
		return minBBRWindow
	case b.recoveryWindow > 0:
		return min(b.recoveryWindow, int(b.window))
	}
	return int(b.window)
}

func (b *bbr) getPacingRate() float64 { return b.pacingRate * SegmentSize }

func (b *bbr) handleAck(sample ackSample) {
	b.updateBandwidth(sample)
	b.updateMinRoundTrip(sample)
	product := b.bandwidth * b.minRoundTrip.Seconds()
	if b.mode == modeStartup {
		if b.pacingRate = max(b.pacingRate, startupGain*b.bandwidth); b.window < startupGain*product+offloadAllowance || sample.deliveredCount < initialWindow {
			b.window += float64(sample.ackedCount)
		}
	} else {
		b.pacingRate = b.advanceGainCycle(sample, product) * b.bandwidth
		b.window = min(b.window+float64(sample.ackedCount), steadyWindowGain*product+offloadAllowance)
	}
	switch {
	case sample.startsRecovery || sample.followsTimeout:
		b.recoveryWindow, b.recoveryRound, b.nextRoundCount = sample.inFlightCount+max(sample.ackedCount, 1), b.roundCount, sample.deliveredCount
	case !sample.isRecovering:
		b.recoveryWindow = 0
	case b.roundCount > b.recoveryRound:
		b.recoveryWindow += sample.ackedCount
	}
}

func (b *bbr) updateBandwidth(sample ackSample) {
	startsRound := sample.priorDeliveredCount >= b.nextRoundCount
	if startsRound {
		b.roundCount, b.nextRoundCount = b.roundCount+1, sample.deliveredCount
	}
	isLimited := sample.isApplicationLimited || b.probeEndTime != 0
	if isLimited && sample.segmentRate < b.bandwidth {
		return
	}
	for b.bandwidthRound = max(b.bandwidthRound, b.roundCount-bandwidthRoundCount); b.bandwidthRound < b.roundCount; {
		b.bandwidthRound++
		b.bandwidths[b.bandwidthRound%bandwidthRoundCount] = 0
	}
	latest := &b.bandwidths[b.roundCount%bandwidthRoundCount]
	*latest = max(*latest, sample.segmentRate)
	b.bandwidth = slices.Max(b.bandwidths[:])
	if b.mode != modeStartup || !startsRound || isLimited {
		return
	}
	if b.plateauCount++; b.bandwidth >= probeGain*b.plateau {
		b.plateau, b.plateauCount = b.bandwidth, 0
	} else if b.plateauCount == plateauRoundCount {
		b.mode = modeDrain
	}
}

// updateMinRoundTrip does not probe a connection that has just been idle.
func (b *bbr) updateMinRoundTrip(sample ackSample) {
	hasExpired := sample.now-b.minRoundTripTime > minRoundTripLifetime
	if hasExpired || sample.roundTrip < b.minRoundTrip {
		b.minRoundTrip, b.minRoundTripTime = sample.roundTrip, sample.now
	}
	switch {
	case hasExpired && !b.wasIdle:
		b.probeEndTime = Never
	case b.probeEndTime == Never && sample.inFlightCount <= minBBRWindow:
		b.probeEndTime = sample.now + max(roundTripProbeDuration, b.minRoundTrip)
	case b.probeEndTime != 0 && sample.now >= b.probeEndTime:
		b.probeEndTime, b.minRoundTripTime = 0, sample.now
	}
	b.wasIdle = sample.inFlightCount == 0
}

// advanceGainCycle returns the pacing gain. product is the bandwidth-delay product.
func (b *bbr) advanceGainCycle(sample ackSample, product float64) float64 {
	excess, hasElapsed := float64(sample.inFlightCount-offloadAllowance), sample.now-b.cycleStart > b.minRoundTrip
	if b.mode == modeDrain {
		if excess > product {
			return 1 / startupGain
		}
		b.mode, b.cycleIndex, b.cycleStart = modeProbeBandwidth, (2+b.random.IntN(gainCycleLength-1))%gainCycleLength, sample.now
		return 1
	}
	gain, isOver := 1.0, hasElapsed
	switch b.cycleIndex {
	case 0:
		gain, isOver = probeGain, hasElapsed && (sample.startsRecovery || excess >= probeGain*product)
	case 1:
		gain, isOver = 2-probeGain, hasElapsed || excess <= product
	}
	if isOver {
		b.cycleIndex, b.cycleStart = (b.cycleIndex+1)%gainCycleLength, sample.now
	}
	return gain
}
