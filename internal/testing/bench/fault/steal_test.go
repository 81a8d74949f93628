package fault

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// recordingProcess records the length of each stall.
type recordingProcess struct {
	Process
	pausedAt time.Time
	stalls   []time.Duration
}

func (p *recordingProcess) Pause() error {
	p.pausedAt = time.Now()
	return nil
}

func (p *recordingProcess) Resume() error {
	p.stalls, p.pausedAt = append(p.stalls, time.Since(p.pausedAt)), time.Time{}
	return nil
}

func stealCPU(t *testing.T, fault scenario.Fault, hasOutage bool) *recordingProcess {
	process := &recordingProcess{}
	thief := cpuThief{fault, process, rand.New(rand.NewPCG(1, 2)), func() bool { return hasOutage }}
	revert := thief.start()
	time.Sleep(fault.Duration)
	if _, err := revert(); err != nil {
		t.Fatal(err)
	}
	return process
}

func TestStolenCPUHasConfiguredShareAndStallLengths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, percent := range []float64{3, 55, 90} {
			fault := scenario.Fault{Percent: percent, Stall: 200 * time.Millisecond, Duration: time.Hour}
			process := stealCPU(t, fault, false)
			var stolen time.Duration
			for _, stall := range process.stalls {
				stolen += stall
			}
			if actual := 100 * stolen.Seconds() / fault.Duration.Seconds(); math.Abs(actual-percent) > 1 {
				t.Errorf("stole %.1f%% of the time; expected %v%%", actual, percent)
			}
			shortest, longest := slices.Min(process.stalls), slices.Max(process.stalls)
			if shortest > fault.Stall/20 || longest > fault.Stall || longest < fault.Stall*19/20 {
				t.Errorf("stalls lasted %v to %v; expected 0s to %v", shortest, longest, fault.Stall)
			}
			if !process.pausedAt.IsZero() {
				t.Error("the process is still stopped after the fault")
			}
		}
	})
}

func TestStolenCPUDoesNotEndAnotherFaultsPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := stealCPU(t, scenario.Fault{Percent: 50, Stall: time.Second, Duration: time.Minute}, true)
		if len(process.stalls) > 0 {
			t.Errorf("the paused process was resumed %d times", len(process.stalls))
		}
	})
}
