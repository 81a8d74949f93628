package e2e

import (
	"runtime"
	"testing"

	"golang.org/x/sync/semaphore"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// Core counts for runInParallel. They cover a test's peaks, because frames expire in
// real time: a process that waits for a core loses frames that the test requires.
const (
	scenarioCoreCount = 2
	clusterCoreCount  = 3
	browserCoreCount  = 5
	// raceCoreFactor applies when the nodes run under the race detector.
	raceCoreFactor = 2
	// minConcurrentTestCount applies without browsers and the race detector.
	minConcurrentTestCount = 3
)

var (
	totalCoreCount = int64(max(runtime.GOMAXPROCS(0), minConcurrentTestCount))
	freeCores      = semaphore.NewWeighted(totalCoreCount)
)

func TestMain(m *testing.M) { testenv.RunTimerBoundTests(m) }

// runInParallel calls t.Parallel, and waits until other tests leave coreCount cores
// free. On a small machine a browser test runs alone, and the others, whose mean load is
// far below their peaks, run minConcurrentTestCount at a time.
func runInParallel(t *testing.T, coreCount int64) {
	skipUnlessSelected(t)
	t.Parallel()
	limit := totalCoreCount
	if testenv.IsRaceEnabled() {
		coreCount *= raceCoreFactor
	} else if coreCount < browserCoreCount {
		limit = totalCoreCount / minConcurrentTestCount
	}
	coreCount = min(coreCount, limit)
	testenv.RequireNoError(t, freeCores.Acquire(t.Context(), coreCount))
	t.Cleanup(func() { freeCores.Release(coreCount) })
}
