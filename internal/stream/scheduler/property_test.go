package scheduler

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

var seedCount = flag.Uint64("seeds", 12, "random streams for each property")

const (
	viewersPerStream = 30
	propertyDuration = 20 * time.Second
)

// generator draws the inputs of the property tests.
type generator struct{ *rand.Rand }

func (g generator) drawMillis(low, high int) time.Duration {
	return time.Duration(low+g.IntN(high-low+1)) * millisecond
}

func (g generator) drawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, g.Float64())
}

func drawOneOf[T any](g generator, values ...T) T { return values[g.IntN(len(values))] }

// drawIntervals returns intervals of up to maxMillis, at least minGapMillis apart.
func (g generator) drawIntervals(minGapMillis, maxMillis int) (intervals []interval) {
	for start := g.drawMillis(minGapMillis, 15_000); start < propertyDuration; {
		end := start + g.drawMillis(1, maxMillis)
		intervals, start = append(intervals, interval{start, end}), end+g.drawMillis(minGapMillis, 15_000)
	}
	return intervals
}

// drawViewer returns a viewer on a steady link, at a ratio to the stream's bitrate
// between the two given, served by a driver that may be busy.
func (g generator) drawViewer(stream *recordedStream, minRatio, maxRatio float64) conditions {
	return conditions{
		link:        link.NewConstant(g.drawLogUniform(minRatio, maxRatio)*float64(stream.bitrateKbps), g.drawMillis(1, 400), time.Second),
		seed:        g.Uint64(),
		joinTime:    g.drawMillis(0, 4000),
		driverTick:  drawOneOf(g, 0, 10*millisecond, 33*millisecond, 100*millisecond),
		ackReadTick: drawOneOf(g, 0, 200*millisecond),
		jitter:      g.drawMillis(0, 10),
	}
}

// checkProperty simulates random viewers of random streams. The simulation itself
// checks framing, order and decodability; findViolation checks the rest.
func checkProperty(t *testing.T, adjustStream func(generator, *streamOptions), drawViewer func(generator, *recordedStream) conditions,
	findViolation func(*recordedStream, *conditions, *outcome) string,
) {
	t.Helper()
	t.Parallel()
	for seed := range *seedCount {
		g := generator{rand.New(rand.NewPCG(seed, 0))}
		options := streamOptions{
			seed: seed, duration: propertyDuration, bitrateKbps: int(g.drawLogUniform(200, 6000)),
			keyframeInterval: drawOneOf(g, time.Second, 2*time.Second, 2*time.Second, 5*time.Second), keyframeRatio: g.drawLogUniform(3, 8),
		}
		if adjustStream != nil {
			adjustStream(g, &options)
		}
		stream := recordStream(options)
		for range viewersPerStream {
			viewer := drawViewer(g, stream)
			result := simulateViewer(stream, viewer)
			if result.err != nil {
				t.Errorf("%v\nstream %+v\nviewer %+v", result.err, options, viewer)
			} else if violation := findViolation(stream, &viewer, result); violation != "" {
				t.Errorf("%s\nstream %+v\nviewer %+v", violation, options, viewer)
				printTrace(stream, viewer, violation)
			}
		}
	}
}

func findFastViewerViolation(stream *recordedStream, viewer *conditions, result *outcome) string {
	switch {
	case result.countMissed(stream, viewer) > 0:
		return "a fast viewer missed frames"
	case len(result.strugglingTimes) > 0 || result.status.Delivery.Level != protocol.LevelFull:
		return "a fast viewer was reported as slow"
	case result.keyframeRequestTime > 0 && stream.keyframeInterval <= 2*time.Second:
		return "a join requested a keyframe although the GOP is short"
	}
	return ""
}

func TestFastViewersLoseNoFrameFromTheirFirst(t *testing.T) {
	checkProperty(t, nil, func(g generator, stream *recordedStream) conditions {
		return g.drawViewer(stream, 1.5, drawOneOf(g, 1.6, 50))
	}, findFastViewerViolation)
}

