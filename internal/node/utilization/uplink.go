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
	// lastingQueueTime leaves a viewer that is shed time to resume elsewhere without loss.
	lastingQueueTime = 400 * time.Millisecond
	// busyTimeConstant is the time constant of the estimate, in time with a queue.
	busyTimeConstant = 300 * time.Millisecond
)

// UplinkSample is one probe of the node's uplink.
type UplinkSample struct {
	// SentAt is when the probe entered the link, behind SentBytes bytes in total.
	SentAt    time.Duration
	SentBytes int64
	// Delay is how long the probe waited in queues.
	Delay time.Duration
	// SocketCount subscribers' sockets were inspected since the previous sample, and
	// DelayedSocketCount of them showed the queue too.
	SocketCount, DelayedSocketCount int64
}

// transfer is an amount of data and the time that the link took for it.
type transfer struct{ bytes, seconds float64 }

// busyPeriod is a run of samples that all found a queue.
type busyPeriod struct {
	startedAt                                    time.Duration
	sampleCount, socketCount, delayedSocketCount int64
	// unconfirmed is not part of the estimate yet.
	unconfirmed transfer
}

// UplinkModel learns the capacity of a node's uplink: while the link has a queue, data leaves at
// exactly that rate. The burst after a keyframe builds a queue long before the link is full.
//
// A queue counts only if both other nodes and most subscribers are behind it. So viewers
// cannot forge one, and a congested path between nodes is not taken for the uplink.
//
// One goroutine calls AddSample and Advance, and any may call the other methods.
type UplinkModel struct {
	capacity        atomicFloat
	hasLastingQueue atomic.Bool

	previous   UplinkSample
	period     busyPeriod
	measured   transfer
	measuredAt time.Duration
}

// GetCapacity returns the estimate in bytes per second, or 0 if no limit is known.
func (m *UplinkModel) GetCapacity() float64 { return m.capacity.load() }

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
		period.startedAt = start
	}
	end := sample.SentAt + sample.Delay
	period.unconfirmed.bytes += float64(sample.SentBytes - previous.SentBytes)
	period.unconfirmed.seconds += (end - start).Seconds()
	period.socketCount += sample.SocketCount
	period.delayedSocketCount += sample.DelayedSocketCount
	isConfirmed := period.sampleCount >= minQueuedCount && 2*period.delayedSocketCount > period.socketCount
	if isConfirmed && period.unconfirmed.bytes > 0 && period.unconfirmed.seconds > 0 {
		m.addTransfer(end, period.unconfirmed)
		period.unconfirmed = transfer{}
	}
	m.hasLastingQueue.Store(isConfirmed && end-period.startedAt >= lastingQueueTime)
}

func (m *UplinkModel) addTransfer(now time.Duration, latest transfer) {
	weight := math.Exp(-latest.seconds/busyTimeConstant.Seconds() - GetRatio(now-m.measuredAt, recoveryTime))
	m.measured = transfer{weight*m.measured.bytes + latest.bytes, weight*m.measured.seconds + latest.seconds}
	m.measuredAt = now
	m.capacity.store(m.measured.bytes / m.measured.seconds)
}

// Advance ages the estimate.
func (m *UplinkModel) Advance(now time.Duration) {
	if now-m.previous.SentAt > 2*probeTimeout {
		m.endBusyPeriod()
	}
	m.capacity.store(relaxLimit(GetRatio(m.measured.bytes, m.measured.seconds), now-m.measuredAt))
}

func (m *UplinkModel) endBusyPeriod() {
	m.period = busyPeriod{}
	m.hasLastingQueue.Store(false)
}
