package scheduler

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

func addThirdLayer(_ generator, options *streamOptions) { options.hasThirdLayer = true }

func TestFastViewersOfThreeLayersLoseNoFrameInFailovers(t *testing.T) {
	checkProperty(t, addThirdLayer, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 1.5, drawOneOf(g, 1.6, 50))
		viewer.disconnections = g.drawIntervals(9000, 1000-2*int(viewer.link.RTT.Milliseconds()))
		return viewer
	}, findFastViewerViolation)
}

func TestSlowViewersOfThreeLayersGetDecodableFramesOnTime(t *testing.T) {
	checkProperty(t, func(g generator, options *streamOptions) {
		options.hasThirdLayer, options.holes = true, g.drawIntervals(0, 500)
	}, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 0.1, 2)
		viewer.disconnections, viewer.options.ExcludesT2 = g.drawIntervals(0, 2500), g.IntN(5) == 0
		return viewer
	}, func(_ *recordedStream, viewer *conditions, result *outcome) string {
		if result.countLate(viewer) > 0 {
			return "frames were late"
		}
		return ""
	})
}

func TestThreeLayersAreShedFromTheTop(t *testing.T) {
	stream := recordStream(streamOptions{seed: 1, duration: 40 * time.Second, hasThirdLayer: true})
	for _, test := range []struct {
		rateKbps float64
		options  Options
		// These bound the share of the T0, T1 and T2 frames that arrive.
		minShares, maxShares [3]float64
	}{
		{10_000, Options{}, [3]float64{1, 1, 1}, [3]float64{1, 1, 1}},
		{10_000, Options{ExcludesT2: true}, [3]float64{1, 1, 0}, [3]float64{1, 1, 0}},
		{10_000, Options{BaseLayerOnly: true}, [3]float64{1, 0, 0}, [3]float64{1, 0, 0}},
		{1900, Options{}, [3]float64{1, 0.7, 0.1}, [3]float64{1, 1, 0.6}},
		{1300, Options{}, [3]float64{0.95, 0, 0}, [3]float64{1, 0.6, 0.3}},
	} {
		result := simulateViewer(stream, conditions{link: link.NewConstant(test.rateKbps, 100*millisecond, time.Second), options: test.options})
		if result.err != nil {
			t.Fatal(result.err)
		}
		var receivedCounts, totalCounts [protocol.T2 + 1]float64
		const firstSequence, lastSequence = 301, 1080
		for sequence := uint32(firstSequence); sequence <= lastSequence; sequence++ {
			kind := stream.frames[sequence-1].Kind
			totalCounts[kind]++
			if slices.ContainsFunc(result.receipts, func(received receipt) bool { return received.Sequence == sequence }) {
				receivedCounts[kind]++
			}
		}
		for layer := range test.minShares {
			kind := protocol.T0 + protocol.FrameKind(layer)
			if share := receivedCounts[kind] / totalCounts[kind]; share < test.minShares[layer] || share > test.maxShares[layer] {
				t.Errorf("%v kbit/s with %+v: %.2f of the %v frames arrived", test.rateKbps, test.options, share, kind)
			}
		}
	}
}

func TestNoT2FrameFollowsAPictureThatTheViewerMayHaveDiscarded(t *testing.T) {
	stream := recordStream(streamOptions{seed: 1, duration: time.Second, bitrateKbps: 150, hasThirdLayer: true})
	var subscriber Subscriber
	subscriber.Init(0, Options{})
	var sequences []uint32
	sendFrames := func(frameCount int) {
		now := stream.appendTimes[frameCount-1]
		for send, ok := subscriber.Next(now, stream.snapshots[frameCount]); ok; send, ok = subscriber.Next(now, stream.snapshots[frameCount]) {
			if send.Complete {
				sequences = append(sequences, send.Frame.Sequence)
			}
			if err := subscriber.HandleAck(now, protocol.Ack{ByteCount: subscriber.link.SentBytes}); err != nil {
				t.Fatal(err)
			}
		}
	}
	for frameCount := 1; frameCount <= 6; frameCount++ {
		if sendFrames(frameCount); frameCount == 3 { // The viewer resumes as if it had only the keyframe.
			subscriber.Resume(stream.appendTimes[2], protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1, Sequence: 1}, BaseSequence: 1})
		}
	}
	if expected := []uint32{1, 2, 3, 5, 6}; !slices.Equal(sequences, expected) {
		t.Errorf("frames %v were sent; expected %v", sequences, expected)
	}
}
