package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// cpuThief stops a process in stalls, as a host does that withholds CPU time from a virtual machine.
type cpuThief struct {
	fault   scenario.Fault
	process Process
	random  *rand.Rand
	// hasOutage reports whether another fault keeps the process from running, which SIGCONT must not end.
	hasOutage func() bool
}

// start stalls the process until the returned function is called.
func (t *cpuThief) start() revertFunc {
	ctx, cancel := context.WithCancel(context.Background())
	var stallCount int
	var stolen time.Duration
	startedAt, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		stallCount, stolen = t.runStalls(ctx)
	}()
	return func() (string, error) {
		cancel()
		<-done
		if stallCount == 0 {
			return "", errors.New("the target was not running")
		}
		return fmt.Sprintf("%d stalls by SIGSTOP took %.0f%% of the time", stallCount,
			100*stolen.Seconds()/time.Since(startedAt).Seconds()), nil
	}
}

// runStalls alternates stalls and running periods until ctx ends. Both are uniform and independent,
// and the ratio of their means gives fault.Percent.
func (t *cpuThief) runStalls(ctx context.Context) (stallCount int, stolen time.Duration) {
	maxRunning := float64(t.fault.Stall) * (100 - t.fault.Percent) / t.fault.Percent
	for {
		stall := time.Duration(t.random.Float64() * float64(t.fault.Stall))
		running := time.Duration(t.random.Float64() * maxRunning)
		// Pause fails while another fault has killed the process.
		isStopped, stoppedAt := t.process.Pause() == nil, time.Now()
		_ = wait.Sleep(ctx, stall)
		if isStopped {
			stallCount, stolen = stallCount+1, stolen+time.Since(stoppedAt)
			if !t.hasOutage() {
				_ = t.process.Resume() // fails only if the process has exited
			}
		}
		if wait.Sleep(ctx, running) != nil {
			return stallCount, stolen
		}
	}
}
