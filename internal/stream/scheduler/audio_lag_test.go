package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestAudioThatLagsBehindTheVideoStartsAtTheFirstPicture(t *testing.T) {
	f := newFixture(Options{Audio: true})
	f.appendFrames("K", 0)
	f.requireDelivery(t, "config 1", "1.1")
	firstTimestamp := f.last.Timestamp.Duration()
	f.appendFrames("00", 0)
	f.requireDelivery(t, "1.2", "1.3")
	for _, timestamp := range []time.Duration{firstTimestamp - millisecond, firstTimestamp} {
		frame := protocol.Frame{Payload: f.payload[:120], FrameHeader: protocol.FrameHeader{
			FrameID: protocol.FrameID{Epoch: 1, Sequence: f.last.GetNewest().Sequence + 1}, Kind: protocol.Audio,
			Timestamp: timestamp, CaptureTime: f.now,
		}}
		f.ring.Append(f.now, &frame)
		f.last.Advance(&frame.FrameHeader)
	}
	f.appendFrames("0", 0)
	f.requireDelivery(t, "1.5", "1.6")
}
