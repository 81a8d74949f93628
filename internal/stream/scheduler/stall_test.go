package scheduler

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

// stallKinds apply one stall to a viewer whose link has one step.
var stallKinds = []struct {
	name  string
	apply func(g generator, viewer *conditions, stall interval, bitrateKbps float64)
}{
	{"viewer", func(_ generator, viewer *conditions, stall interval, _ float64) {
		viewer.readPauses = []interval{stall}
	}},
	{"relay", func(_ generator, viewer *conditions, stall interval, _ float64) {
		viewer.driverPauses = []interval{stall}
	}},
	{"uplink", func(_ generator, viewer *conditions, stall interval, _ float64) {
		viewer.uplinkStalls = []interval{stall}
	}},
	{"path", func(_ generator, viewer *conditions, stall interval, _ float64) {
		insertSteps(&viewer.link, stall.start, link.Step{Duration: stall.end - stall.start})
	}},
	{"slowdown", func(g generator, viewer *conditions, stall interval, bitrateKbps float64) {
		insertSteps(&viewer.link, stall.start, link.Step{Duration: stall.end - stall.start, RateKbps: g.drawLogUniform(0.05, 1) * bitrateKbps})
	}},
	{"retransmissions", func(g generator, viewer *conditions, stall interval, _ float64) {
		// Each timeout releases a few segments.
		const kbpsPerSegment = tcplink.SegmentSize * 8
		var steps []link.Step
		for remaining := stall.end - stall.start; remaining > 0; {
			timeout := min(g.drawMillis(200, 500), remaining)
			steps = append(steps, link.Step{Duration: timeout}, link.Step{Duration: millisecond, RateKbps: float64((1 + g.IntN(3)) * kbpsPerSegment)})
			remaining -= timeout + millisecond
		}
		insertSteps(&viewer.link, stall.start, steps...)
	}},
}

// stallPhases return when the stall starts.
var stallPhases = []struct {
	name string
	// isMeasured is true if the connection has proven its link by then.
	isMeasured bool
	drawStart  func(g generator, viewer *conditions) time.Duration
}{
	{"steady", true, func(g generator, viewer *conditions) time.Duration { return viewer.joinTime + g.drawMillis(3000, 5000) }},
	{"first_seconds", true, func(g generator, viewer *conditions) time.Duration { return viewer.joinTime + g.drawMillis(400, 2500) }},
	{"join", false, func(g generator, viewer *conditions) time.Duration { return viewer.joinTime + g.drawMillis(0, 400) }},
	{"resume", false, func(g generator, viewer *conditions) time.Duration {
		start := viewer.joinTime + g.drawMillis(2000, 4000)
		viewer.disconnections = []interval{{start, start + g.drawMillis(30, 800)}}
		return viewer.disconnections[0].end + g.drawMillis(0, 400)
	}},
}

func insertSteps(profile *link.Profile, start time.Duration, steps ...link.Step) {
	usual := profile.Steps[0]
	profile.Steps = append(append([]link.Step{{Duration: start, RateKbps: usual.RateKbps}}, steps...), usual)
}

// drawBroadbandViewer returns a viewer with 20 to 60 times the stream's bitrate.
func (g generator) drawBroadbandViewer(stream *recordedStream) conditions {
	jitter := drawOneOf(g, 2*millisecond, 20*millisecond)
	return conditions{
		seed: g.Uint64(), joinTime: g.drawMillis(2000, 4000), jitter: jitter, uplinkJitter: jitter, tcp: &tcplink.Config{},
		link:       link.NewConstant(g.drawLogUniform(20, 60)*float64(stream.bitrateKbps), g.drawMillis(10, 50), 50*millisecond),
		driverTick: 10 * millisecond, options: Options{WriteInterval: drawOneOf(g, 0, 100*millisecond, 200*millisecond)},
	}
}

// drawStalledViewer returns a broadband viewer with one stall of 0.2 to 1.5 s.
func (g generator) drawStalledViewer(stream *recordedStream, drawStart func(generator, *conditions) time.Duration) (viewer conditions, stall interval, kindName string) {
	viewer, kind := g.drawBroadbandViewer(stream), drawOneOf(g, stallKinds...)
	stall.start = drawStart(g, &viewer)
	stall.end = stall.start + g.drawMillis(200, 1500)
	kind.apply(g, &viewer, stall, float64(stream.bitrateKbps))
	return viewer, stall, kind.name
}

