package scheduler

import (
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
)

var (
	maxTraceCount = flag.Int64("traces", 0, "print the events of this many viewers with a violation")
	traceCount    atomic.Int64
)

// printTrace repeats a simulation and prints its events. Times are in ms and rates in kbit/s.
func printTrace(stream *recordedStream, viewer conditions, violation string) {
	if traceCount.Add(1) <= *maxTraceCount {
		var trace strings.Builder
		fmt.Fprintf(&trace, "violation: %s\nstream %+v\nviewer %+v %+v\n", violation, stream.streamOptions, viewer, viewer.tcp)
		viewer.trace = &trace
		simulateViewer(stream, viewer)
		fmt.Print(trace.String())
	}
}

func (s *simulation) traceSend(now time.Duration, send Send) {
	if s.trace == nil {
		return
	}
	fmt.Fprintf(s.trace, "%6d send %d %v bytes=%d complete=%v needs_deadline=%v age=%d offset=%d\n", now.Milliseconds(), send.Frame.Sequence, send.Frame.Kind,
		len(send.Data), send.Complete, send.NeedsDeadline, (now - send.Frame.CaptureTime).Milliseconds(), s.subscriber.link.SentBytes)
}

func (s *simulation) traceReceipt(now time.Duration, frame *receipt) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%6d receive %d age=%d\n", now.Milliseconds(), frame.Sequence, frame.getAge().Milliseconds())
	}
}

func (s *simulation) traceAck(now time.Duration) {
	if s.trace == nil {
		return
	}
	model, toKbps := &s.subscriber.link, func(byteRate float64) int { return int(byteRate / ring.BytesPerKilobit) }
	fmt.Fprintf(s.trace, "%6d ack %d in_flight=%d rate=%d lower_rate=%d round_trip=%d jitter=%d slow_time=%d state=%d\n",
		now.Milliseconds(), model.AckedBytes, model.CountBytesInFlight(), toKbps(model.Rate), toKbps(model.GetLowerRate()),
		model.RoundTrip.Milliseconds(), model.Jitter.Milliseconds(), s.subscriber.slowTime.Milliseconds(), s.subscriber.state)
}

func (s *simulation) traceConnection(now time.Duration) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%6d connect link_kbps=%d\n", now.Milliseconds(), s.subscriber.delivery.LinkKbps)
	}
}

func (s *simulation) traceTransport(now time.Duration, control TransportControl) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%6d tcp %+v %+v\n", now.Milliseconds(), s.subscriber.transport.latest, control)
	}
}
