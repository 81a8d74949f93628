package checker

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// violationCase edits a flawless run, which then has expectedCount violations.
type violationCase struct {
	name          string
	expectedCount int
	editRun       func(run *testRun)
}

// runCases also requires every counter but violation and those in implied to stay 0.
func runCases(t *testing.T, violation Violation, cases []violationCase, implied ...Violation) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			run := newTestRun(encodeEpoch(1, 0, testFrameCount))
			test.editRun(run)
			verdict := Judge(run.collectEvidence(t))
			fast, weak := verdict.ViewerGroups["fast"], verdict.ViewerGroups["weak"]
			if weak.LateCount != verdict.Violations[Late] || fast.FastFrameLossCount != verdict.Violations[FastFrameLoss] {
				t.Errorf("late_count is %d and fast_frame_loss_count is %d; the totals are %v", weak.LateCount, fast.FastFrameLossCount, verdict.Violations)
			}
			for _, counter := range AllViolations {
				expected := map[Violation]int{violation: test.expectedCount}[counter]
				actual, found := verdict.Violations[counter]
				if !found || actual != expected && !slices.Contains(implied, counter) || actual > 0 && len(verdict.Examples[counter]) == 0 {
					t.Errorf("%s is %d; expected %d. Examples: %+v", counter, actual, expected, verdict.Examples[counter])
				}
			}
		})
	}
}

func TestUndecodable(t *testing.T) {
	runCases(t, Undecodable, []violationCase{
		{"T1 and the tail of a GOP dropped", 0, func(r *testRun) { r.dropFrames(weakViewer, 1, 2); r.dropFrames(weakViewer, 20, 50) }},
		{"T0 dropped before its T1 and the next T0", 2, func(r *testRun) { r.dropFrames(weakViewer, 10, 11) }},
		{"join without a keyframe", 1, func(r *testRun) { r.dropFrames(weakViewer, 0, 2) }},
		{"filtered by the client", 1, func(r *testRun) { r.dropFrames(weakViewer, 0, 49); r.receipts[weakViewer][0].Presented = false }},
		{"resumed after a decoder reset", 1, func(r *testRun) { r.resetDecoderAt = 10 }},
	})
}

func TestCorrupt(t *testing.T) {
	editAllCopies := func(edit func(*Receipt)) func(*testRun) {
		return func(r *testRun) {
			for viewer := range r.receipts {
				edit(&r.receipts[viewer][testFrameCount-1])
			}
		}
	}
	runCases(t, Corrupt, []violationCase{
		{"one viewer's payload", 1, func(r *testRun) { r.receipts[weakViewer][701].PayloadHash++ }},
		{"unreadable tag", 1, func(r *testRun) { r.receipts[weakViewer][11].Defect = "has no valid tag" }},
		{"every viewer's payload", 1, editAllCopies(func(receipt *Receipt) { receipt.PayloadHash++ })},
		{"every viewer's size", 1, editAllCopies(func(receipt *Receipt) { receipt.Size-- })},
		{"every viewer's reference", 1, editAllCopies(func(receipt *Receipt) { receipt.Reference -= 2 })},
		{"frame that was never encoded", 1, editAllCopies(func(receipt *Receipt) { receipt.Sequence++ })},
		{"replay of an unacknowledged frame", 1, func(r *testRun) { r.log.Saves = nil; r.log.Replayed[5].PayloadHash++ }},
	})
}

func TestOutOfOrder(t *testing.T) {
	runCases(t, OutOfOrder, []violationCase{
		{"duplicate", 1, func(r *testRun) { r.receipts[weakViewer][11] = r.receipts[weakViewer][10] }},
		{"swap", 1, func(r *testRun) { slices.Reverse(r.receipts[weakViewer][11:13]) }},
	})
}

