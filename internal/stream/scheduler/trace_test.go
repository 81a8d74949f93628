package scheduler

import (
	"flag"
	"fmt"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
)

var traceCount = flag.Int64("traces", 0, "print the events of this many viewers with a violation in each audience")

// traceViewer repeats a simulation and returns its events. Times are in ms and rates in kbit/s.
func traceViewer(stream *recordedStream, viewer conditions) string {
	var trace strings.Builder
	viewer.trace = &trace
	simulateViewer(stream, viewer)
	return trace.String()
}

func (s *simulation) traceSend(now time.Duration, send Send) {
	if s.trace == nil {
		return
	}
	fmt.Fprintf(s.trace, "%6d send %d %v bytes=%d complete=%v age=%d offset=%d\n", now.Milliseconds(), send.Frame.Sequence, send.Frame.Kind,
		len(send.Data), send.Complete, (now - send.Frame.CaptureTime).Milliseconds(), s.subscriber.link.sentBytes)
}

func (s *simulation) traceReceipt(now time.Duration) {
	if frame := &s.receipts[len(s.receipts)-1]; s.trace != nil {
		fmt.Fprintf(s.trace, "%6d receive %d age=%d\n", now.Milliseconds(), frame.Sequence, frame.getAge().Milliseconds())
	}
}

func (s *simulation) traceAck(now time.Duration) {
	if s.trace == nil {
		return
	}
	model, toKbps := &s.subscriber.link, func(byteRate float64) int { return int(byteRate / ring.BytesPerKilobit) }
	fmt.Fprintf(s.trace, "%6d ack %d in_flight=%d current=%d sustained=%d proven=%d propagation=%d/%d sampled=%d pause=%d slow=%v weak=%v\n",
		now.Milliseconds(), model.ackedBytes, model.countBytesInFlight(), toKbps(model.rate.current), toKbps(model.rate.sustained),
		toKbps(model.getProvenRate(now)), model.roundTrip.getPropagationTime().Milliseconds(), model.roundTrip.least.duration.Milliseconds(),
		model.rate.sampledTime.Milliseconds(), model.getExpectedPause(now).Milliseconds(), model.rate.isSlow(), s.subscriber.isWeak(now))
}
