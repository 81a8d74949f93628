package estimator

import (
	"math"
	"time"
)

// DistantPast precedes every clock reading, and can be subtracted from one.
const DistantPast time.Duration = math.MinInt64 / 4

const (
	// MinByteRate and maxRoundTrip keep predictions finite whatever a subscriber reports. maxRoundTrip also
	// leaves a new keyframe time to be sent, so that a wrong estimate can always be corrected.
	MinByteRate  = 1e3
	maxRoundTrip = time.Second
	// InitialRateRatio of the stream's rate is assumed of an unknown link.
	InitialRateRatio = 0.3
	// LowerBoundRatio of the expected rate is its lower bound.
	LowerBoundRatio = 0.8
	// MinFlightSize bytes let small chunks follow each other, which measures the rate whatever the round trip.
	MinFlightSize = 4500
	// MinQueueDelay exceeds what delayed acknowledgements and an error of the round trip add to a sample.
	MinQueueDelay = 100 * time.Millisecond
	// RoundTripTolerance above the least sample is still that round trip, without a queue. An error of a frame
	// interval makes any link appear always busy.
	RoundTripTolerance = 25 * time.Millisecond

	// timingNoise is the least interval that two clock readings can resolve.
	timingNoise = 2 * time.Millisecond
	// clockDriftDivisor allows the subscriber's clock to drift by 200 ppm.
	clockDriftDivisor = 5000
	// heartbeatBytes is what a heartbeat takes of the link. Acknowledgements do not count it.
	heartbeatBytes = 52
)

// Parameters tune a Link. journal/decisions/scheduler-rewrite.md has the measurements behind them.
type Parameters struct {
	// RateMemory is the time constant of the rate, and JitterMemory that of the jitter.
	RateMemory   time.Duration
	JitterMemory time.Duration
	// MaxSampleDelay bounds the unexpected delay that one sample counts, so that an outage
	// does not dominate the estimates after it has ended.
	MaxSampleDelay time.Duration
	// The rate at most doubles for each DoublingBytes acknowledged, or DoublingTime of a narrow stream,
	// because a pause compresses the samples that follow it.
	DoublingBytes float64
	DoublingTime  time.Duration
	// A token bucket passes a burst at any speed, so a rate is sustained only once it has held for one
	// to two periods. A period ends after BurstTime of the stream, or after MaxPeriodTime.
	BurstTime     time.Duration
	MaxPeriodTime time.Duration
	// A write is small below MinSampleBytes or MinSampleTime of the stream, as in a still picture. If it
	// finds no queue, it measures the jitter, and is only a lower bound of the rate.
	MinSampleBytes int
	MinSampleTime  time.Duration
	// The rate is outdated after small writes for MaxRateAge, and after a longer outage of a slow link.
	MaxRateAge time.Duration
	// HandshakeTolerance is RoundTripTolerance for the handshake, and includes a chunk's transfer.
	HandshakeTolerance time.Duration
	// One audio sample raises the round trip by at most RoundTripStep.
	RoundTripStep time.Duration
	// The handshake is only an upper bound of a round trip above MaxInitialRoundTrip: it may
	// have waited for a busy host, or behind an earlier connection's bytes.
	MaxInitialRoundTrip time.Duration
	// Two samples of one write confirm it except for PairTolerance, because a pause can compress them.
	PairTolerance time.Duration
	// The durations of two samples of a link that keeps up may differ by SampleNoise without a cause.
	SampleNoise time.Duration
}

// DefaultParameters are those of the product.
var DefaultParameters = Parameters{
	RateMemory:          160 * time.Millisecond,
	JitterMemory:        3 * time.Second,
	MaxSampleDelay:      250 * time.Millisecond,
	DoublingBytes:       8000,
	DoublingTime:        100 * time.Millisecond,
	BurstTime:           500 * time.Millisecond,
	MaxPeriodTime:       4 * time.Second,
	MinSampleBytes:      256,
	MinSampleTime:       15 * time.Millisecond,
	MaxRateAge:          700 * time.Millisecond,
	HandshakeTolerance:  40 * time.Millisecond,
	RoundTripStep:       time.Millisecond,
	MaxInitialRoundTrip: 100 * time.Millisecond,
	PairTolerance:       200 * time.Millisecond,
	SampleNoise:         10 * time.Millisecond,
}