func TestFastViewersLoseNoFrameInFailoversAndPauses(t *testing.T) {
	checkProperty(t, nil, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 1.5, drawOneOf(g, 1.6, 50))
		// A resumed keyframe needs two round trips and its transfer time.
		intervals := g.drawIntervals(9000, 1000-2*int(viewer.link.RTT.Milliseconds()))
		*drawOneOf(g, &viewer.disconnections, &viewer.readPauses) = intervals
		return viewer
	}, findFastViewerViolation)
}

func TestFastSubscribersLoseNoFrameAfterUpstreamStalls(t *testing.T) {
	checkProperty(t, func(g generator, options *streamOptions) {
		options.stalls = g.drawIntervals(9000, 900)
	}, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 1.5, drawOneOf(g, 1.6, 50))
		if viewer.options.Relay = g.IntN(3) == 0; viewer.options.Relay {
			viewer.joinTime = 0
		}
		return viewer
	}, findFastViewerViolation)
}

func TestNoFrameIsLateOnASteadyLink(t *testing.T) {
	checkProperty(t, func(g generator, options *streamOptions) {
		options.holes, options.stalls = g.drawIntervals(0, 500), g.drawIntervals(0, 2500)
	}, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 0.02, 2)
		viewer.disconnections, viewer.options.BaseLayerOnly = g.drawIntervals(0, 2500), g.IntN(5) == 0
		return viewer
	}, func(stream *recordedStream, viewer *conditions, result *outcome) string {
		switch {
		case result.countLate(viewer) > 0:
			return "frames were late"
		case len(result.strugglingTimes) > 0 && viewer.link.MinRateKbps() >= 1.3*float64(stream.bitrateKbps):
			return "an adequate link was reported as struggling"
		}
		return ""
	})
}

func TestDeliveryRecoversFromArbitraryConditions(t *testing.T) {
	const recoveryTime = 25 * time.Second
	checkProperty(t, func(g generator, options *streamOptions) {
		options.holes, options.stalls = g.drawIntervals(0, 3000), g.drawIntervals(0, 3000)
		options.duration += recoveryTime
	}, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 3, 50)
		var steps []link.Step
		for elapsed := time.Duration(0); elapsed < propertyDuration; elapsed += steps[len(steps)-1].Duration {
			ratio := g.drawLogUniform(0.02, 10) * drawOneOf(g, 0.0, 1, 1, 1, 1)
			steps = append(steps, link.Step{Duration: g.drawMillis(10, 3000), RateKbps: ratio * float64(stream.bitrateKbps)})
		}
		viewer.link.Steps = append(steps, viewer.link.Steps...)
		viewer.options = Options{Relay: g.IntN(4) == 0}
		viewer.disconnections, viewer.readPauses = g.drawIntervals(0, 3000), g.drawIntervals(0, 3000)
		viewer.extraDelay, viewer.extraDelayTime, viewer.tcp = g.drawMillis(0, 300), g.drawMillis(0, 20_000), drawOneOf(g, &tcplink.Config{}, nil)
		return viewer
	}, findRecoveryViolation)
}

func findRecoveryViolation(stream *recordedStream, _ *conditions, result *outcome) string {
	const lastFrameCount = 60
	if first := len(result.receipts) - lastFrameCount; first < 0 || int(result.receipts[first].Sequence) != len(stream.frames)-lastFrameCount+1 {
		return "frames are still dropped long after the link recovered"
	}
	return ""
}

func TestSlowViewersStruggleAtTheirLinkRate(t *testing.T) {
	checkProperty(t, func(_ generator, options *streamOptions) {
		options.keyframeInterval = 2 * time.Second
	}, func(g generator, stream *recordedStream) conditions {
		return g.drawViewer(stream, 0.35, 0.85)
	}, func(_ *recordedStream, viewer *conditions, result *outcome) string {
		switch {
		case !result.status.Struggling || result.status.Stalled:
			return "a slow viewer was not reported as struggling, or was reported as stalled"
		case math.Abs(float64(result.status.RateKbps)/viewer.link.MinRateKbps()-1) > 0.15:
			return "the measured rate is more than 15% off"
		}
		return ""
	})
}