func TestLate(t *testing.T) {
	moveAndDelay := func(movedAt time.Duration) func(*testRun) {
		return func(r *testRun) {
			r.addEvent(weakViewer, 101, func(recorder *Recorder) { recorder.RecordConnect(movedAt, "relay-0", "") })
			r.delayFrame(weakViewer, 101)
			r.addFault(scenario.ActionKill, "relay-1", 5, 9)
		}
	}
	runCases(t, Late, []violationCase{
		{"received on a steady link", 1, func(r *testRun) { r.delayFrame(weakViewer, 101) }},
		{"received by two viewers", 2, func(r *testRun) { r.delayFrame(weakViewer, 101); r.delayFrame(weakViewer+1, 101) }},
		{"link slowed in flight", 0, func(r *testRun) { r.delayFrame(weakViewer, 201) }},
		{"link slowed under 1 s before capture", 0, func(r *testRun) { r.delayFrame(weakViewer, 273) }},
		{"link slowed over 1 s before capture", 1, func(r *testRun) { r.delayFrame(weakViewer, 277) }},
		{"presented although the link slowed", 1, func(r *testRun) { r.delayFrame(weakViewer, 251).Presented = true }},
		{"left the kernel late although the link slowed", 1, func(r *testRun) { r.delayFrame(weakViewer, 251).LeftServerAt += 2001 * time.Millisecond }},
		{"as late as the slowdown explains", 0, func(r *testRun) { r.delayFrame(weakViewer, 251).ArrivedAt += 1490 * time.Millisecond }},
		{"later than the slowdown explains", 1, func(r *testRun) { r.delayFrame(weakViewer, 251).ArrivedAt += 1510 * time.Millisecond }},
		{"first frame of a connection", 1, func(r *testRun) { r.delayFrame(weakViewer, 0) }},
		{"fault began in flight", 0, func(r *testRun) { r.delayFrame(weakViewer, 101); r.addFault(scenario.ActionPause, "relay-1", 5, 9) }},
		{"later than the fault lasted", 1, func(r *testRun) {
			r.delayFrame(weakViewer, 101).ArrivedAt += time.Second
			r.addFault(scenario.ActionPause, "relay-1", 5, 6)
		}},
		{"fault on the encoder", 1, func(r *testRun) {
			r.delayFrame(weakViewer, 101)
			r.addFault(scenario.ActionPause, "", 5, 9).MatchGroup = "ranked"
		}},
		{"fault on another relay", 1, func(r *testRun) { r.delayFrame(weakViewer, 101); r.addFault(scenario.ActionPause, "relay-2", 5, 9) }},
		{"fault on a coordinator", 1, func(r *testRun) {
			r.delayFrame(weakViewer, 101)
			r.addFault(scenario.ActionKill, "coordinator-0", 5, 9)
		}},
		{"fault on the relay that the viewer then left", 0, moveAndDelay(5500 * time.Millisecond)},
		{"fault on a relay that the viewer had left", 1, moveAndDelay(4500 * time.Millisecond)},
		{"kernel link with packet loss", 1, func(r *testRun) {
			r.scenarioEdits = []string{"link: phone", "link: phone, kernel_link: true, loss_percent: 1"}
			r.delayFrame(weakViewer, 101)
		}},
		{"fault began long before", 1, func(r *testRun) { r.delayFrame(weakViewer, 101); r.addFault(scenario.ActionPause, "relay-1", 2, 9) }},
		{"fault began after arrival", 1, func(r *testRun) { r.delayFrame(weakViewer, 101); r.addFault(scenario.ActionPause, "relay-1", 7, 9) }},
	})
}

// Two or more of N consecutive frames lie in N + extraWindowCount windows.
const (
	extraWindowCount = lossWindowSize - 3
	windowsPerGOP    = testGOPLength + extraWindowCount
)

func TestFastFrameLoss(t *testing.T) {
	loseGOP := func(node string) func(*testRun) {
		return func(r *testRun) {
			r.dropFrames(fastViewer, 250, 300) // 10 s to 12 s
			r.addFault(scenario.ActionKill, node, 10, 0).MatchGroup = "ranked"
		}
	}
	// shedViewer sheds the viewer after frameCount frames, and admits it again at 10 s.
	shedViewer := func(frameCount int) func(*testRun) {
		return func(r *testRun) {
			r.dropFrames(fastViewer, frameCount, 250)
			r.addEvent(fastViewer, frameCount, func(recorder *Recorder) {
				recorder.RecordShed(time.Duration(frameCount) * testFrameInterval)
				recorder.RecordConnect(10*time.Second, "relay-0", "")
			})
		}
	}
	runCases(t, FastFrameLoss, []violationCase{
		{"one of every 30", 0, func(r *testRun) { r.dropFrames(fastViewer, 101, 102); r.dropFrames(fastViewer, 131, 132) }},
		{"two within 29", 2, func(r *testRun) { r.dropFrames(fastViewer, 101, 102); r.dropFrames(fastViewer, 129, 130) }},
		{"received but not presented", 29, func(r *testRun) {
			r.receipts[fastViewer][101].Presented, r.receipts[fastViewer][102].Presented = false, false
		}},
		{"weak viewer", 0, func(r *testRun) { r.dropFrames(weakViewer, 100, 400) }},
		{"before the first frame and in the last 2 s", 0, func(r *testRun) { r.dropFrames(fastViewer, 0, 100); r.dropFrames(fastViewer, 700, 750) }},
		{"until the viewer leaves", 99, func(r *testRun) { r.dropFrames(fastViewer, 600, 750) }},
		{"nothing received", 650 - 29, func(r *testRun) { r.dropFrames(fastViewer, 0, 750) }},
		{"tail of a replaced epoch", 29, func(r *testRun) {
			*r = *newTestRun(slices.Concat(encodeEpoch(1, 0, 110), encodeEpoch(2, 150, 600)))
			r.dropFrames(fastViewer, 108, 110)
		}},
		{"never admitted", 0, func(r *testRun) { r.dropFrames(fastViewer, 0, 750); r.isRefused[fastViewer] = true }},
		{"shed within 2 s", 0, shedViewer(50)},
		{"shed after 2 s", 199 + 27, shedViewer(51)},
		{"fault on the viewer's relay", windowsPerGOP, loseGOP("relay-1")},
		{"fault on the viewer's origin", windowsPerGOP, loseGOP("origin-0")},
	})
}

