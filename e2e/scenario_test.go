package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func newBenchCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("these scenarios read the kernel's statistics through Linux interfaces")
	}
	testenv.BuildBinary(t, "tuvalo")
	command := exec.CommandContext(t.Context(), testenv.BuildBinary(t, "tuvalo-bench"), arguments...)
	// Linux divides the CPU among sessions (see "autogroup" in sched(7)). In the session of go test, a relay
	// competes with each thread of the compiler, and may not have admitted its viewers when a fault begins.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Env = append(command.Environ(), "GORACE=halt_on_error=1") // A data race becomes a crash in the report.
	return command
}

// runBench runs a tuvalo-bench command that writes a report.
func runBench(t *testing.T, arguments ...string) (result report.Report) {
	t.Helper()
	reportPath := filepath.Join(t.TempDir(), "report.json")
	output, err := newBenchCommand(t, append(arguments, "--report", reportPath)...).CombinedOutput()
	t.Logf("%s", output)
	testenv.RequireNoError(t, json.Unmarshal(testenv.Must(os.ReadFile(reportPath))(t), &result))
	if result.Passed != (err == nil) {
		t.Errorf("the report has passed = %t, but the exit error is %v", result.Passed, err)
	}
	return result
}

// requirePass fails unless the report of runScenario passed. A run whose load
// generator fell behind proves nothing about deadlines, so only the promises that
// depend on no clock are checked in it. With CI=true and no race detector, such a run
// is repeated, and one of maxRunCount runs must be valid. A failure is never repeated.
func requirePass(t *testing.T, runScenario func() report.Report) {
	t.Helper()
	const maxRunCount = 4
	for range maxRunCount {
		result := runScenario()
		if !result.IsInvalidOnlyByOverload() {
			if !result.Passed {
				t.Error("the run did not pass")
			}
			return
		}
		t.Log("the machine was overloaded: this run's late, fast_frame_loss, bitrate_decrease and expectations are not checked")
		checkClockIndependentPromises(t, result)
		if t.Failed() || !testenv.IsCI() || testenv.IsRaceEnabled() {
			return
		}
	}
	t.Errorf("the load generator fell behind in all %d runs", maxRunCount)
}

func checkClockIndependentPromises(t *testing.T, result report.Report) {
	t.Helper()
	for violation, count := range result.Violations {
		if count > 0 && !report.IsClockDependent(violation) {
			t.Errorf("%d violations of %s", count, violation)
		}
	}
	for _, message := range result.Errors {
		t.Error(message)
	}
}

func requireScenarioPass(t *testing.T, path string) {
	t.Helper()
	requirePass(t, func() report.Report { return runBench(t, "run", "--no-pin", path) })
}

func TestFaultScenarios(t *testing.T) {
	for _, entry := range testenv.Must(os.ReadDir("testdata/scenarios"))(t) {
		t.Run(strings.TrimSuffix(entry.Name(), ".yaml"), func(t *testing.T) {
			runInParallel(t, scenarioCoreCount)
			if strings.HasPrefix(entry.Name(), "network") {
				testenv.RequireRoot(t)
			}
			requireScenarioPass(t, filepath.Join("testdata/scenarios", entry.Name()))
		})
	}
}

// The second kill finds its target dead, and the viewers have no other relay.
func TestBenchReportsAFailingRun(t *testing.T) {
	runInParallel(t, scenarioCoreCount)
	path := filepath.Join(t.TempDir(), "failing.yaml")
	testenv.RequireNoError(t, os.WriteFile(path, []byte(`duration: 11s
cluster: {coordinators: 1, origins: 1, relays: 1, archives: 0}
matches: [{name: final, bitrate_kbps: 150}]
links: {broadband: {rate_kbps: 20000}}
viewers: [{name: fast, count: 2, matches: final, link: broadband}]
faults: [{at: 2s, action: kill, target: "relay:0"}, {at: 5s, action: kill, target: "relay:0"}]
expect: {viewer_groups.fast.frames_missed: {max: 0}}`), 0o644))
	result := runBench(t, "run", "--no-pin", "--seed=99", path)
	if result.Passed || result.Seed != 99 || result.Expectations[0].Holds || result.Violations[checker.FastFrameLoss] == 0 {
		t.Error("expected seed 99, a failed expectation and fast_frame_loss")
	}
	if !result.Faults[0].TookEffect || !strings.Contains(result.InvalidReason, "fault 1 (kill relay:0) did not take effect") {
		t.Errorf("faults %+v, invalid reason %q", result.Faults, result.InvalidReason)
	}
}

func TestShardedRunMergesThreeHosts(t *testing.T) {
	runInParallel(t, scenarioCoreCount)
	requirePass(t, func() report.Report { return runOnThreeHosts(t) })
}

func runOnThreeHosts(t *testing.T) report.Report {
	directory := t.TempDir()
	credentials := filepath.Join(directory, "credentials")
	testenv.RequireNoError(t, auth.CreateCredentials(credentials, nil))
	// Random loopback addresses keep concurrent runs of this test apart.
	prefix := fmt.Sprintf("127.%d.%d.", 2+rand.IntN(250), rand.IntN(256))
	first, second, third := prefix+"1", prefix+"2", prefix+"3"
	testenv.RequireNoError(t, newBenchCommand(t, "check", "testdata/sharded.yaml").Run())
	startAt := time.Now().Add(15 * time.Second)
	// A wrong start time has the same effect on a host as a wrong wall clock.
	clockErrors := map[string]time.Duration{second: 7 * time.Minute, third: -4 * time.Minute}

	var hosts errgroup.Group
	mergeArguments := []string{"merge"}
	for _, host := range []string{first, second, third} {
		shardPath := filepath.Join(directory, host+".shard")
		mergeArguments = append(mergeArguments, shardPath)
		command := newBenchCommand(t, "shard", "testdata/sharded.yaml", "--no-pin", "--host="+host, "--output="+shardPath,
			"--credentials="+credentials, fmt.Sprint("--start-at=", startAt.Add(clockErrors[host]).Unix()),
			"--hosts=coordinator="+first, "--hosts=origin="+first, "--hosts=archive="+first+","+second,
			"--hosts=relay="+second+","+third, "--hosts=encoder="+first+","+third, "--hosts=viewer="+first+","+third)
		hosts.Go(func() error {
			output, err := command.CombinedOutput()
			t.Logf("host %s:\n%s", host, output)
			return err
		})
	}
	testenv.RequireNoError(t, hosts.Wait())
	result := runBench(t, mergeArguments...)
	if len(result.Hosts) != 3 || result.Hosts[second].ClockErrorMs == 0 || result.Nodes["relay:1"].Host != third {
		t.Errorf("hosts %+v; relay:1 ran on %s", result.Hosts, result.Nodes["relay:1"].Host)
	}
	return result
}
