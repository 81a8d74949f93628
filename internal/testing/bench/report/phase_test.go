package report

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestPhasesDivideTheTimeOfPinnedAndOtherCores(t *testing.T) {
	first, second := newPassingShards()
	first.PinnedCores = map[string][]int{"relay-0": {1}}
	// The scenario has no warmup, and its first fault is at 5 s. Core 1's ticks have sampled only half of its busy time.
	for _, seconds := range []float64{0, 0, 5, 15, 180} {
		sinceFault := max(seconds-5, 0)
		first.Snapshots = append(first.Snapshots, monitor.Snapshot{
			At: time.Duration(seconds) * time.Second, NodeCPUSeconds: map[string]float64{"relay-0": sinceFault / 2},
			DiskBusyTimes: map[string]time.Duration{"idle": 0, "busy": time.Duration(seconds) * time.Second / 5},
			Cores: map[int]procfs.CPUStat{
				0: {Idle: seconds},
				1: {Idle: seconds - sinceFault, Steal: sinceFault / 4, User: sinceFault / 4, SoftIRQ: sinceFault / 8},
			},
		})
	}
	result := testenv.Must(Merge([]*Shard{first, second}))(t)

	var names []string
	for _, phase := range result.Phases {
		names = append(names, phase.Name)
	}
	testenv.RequireEqual(t, "phases", strings.Join(names, " "), "steady failover recovered")
	steady, failover := result.Phases[0], result.Phases[1]
	testenv.RequireEqual(t, "the relay's core before the fault", *steady.Nodes["relay:0"].Cores, monitor.TimeShares{Idle: 1})
	testenv.RequireEqual(t, "the relay's core after it", *failover.Nodes["relay:0"].Cores, monitor.TimeShares{User: 0.5, Interrupt: 0.25, Stolen: 0.25})
	testenv.RequireEqual(t, "the relay's process", failover.Nodes["relay:0"].CPUCores, 0.5)
	testenv.RequireEqual(t, "the host", failover.Hosts["first"], HostPhase{OtherCores: monitor.TimeShares{Idle: 1}, DiskBusyShare: 0.2})
	testenv.RequireEqual(t, "GetStolenShare", result.GetStolenShare(), 0.122)
	var text strings.Builder
	if result.PrintPhases(&text); !regexp.MustCompile(`failover first +0 +0 +0 +0 +0 +100 +disk busy 20%`).MatchString(text.String()) {
		t.Errorf("PrintPhases lacks the host's row:\n%s", &text)
	}
}
