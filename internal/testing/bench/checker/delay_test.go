package checker

import (
	"testing"
	"time"
)

func TestViolationsCountFromTheRelease(t *testing.T) {
	withDelay := func(edit func(*testRun)) func(*testRun) {
		return func(r *testRun) {
			r.scenarioEdits = []string{"bitrate_kbps: 800", "bitrate_kbps: 800, delay: 5s"}
			for viewer := range r.receipts {
				r.dropFrames(viewer, 625, testFrameCount) // they are released after the run
				for index := range r.receipts[viewer] {
					r.receipts[viewer][index].LeftServerAt += 5 * time.Second
					r.receipts[viewer][index].ArrivedAt += 5 * time.Second
				}
			}
			edit(r)
		}
	}
	runCases(t, Early, []violationCase{
		{"at the release", 0, withDelay(func(r *testRun) { r.receipts[weakViewer][9].ArrivedAt -= testDelay })},
		{"just before it", 1, withDelay(func(r *testRun) { r.receipts[weakViewer][9].ArrivedAt -= testDelay + time.Microsecond })},
	})
	runCases(t, Late, []violationCase{
		{"2 s after the release", 1, withDelay(func(r *testRun) { r.receipts[weakViewer][9].ArrivedAt += 2 * time.Second })},
	})
	runCases(t, FastFrameLoss, []violationCase{
		{"two frames in the last 26 windows", 26, withDelay(func(r *testRun) { r.dropFrames(fastViewer, 548, 550) })},
	})
}
