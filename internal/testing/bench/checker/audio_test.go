package checker

import (
	"math"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/protocol"
)

// newAudioRun follows each picture with an audio frame of the same timestamp, which is captured 1 ms later.
func newAudioRun() *testRun {
	var frames []Frame
	for _, video := range encodeEpoch(1, 0, testFrameCount) {
		if video.Sequence = 2*video.Sequence - 1; video.Reference > 0 {
			video.Reference = 2*video.Reference - 1
		}
		audio := video
		audio.Sequence, audio.Reference, audio.Kind, audio.Size = video.Sequence+1, 0, protocol.Audio, 120
		audio.CapturedAt += time.Millisecond
		frames = append(frames, video, audio)
	}
	run := newTestRun(frames)
	run.scenarioEdits = []string{"bitrate_kbps: 800", "bitrate_kbps: 800, audio_kbps: 48"}
	return run
}

func (r *testRun) dropTrack(viewer int, isAudio bool, start, end time.Duration) {
	r.receipts[viewer] = slices.DeleteFunc(r.receipts[viewer], func(receipt Receipt) bool {
		return (receipt.Kind == protocol.Audio) == isAudio && start <= receipt.CapturedAt && receipt.CapturedAt < end
	})
}

func TestAudioCountsInEveryViolationButFrameLoss(t *testing.T) {
	const index = 401 // of an audio frame
	for name, test := range map[string]struct {
		edit     func(*testRun)
		expected Violation
	}{
		"no defect":  {func(*testRun) {}, ""},
		"lost audio": {func(r *testRun) { r.dropTrack(fastViewer, true, 5*time.Second, 9*time.Second) }, ""},
		"lost video": {func(r *testRun) { r.dropTrack(fastViewer, false, 6*time.Second, 8*time.Second) }, FastFrameLoss},
		"altered":    {func(r *testRun) { r.receipts[weakViewer][index].PayloadHash++ }, Corrupt},
		"late":       {func(r *testRun) { r.delayFrame(fastViewer, index) }, Late},
		"not stored": {func(r *testRun) { r.log.Replayed = slices.Delete(r.log.Replayed, index, index+1) }, SavedFrameLost},
		"duplicate":  {func(r *testRun) { r.receipts[fastViewer][index+2] = r.receipts[fastViewer][index] }, OutOfOrder},
		"no quorum": {func(r *testRun) {
			r.addFault(scenario.ActionKill, "archive-0", 10, 11).EffectiveAt += time.Millisecond
			r.addFault(scenario.ActionKill, "archive-1", 9, 10).EndedAt += 50 * time.Millisecond
		}, SavedWithoutQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			run := newAudioRun()
			test.edit(run)
			for violation, count := range Judge(run.collectEvidence(t)).Violations {
				if (count > 0) != (violation == test.expected) {
					t.Errorf("%d violations of %s; expected only %q", count, violation, test.expected)
				}
			}
		})
	}
}

func TestGapAndAudioRatiosCountFromTheFirstPicture(t *testing.T) {
	run := newAudioRun()
	run.dropTrack(fastViewer, false, 0, 8*time.Second)
	run.dropTrack(fastViewer, false, 10*time.Second+testFrameInterval, 12*time.Second)
	run.dropTrack(fastViewer, false, 14*time.Second-4*testFrameInterval, 14*time.Second) // no gap
	run.dropTrack(fastViewer, true, 7*time.Second, 9*time.Second)
	for viewer := weakViewer; viewer < len(run.receipts); viewer++ {
		run.dropTrack(viewer, false, 0, time.Hour)
	}
	groups := Judge(run.collectEvidence(t)).ViewerGroups
	// The media time is from 8 s to 28 s.
	if fast := groups["fast"]; math.Abs(fast.GapRatio-0.1) > 1e-9 || fast.AudioMissedRatio != 0.05 || fast.FramesReceived != 497 {
		t.Errorf("fast viewer: %+v; expected gap_ratio 0.1, audio_missed_ratio 0.05 and 497 frames", fast)
	}
	if weak := groups["weak"]; weak.AudioFramesExpected != 2*26*25 || weak.AudioFramesMissed != 0 {
		t.Errorf("viewers without a picture: %+v; expected all audio frames of 26 s each", weak)
	}
}
