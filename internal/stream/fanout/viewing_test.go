package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

func TestViewingCountsAFreezeOnceAcrossSamplesAndExpires(t *testing.T) {
	const start, step = time.Hour, 100 * time.Millisecond
	var meter viewingMeter
	var window viewingWindow
	metrics := newViewingMetrics(nil)
	meter.start(start)
	meter.isJoining = true
	meter.recordFrame(start+700*time.Millisecond, start-time.Second, metrics) // backlog, after a slow join
	for elapsed := 800 * time.Millisecond; elapsed <= 8*time.Second; elapsed += step {
		if elapsed <= 1800*time.Millisecond || elapsed >= 5*time.Second {
			meter.recordFrame(start+elapsed, start+elapsed, metrics)
		}
		if elapsed == 7*time.Second {
			meter.setLevel(protocol.LevelBaseLayer)
		}
		if meter.poll(start+elapsed, metrics); elapsed%viewingSampleInterval == 0 {
			window.addSample(start+elapsed, meter.takeSample(start+elapsed, metrics))
		}
	}
	// The first 200 ms of the freeze were in a sample that ended before the gap was known to be one.
	expected := cluster.Viewing{FrameCount: 11 + 31, FreezeCount: 1, FrozenMillis: 3200, NoVideoMillis: 3000, JoinCount: 1, JoinMicros: 700_000}
	expected.LevelMillis[0], expected.LevelMillis[2] = 3000, 2000
	sums := window.sumSamples(start + 8*time.Second)
	if sums != expected {
		t.Fatalf("sums = %+v, expected %+v", sums, expected)
	}
	if quality := sums.ComputeQuality(); quality.FrameRate != 5.25 || quality.FrozenRatio != 0.4 || quality.FreezesPerMinute != 7.5 ||
		*quality.FirstFrameMillis != 700 || quality.Levels[protocol.LevelBaseLayer] != 0.25 {
		t.Errorf("quality = %+v for sums %+v", quality, sums)
	}
	if sums = window.sumSamples(start + 18*time.Second); sums.ComputeQuality() != nil {
		t.Errorf("sums = %+v 10 s after the last sample, expected none", sums)
	}
}

func TestStallOfTheRelayIsAFreezeOnlyForAViewerThatStays(t *testing.T) {
	const start, step, stall = time.Hour, 100 * time.Millisecond, 14 * time.Second
	for name, test := range map[string]struct {
		timeAfterStall       time.Duration
		expectedFrozenMillis int64
	}{
		"closed before any frame": {-step, 0},
		"closed after a frame":    {0, 0},
		"stayed":                  {2 * time.Second, stall.Milliseconds()},
	} {
		var meter viewingMeter
		metrics, stallEnd := newViewingMetrics(nil), start+time.Second+stall
		meter.start(start)
		for now := start + step; now <= stallEnd+test.timeAfterStall; now += step {
			if now <= start+time.Second || now >= stallEnd {
				meter.recordFrame(now, now, metrics)
				meter.poll(now, metrics)
			}
		}
		closeTime := stallEnd + max(test.timeAfterStall, 0)
		meter.poll(closeTime, metrics)
		sample := meter.takeSample(closeTime, metrics)
		expectedViewingMillis := (time.Second + closeTime - stallEnd).Milliseconds()
		if sample.FrozenMillis != test.expectedFrozenMillis || sample.NoVideoMillis != test.expectedFrozenMillis ||
			sample.LevelMillis[0] != expectedViewingMillis {
			t.Errorf("%s: sample = %+v; expected %d ms frozen and %d ms of video",
				name, sample, test.expectedFrozenMillis, expectedViewingMillis)
		}
	}
}

// BenchmarkViewingPerFrame includes each frame's share of the samples at 30 frames per second.
func BenchmarkViewingPerFrame(b *testing.B) {
	var meter viewingMeter
	var window viewingWindow
	metrics, now := newViewingMetrics(nil), time.Hour
	meter.start(now)
	for b.Loop() {
		now += time.Second / 30
		if meter.recordFrame(now, now, metrics); now-meter.sampleTime >= viewingSampleInterval {
			window.addSample(now, meter.takeSample(now, metrics))
		}
	}
}
