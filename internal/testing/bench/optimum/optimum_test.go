package optimum

import (
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

func drawFrames(random *rand.Rand, count, gopLength int, interval time.Duration) []Frame {
	frames := make([]Frame, count)
	for index := range frames {
		frames[index] = Frame{Kind: protocol.T0, CapturedAt: time.Duration(index) * interval, Size: 4000 + random.IntN(12_000)}
		if position := index % gopLength; position == 0 {
			frames[index].Kind, frames[index].Size = protocol.Keyframe, 4*frames[index].Size
		} else if position%2 == 1 {
			frames[index].Kind = protocol.T1
		}
	}
	return frames
}

// countSubset returns zero counts unless the frames in mask are all decodable and on time.
func countSubset(profile link.Profile, frames []Frame, mask int) (counts Counts) {
	bottleneck, hasReference := link.Link{Profile: profile}, false
	for index, frame := range frames {
		isSent := mask>>index&1 == 1
		if isSent && (!hasReference && frame.Kind != protocol.Keyframe || frame.Kind == protocol.T2 && mask>>(index-1)&1 == 0 ||
			bottleneck.SendDown(frame.CapturedAt, frame.Size) > frame.CapturedAt+2*time.Second) {
			return Counts{}
		}
		counts.AllFrames += mask >> index & 1
		if frame.Kind.IsBase() {
			hasReference = isSent
			counts.BaseFrames += mask >> index & 1
		}
	}
	return counts
}

func TestSolveEqualsExhaustiveSearch(t *testing.T) {
	constrainedCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		frames := drawFrames(random, 13, 2+random.IntN(7), 300*time.Millisecond)[random.IntN(3):]
		profile := link.Profile{RTT: 200 * time.Millisecond, Phase: time.Duration(random.Int64N(3e9)), Steps: []link.Step{
			{Duration: time.Second, RateKbps: 600 * random.Float64()}, {Duration: time.Second},
			{Duration: time.Second, RateKbps: 300 * random.Float64()},
		}}
		for index := 1; seed%2 == 1 && index < len(frames); index++ {
			if kind := &frames[index].Kind; *kind != protocol.Keyframe {
				*kind = []protocol.FrameKind{protocol.T0, protocol.T2, protocol.T1, protocol.T2}[index%4]
			}
		}
		var expected Counts
		for mask := range 1 << len(frames) {
			counts := countSubset(profile, frames, mask)
			expected = Counts{max(expected.BaseFrames, counts.BaseFrames), max(expected.AllFrames, counts.AllFrames)}
		}
		if actual := Solve(&profile, frames); actual != expected {
			t.Fatalf("seed %d: Solve returned %+v; exhaustive search found %+v", seed, actual, expected)
		}
		if expected.AllFrames > 0 && expected.AllFrames < len(frames)-2 {
			constrainedCount++
		}
	}
	if constrainedCount < 100 {
		t.Errorf("the link constrained only %d of 300 cases", constrainedCount)
	}
}

func BenchmarkSolveOneMinute(b *testing.B) {
	frames := drawFrames(rand.New(rand.NewPCG(1, 0)), 1800, 60, time.Second/30)
	profile := link.NewConstant(1200, 100*time.Millisecond, time.Second)
	for b.Loop() {
		Solve(&profile, frames)
	}
}
