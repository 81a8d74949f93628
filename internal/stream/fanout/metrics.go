package fanout

import (
	"errors"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

// closeReason says why a session ended.
type closeReason uint8

const (
	closedByPeer      closeReason = iota // the subscriber left, or its connection failed
	closedBadInput                       // it broke the protocol
	closedRateLimited                    // it exceeded the input rate
	closedStalled                        // it stopped acknowledging or reading
	closedExpired                        // the kernel held a frame at its deadline
	closedMemory                         // it was slow while socket memory was scarce
	closedUnavailable                    // the stream closed, or a resumption did not fit
	closedShed                           // it was among the newest viewers of an overloaded node
	closeReasonCount
)

var closeReasonLabels = [closeReasonCount]string{"peer", "bad_input", "rate_limited", "stalled", "expired", "memory", "unavailable", "shed"}

// handshakeResult says how a handshake ended.
type handshakeResult uint8

const (
	handshakeAccepted handshakeResult = iota
	handshakeRefused                  // the client was sent an error
	handshakeFailed                   // TLS or the connection failed
	handshakeResultCount
)

var handshakeResultLabels = [handshakeResultCount]string{"accepted", "refused", "failed"}

func classifyHandshake(err error) handshakeResult {
	_, refused := errors.AsType[*protocol.Error](err)
	_, rejected := errors.AsType[*ws.ConnectionRejectedError](err)
	switch {
	case err == nil:
		return handshakeAccepted
	case refused || rejected || errors.Is(err, admission.ErrReset):
		return handshakeRefused
	}
	return handshakeFailed
}

// deliveryClass separates the subscribers whose frames should be fresh from those
// whose frames are old by design.
type deliveryClass uint8

const (
	classRelay   deliveryClass = iota
	classLive                  // a viewer that gets every frame
	classJoining               // a viewer in its first two seconds
	classReduced               // a viewer whose link forces drops
	deliveryClassCount
)

var deliveryClassLabels = [deliveryClassCount]string{"relay", "live", "joining", "reduced"}

// engineCounters counts the events that are too rare to count per workspace.
type engineCounters struct {
	drops                   [scheduler.DropReasonCount]atomic.Uint64
	closes                  [closeReasonCount]atomic.Uint64
	handshakes              [handshakeResultCount]atomic.Uint64
	keyExchanges            atomic.Uint64
	ignoredKeyframeRequests atomic.Uint64
	saturations             atomic.Uint64
}

const (
	// firstAgeBound doubles from bucket to bucket, through 100 ms to 1.6 s.
	firstAgeBound  = 100 * time.Millisecond / 32
	ageBucketCount = 11
)

// ageHistogram is a histogram of one workspace. A shared prometheus.Histogram would
// move its cache lines between cores for every frame sent.
type ageHistogram struct {
	counts    [ageBucketCount]atomic.Uint64
	sumMicros atomic.Uint64
}

func (h *ageHistogram) observeAge(age time.Duration) {
	age = max(age, 0)
	h.counts[min(bits.Len64(uint64(age/firstAgeBound)), ageBucketCount-1)].Add(1)
	h.sumMicros.Add(uint64(age.Microseconds()))
}

var metricDescriptions []*prometheus.Desc

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	description := prometheus.NewDesc("tuvalo_fanout_"+name, help, labels, nil)
	metricDescriptions = append(metricDescriptions, description)
	return description
}

