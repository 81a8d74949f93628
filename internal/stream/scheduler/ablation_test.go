package scheduler

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/optimum"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
)

var firstSeed = flag.Uint64("first-seed", 7000, "BenchmarkRandomLinks: the seed of the first stream")

// simulatedParameters are those of every simulated viewer.
var simulatedParameters = DefaultParameters

func init() {
	flag.Func("parameters", "YAML that changes Parameters, with lower-case keys: {t1budget: 1s, link: {ratememory: 80ms}}", func(text string) error {
		decoder := yaml.NewDecoder(strings.NewReader(text))
		decoder.KnownFields(true)
		return decoder.Decode(&simulatedParameters)
	})
}

// drawPath gives viewer a queue, a driver and a handshake, and half of the viewers TCP instead of a proxy.
func (g generator) drawPath(viewer *conditions, maxLossPercent float64) {
	useIdleDriver(viewer)
	viewer.seed, viewer.joinTime, viewer.link.Queue = g.Uint64(), g.drawMillis(0, 4000), time.Duration(g.drawLogUniform(80, 2000))*millisecond
	viewer.driverTick, viewer.jitter = drawOneOf(g, viewer.driverTick, viewer.driverTick, 80*millisecond), drawOneOf(g, viewer.jitter, viewer.jitter, 40*millisecond)
	viewer.options.HandshakeRoundTrip = drawOneOf(g, 0, 0, 0, 0, millisecond, viewer.link.RTT+g.drawMillis(0, 300))
	if g.IntN(2) == 0 {
		viewer.tcp = &tcplink.Config{LossPercent: drawOneOf(g, 0, g.Float64()*maxLossPercent), BurstBytes: g.IntN(4000)}
	}
}

// drawWeakViewer returns a viewer whose link is steady, varies or has outages.
func (g generator) drawWeakViewer(stream *recordedStream) conditions {
	viewer := conditions{link: link.Profile{RTT: g.drawMillis(5, 250), Phase: g.drawMillis(0, 20_000)}}
	for range drawOneOf(g, 1, 1, 3, 5) {
		viewer.link.Steps = append(viewer.link.Steps, link.Step{Duration: g.drawMillis(500, 6000), RateKbps: g.drawLogUniform(0.2, 1.5) * float64(stream.bitrateKbps)})
	}
	switch g.IntN(5) {
	case 0:
		viewer.link.Steps = append(viewer.link.Steps, link.Step{Duration: g.drawMillis(300, 3000)}, link.Step{Duration: 8 * time.Second, RateKbps: viewer.link.Steps[0].RateKbps})
	case 1:
		viewer.disconnections = g.drawIntervals(0, 1500)
	case 2:
		viewer.readPauses = g.drawIntervals(1000, 200)
	case 3:
		viewer.extraDelay, viewer.extraDelayTime = g.drawMillis(0, 200), g.drawMillis(0, 20_000)
	}
	g.drawPath(&viewer, 4)
	return viewer
}

// drawFastViewer returns a viewer that may stall or fail over once.
func (g generator) drawFastViewer(stream *recordedStream) conditions {
	if g.IntN(3) == 0 {
		viewer, _, _ := g.drawStalledViewer(stream, stallPhases[1].drawStart)
		return viewer
	}
	viewer := conditions{link: link.NewConstant(g.drawLogUniform(1.5, 10)*float64(stream.bitrateKbps), g.drawMillis(10, 300), 0)}
	g.drawPath(&viewer, 1)
	g.addFailover(&viewer)
	return viewer
}

// BenchmarkRandomLinks prints one row of the ablation table, which experiments/scheduler/compare.sh describes.
func BenchmarkRandomLinks(b *testing.B) {
	const streamCount, viewerCount = 100, 20
	var weak, fast groupResult
	var lateCount, lossCount int
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+streamCount; seed++ {
		workers.Go(func() error {
			g := generator{rand.New(rand.NewPCG(seed, 7))}
			options := streamOptions{
				seed: seed, duration: 40 * time.Second, bitrateKbps: int(g.drawLogUniform(300, 5000)), sizeVariation: g.drawLogUniform(0.1, 0.5),
				keyframeInterval: drawOneOf(g, 500*millisecond, time.Second, 2*time.Second, 3*time.Second, 5*time.Second), keyframeRatio: g.drawLogUniform(3, 10),
			}
			stream := recordStream(options)
			options.duration = 20 * time.Second
			shortStream := recordStream(options)
			for range viewerCount {
				weakViewer, fastViewer := g.drawWeakViewer(stream), g.drawFastViewer(shortStream)
				weakResult, fastResult := simulateViewer(stream, weakViewer), simulateViewer(shortStream, fastViewer)
				if weakResult.err != nil || fastResult.err != nil {
					return fmt.Errorf("seed %d: weak viewer: %w; fast viewer: %w", seed, weakResult.err, fastResult.err)
				}
				measured := stream.listMeasuredFrames(weakViewer.joinTime)
				optimal := optimum.Solve(&weakViewer.link, measured)

				mutex.Lock()
				weak.addViewer(stream, &weakViewer, weakResult, measured[0].CapturedAt)
				weak.optimal.BaseFrames, weak.optimal.AllFrames = weak.optimal.BaseFrames+optimal.BaseFrames, weak.optimal.AllFrames+optimal.AllFrames
				fast.addViewer(shortStream, &fastViewer, fastResult, 0)
				lateCount += min(weakResult.countLate(&weakViewer), 1)
				lossCount += min(fastResult.countMissed(shortStream, &fastViewer), 1)
				mutex.Unlock()
			}
			return nil
		})
	}
	testenv.RequireNoError(b, workers.Wait())
	metrics := weak.computeMetrics()
	fmt.Printf("\n| %.1f | %.1f | %.0f | %.2f | %d | %d | %d | %.0f |\n", 100*metrics["base_efficiency"], 100*metrics["frame_efficiency"],
		metrics["frame_age_p50_ms"], 100*metrics["stale_arrival_ratio"], lateCount, weak.resetCount+fast.resetCount, lossCount, fast.computeMetrics()["frame_age_p99_ms"])
}
