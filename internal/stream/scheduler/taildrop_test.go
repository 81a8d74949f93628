package scheduler

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

// drawShapedViewer returns a viewer behind a token bucket with a short queue and 30% to
// 75% of the stream's bitrate, who reconnects now and then.
func (g generator) drawShapedViewer(stream *recordedStream) conditions {
	return conditions{
		seed: g.Uint64(), joinTime: g.drawMillis(0, 4000), driverTick: 10 * millisecond, ackTick: drawOneOf(g, 0, 40*millisecond),
		link:           link.NewConstant(g.drawLogUniform(0.3, 0.75)*float64(stream.bitrateKbps), millisecond, 200*millisecond),
		bucket:         &tokenBucket{burstBytes: 3072, ignoresLoss: g.IntN(2) == 0},
		disconnections: g.drawIntervals(0, 1500),
	}
}

func useShapedLinkStream(g generator, options *streamOptions) {
	options.bitrateKbps, options.keyframeInterval, options.keyframeRatio = drawOneOf(g, 250, 600, 1500), 2*time.Second, 8
	options.duration = drawOneOf(g, propertyDuration, 3*linkMemory)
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
		viewer.bucket.burstBytes, viewer.link.Queue = 0, time.Minute
		return viewer
	}, findShapedViewerViolation)
}

func TestRepeatedBurstsDoNotHideAWeakLink(t *testing.T) {
	const streamRate, linkRate, sampleTime = 62500, 37500, 50 * millisecond
	var s Subscriber
	s.Init(0, Options{})
	s.link.rate.streamRate = streamRate
	s.link.rate.setLowerBound(linkRate, time.Second)
	var now time.Duration
	for _, expected := range []bool{false, true} { // 1.5 s may still be a stall
		for index := range 30 {
			sample := rateSample{byteRate: linkRate, upperBound: linkRate, deliveryRate: linkRate, elapsed: sampleTime, busyTime: sampleTime}
			if index%5 == 0 {
				sample.byteRate, sample.upperBound = 1.2*streamRate, 1.2*streamRate
			}
			s.link.rate.addSample(sample)
			now += sampleTime
		}
		waitingFrame := &ring.Frame{MessageBytes: linkRate}
		if isWeak := s.isProvenWeak(now, new(ring.Snapshot), waitingFrame); isWeak != expected {
			t.Errorf("weak after %v: %v; expected %v", now, isWeak, expected)
		}
	}
}
