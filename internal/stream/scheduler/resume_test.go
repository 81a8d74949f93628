package scheduler

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

// drawDelayedResumer returns a shaped viewer that resumes from an old cursor, and whose
// first flights are delayed by up to 100 ms.
func (g generator) drawDelayedResumer(stream *recordedStream) conditions {
	viewer, start := g.drawShapedViewer(stream), g.drawMillis(1000, 3000)
	end := start + g.drawMillis(200, 1000)
	pauseStart := end + g.drawMillis(0, 150)
	viewer.joinTime, viewer.omitsLinkRate, viewer.disconnections = 0, true, []interval{{start, end}}
	viewer.readPauses = []interval{{pauseStart, pauseStart + g.drawMillis(50, 100)}}
	return viewer
}

func TestHandshakeKeepsADelayedFirstFlightFromMakingFramesLate(t *testing.T) {
	t.Parallel()
	resumers := audience{streamOptions{duration: 5 * time.Second, bitrateKbps: 1500}, 8, 300, generator.drawDelayedResumer}
	if count := resumers.countViolations(t, findStaleFrame); count > 0 {
		t.Errorf("%d viewers received a stale frame; expected 0", count)
	}
}

func TestOverstatedHandshakeMakesNoFrameLate(t *testing.T) {
	t.Parallel()
	joiners := audience{streamOptions{duration: 9 * time.Second}, 24, 100, func(g generator, _ *recordedStream) conditions {
		viewer := conditions{joinTime: g.drawMillis(0, 4000), link: link.NewConstant(g.drawLogUniform(64, 1400), g.drawMillis(60, 300), time.Second)}
		useIdleDriver(&viewer)
		viewer.options.HandshakeRoundTrip = viewer.link.RTT + g.drawMillis(0, 300)
		return viewer
	}}
	if count := joiners.countViolations(t, findStaleFrame); count > 0 {
		t.Errorf("%d viewers received a stale frame; expected 0", count)
	}
}

func TestOutdatedPreviousRateMakesNoFrameLate(t *testing.T) {
	t.Parallel()
	resumers := audience{streamOptions{duration: 10 * time.Second}, 4, 50, func(g generator, _ *recordedStream) conditions {
		start := g.drawMillis(4000, 6000)
		viewer := conditions{disconnections: []interval{{start, start + 550*millisecond}}, link: link.Profile{RTT: g.drawMillis(60, 160), Steps: []link.Step{
			{Duration: start, RateKbps: 3500}, {Duration: time.Hour, RateKbps: g.drawLogUniform(1100, 1400)},
		}}}
		useIdleDriver(&viewer)
		return viewer
	}}
	if count := resumers.countViolations(t, findStaleFrame); count > 0 {
		t.Errorf("%d viewers received a stale frame; expected 0", count)
	}
}

// BenchmarkShapedResumes counts the viewers with a stale frame among 200,000 such resumers.
func BenchmarkShapedResumes(b *testing.B) {
	for name, handshakeRoundTrip := range map[string]time.Duration{"handshake": 0, "no_handshake": Never} {
		b.Run(name, func(b *testing.B) {
			resumers := audience{streamOptions{duration: 5 * time.Second, bitrateKbps: 1500}, 200, 1000, func(g generator, stream *recordedStream) conditions {
				viewer := g.drawDelayedResumer(stream)
				viewer.options.HandshakeRoundTrip = handshakeRoundTrip
				return viewer
			}}
			b.ReportMetric(float64(resumers.countViolations(b, findStaleFrame)), "stale")
		})
	}
}

// drawDistantViewer returns a fast viewer of bitrate_control.yaml with a long round trip, in TCP's slow start.
func (g generator) drawDistantViewer(*recordedStream) conditions {
	viewer := conditions{seed: g.Uint64(), tcp: &tcplink.Config{}, link: link.NewConstant(g.drawLogUniform(6000, 100_000), g.drawMillis(100, 200), 100*millisecond)}
	useIdleDriver(&viewer)
	return viewer
}

func TestDistantViewersLoseNoFrame(t *testing.T) {
	t.Parallel()
	for name, adjust := range map[string]func(generator, *conditions){
		"the next frame has three round trips left at the resume": func(g generator, viewer *conditions) {
			start := g.drawMillis(5000, 7000)
			viewer.disconnections = []interval{{start + viewer.link.RTT/2, start + 1700*millisecond - 3*viewer.link.RTT}}
		},
		"behind a proxy with an open window, it has one": func(g generator, viewer *conditions) {
			start := g.drawMillis(5000, 7000)
			viewer.disconnections = []interval{{start + viewer.link.RTT/2, start + 1700*millisecond - viewer.link.RTT}}
			viewer.tcp = nil
		},
		"a gateway hides the handshake's round trip": func(_ generator, viewer *conditions) {
			viewer.options.HandshakeRoundTrip = millisecond
		},
	} {
		viewers := audience{streamOptions{duration: 11 * time.Second}, 4, 50, func(g generator, stream *recordedStream) conditions {
			viewer := g.drawDistantViewer(stream)
			adjust(g, &viewer)
			return viewer
		}}
		if count := viewers.countViolations(t, findFastViewerViolation); count > 0 {
			t.Errorf("%s: %d viewers had a violation; expected 0", name, count)
		}
	}
}