var (
	subscribersMetric = describeMetric("subscribers", "Open subscriptions, paused ones included.", "kind")
	standbysMetric    = describeMetric("standbys", "Idle connections of viewers that watch through another relay.")
	utilizationMetric = describeMetric("utilization_ratio", "Used fraction of a resource. At 1 new viewers are refused.", "resource")
	refusalsMetric    = describeMetric("refusals_total", "Subscribers refused because a resource was exhausted.", "resource")
	handshakesMetric  = describeMetric("handshakes_total", "Finished handshakes.", "result")
	pendingMetric     = describeMetric("pending_handshakes", "Connections that have not been accepted or closed yet.")
	closesMetric      = describeMetric("closes_total", "Ended subscriptions.", "reason")
	dropsMetric       = describeMetric("dropped_frames_total", "Frames that a subscriber was not sent.", "reason")
	ignoredMetric     = describeMetric("ignored_keyframe_requests_total", "Viewers' keyframe requests that were not forwarded.")
	egressMetric      = describeMetric("egress_bytes_total", "Bytes written to subscribers' sockets.")
	writesMetric      = describeMetric("writes_total", "Write system calls on subscribers' sockets.")
	readsMetric       = describeMetric("reads_total", "Read system calls on subscribers' sockets.")
	queueDelayMetric  = describeMetric("queue_delay_seconds", "Time that viewers at the live edge now wait for their event loop.")
	saturationsMetric = describeMetric("saturations_total", "Times that the node began to shed viewers because its uplink or CPU was overloaded.")
	uplinkMetric      = describeMetric("uplink_bytes_per_second", "Capacity of the uplink, as learned or as the devices report it. 0 if unknown.")
	unsentMetric      = describeMetric("unsent_bytes", "Bytes that wait for slow sockets, in the kernel and in the process.")
	ringMetric        = describeMetric("ring_bytes", "Bytes of frames in all rings.")
	frameAgeMetric    = describeMetric("frame_age_seconds", "Time from capture until a frame's last byte is written.", "class")
)

// collector exports the engine's counters. No label depends on a match or a client.
type collector struct{ engine *Engine }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range metricDescriptions {
		descriptions <- description
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	emitGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	emitCounter := func(description *prometheus.Desc, value uint64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
	}
	e := c.engine
	for kind := range kindCount {
		emitGauge(subscribersMetric, float64(e.capacity.sessionCounts[kind].Load()), kind.String())
	}
	for index, resource := range e.capacity.Meter {
		emitGauge(utilizationMetric, resource.GetUtilization(), resource.Name)
		emitCounter(refusalsMetric, e.capacity.refusals[index].Load(), resource.Name)
	}
	emitGauge(uplinkMetric, e.capacity.getUplinkRate())
	emitCounter(saturationsMetric, e.counters.saturations.Load())
	for result, label := range handshakeResultLabels {
		emitCounter(handshakesMetric, e.counters.handshakes[result].Load(), label)
	}
	for reason, label := range closeReasonLabels {
		emitCounter(closesMetric, e.counters.closes[reason].Load(), label)
	}
	for reason := range scheduler.DropReasonCount {
		emitCounter(dropsMetric, e.counters.drops[reason].Load(), reason.String())
	}
	totals := e.sumWork()
	emitCounter(egressMetric, totals.ByteCount)
	emitCounter(writesMetric, totals.WriteCount)
	emitCounter(readsMetric, totals.ReadCount)
	emitCounter(ignoredMetric, e.counters.ignoredKeyframeRequests.Load())
	emitGauge(standbysMetric, float64(e.standbyStream.SubscriberCount()))
	emitGauge(pendingMetric, float64(e.handshakes.Len()))
	emitGauge(queueDelayMetric, e.getQueueDelay().Seconds())
	emitGauge(unsentMetric, float64(e.capacity.unsentBytes.Load()))
	emitGauge(ringMetric, float64(e.ringBudget.UsedBytes()))
	for class := range deliveryClassCount {
		metrics <- c.mergeFrameAges(class)
	}
}

func (c collector) mergeFrameAges(class deliveryClass) prometheus.Metric {
	var count uint64
	var sumSeconds float64
	buckets := map[float64]uint64{}
	for bucket := range ageBucketCount {
		for _, w := range c.engine.workspaces {
			count += w.frameAges[class].counts[bucket].Load()
		}
		if bucket < ageBucketCount-1 {
			buckets[(firstAgeBound << bucket).Seconds()] = count
		}
	}
	for _, w := range c.engine.workspaces {
		sumSeconds += float64(w.frameAges[class].sumMicros.Load()) * time.Microsecond.Seconds()
	}
	return prometheus.MustNewConstHistogram(frameAgeMetric, count, sumSeconds, buckets, deliveryClassLabels[class])
}
