package fanout

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/scheduler"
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
	closedRevoked                        // an operator revoked its token's subject
	closeReasonCount
)

var closeReasonLabels = [closeReasonCount]string{
	"peer", "bad_input", "rate_limited", "stalled", "expired", "memory", "unavailable", "shed", "revoked",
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
	ignoredKeyframeRequests atomic.Uint64
	filteredViewers         atomic.Int64
	sealedConnections       atomic.Uint64
}

// collectMetrics exports the engine's counters. No label depends on a match or a client.
func (e *Engine) collectMetrics(metrics chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	// label is empty, or a name and a value.
	emit := func(kind prometheus.ValueType, name, help string, value float64, label ...string) {
		description := prometheus.NewDesc("tuvalo_fanout_"+name, help, label[:len(label)/2], nil)
		metrics <- prometheus.MustNewConstMetric(description, kind, value, label[len(label)/2:]...)
	}
	status := e.Controller.GetStatus()
	for kind, count := range map[string]int{"viewer": status.ViewerCount, "relay": status.RelayCount} {
		emit(gauge, "subscribers", "Open subscriptions, paused ones included.", float64(count), "kind", kind)
	}
	for resource := range overload.ResourceCount {
		emit(gauge, "utilization_ratio", "Used fraction of a resource. At 1 new viewers are refused.",
			status.Utilizations[resource], "resource", resource.String())
		emit(counter, "refusals_total", "Subscribers refused because a resource was exhausted.",
			float64(status.RefusalCounts[resource]), "resource", resource.String())
	}
	emit(gauge, "uplink_bytes_per_second",
		"Capacity of the uplink, as learned or as the devices report it. 0 if unknown.", status.UplinkRate)
	emit(counter, "saturations_total",
		"Times that the node began to shed viewers because its uplink or CPU was overloaded.",
		float64(status.OverloadCount))
	emit(gauge, "available_cores", "Cores that the CPU quota and the host's stalls leave.", status.AvailableCoreCount)
	emit(counter, "move_requests_total", "Viewers that were asked to move because the node had lost CPU time.",
		float64(status.MoveRequestCount))
	emit(gauge, "replay_connections", "Connections of replays. They are closed if subscribers need their capacity.",
		float64(status.ReplayCount))
	handshakes := e.Listeners.GetStatistics()
	for result, count := range map[string]uint64{
		"accepted": handshakes.AcceptedCount, "refused": handshakes.RefusedCount, "failed": handshakes.FailedCount,
	} {
		emit(counter, "handshakes_total", "Finished handshakes.", float64(count), "result", result)
	}
	emit(counter, "vaes_connections_total", "Accepted connections whose TLS records are encrypted with VAES.",
		float64(e.counters.sealedConnections.Load()))
	emit(gauge, "ack_filtered_viewers", "Viewers whose superseded TCP acknowledgements are dropped at --public-device.",
		float64(e.counters.filteredViewers.Load()))
	for reason, label := range closeReasonLabels {
		emit(counter, "closes_total", "Ended subscriptions.",
			float64(e.counters.closes[reason].Load()), "reason", label)
	}
	for reason := range scheduler.DropReasonCount {
		emit(counter, "dropped_frames_total", "Frames that a subscriber was not sent.",
			float64(e.counters.drops[reason].Load()), "reason", reason.String())
	}
	work, _ := e.sumWork()
	emit(counter, "egress_bytes_total", "Bytes written to subscribers' sockets.", float64(work[overload.Bytes]))
	emit(counter, "writes_total", "Write system calls on subscribers' sockets.", float64(work[overload.Writes]))
	emit(counter, "reads_total", "Read system calls on subscribers' sockets.", float64(work[overload.Reads]))
	emit(counter, "ignored_keyframe_requests_total", "Viewers' keyframe requests that were not forwarded.",
		float64(e.counters.ignoredKeyframeRequests.Load()))
	emit(gauge, "standbys", "Idle connections of viewers that watch through another relay.",
		float64(status.StandbyCount))
	emit(gauge, "pending_handshakes", "Connections that have not been accepted or closed yet.",
		float64(handshakes.PendingCount))
	emit(gauge, "queue_delay_seconds", "Time that viewers at the live edge now wait for their event loop.",
		e.getQueueDelay().Seconds())
	emit(gauge, "unsent_bytes", "Bytes that wait for slow sockets, in the kernel and in the process.",
		float64(e.unsentBytes.Load()))
	emit(gauge, "ring_bytes", "Bytes of frames in all rings.", float64(e.ringBudget.UsedBytes()))
}
