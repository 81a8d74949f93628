package testenv

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

const minParallelTestCount = 8

// RunTimerBoundTests is the TestMain of a package whose tests mostly wait for real timers, so that
// go test's default of one test per core leaves a small machine idle. An explicit -parallel takes
// precedence. The default stays under the race detector, which makes the tests CPU-bound.
func RunTimerBoundTests(m *testing.M) {
	if !IsRaceEnabled() {
		count := max(runtime.GOMAXPROCS(0), minParallelTestCount)
		if err := flag.Set("test.parallel", strconv.Itoa(count)); err != nil {
			panic(err)
		}
	}
	m.Run()
}