func TestBitrateDecrease(t *testing.T) {
	setTargets := func(targets ...Target) func(*testRun) { return func(r *testRun) { r.log.Targets = targets } }
	runCases(t, BitrateDecrease, []violationCase{
		{"before a majority struggles", 1, setTargets(Target{9 * time.Second, 500})},
		{"within 5 s of a majority, then raised", 0, setTargets(Target{16900 * time.Millisecond, 500}, Target{25 * time.Second, 700})},
		{"again over 5 s later", 1, setTargets(Target{11 * time.Second, 500}, Target{17100 * time.Millisecond, 400})},
	})
}

func TestDuplicateEncode(t *testing.T) {
	restartEncoder := func(r *testRun, editFirst func(*Frame)) {
		second := encodeEpoch(2, 100, 650)
		editFirst(&second[0])
		*r = *newTestRun(slices.Concat(encodeEpoch(1, 0, 100), second))
	}
	runCases(t, DuplicateEncode, []violationCase{
		{"clean restart", 0, func(r *testRun) { restartEncoder(r, func(*Frame) {}) }},
		{"timestamp reused", 1, func(r *testRun) { restartEncoder(r, func(f *Frame) { f.Timestamp -= testFrameInterval }) }},
		{"saved epochs overlap", 1, func(r *testRun) { restartEncoder(r, func(f *Frame) { f.CapturedAt -= 2 * testFrameInterval }) }},
		{"epoch granted twice", 1, func(r *testRun) { r.log.Frames = append(r.log.Frames, encodeEpoch(1, 900, 1)...) }},
		{"lower epoch after a higher one", 1, func(r *testRun) {
			restartEncoder(r, func(*Frame) {})
			slices.Reverse(r.receipts[weakViewer][99:101])
		}},
	}, OutOfOrder)
}

func TestKeyframeSpacing(t *testing.T) {
	runCases(t, KeyframeSpacing, []violationCase{
		{"500 ms", 0, func(r *testRun) { r.log.ExtraKeyframes = []time.Duration{time.Second, 1500 * time.Millisecond} }},
		{"499 ms", 1, func(r *testRun) { r.log.ExtraKeyframes = []time.Duration{0, time.Second, 1499 * time.Millisecond} }},
	})
}

func TestSavedWithoutQuorum(t *testing.T) {
	// The second fault overlaps the first from 10 s to 12 s. The last frame's
	// acknowledgement is rounded up to the end of that interval.
	overlapFaults := func(first string, action scenario.Action, second string, peers cluster.Role) func(*testRun) {
		return func(r *testRun) {
			r.addFault(scenario.ActionKill, first, 10, 0)
			r.addFault(action, second, 5, 12).Peers = peers
		}
	}
	runCases(t, SavedWithoutQuorum, []violationCase{
		{"killed and paused", 50, overlapFaults("archive-0", scenario.ActionPause, "archive-1", "")},
		{"killed and cut off", 50, overlapFaults("archive-0", scenario.ActionPartition, "archive-1", cluster.RoleOrigin)},
		{"only origin cut off", 50, overlapFaults("origin-0", scenario.ActionPartition, "origin-1", cluster.RoleArchive)},
		{"cut off from coordinators", 0, overlapFaults("archive-0", scenario.ActionPartition, "archive-1", cluster.RoleCoordinator)},
		{"throttled", 0, overlapFaults("archive-0", scenario.ActionThrottle, "archive-1", "")},
		{"same node twice", 0, overlapFaults("archive-0", scenario.ActionPause, "archive-0", "")},
		{"another match's node", 0, overlapFaults("archive-0", scenario.ActionPause, "archive-3", "")},
		{"acknowledged after recovery", 0, func(r *testRun) {
			overlapFaults("archive-0", scenario.ActionPause, "archive-1", "")(r)
			r.log.Saves = slices.Delete(r.log.Saves, 250, 300)
		}},
	})
}

func TestSavedFrameLost(t *testing.T) {
	runCases(t, SavedFrameLost, []violationCase{
		{"T1 missing", 1, func(r *testRun) { r.log.Replayed = slices.Delete(r.log.Replayed, 11, 12) }},
		{"reference of nine frames missing", 10, func(r *testRun) { r.log.Replayed = slices.Delete(r.log.Replayed, 40, 41) }},
		{"payload changed", 1, func(r *testRun) { r.log.Replayed[11].PayloadHash++ }},
		{"acknowledged but never encoded", 1, func(r *testRun) { r.log.Saves[testFrameCount-1].Last++ }},
		{"unacknowledged tail missing", 0, func(r *testRun) { r.log.Saves, r.log.Replayed = r.log.Saves[:700], r.log.Replayed[:700] }},
		{"reported gap", 0, func(r *testRun) {
			r.log.Saves, r.log.Replayed = []SaveAck{r.log.Saves[19], r.log.Saves[749]}, slices.Delete(r.log.Replayed, 20, 50)
			r.log.Saves[1].First = 51
		}},
	}, Corrupt)
}
