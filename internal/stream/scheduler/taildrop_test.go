package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

// drawShapedViewer returns a viewer behind a token bucket with a short queue and 30% to
// 75% of the stream's bitrate, who reconnects now and then.
func (g generator) drawShapedViewer(stream *recordedStream) conditions {
	return conditions{
		seed: g.Uint64(), joinTime: g.drawMillis(0, 4000), driverTick: 10 * millisecond, ackTick: drawOneOf(g, 0, 40*millisecond),
		link:           link.NewConstant(g.drawLogUniform(0.3, 0.75)*float64(stream.bitrateKbps), millisecond, 200*millisecond),
		tcp:            &tcplink.Config{BurstBytes: 3072, Algorithm: drawOneOf(g, tcplink.BBR, tcplink.Cubic)},
		disconnections: g.drawIntervals(0, 1500), obeysDeadlines: true,
	}
}

func useShapedLinkStream(g generator, options *streamOptions) {
	options.bitrateKbps, options.keyframeInterval, options.keyframeRatio = drawOneOf(g, 250, 600, 1500), 2*time.Second, 8
	options.duration = drawOneOf(g, propertyDuration, 45*time.Second)
	options.stalls = drawOneOf(g, nil, g.drawIntervals(0, 2500))
}

// findStaleFrame excuses no frame, not even one sent before the first acknowledgement.
func findStaleFrame(_ *recordedStream, _ *conditions, result *outcome) string {
	for _, frame := range result.receipts {
		if frame.getAge() > protocol.MaxFrameAge {
			return fmt.Sprintf("frame %d arrived at age %v", frame.Sequence, frame.getAge())
		}
	}
	return ""
}

func findShapedViewerViolation(stream *recordedStream, viewer *conditions, result *outcome) string {
	if len(result.receipts) == 0 {
		return "no frame arrived"
	}
	return findStaleFrame(stream, viewer, result)
}

func TestNoFrameIsLateBehindATailDropQueue(t *testing.T) {
	checkProperty(t, useShapedLinkStream, generator.drawShapedViewer, findShapedViewerViolation)
}

func TestNoFrameIsLateAtASlowReader(t *testing.T) {
	checkProperty(t, useShapedLinkStream, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawShapedViewer(stream)
		viewer.tcp.BurstBytes, viewer.link.Queue, viewer.obeysDeadlines = 0, time.Minute, false
		return viewer
	}, findShapedViewerViolation)
}

// The queue holds less than estimator.MinFlightSize. These viewers ignore Deadline, so the cached frames that follow the
// first burst of their token bucket can be late (BP2), and only those captured after the join count.
func TestNoFrameIsLateBehindTheQueueOfANarrowLink(t *testing.T) {
	t.Parallel()
	viewers := audience{streamOptions{duration: 12 * time.Second, bitrateKbps: 250}, 20, 40, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawShapedViewer(stream)
		viewer.link = link.NewConstant(g.drawLogUniform(60, 90), millisecond, 200*millisecond)
		viewer.disconnections, viewer.obeysDeadlines = nil, false
		return viewer
	}}
	count := viewers.countViolations(t, func(stream *recordedStream, viewer *conditions, result *outcome) string {
		result.receipts = slices.DeleteFunc(result.receipts, func(frame receipt) bool { return frame.CaptureTime < viewer.joinTime })
		return findShapedViewerViolation(stream, viewer, result)
	})
	if count > 0 {
		t.Errorf("%d viewers had a violation; expected 0", count)
	}
}

// A chunk takes these links most of a second, and the heartbeats of that time delay the next write.
func TestQueuedHeartbeatsDoNotCountAsDistance(t *testing.T) {
	t.Parallel()
	options := streamOptions{duration: 25 * time.Second, bitrateKbps: 250, keyframeRatio: 3}
	viewers := audience{options, 10, 100, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 0.04, 0.08)
		viewer.disconnections = g.drawIntervals(0, 2500)
		return viewer
	}}
	if count := viewers.countViolations(t, findLateFrame); count > 0 {
		t.Errorf("%d viewers received a late frame; expected 0", count)
	}
}
