package utilization

import (
	"math"
	"sync/atomic"
	"time"
)

// journal/node-utilization.md has the measurements behind these values.
const (
	// UplinkShare of an uplink's capacity is a utilization of 1. The rest drains the bursts of
	// keyframes and joins, and takes failovers up to UplinkFailoverLimit.
	UplinkShare         = 0.8
	UplinkFailoverLimit = 0.9 / UplinkShare

	// ProbeInterval is the time between two samples. It is also the least delay that counts as
	// a queue, because the link is then busy until the next sample.
	ProbeInterval = 20 * time.Millisecond
	// minQueuedCount samples in a row have passed several peers, so the queue is not one peer's.
	minQueuedCount = 3
	// The uplink's queue delays every write, so few prompt ones refute it.
	minDelayedRatio = 9
	// lastingQueueTime leaves a viewer that is shed time to resume elsewhere without loss.
	lastingQueueTime = 400 * time.Millisecond
	// busyTimeConstant is the time constant of the estimate, in time with a queue.
	busyTimeConstant = 500 * time.Millisecond
)

// UplinkSample is one probe of the node's uplink.
type UplinkSample struct {
	// SentAt is when the probe entered the link, behind SentBytes bytes in total.
	SentAt    time.Duration
	SentBytes int64
	// Delay is how long the probe waited in queues.
	Delay time.Duration
	// Since the previous sample, the kernels of SessionCount subscribers acknowledged
	// PromptCount writes too soon for such a queue, and DelayedCount writes late enough.
	SessionCount, PromptCount, DelayedCount int64
}

// transfer is an amount of data and the time that the link took for it.
type transfer struct{ bytes, seconds float64 }

func (t transfer) decay(timeConstantCount float64) transfer {
	weight := math.Exp(-timeConstantCount)
	return transfer{weight * t.bytes, weight * t.seconds}
}

// busyPeriod is a run of samples that all found a queue.
type busyPeriod struct {
	startedAt                              time.Duration
	sampleCount, promptCount, delayedCount int64
	// recent is the period's part since earlier was taken from the estimate. Its bytes all have the
	// same weight, because those counted too early are subtracted later.
	earlier, recent transfer
}

// UplinkModel learns the capacity of a node's uplink: while the link has a queue, data leaves at
// exactly that rate. The burst after a keyframe builds a queue long before the link is full.
//
// A queue counts only if both other nodes and nearly all subscribers are behind it. So viewers
// cannot forge one, and a congested path between nodes is not taken for the uplink.
//
// One goroutine calls AddSample and Advance, and any may call the other methods.
type UplinkModel struct {
	capacity        LearnedLimit
	hasLastingQueue atomic.Bool

	previous UplinkSample
	period   busyPeriod
	measured transfer
}

// GetCapacity returns the estimate in bytes per second, or 0 if no limit is known.
func (m *UplinkModel) GetCapacity() float64 { return m.capacity.Get() }

// HasLastingQueue is a Resource.HasLastingQueue.
func (m *UplinkModel) HasLastingQueue() bool { return m.hasLastingQueue.Load() }

// AddSample takes the samples in the order of SentAt.
func (m *UplinkModel) AddSample(sample UplinkSample) {
	previous, period := m.previous, &m.period
	if m.previous = sample; sample.Delay < ProbeInterval || sample.SentAt-previous.SentAt > probeTimeout {
		m.endBusyPeriod()
		return
	}
	// The bytes that entered between two probes left between them.
	start := previous.SentAt + previous.Delay
	if period.sampleCount++; period.sampleCount == 1 {
		start = max(start, (previous.SentAt+sample.SentAt)/2)
		period.startedAt, period.earlier = start, m.measured.decay(GetRatio(start-m.capacity.learnedAt, recoveryTime))
	}
	end := sample.SentAt + sample.Delay
	period.recent.bytes += float64(sample.SentBytes - previous.SentBytes)
	period.recent.seconds += (end - start).Seconds()
	period.promptCount += sample.PromptCount
	period.delayedCount += sample.DelayedCount
	isConfirmed := period.sampleCount >= minQueuedCount && period.recent.bytes > 0 &&
		period.delayedCount > max(sample.SessionCount/2, minDelayedRatio*period.promptCount)
	m.hasLastingQueue.Store(isConfirmed && end-period.startedAt >= lastingQueueTime)
	if isConfirmed {
		earlier := period.earlier.decay(period.recent.seconds / busyTimeConstant.Seconds())
		m.measured = transfer{earlier.bytes + period.recent.bytes, earlier.seconds + period.recent.seconds}
		m.capacity.Set(end, m.measured.bytes/m.measured.seconds)
	}
	if period.recent.seconds >= 2*busyTimeConstant.Seconds() {
		*period = busyPeriod{startedAt: period.startedAt, sampleCount: period.sampleCount, earlier: m.measured}
	}
}

// Advance ages the estimate.
func (m *UplinkModel) Advance(now time.Duration) {
	if now-m.previous.SentAt > 2*probeTimeout {
		m.endBusyPeriod()
	}
	m.capacity.Advance(now)
}

func (m *UplinkModel) endBusyPeriod() {
	m.period = busyPeriod{}
	m.hasLastingQueue.Store(false)
}
