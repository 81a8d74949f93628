package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/capacity"
	"tuvalo.example/spectator/internal/testing/bench/runner"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// A trial's frame age depends on the machine, so this checks only counts and settings.
func TestCapacityGivesBothServersTheSameWAN(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/nginx")
	runInParallel(t, scenarioCoreCount)
	const viewerCount, minFrameCount = 10, 100
	reportPath := filepath.Join(t.TempDir(), "report.json")
	output, _ := newBenchCommand(t, "capacity", "--peer=nchan", "--runs=1", fmt.Sprint("--viewers=", viewerCount),
		"--scenario=../internal/testing/bench/capacity/testdata/short.yaml",
		fmt.Sprint("--server-cores=", runner.ListCores()[0]), "--report="+reportPath).CombinedOutput()
	t.Logf("%s", output)
	var result capacity.Report
	testenv.RequireNoError(t, json.Unmarshal(testenv.Must(os.ReadFile(reportPath))(t), &result))
	if len(result.Trials) != 2 {
		t.Fatalf("the report has %d trials; expected 2", len(result.Trials))
	}
	for _, trial := range result.Trials {
		if trial.ViewerGroups["fast"].FramesReceived < viewerCount*minFrameCount || trial.LoadGenerator.DelayLineLagP99Ms == nil ||
			len(trial.Relays["relay:0"].CongestionControl) == 0 || trial.HostSettings["net.core.somaxconn"] == "" {
			t.Errorf("%s lacks frames, a delay line, its congestion control or the host settings: %+v", trial.System, trial)
		}
	}
}
