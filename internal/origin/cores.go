package origin

import (
	"context"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	coreSampleInterval = time.Second
	// coreSampleCount intervals make one estimate, so that a brief stall counts little.
	coreSampleCount = 3
)

// threadTimes holds sums over this process's threads at the clock reading ReadAt.
type threadTimes struct{ ReadAt, Running, Waiting time.Duration }

// readThreadTimes returns zero sums where the kernel has no scheduler statistics.
func readThreadTimes() threadTimes {
	times := threadTimes{ReadAt: clock.Now()}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			times.Running += time.Duration(statistics.RunningNanoseconds)
			times.Waiting += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	return times
}

// coreSupply estimates how many of its cores other processes leave to this one. It is safe for concurrent use.
type coreSupply struct {
	coreCount float64
	available atomic.Uint64 // the bits of a float64
}

// newCoreSupply returns an estimate of coreCount.
func newCoreSupply(coreCount int) *coreSupply {
	s := &coreSupply{coreCount: float64(coreCount)}
	s.available.Store(math.Float64bits(s.coreCount))
	return s
}

// GetAvailable returns the latest estimate.
func (s *coreSupply) GetAvailable() float64 { return math.Float64frombits(s.available.Load()) }

// Update estimates what one runnable thread for each core would have got between two samples.
func (s *coreSupply) Update(first, last threadTimes) {
	available := s.coreCount
	// The sums also fall when a thread exits.
	if running, waiting := last.Running-first.Running, last.Waiting-first.Waiting; running > 0 && waiting > 0 {
		available = max(s.coreCount*utilization.GetRatio(running, running+waiting), utilization.GetRatio(running, last.ReadAt-first.ReadAt))
	}
	s.available.Store(math.Float64bits(available))
}

// Run calls Update until ctx ends.
func (s *coreSupply) Run(ctx context.Context) {
	samples := []threadTimes{readThreadTimes()}
	for wait.Sleep(ctx, coreSampleInterval) == nil {
		samples = append(samples[max(len(samples)-coreSampleCount, 0):], readThreadTimes())
		s.Update(samples[0], samples[len(samples)-1])
	}
}
