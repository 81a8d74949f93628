package scheduler

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func useAudio(g generator, options *streamOptions) {
	options.bitrateKbps, options.audioKbps = max(options.bitrateKbps, 500), drawOneOf(g, 32, 48, 128)
	options.hasBFrames = g.IntN(2) == 0
}

func TestFastViewersLoseNoAudioInFailovers(t *testing.T) {
	checkProperty(t, useAudio, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 1.5, drawOneOf(g, 1.6, 50))
		viewer.disconnections = g.drawIntervals(9000, 1000-2*int(viewer.link.RTT.Milliseconds()))
		return viewer
	}, func(stream *recordedStream, viewer *conditions, result *outcome) string {
		if violation := findFastViewerViolation(stream, viewer, result); violation != "" {
			return violation
		} else if _, missedCount := result.countAudio(stream, viewer, result.receipts[0].CaptureTime); missedCount > 0 {
			return fmt.Sprintf("a fast viewer missed %d audio frames", missedCount)
		}
		return ""
	})
}

func TestAudioAddsNoWriteForAFastViewer(t *testing.T) {
	var writeCounts [2]int
	for index, audioKbps := range []int{0, 48} {
		viewer := conditions{link: link.NewConstant(50_000, 20*millisecond, time.Second)}
		result := simulateViewer(recordStream(streamOptions{duration: 20 * time.Second, audioKbps: audioKbps}), viewer)
		testenv.RequireNoError(t, result.err)
		writeCounts[index] = result.writeCount
	}
	// One write carries the audio that has waited for the first acknowledgement.
	if writeCounts[1] > writeCounts[0]+1 {
		t.Errorf("%d writes with audio; expected the %d without", writeCounts[1], writeCounts[0])
	}
}

func TestViewersThatAreTooSlowForVideoKeepTheAudio(t *testing.T) {
	const warmup = 6 * time.Second
	t.Parallel()
	stream := recordStream(streamOptions{duration: 40 * time.Second, audioKbps: 48})
	for _, rateKbps := range []float64{100, 200, 400, 800, 1600} {
		for _, roundTrip := range []time.Duration{20 * millisecond, 150 * millisecond, 300 * millisecond} {
			viewer := conditions{link: link.NewConstant(rateKbps, roundTrip, time.Second), joinTime: 1300 * millisecond}
			useIdleDriver(&viewer)
			result := simulateViewer(stream, viewer)
			testenv.RequireNoError(t, result.err)
			_, missedCount := result.countAudio(stream, &viewer, warmup)
			if lateCount := result.countLate(&viewer); missedCount > 0 || lateCount > 0 {
				t.Errorf("%v kbit/s, RTT %v: %d audio frames were missed, and %d frames late", rateKbps, roundTrip, missedCount, lateCount)
				printTrace(stream, viewer, "audio was missed or late")
			}
			if level := result.status.Delivery.Level; rateKbps <= 200 && level != protocol.LevelTooSlow {
				t.Errorf("%v kbit/s, RTT %v: level %s; expected %s", rateKbps, roundTrip, level, protocol.LevelTooSlow)
			}
		}
	}
}

// A keyframe that is written just before the slowdown shows still delays the audio by seconds, so a few viewers miss some.
func TestViewersKeepTheAudioInASuddenSlowdown(t *testing.T) {
	const warmup = 6 * time.Second
	t.Parallel()
	viewers := audience{streamOptions{duration: 18 * time.Second, audioKbps: 48}, 4, 15, func(g generator, _ *recordedStream) conditions {
		viewer := g.drawStandbyViewer(link.Profile{RTT: g.drawMillis(10, 70), Queue: 300 * millisecond, Steps: []link.Step{
			{Duration: g.drawMillis(8000, 10_000), RateKbps: g.drawLogUniform(5000, 50_000)}, {Duration: 12 * time.Second, RateKbps: 300},
		}}, tcplink.Config{})
		viewer.obeysDeadlines = true
		return viewer
	}}
	count := viewers.countViolations(t, func(stream *recordedStream, viewer *conditions, result *outcome) string {
		if _, missedCount := result.countAudio(stream, viewer, warmup); missedCount > 0 {
			return fmt.Sprintf("%d audio frames were missed", missedCount)
		}
		return ""
	})
	if count > 20 {
		t.Errorf("%d of 60 viewers missed audio; expected at most 20", count)
	}
}

func TestNoFrameIsLateOnASteadyLinkWithAudio(t *testing.T) {
	checkProperty(t, useAudio, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 0.02, 2)
		viewer.disconnections, viewer.obeysDeadlines = g.drawIntervals(0, 2500), true
		return viewer
	}, findLateFrame)
}

