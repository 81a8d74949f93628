package scheduler

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/bench/link"
)

const scaleDuration = 100 * time.Second

// drawNarrowPhone returns a viewer on the phone link of peak_full_counts.yaml, whose
// process pauses for 100 to 200 ms about every 30 s.
func (g generator) drawNarrowPhone(reconnects bool) conditions {
	drawStep := func(duration time.Duration, low, high float64) link.Step {
		return link.Step{Duration: duration, RateKbps: low + (high-low)*g.Float64()}
	}
	viewer := conditions{seed: g.Uint64(), joinTime: g.drawMillis(0, 8000), link: link.Profile{
		RTT: g.drawMillis(60, 160), Phase: g.drawMillis(0, 17_500),
		Steps: []link.Step{
			drawStep(6*time.Second, 150, 350), drawStep(4*time.Second, 60, 140), {Duration: 2500 * millisecond}, drawStep(5*time.Second, 90, 240),
		},
	}}
	useIdleDriver(&viewer)
	if reconnects {
		start := g.drawMillis(10_000, 90_000)
		viewer.disconnections = []interval{{start, start + g.drawMillis(30, 1200)}}
	}
	for start := g.drawMillis(0, 60_000); start < scaleDuration; start += g.drawMillis(1000, 60_000) {
		viewer.readPauses = append(viewer.readPauses, interval{start, start + g.drawMillis(100, 200)})
	}
	return viewer
}

// varyNarrowPhone gives half of the viewers coalesced writes, half of them jitter, and a
// quarter the constant link of wide_tree.yaml.
func (g generator) varyNarrowPhone(viewer *conditions) {
	viewer.options.WriteInterval = drawOneOf(g, 0, 170*millisecond)
	if g.IntN(2) == 0 {
		viewer.jitter, viewer.uplinkJitter = g.drawMillis(5, 40), g.drawMillis(5, 40)
	}
	if g.IntN(4) == 0 {
		viewer.link = link.NewConstant(g.drawLogUniform(80, 230), viewer.link.RTT, time.Second)
	}
}

// BenchmarkLateFramesAtScale counts the unexcused late frames of 100,000 weak
// viewers, a quarter of whom reconnect once. It takes about 400 CPU seconds.
func BenchmarkLateFramesAtScale(b *testing.B) {
	const streamCount, viewerCount = 200, 500
	var lateCount atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range uint64(streamCount) {
		workers.Go(func() error {
			stream := recordStream(streamOptions{seed: seed, duration: scaleDuration, bitrateKbps: 250})
			g := generator{rand.New(rand.NewPCG(seed, 3))}
			for index := range viewerCount {
				viewer := g.drawNarrowPhone(index%4 == 0)
				g.varyNarrowPhone(&viewer)
				result := simulateViewer(stream, viewer)
				if lateCount.Add(int64(result.countLate(&viewer))); result.err != nil {
					return result.err
				}
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(lateCount.Load()), "late")
}