// findFirstMissedDeadline returns the deadline of the first frame that the viewer did
// not present after it had presented one, or 0.
func (o *outcome) findFirstMissedDeadline(stream *recordedStream, viewer *conditions) time.Duration {
	sequence := 0
	for _, frame := range o.receipts {
		if frame.isPresented(viewer) && (sequence == 0 || int(frame.Sequence) == sequence+1) {
			sequence = int(frame.Sequence)
		}
	}
	if sequence == len(stream.frames) {
		return 0
	}
	return stream.frames[sequence].CapturedAt + protocol.MaxFrameAge
}

// TestFastViewersSurviveStalls allows a new connection to lose a frame only if the stall
// left it less than maxRecoveryTime, because its link must first be measured.
func TestFastViewersSurviveStalls(t *testing.T) {
	const maxRecoveryTime = 750 * millisecond
	t.Parallel()
	for _, phase := range stallPhases {
		t.Run(phase.name, func(t *testing.T) {
			var stall interval
			var kindName string
			checkProperty(t, func(g generator, options *streamOptions) {
				options.duration, options.keyframeInterval = 14*time.Second, drawOneOf(g, time.Second, 2*time.Second)
			}, func(g generator, stream *recordedStream) conditions {
				var viewer conditions
				viewer, stall, kindName = g.drawStalledViewer(stream, phase.drawStart)
				return viewer
			}, func(stream *recordedStream, viewer *conditions, result *outcome) string {
				switch deadline := result.findFirstMissedDeadline(stream, viewer); {
				case deadline > stall.end+maxRecoveryTime || phase.isMeasured && deadline > 0:
					return fmt.Sprintf("%s stall %+v cost a frame with deadline %v", kindName, stall, deadline)
				case phase.isMeasured && len(result.strugglingTimes) > 0:
					return fmt.Sprintf("%s stall %+v counted as struggling", kindName, stall)
				}
				return ""
			})
		})
	}
}

// A joiner starts behind the live edge, so only a younger first keyframe leaves it the time for a stall.
func TestJoinersOnAStallingHostLoseNoFrame(t *testing.T) {
	t.Parallel()
	for _, stopsViewer := range []bool{false, true} {
		t.Run(fmt.Sprint("stops_viewer=", stopsViewer), func(t *testing.T) {
			checkProperty(t, func(_ generator, options *streamOptions) {
				options.duration, options.keyframeInterval = 10*time.Second, 2*time.Second
			}, func(g generator, stream *recordedStream) conditions {
				viewer := g.drawBroadbandViewer(stream)
				start, duration := viewer.joinTime+g.drawMillis(0, 600), g.drawMillis(400, 900)
				viewer.driverPauses, viewer.options.HostStallTime = []interval{{start, start + duration}}, duration
				if stopsViewer {
					viewer.readPauses = viewer.driverPauses
				}
				return viewer
			}, func(stream *recordedStream, viewer *conditions, result *outcome) string {
				if deadline := result.findFirstMissedDeadline(stream, viewer); deadline > 0 {
					return fmt.Sprintf("stall %+v cost a frame with deadline %v", viewer.driverPauses[0], deadline)
				}
				return ""
			})
		})
	}
}

// BenchmarkStalls counts, for 12,000 stalls in each phase, the fast viewers that lost a
// frame, and those whose first lost frame expired during the stall, or still had 500 ms after it.
func BenchmarkStalls(b *testing.B) {
	const streamCount, viewerCount = 20, 600
	for _, phase := range stallPhases {
		b.Run(phase.name, func(b *testing.B) {
			var lossCount, expiredCount, avoidableCount float64
			for seed := range uint64(streamCount) {
				g := generator{rand.New(rand.NewPCG(seed, 5))}
				stream := recordStream(streamOptions{seed: seed, duration: 14 * time.Second, bitrateKbps: drawOneOf(g, 250, 2500)})
				for range viewerCount {
					viewer, stall, _ := g.drawStalledViewer(stream, phase.drawStart)
					deadline := simulateViewer(stream, viewer).findFirstMissedDeadline(stream, &viewer)
					if deadline > 0 {
						lossCount++
					}
					if deadline > 0 && deadline <= stall.end {
						expiredCount++
					}
					if deadline > stall.end+500*millisecond {
						avoidableCount++
					}
				}
			}
			b.ReportMetric(lossCount, "lost")
			b.ReportMetric(expiredCount, "expired")
			b.ReportMetric(avoidableCount, "avoidable")
		})
	}
}
