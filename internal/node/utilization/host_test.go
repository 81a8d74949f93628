package utilization

import (
	"math"
	"testing"
	"time"
)

func TestHostStallsAfterRepeatedLossesAndUntilItsProbationEnds(t *testing.T) {
	monitor, disabled := HostMonitor{StallingShare: 0.2}, HostMonitor{}
	now := time.Now()
	for index, step := range []struct {
		share       float64
		sampleCount int
		isStalling  bool
	}{{1, 4, false}, {0, 20, false}, {0.15, 100, false}, {0, 20, false}, {0.55, 9, true}, {0, 120, true}, {0, 20, false}} {
		for range step.sampleCount {
			now = now.Add(hostSampleInterval)
			monitor.addSample(now, hostSample{withheld: 1, unexplained: step.share})
			disabled.addSample(now, hostSample{withheld: 1, unexplained: step.share})
		}
		if disabled.GetStatus().IsStalling {
			t.Fatalf("the host stalls after step %d with a StallingShare of 0", index)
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
		expected hostSample
	}{
		"idle cores":       {CPUTimes{stalls: stalls, cores: coreTimes{count: 4, tasks: 1}}, hostSample{0.6, 0.6}},
		"other processes":  {CPUTimes{stalls: stalls, cores: coreTimes{count: 4, tasks: 3.6, interrupts: 0.4}}, hostSample{0.6, 0}},
		"its own work":     {CPUTimes{stalls: stalls, process: 900 * time.Millisecond}, hostSample{0.1, 0.1}},
		"a hypervisor":     {CPUTimes{cores: coreTimes{count: 4, tasks: 2, stolen: 2}}, hostSample{0.5, 0.5}},
		"no core counters": {CPUTimes{stalls: stalls}, hostSample{0.6, 0.6}},
	} {
		sample := test.times.getHostSampleSince(CPUTimes{}, time.Second, func() float64 { return 1 })
		if math.Abs(sample.withheld-test.expected.withheld)+math.Abs(sample.unexplained-test.expected.unexplained) > 1e-9 {
			t.Errorf("%s: sample = %+v; expected %+v", name, sample, test.expected)
		}
	}
}
