package ring

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestByteRateIsBoundedByTheArrivalRate(t *testing.T) {
	const frameRate, frameSize = 30, 10_000
	r := New(NewBudget(maxBytes))
	r.SetConfig(protocol.StreamConfig{Epoch: 1})
	for index := range 10 * frameRate {
		frame := protocol.Frame{Payload: make([]byte, frameSize)}
		frame.Epoch, frame.Sequence = 1, uint32(index+1)
		frame.Timestamp, frame.CaptureTime = time.Duration(index*33)*time.Microsecond, time.Duration(index)*time.Second/frameRate
		if r.Append(frame.CaptureTime, &frame); r.Snapshot().ByteRate > 1.5*frameRate*frameSize {
			t.Fatalf("ByteRate is %.0f at frame %d; %d bytes arrive per second", r.Snapshot().ByteRate, frame.Sequence, frameRate*frameSize)
		}
	}
}
