package origin

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	coreSampleInterval = time.Second
	// coreSampleCount intervals make one estimate, so that a brief stall counts little.
	coreSampleCount = 3
)

// threadTimes holds sums over this process's threads at the clock reading sampledAt.
type threadTimes struct{ sampledAt, running, waiting time.Duration }

// readThreadTimes returns zero sums where the kernel has no scheduler statistics.
func readThreadTimes() threadTimes {
	times := threadTimes{sampledAt: clock.Now()}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			times.running += time.Duration(statistics.RunningNanoseconds)
			times.waiting += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	return times
}

// estimateAvailableCores returns what coreCount runnable threads would have got between two samples.
func estimateAvailableCores(first, last threadTimes, coreCount int) float64 {
	running, waiting := (last.running - first.running).Seconds(), (last.waiting - first.waiting).Seconds()
	if running <= 0 || waiting <= 0 { // the sums also fall when a thread exits
		return float64(coreCount)
	}
	return max(float64(coreCount)*running/(running+waiting), running/(last.sampledAt-first.sampledAt).Seconds())
}

// monitorCores updates availableCores until ctx ends.
func (a *admission) monitorCores(ctx context.Context) {
	samples := []threadTimes{readThreadTimes()}
	for wait.Sleep(ctx, coreSampleInterval) == nil {
		samples = append(samples[max(len(samples)-coreSampleCount, 0):], readThreadTimes())
		a.mutex.Lock()
		a.coreCount = runtime.GOMAXPROCS(0)
		a.availableCores = estimateAvailableCores(samples[0], samples[len(samples)-1], a.coreCount)
		a.mutex.Unlock()
	}
}