func TestDeliveryWithAudioRecoversFromASlowLink(t *testing.T) {
	checkProperty(t, func(g generator, options *streamOptions) {
		useAudio(g, options)
		options.duration = 2 * propertyDuration
	}, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 3, 50)
		viewer.link.Steps = append([]link.Step{{Duration: g.drawMillis(5000, 12_000), RateKbps: g.drawLogUniform(10, 300)}}, viewer.link.Steps...)
		viewer.options.Relay = g.IntN(4) == 0
		viewer.extraDelay, viewer.extraDelayTime = drawOneOf(g, 0, g.drawMillis(150, 300)), g.drawMillis(0, 12_000)
		return viewer
	}, findRecoveryViolation)
}

// appendAudio appends count audio frames that were captured age ago.
func (f *fixture) appendAudio(count int, age time.Duration) {
	for range count {
		frame := protocol.Frame{Payload: f.payload[:120], FrameHeader: protocol.FrameHeader{
			FrameID: protocol.FrameID{Epoch: f.last.Epoch, Sequence: f.last.GetNewest().Sequence + 1}, Kind: protocol.Audio,
			Timestamp: max(f.last.Timestamp, f.last.Audio.Timestamp).Duration() + millisecond, CaptureTime: f.now - age,
		}}
		f.ring.Append(f.now, &frame)
		f.last.Advance(&frame.FrameHeader)
	}
}

func TestOrderOfTheTracks(t *testing.T) {
	for name, test := range map[string]struct {
		options  Options
		expected []string
	}{
		"video only":  {Options{}, []string{"1.3", "1.5"}},
		"viewer":      {Options{Audio: true}, []string{"1.2", "1.4", "1.3", "1.5"}},
		"child relay": {Options{Audio: true, Relay: true}, []string{"1.2", "1.3", "1.4", "1.5"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(test.options)
			f.appendFrames("K", 0)
			f.requireDelivery(t, "config 1", "1.1")
			for range 2 {
				f.appendAudio(1, 0)
				f.appendFrames("0", 0)
			}
			f.requireDelivery(t, test.expected...)
		})
	}
}

func TestAudioOfANewEpochFollowsTheVideoOfTheOldOne(t *testing.T) {
	f := newFixture(Options{Audio: true})
	f.appendFrames("K", 0)
	f.requireDelivery(t, "config 1", "1.1")
	f.appendFrames("0", 0)
	f.startEpoch(2, time.Second)
	f.appendFrames("K", 0)
	f.appendAudio(1, 0)
	f.requireDelivery(t, "1.2", "config 2", "2.2", "2.1")
}

func TestAudioOfAJoinerStartsAtItsKeyframe(t *testing.T) {
	f := newFixture(Options{Audio: true})
	f.appendFrames("K", 2*frameInterval)
	f.appendAudio(1, 2*frameInterval)
	f.appendFrames("K", frameInterval)
	f.appendAudio(1, frameInterval)
	f.requireDelivery(t, "config 1", "1.3", "1.4")
}

func TestAudioWithoutVideoWaitsForTheNextHeartbeat(t *testing.T) {
	f := newFixture(Options{Audio: true})
	f.appendFrames("K", 0)
	f.requireDelivery(t, "config 1", "1.1")
	f.appendAudio(2, 0)
	if f.requireDelivery(t); f.IsCaughtUp(f.ring.Snapshot()) || f.WakeTime() > protocol.HeartbeatInterval {
		t.Fatalf("the audio is not pending, or WakeTime %v is after the heartbeat", f.WakeTime())
	}
	f.now = f.WakeTime()
	f.requireDelivery(t, "1.2", "1.3")
}

// On a distant link, acknowledgements can keep ending with the audio at the start of a write.
func TestDistantViewersWithAudioRecoverFromAnOutage(t *testing.T) {
	t.Parallel()
	options := streamOptions{duration: 35 * time.Second, bitrateKbps: 2000, audioKbps: 48, keyframeInterval: 2 * time.Second}
	viewers := audience{options, 4, 50, func(g generator, _ *recordedStream) conditions {
		steps := []link.Step{{Duration: g.drawMillis(4000, 8000), RateKbps: g.drawLogUniform(10, 1000)}, {Duration: time.Hour, RateKbps: 20_000}}
		return conditions{
			seed: g.Uint64(), link: link.Profile{RTT: g.drawMillis(220, 320), Queue: time.Second, Steps: steps},
			driverTick: 10 * millisecond, extraDelay: g.drawMillis(0, 100), extraDelayTime: g.drawMillis(0, 8000),
		}
	}}
	if count := viewers.countViolations(t, findRecoveryViolation); count > 0 {
		t.Errorf("%d viewers did not recover; expected 0", count)
	}
}
