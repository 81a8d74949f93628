package simulation

import (
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	// The counts do not depend on the machine, so that a pass on one is a pass on all.
	defaultSeedCount = 50
	ciSeedCount      = 4000
	// raceSlowdown is about how much longer a seed takes with the race detector.
	raceSlowdown = 10
)

var (
	singleSeed = flag.Int("seed", -1, "run only this seed, and log its events")
	seedCount  = flag.Int("seeds", 0, "number of seeds to run (default: 50, and 4000 in CI)")
)

func getSeedCount() int {
	if *seedCount > 0 {
		return *seedCount
	}
	count := defaultSeedCount
	if testenv.IsCI() {
		count = ciSeedCount
	}
	if testenv.IsRaceEnabled() {
		count /= raceSlowdown
	}
	return count
}

// runSeeds calls run with each seed below count, on all cores.
func runSeeds(count int, run func(seed uint64)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range uint64(count) {
		group.Go(func() error { run(seed); return nil })
	}
	_ = group.Wait() // no task returns an error
}

func TestFaultSchedules(t *testing.T) {
	const minSeedCount = 20 // fewer may produce no extra keyframe
	checkFaultSchedules(t, 0, max(getSeedCount(), minSeedCount))
}

func TestFaultSchedulesWithAudio(t *testing.T) {
	checkFaultSchedules(t, firstAudioSeed, max(getSeedCount()/8, defaultSeedCount))
}

func checkFaultSchedules(t *testing.T, firstSeed uint64, count int) {
	// A run's live heap is tiny, so the default pacing would collect continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var mutex sync.Mutex
	totals := map[string]int{}
	runSeed := func(seed uint64, logf func(string, ...any)) {
		w := runWorld(seed, defectNone, logf)
		mutex.Lock()
		defer mutex.Unlock()
		for kind, example := range w.violations {
			t.Errorf("seed %d: %s %s", seed, kind, example)
		}
		for name, count := range w.totals {
			totals[name] += count
		}
	}
	if *singleSeed >= 0 {
		runSeed(uint64(*singleSeed), t.Logf)
		return
	}
	runSeeds(count, func(index uint64) { runSeed(firstSeed+index, nil) })
	t.Logf("totals of %d seeds: %v", count, totals)
	for _, name := range []string{"frames checked", "extra keyframes", "bitrate decreases", "encoder replacements"} {
		if totals[name] == 0 {
			t.Errorf("the schedules produced no %s", name)
		}
	}
}

func TestRunsAreDeterministic(t *testing.T) {
	for seed := range uint64(6) {
		first, second := runWorld(seed, defectNone, nil), runWorld(seed, defectNone, nil)
		if first.eventCount != second.eventCount || first.random.Uint64() != second.random.Uint64() || !maps.Equal(first.totals, second.totals) {
			t.Errorf("seed %d gave %d events and %v, then %d events and %v", seed, first.eventCount, first.totals, second.eventCount, second.totals)
		}
	}
}

func TestEveryCheckDetectsItsDefect(t *testing.T) {
	testenv.RequireLongTests(t)
	const maxSeedCount = 30
	for expected, injected := range map[violation]defect{
		violationUndecodable:     defectIgnoreReferences,
		violationCorrupt:         defectTruncatePayloads,
		violationOutOfOrder:      defectIgnoreCursor,
		violationLate:            defectRestampFrames,
		violationFastFrameLoss:   defectLoseT1Frames,
		violationBitrateDecrease: defectCountOnlyStruggling,
		violationDuplicateEncode: defectGrantEveryEncoder,
		violationKeyframeSpacing: defectBypassKeyframeLimits,
		violationFreeze:          defectSingleCandidate,
		violationRelayLoop:       defectDisagreeOnScores,
	} {
		t.Run(string(expected), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				if example := runWorld(seed, injected, nil).violations[expected]; example != "" {
					t.Logf("seed %d %s", seed, example)
					return
				}
			}
			t.Errorf("none of %d seeds detected the defect", maxSeedCount)
		})
	}
}
