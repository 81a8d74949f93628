package checker

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

// newEventRun has an event after each picture. Every tenth is a repeat, which the replay omits.
func newEventRun() *testRun {
	run := newAudioRun()
	frames := run.log.Frames
	for index := 1; index < len(frames); index += 2 {
		if frames[index].Kind = protocol.EventFrame; index%20 == 19 {
			frames[index].Reference, frames[index].CapturedAt = frames[index-2].Sequence, frames[index-2].CapturedAt
		}
	}
	run = newTestRun(frames)
	run.log.Replayed = slices.DeleteFunc(run.log.Replayed, func(frame Frame) bool { return frame.isRepeat() })
	run.scenarioEdits = []string{"bitrate_kbps: 800", "bitrate_kbps: 800, events: true"}
	return run
}

func TestEventsAreCheckedAndCounted(t *testing.T) {
	const index = 405 // of an event that is not repeated
	dropReceipt := func(index int) func(*testRun) {
		return func(r *testRun) { r.receipts[fastViewer] = slices.Delete(r.receipts[fastViewer], index, index+1) }
	}
	for name, test := range map[string]struct {
		edit        func(*testRun)
		expected    Violation
		missedCount int
	}{
		"no defect":         {func(*testRun) {}, "", 0},
		"late":              {func(r *testRun) { r.receipts[fastViewer][index].ArrivedAt += 3 * time.Second }, "", 0},
		"lost":              {dropReceipt(index), "", 1},
		"lost and repeated": {dropReceipt(417), "", 0},
		"altered":           {func(r *testRun) { r.receipts[weakViewer][index].PayloadHash++ }, Corrupt, 0},
		"duplicate":         {func(r *testRun) { r.receipts[fastViewer][index+2] = r.receipts[fastViewer][index] }, OutOfOrder, 1},
		"not stored":        {func(r *testRun) { r.log.Replayed = slices.Delete(r.log.Replayed, 1, 2) }, SavedFrameLost, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run := newEventRun()
			test.edit(run)
			verdict := Judge(run.collectEvidence(t))
			for violation, count := range verdict.Violations {
				if (count > 0) != (violation == test.expected) {
					t.Errorf("%d violations of %s; expected only %q", count, violation, test.expected)
				}
			}
			if fast := verdict.ViewerGroups["fast"]; fast.EventsExpected != 28*25*9/10 || fast.EventsMissed != test.missedCount {
				t.Errorf("%d of %d events were missed; expected %d", fast.EventsMissed, fast.EventsExpected, test.missedCount)
			}
		})
	}
}
