package scheduler

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const scaleRunTime = 150 * time.Second

// drawNarrowPhone returns a viewer with a tenth of the rates of the phone link of peak.yaml, whose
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
	for start := g.drawMillis(0, 60_000); start < scaleRunTime; start += g.drawMillis(1000, 60_000) {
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

// drawPhone returns a narrow phone whose link is scaled to the stream's bitrate. A quarter
// reconnect once, and a quarter after every outage. Only narrow streams get constant links:
// at a high bitrate, such a link's margin does not cover its first pause (docs/fanout.md).
func (g generator) drawPhone(stream *recordedStream) conditions {
	const narrowBitrateKbps = 250
	reconnections := g.IntN(4)
	viewer := g.drawNarrowPhone(reconnections == 0)
	schedule := viewer.link
	if g.varyNarrowPhone(&viewer); stream.bitrateKbps > narrowBitrateKbps {
		viewer.link = schedule
	}
	for index := range viewer.link.Steps {
		viewer.link.Steps[index].RateKbps *= float64(stream.bitrateKbps) / narrowBitrateKbps
	}
	for now := viewer.joinTime; reconnections == 1 && now < stream.duration; {
		var rateKbps float64
		if rateKbps, now = viewer.link.GetRate(now); rateKbps == 0 {
			viewer.disconnections = append(viewer.disconnections, interval{now, now + 4*viewer.link.RTT + g.drawMillis(0, 500)})
		}
	}
	return viewer
}

// audience is streamCount random streams with viewerCount random viewers each.
type audience struct {
	streamOptions
	streamCount, viewerCount int
	drawViewer               func(generator, *recordedStream) conditions
}

// countViolations returns the number of viewers for which findViolation returns a message.
func (a audience) countViolations(t testing.TB, findViolation func(*recordedStream, *conditions, *outcome) string) int {
	t.Helper()
	var count atomic.Int64
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range uint64(a.streamCount) {
		workers.Go(func() error {
			options := a.streamOptions
			options.seed = seed
			stream, g := recordStream(options), generator{rand.New(rand.NewPCG(seed, 3))}
			for range a.viewerCount {
				viewer := a.drawViewer(g, stream)
				result := simulateViewer(stream, viewer)
				if result.err != nil {
					return result.err
				}
				if violation := findViolation(stream, &viewer, result); violation != "" {
					count.Add(1)
					printTrace(stream, viewer, violation)
				}
			}
			return nil
		})
	}
	testenv.RequireNoError(t, workers.Wait())
	return int(count.Load())
}

func findLateFrame(_ *recordedStream, viewer *conditions, result *outcome) string {
	if count := result.countLate(viewer); count > 0 {
		return fmt.Sprintf("%d frames were late", count)
	}
	return ""
}

// BenchmarkLateFramesAtScale counts the viewers with an unexcused late frame among 100,000 phones.
func BenchmarkLateFramesAtScale(b *testing.B) {
	for _, bitrateKbps := range []int{250, 2500} {
		b.Run(fmt.Sprintf("%dkbps", bitrateKbps), func(b *testing.B) {
			phones := audience{streamOptions{duration: scaleRunTime, bitrateKbps: bitrateKbps}, 200, 500, generator.drawPhone}
			b.ReportMetric(float64(phones.countViolations(b, findLateFrame)), "late")
		})
	}
}
