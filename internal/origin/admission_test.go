package origin

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newTestAdmission(coreCount int) *capacity {
	return newCapacity(coreCount, 0, prometheus.NewRegistry())
}

// admitUntilFull adds matches, each with another's standby connection, and returns how many fitted.
func admitUntilFull(a *capacity, isNewMatch bool, bitrateKbps int) (count int) {
	for ; a.checkCapacity(isNewMatch) == nil; count++ {
		a.addCost(2 * connectionCost)
		a.addActiveMatches(1, &protocol.StreamConfig{BitrateKbps: bitrateKbps})
	}
	return count
}

func TestNewMatchesLeaveRoomForFailovers(t *testing.T) {
	// The expected counts are those of wide_tree, and of the sizing in docs/deployment.md.
	for bitrateKbps, expectedCount := range map[int]int{150: 1000, 2500: 167, 0: 167} {
		a := newTestAdmission(4)
		newCount, runningCount := admitUntilFull(a, true, bitrateKbps), admitUntilFull(a, false, bitrateKbps)
		if newCount < expectedCount || runningCount < newCount*45/100 {
			t.Errorf("%d kbit/s: admitted %d new and %d running matches", bitrateKbps, newCount, runningCount)
		}
		a.addActiveMatches(-runningCount-1, &protocol.StreamConfig{BitrateKbps: bitrateKbps})
		a.addCost(2 * connectionCost * time.Duration(-runningCount-1))
		if count := admitUntilFull(a, true, bitrateKbps); count != 1 {
			t.Errorf("%d kbit/s: admitted %d matches after one ended", bitrateKbps, count)
		}
	}
}

func TestBurstOfNewMatchesCountsBeforeTheyActivate(t *testing.T) {
	a := newTestAdmission(1)
	var accepted []*reservation
	for range 1000 {
		if r, err := a.admitConnection(true, &protocol.StreamConfig{BitrateKbps: 2500}); err == nil {
			accepted = append(accepted, r)
		}
	}
	if len(accepted) != 271 {
		t.Fatalf("accepted %d matches; expected 271 of 1.85 ms each for half a core", len(accepted))
	}
	for range standbyHeartbeatCount {
		testenv.RequireCode(t, a.checkCapacity(true), protocol.CodeOverloaded)
		testenv.RequireNoError(t, accepted[0].admitMessage(&protocol.Heartbeat{}))
	}
	testenv.RequireNoError(t, a.checkCapacity(true))
	runningCount := admitUntilFull(a, false, 2500)
	testenv.RequireCode(t, accepted[0].admitMessage(&protocol.Activate{}), protocol.CodeOverloaded)
	testenv.RequireNoError(t, accepted[1].admitMessage(&protocol.Activate{}))
	for _, r := range accepted {
		r.releaseConnection()
	}
	if expected := time.Duration(runningCount) * (2*connectionCost + getMatchCost(&protocol.StreamConfig{BitrateKbps: 2500})); a.encoderCost.Load() != int64(expected) {
		t.Errorf("encoderCost = %v; expected %v", time.Duration(a.encoderCost.Load()), expected)
	}
}

func TestSharedCoresLowerTheLimit(t *testing.T) {
	for name, test := range map[string]struct {
		running, waiting time.Duration
		expectedCount    int
	}{
		"no statistics":                {0, 0, 250},
		"own core":                     {time.Second, time.Millisecond, 250},
		"a quarter of a core":          {100 * time.Millisecond, 300 * time.Millisecond, 100},
		"threads wait for one another": {time.Second, 3 * time.Second, 250},
	} {
		a := newTestAdmission(1)
		a.cores.Update(threadTimes{}, threadTimes{ReadAt: time.Second, Running: test.running, Waiting: test.waiting})
		if count := admitUntilFull(a, true, 2500); count != test.expectedCount || a.checkCapacity(false) != nil {
			t.Errorf("%s: admitted %d new matches; expected %d, and capacity for a failover", name, count, test.expectedCount)
		}
	}
}

func TestReadDelayRefusesNewMatchesFirst(t *testing.T) {
	a := newTestAdmission(32)
	for _, step := range []struct {
		name                     string
		delay                    time.Duration
		sampleCount              int
		admitsNew, admitsRunning bool
	}{
		{"short stall", time.Second, delaySampleCount/2 - 1, true, true},
		{"starvation", maxNewMatchDelay, 3 * delaySampleCount, false, true},
		{"burst of resends", time.Second, delaySampleCount, false, true},
		{"lasting backlog", time.Second, delaySampleCount, false, false},
		{"recovery", 0, delaySampleCount/2 + 1, true, true},
	} {
		for range step.sampleCount {
			a.addSample(step.delay, 0)
		}
		if newError, runningError := a.checkCapacity(true), a.checkCapacity(false); (newError == nil) != step.admitsNew || (runningError == nil) != step.admitsRunning {
			t.Errorf("%s: new match: %v; running match: %v", step.name, newError, runningError)
		}
	}
}

func TestFenceTableIsBoundedAndReportsItsLoss(t *testing.T) {
	var table fenceTable
	for index := range maxFenceCount {
		table.addEpoch(cluster.MatchKey(strconv.Itoa(index)), 3)
	}
	table.addEpoch("0", 2)
	table.addEpoch("first-epoch", 1)
	if epoch, isComplete := table.getEpoch("0"); epoch != 3 || !isComplete {
		t.Errorf("epoch = %d, isComplete = %v; expected 3 and true", epoch, isComplete)
	}
	table.addEpoch("last", 2)
	if epoch, isComplete := table.getEpoch("last"); epoch != 2 || isComplete || len(table.epochs) != 1 {
		t.Errorf("epoch = %d, isComplete = %v with %d entries; expected 2, false and 1", epoch, isComplete, len(table.epochs))
	}
}

func TestAudioAddsToTheCostOfAMatch(t *testing.T) {
	config := protocol.StreamConfig{BitrateKbps: 2500}
	videoCost := getMatchCost(&config)
	config.Audio = protocol.AudioConfig{Codec: "opus", BitrateKbps: 48}
	if addedCost := getMatchCost(&config) - videoCost; addedCost != audioTrackCost+48*kilobitCost {
		t.Errorf("audio adds %v; expected the cost of its frames and of its bitrate", addedCost)
	}
}
