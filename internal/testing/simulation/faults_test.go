package simulation

import (
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	seedsPerCore = 125
	// raceSlowdown is about how much longer a seed takes with the race detector.
	raceSlowdown = 10
)

var (
	singleSeed = flag.Int("seed", -1, "run only this seed, and log its events")
	seedCount  = flag.Int("seeds", 0, "number of seeds to run (default: 125 per core)")
)

func getSeedCount() int {
	if *seedCount > 0 {
		return *seedCount
	}
	count := seedsPerCore * runtime.GOMAXPROCS(0)
	if testenv.IsRaceEnabled() {
		count /= raceSlowdown
	}
	return count
}

func TestFaultSchedules(t *testing.T) {
	// A run's live heap is tiny, so the default pacing would collect continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var mutex sync.Mutex
	totals := map[string]int{}
	runSeed := func(seed int, logf func(string, ...any)) {
		w := runWorld(uint64(seed), defectNone, logf)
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
		runSeed(*singleSeed, t.Logf)
		return
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range getSeedCount() {
		group.Go(func() error { runSeed(seed, nil); return nil })
	}
	_ = group.Wait() // no task returns an error
	t.Logf("%d seeds", getSeedCount())
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%s: %d", name, totals[name])
	}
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