func TestWeakViewerGetsMoreBaseFramesWithItsPreviousRate(t *testing.T) {
	stream := recordStream(streamOptions{seed: 1, duration: time.Minute})
	countBaseFrames := func(omitsLinkRate bool) (count int) {
		for _, frame := range simulateViewer(stream, conditions{
			link: link.NewConstant(1200, 100*millisecond, time.Second), omitsLinkRate: omitsLinkRate,
			disconnections: repeatInterval(0, 7*time.Second, 30*millisecond),
		}).receipts {
			if frame.Kind.IsBase() {
				count++
			}
		}
		return count
	}
	if with, without := countBaseFrames(false), countBaseFrames(true); with*100 < without*105 {
		t.Errorf("%d base frames with link_kbps and %d without; expected at least 5%% more", with, without)
	}
}

func TestSteadyLinksAreReportedRarelyAndOnTheRightSideOfTheBitrate(t *testing.T) {
	const maxDeliveryCount = 8
	checkProperty(t, func(_ generator, options *streamOptions) {
		options.keyframeInterval, options.keyframeRatio = 2*time.Second, 8
	}, func(g generator, stream *recordedStream) conditions {
		return drawOneOf(g, g.drawBroadbandViewer(stream), g.drawViewer(stream, 0.65, 0.8))
	}, func(stream *recordedStream, viewer *conditions, result *outcome) string {
		linkKbps := result.status.Delivery.LinkKbps
		if linkKbps == 0 || linkKbps > stream.bitrateKbps != (int(viewer.link.MinRateKbps()) > stream.bitrateKbps) || result.deliveryCount > maxDeliveryCount {
			return fmt.Sprintf("link_kbps is %d after %d Delivery messages", linkKbps, result.deliveryCount)
		}
		return ""
	})
}

func TestFalsePreviousRateGetsAtMostTwoSecondsWithoutAnAck(t *testing.T) {
	f := newFixture(Options{HandshakeRoundTrip: millisecond})
	f.appendFrames("K", 0)
	f.SetPreviousRate(math.MaxInt)
	f.Resume(0, f.last)
	for ; f.now < 10*time.Second; f.now += frameInterval {
		f.appendFrames("0", 0)
		for ok := true; ok; {
			_, ok = f.Next(f.now, f.ring.Snapshot())
		}
	}
	if sent := estimator.DivideByRate(int(f.link.SentBytes), f.ring.Snapshot().ByteRate); sent == 0 || sent > protocol.MaxFrameAge {
		t.Errorf("sent %v of the stream; expected some, and at most %v", sent, protocol.MaxFrameAge)
	}
}

func TestFirstPauseOfANewConnectionMakesNoFrameLate(t *testing.T) {
	t.Parallel()
	resumers := audience{streamOptions{duration: 20 * time.Second}, 4, 150, func(g generator, _ *recordedStream) conditions {
		pauseStart := g.drawMillis(4500, 19_000)
		return conditions{
			link:           link.NewConstant(g.drawLogUniform(1000, 1400), g.drawMillis(60, 160), time.Second),
			disconnections: []interval{{4 * time.Second, 4500 * millisecond}}, readPauses: []interval{{pauseStart, pauseStart + 200*millisecond}},
		}
	}}
	if count := resumers.countViolations(t, findLateFrame); count > 0 {
		t.Errorf("%d viewers received a late frame; expected 0", count)
	}
}

func TestResumerCatchesUpWithAStreamOfOnlyKeyframes(t *testing.T) {
	const resumeSequence, recoveredSequence, lastSequence = 120, 150, 300
	for _, frameSize := range []int{5, 100, 1000, 3000, 10_000, 30_000} {
		f := newFixture(Options{})
		var cursor protocol.Cursor
		sentCount := 0
		for sequence := uint32(1); sequence <= lastSequence; sequence++ {
			f.now = time.Duration(sequence) * 30 * millisecond
			frame := protocol.Frame{Payload: f.payload[:frameSize], FrameHeader: protocol.FrameHeader{
				FrameID: protocol.FrameID{Epoch: 1, Sequence: sequence}, Timestamp: f.now, CaptureTime: f.now,
			}}
			switch sequence {
			case 1:
				f.ring.SetConfig(protocol.StreamConfig{Epoch: 1})
				cursor.Advance(&frame.FrameHeader)
			case resumeSequence:
				f.Init(f.now, Options{Cursor: cursor})
			}
			f.ring.Append(f.now, &frame)
			for sequence >= resumeSequence {
				send, ok := f.Next(f.now, f.ring.Snapshot())
				if !ok {
					break
				} else if send.Complete && send.Frame.Sequence > recoveredSequence {
					sentCount++
				}
			}
			ack := protocol.Ack{ByteCount: f.link.SentBytes, ReceiveTime: f.now + millisecond}
			if err := f.HandleAck(ack.ReceiveTime, ack); err != nil {
				t.Fatal(err)
			}
		}
		if expected := lastSequence - recoveredSequence; sentCount != expected {
			t.Errorf("frames of %d bytes: sent %d of the last %d", frameSize, sentCount, expected)
		}
	}
}
