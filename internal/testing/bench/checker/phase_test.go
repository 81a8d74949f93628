package checker

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestFrameAgesAndReconnectionsAreReportedByPhase(t *testing.T) {
	run := newTestRun(encodeEpoch(1, 0, testFrameCount))
	run.scenarioEdits = []string{"matches: [", "faults: [{at: 10s, action: kill, target: 'relay:1'}]\nmatches: ["}
	// The fast viewer loses 9 frames at the fault, and one frame of the failover phase takes 20 ms longer.
	run.receipts[fastViewer][15*25].ArrivedAt += 20 * time.Millisecond
	run.dropFrames(fastViewer, 10*25, 10*25+9)
	run.addEvent(fastViewer, 10*25, func(recorder *Recorder) { recorder.RecordConnect(10*time.Second, "relay-2", "reset") })
	verdict := Judge(run.collectEvidence(t))

	fast := verdict.ViewerGroups["fast"]
	for index, expectedMs := range []float64{20, 20, 40, 20} {
		testenv.RequireEqual(t, "the greatest frame age of a phase", fast.PhaseFrameAges[index].MaxMs, expectedMs)
		testenv.RequireEqual(t, "the killed relay has frames in a phase", verdict.Relays["relay-1"].PhaseFrameAges[index] != nil, index < 2)
	}
	testenv.RequireEqual(t, "the freeze of the reconnection", fast.ReconnectionFreeze.MaxMs, 400)
	testenv.RequireEqual(t, "a viewer without a reconnection", verdict.ViewerGroups["weak"].ReconnectionFreeze, nil)
}
