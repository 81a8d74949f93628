package playback

import (
	"math"
	"reflect"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

// buildTrace returns 10 s with a picture and a block of sound every 100 ms. Each arrives 50 ms after
// its capture, and is output 150 ms later.
func buildTrace() *Trace {
	trace := &Trace{CaptureOriginMs: 800, StartMs: 1000, EndMs: 11_000}
	for timestampMs := 0.0; timestampMs <= 10_000; timestampMs += 100 {
		output := Event{TimeMs: timestampMs + 1000, TimestampMs: timestampMs}
		arrival := Arrival{Event: Event{TimeMs: timestampMs + 850, TimestampMs: timestampMs}, Kind: protocol.T0, IsComplete: true}
		trace.Arrivals, trace.Pictures = append(trace.Arrivals, arrival), append(trace.Pictures, output)
		trace.Sounds = append(trace.Sounds, Sound{Event: output, ContextTimeMs: timestampMs, DurationMs: 100})
	}
	return trace
}

func TestFiguresShowEachFault(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault   func(*Trace)
		adjustFigures func(*Figures)
	}{
		"none": {func(*Trace) {}, func(*Figures) {}},
		"freeze until the end": {
			func(trace *Trace) { trace.Pictures = trace.Pictures[:81] },
			func(f *Figures) { f.FrameRate, f.FrozenRatio, f.LongestGapMs = 7.5, 0.25, 2000 },
		},
		"freeze from the warmup on": {
			func(trace *Trace) { trace.Pictures = append(trace.Pictures[:11], trace.Pictures[40:]...) },
			func(f *Figures) { f.FrameRate, f.FrozenRatio, f.LongestGapMs = 61.0/8, 0.25, 3000 },
		},
		"late pictures": {
			func(trace *Trace) {
				for _, index := range []int{30, 40, 50, 60} {
					trace.Pictures[index].TimeMs += 60
				}
			},
			func(f *Figures) {
				f.LongestGapMs, f.UnevennessP95Ms, f.DelayMs, f.AddedDelayMs, f.MaxDelayMs = 160, 60, 203, 153, 260
				f.SyncErrorMaxMs, f.UnsyncedCount = 60, 4
			},
		},
		"gap in the sound": {
			func(trace *Trace) { trace.Sounds = append(trace.Sounds[:50], trace.Sounds[53:]...) },
			func(f *Figures) { f.SilenceMs = 300 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			trace := buildTrace()
			expected := Figures{FirstPictureMs: 1000, FrameRate: 10, LongestGapMs: 100, DelayMs: 200, AddedDelayMs: 150, MaxDelayMs: 200}
			test.injectFault(trace)
			test.adjustFigures(&expected)
			figures := trace.ComputeFigures(2 * time.Second)
			for _, mean := range []*float64{&figures.FrameRate, &figures.DelayMs, &figures.AddedDelayMs} {
				*mean = math.Round(*mean*1000) / 1000
			}
			if !reflect.DeepEqual(figures, expected) {
				t.Errorf("the figures are %+v; expected %+v", figures, expected)
			}
		})
	}
}
