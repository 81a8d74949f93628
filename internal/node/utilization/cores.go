package utilization

import (
	"context"
	"os"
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

// ThreadTimes holds sums over this process's threads at the clock reading ReadAt.
type ThreadTimes struct{ ReadAt, Running, Waiting time.Duration }

// readThreadTimes returns zero sums where the kernel has no scheduler statistics.
func readThreadTimes() ThreadTimes {
	times := ThreadTimes{ReadAt: clock.Now()}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			times.Running += time.Duration(statistics.RunningNanoseconds)
			times.Waiting += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	return times
}

// CoreSupply estimates how many of its cores other processes leave to this one. It is safe for concurrent use.
type CoreSupply struct {
	coreCount float64
	available atomicFloat
}

// NewCoreSupply returns an estimate of coreCount.
func NewCoreSupply(coreCount int) *CoreSupply {
	s := &CoreSupply{coreCount: float64(coreCount)}
	s.available.store(s.coreCount)
	return s
}

// GetAvailable returns the latest estimate.
func (s *CoreSupply) GetAvailable() float64 { return s.available.load() }

// Update estimates what one runnable thread for each core would have got between two samples.
func (s *CoreSupply) Update(first, last ThreadTimes) {
	available := s.coreCount
	// The sums also fall when a thread exits.
	if running, waiting := last.Running-first.Running, last.Waiting-first.Waiting; running > 0 && waiting > 0 {
		available = max(s.coreCount*GetRatio(running, running+waiting), GetRatio(running, last.ReadAt-first.ReadAt))
	}
	s.available.store(available)
}

// Run calls Update until ctx ends.
func (s *CoreSupply) Run(ctx context.Context) {
	samples := []ThreadTimes{readThreadTimes()}
	for wait.Sleep(ctx, coreSampleInterval) == nil {
		samples = append(samples[max(len(samples)-coreSampleCount, 0):], readThreadTimes())
		s.Update(samples[0], samples[len(samples)-1])
	}
}
