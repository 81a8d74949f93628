package timeline

import (
	"math"
	"testing"
)

const audioDuration = 0.02

// orderChecker requires that each track's times increase.
type orderChecker struct {
	Timeline
	videoSeconds, audioEnd float64
	pendingCount           int
}

func (c *orderChecker) mapFrames(t *testing.T, isForced bool) {
	for output, isReady := c.MapVideo(isForced); isReady; output, isReady = c.MapVideo(isForced) {
		if !(output.Seconds > c.videoSeconds) || math.IsInf(output.Seconds, 0) {
			t.Fatalf("video at %v follows %v", output.Seconds, c.videoSeconds)
		}
		c.videoSeconds, c.pendingCount = output.Seconds, c.pendingCount-1
	}
	for output, isReady := c.MapAudio(isForced); isReady; output, isReady = c.MapAudio(isForced) {
		if c.pendingCount--; output.IsDropped {
			continue
		}
		if c.audioEnd != 0 && !(output.Seconds >= c.audioEnd) {
			t.Fatalf("audio at %v follows a packet that ends at %v", output.Seconds, c.audioEnd)
		}
		c.audioEnd = output.Seconds + audioDuration
	}
}

// The tests of package media check which times the frames get.
func FuzzTimeline(f *testing.F) {
	f.Add([]byte("\x00\x10\x01\x10\x00\x10\x01\x10\x04\x10\x04\x00\x05\x10\x00\x90\x01\x90\x08\x70\x02\x00"))
	f.Fuzz(func(t *testing.T, events []byte) {
		const audioFlag, untimedFlag, liveFlag, baseFlag = 1, 2, 4, 8
		c := orderChecker{videoSeconds: -1}
		var inputs [2]Input
		var arrival float64
		for ; len(events) >= 2; events = events[2:] {
			flags, step := events[0], math.Pow(float64(int8(events[1]))/40, 5)
			input := &inputs[flags&audioFlag]
			input.Seconds, input.HasTimestamp = input.Seconds+step, flags&untimedFlag == 0
			input.TimeBase += int(flags & baseFlag)
			if flags&liveFlag != 0 {
				arrival += math.Abs(step)
			}
			if c.pendingCount++; flags&audioFlag != 0 {
				c.AddAudio(*input, arrival, audioDuration)
			} else {
				c.AddVideo(*input, arrival, defaultInterval)
			}
			c.mapFrames(t, false)
		}
		if c.mapFrames(t, true); c.pendingCount != 0 {
			t.Fatalf("%d frames have no time", c.pendingCount)
		}
	})
}
