package utilization

import (
	"math"
	"testing"
	"time"
)

func TestHostStallsAfterRepeatedLossesAndUntilItsProbationEnds(t *testing.T) {
	var monitor HostMonitor
	now := time.Now()
	for index, step := range []struct {
		share       float64
		sampleCount int
		isStalling  bool
	}{{1, 4, false}, {0, 20, false}, {0.15, 100, false}, {0, 20, false}, {0.55, 9, true}, {0, 120, true}, {0, 20, false}} {
		for range step.sampleCount {
			now = now.Add(hostSampleInterval)
			monitor.addSample(now, step.share)
		}
		if status := monitor.GetStatus(); status.IsStalling != step.isStalling {
			t.Fatalf("status = %+v after step %d, %+v", status, index, step)
		}
	}
}

func TestHostIsNotBlamedForTimeThatProcessesHaveUsed(t *testing.T) {
	const stalls = 600 * time.Millisecond
	for name, test := range map[string]struct {
		times    CPUTimes
		expected float64
	}{
		"idle cores":       {CPUTimes{stalls: stalls, cores: coreTimes{count: 4, tasks: 1}}, 0.6},
		"other processes":  {CPUTimes{stalls: stalls, cores: coreTimes{count: 4, tasks: 3.6, interrupts: 0.4}}, 0},
		"its own work":     {CPUTimes{stalls: stalls, process: 900 * time.Millisecond, cores: coreTimes{count: 4, tasks: 1}}, 0.1},
		"a hypervisor":     {CPUTimes{cores: coreTimes{count: 4, tasks: 2, stolen: 2}}, 0.5},
		"no core counters": {CPUTimes{stalls: stalls}, 0.6},
	} {
		share := test.times.getHostShareSince(CPUTimes{}, time.Second, func() float64 { return 1 })
		if math.Abs(share-test.expected) > 1e-9 {
			t.Errorf("%s: withheld share = %v; expected %v", name, share, test.expected)
		}
	}
}
