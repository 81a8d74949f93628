package checker

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// delaySaves makes the acknowledgements of the frames from index start on arrive after 20 s.
func (r *testRun) delaySaves(start int) {
	for index := start; index < len(r.log.Saves); index++ {
		r.log.Saves[index].At += 20 * time.Second
	}
}

// dropFramesBehindLiveEdge is dropFrames for the fast viewer, whose previous frame then arrives 1 s late.
func (r *testRun) dropFramesBehindLiveEdge(start, end int) {
	r.receipts[fastViewer][start-1].ArrivedAt += time.Second
	r.dropFrames(fastViewer, start, end)
}

func TestEncoderFaultExemption(t *testing.T) {
	// The encoder is paused from 8 s, or frame 200, until endSecond. The frames from 190 on were not saved before.
	pauseEncoder := func(endSecond, lossStart, lossEnd int) func(*testRun) {
		return func(r *testRun) {
			r.addFault(scenario.ActionPause, "", 8, endSecond).MatchGroup = "ranked"
			r.delaySaves(190)
			r.dropFrames(fastViewer, lossStart, lossEnd)
		}
	}
	// The encoder is killed at 8 s, and its successor starts at 9 s, or frame 225.
	replaceEncoder := func(lossEnd int) func(*testRun) {
		return func(r *testRun) {
			*r = *newTestRun(slices.Concat(encodeEpoch(1, 0, 200), encodeEpoch(2, 225, 525)))
			r.addFault(scenario.ActionKill, "", 8, 9).MatchGroup = "ranked"
			r.delaySaves(190)
			r.dropFrames(fastViewer, 190, lossEnd)
		}
	}
	runCases(t, FastFrameLoss, []violationCase{
		{"unsaved frames until the next keyframe", 0, pauseEncoder(9, 190, 250)},
		{"a keyframe within 1 s of the end", 0, pauseEncoder(10, 190, 300)},
		{"such a keyframe that was saved at once", windowsPerGOP, func(r *testRun) {
			timely := slices.Clone(r.log.Saves[250:])
			pauseEncoder(10, 190, 300)(r)
			copy(r.log.Saves[250:], timely)
		}},
		{"a keyframe 1 s after the end", windowsPerGOP, pauseEncoder(9, 190, 300)},
		{"a gap that began at the live edge after the end", windowsPerGOP, pauseEncoder(9, 250, 300)},
		{"such a gap before the next keyframe", 20 + extraWindowCount, pauseEncoder(9, 230, 250)},
		{"frames that were saved before the fault", 10 + extraWindowCount, pauseEncoder(9, 180, 250)},
		{"unsaved frames over 2 s before the fault", 10 + extraWindowCount, func(r *testRun) { pauseEncoder(9, 140, 250)(r); r.delaySaves(0) }},
		{"a fault of another group's encoder", 60 + extraWindowCount, func(r *testRun) { pauseEncoder(9, 190, 250)(r); r.faults[0].MatchGroup = "other" }},
		{"the tail of the replaced epoch", 0, replaceEncoder(225)},
		{"the first GOP of the next epoch", windowsPerGOP, replaceEncoder(275)},
	})
}

func TestSlowUplinkExemption(t *testing.T) {
	// The link phone is below 1.5 times the bitrate from 10 s to 12 s, or frames 250 to 300.
	useUplink := func(uplink string, dropFrames func(*testRun)) func(*testRun) {
		return func(r *testRun) {
			r.scenarioEdits = []string{"bitrate_kbps: 800", "bitrate_kbps: 800, uplink: " + uplink}
			dropFrames(r)
		}
	}
	runCases(t, FastFrameLoss, []violationCase{
		{"a gap that began in the period", 0, useUplink("phone", func(r *testRun) { r.delaySaves(250); r.dropFrames(fastViewer, 250, 350) })},
		{"a keyframe that was saved at once", windowsPerGOP, useUplink("phone", func(r *testRun) { r.dropFrames(fastViewer, 250, 350) })},
		{"over 3 s after the period", 25 + extraWindowCount, useUplink("phone", func(r *testRun) { r.delaySaves(250); r.dropFrames(fastViewer, 250, 400) })},
		{"a gap behind the backlog", 0, useUplink("phone", func(r *testRun) { r.delaySaves(250); r.dropFramesBehindLiveEdge(310, 350) })},
		{"a gap at the live edge", 40 + extraWindowCount, useUplink("phone", func(r *testRun) { r.dropFrames(fastViewer, 310, 350) })},
		{"saved frames before the period", 20 + extraWindowCount, useUplink("phone", func(r *testRun) { r.dropFrames(fastViewer, 230, 300) })},
		{"fast uplink", windowsPerGOP, useUplink("broadband", func(r *testRun) { r.dropFrames(fastViewer, 250, 300) })},
	})
}

func TestNoResumeExemption(t *testing.T) {
	// node is killed at 8 s, or frame 200. The viewer has a new connection just before frame connectIndex is captured.
	failOver := func(node string, connectIndex int, dropFrames func(*testRun)) func(*testRun) {
		return func(r *testRun) {
			r.scenarioEdits = []string{"link: broadband", "link: broadband, behavior: no_resume"}
			r.addFault(scenario.ActionKill, node, 8, 0)
			dropFrames(r)
			connectAt := time.Duration(connectIndex)*testFrameInterval - time.Millisecond
			position := slices.IndexFunc(r.receipts[fastViewer], func(receipt Receipt) bool { return receipt.CapturedAt > connectAt })
			r.addEvent(fastViewer, position, func(recorder *Recorder) { recorder.RecordConnect(connectAt, "relay-0", "") })
		}
	}
	drop := func(start, end int) func(*testRun) { return func(r *testRun) { r.dropFrames(fastViewer, start, end) } }
	runCases(t, FastFrameLoss, []violationCase{
		{"until the next keyframe", 0, failOver("relay-1", 210, drop(200, 250))},
		{"a keyframe within 1 s of the connection", 0, failOver("relay-1", 240, drop(200, 300))},
		{"a keyframe over 1 s after the connection", windowsPerGOP, failOver("relay-1", 210, drop(200, 300))},
		{"over 5 s after the fault", 25 + extraWindowCount, failOver("relay-1", 340, drop(200, 350))},
		{"a gap at the live edge on the new connection", 40 + extraWindowCount, failOver("relay-1", 210, drop(260, 300))},
		{"a gap behind the live edge", 0, failOver("relay-1", 210, func(r *testRun) { r.dropFramesBehindLiveEdge(260, 300) })},
		{"a gap that ended before the fault", lossWindowSize - 2, failOver("relay-1", 210, func(r *testRun) {
			r.dropFrames(fastViewer, 171, 172)
			r.dropFrames(fastViewer, 173, 174)
		})},
		{"a fault upstream", windowsPerGOP, failOver("relay-2", 210, drop(200, 250))},
	})
}
