package checker

import "testing"

func TestWaitingViewerMissesFramesFromTheFirstOfItsMatch(t *testing.T) {
	expectedCounts := map[string]int{"start_at: 1ms": 0, "start_at: 1ms, scheduled: true": testGOPLength}
	for scheduling, expectedCount := range expectedCounts {
		run := newTestRun(encodeEpoch(1, 0, testFrameCount))
		run.scenarioEdits = []string{"bitrate_kbps: 800", "bitrate_kbps: 800, " + scheduling}
		run.dropFrames(fastViewer, 0, testGOPLength)
		run.dropFrames(weakViewer, 0, testGOPLength)
		groups := Judge(run.collectEvidence(t)).ViewerGroups
		fast, weak := groups["fast"], groups["weak"]
		if fast.FramesMissed != expectedCount || (fast.FastFrameLossCount > 0) != (expectedCount > 0) ||
			weak.FramesMissed != 0 {
			t.Errorf("%s: the fast viewer missed %d frames in %d windows, and the weak ones %d; expected %d and 0",
				scheduling, fast.FramesMissed, fast.FastFrameLossCount, weak.FramesMissed, expectedCount)
		}
	}
}

func TestRefusalDoesNotExcuseAViewerThatWasAdmittedBeforeTheStart(t *testing.T) {
	run := newTestRun(encodeEpoch(1, 0, testFrameCount))
	run.scenarioEdits = []string{"bitrate_kbps: 800", "bitrate_kbps: 800, start_at: 1ms, scheduled: true"}
	run.dropFrames(fastViewer, 0, testGOPLength)
	run.beforeReceipt = map[[2]int]func(*Recorder){{fastViewer, 0}: func(recorder *Recorder) { recorder.RecordAnswer(0) }}
	if missedCount := Judge(run.collectEvidence(t)).ViewerGroups["fast"].FramesMissed; missedCount != testGOPLength {
		t.Errorf("the fast viewer missed %d frames; expected %d", missedCount, testGOPLength)
	}
}
