//go:build knownbugs

package knownbugs

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugScriptIsIsolatedAndReportsItsStatus(t *testing.T) {
	RunIsolated(t, func() {
		isOtherActiveDevice := func(device net.Interface) bool { return device.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }
		if devices := testenv.Must(net.Interfaces())(t); os.Getppid() != 1 || slices.ContainsFunc(devices, isOtherActiveDevice) {
			t.Errorf("parent process %d and devices %v; expected 1 and only loopback", os.Getppid(), devices)
		}
		path := filepath.Join(t.TempDir(), "script.sh")
		testenv.RequireNoError(t, os.WriteFile(path, []byte(`sleep 600 & echo first; test -x "$BINARY" && echo last; exit "$1"`), 0o644))
		for exitStatus, expected := range map[string][]string{"0": nil, "2": {"status 2: last"}} {
			if failures := RunScript(t, "bash", path, exitStatus); !slices.Equal(failures, expected) {
				t.Errorf("failures = %q, expected %q", failures, expected)
			}
		}
	})
}

func TestKnownBugScenarioOmitsClockDependentFailuresOnlyUnderOverload(t *testing.T) {
	for invalidReason, expected := range map[string][]string{
		"":            {"error crash", "expectation path", "violation corrupt", "violation late"},
		"no fault":    {"error crash", "expectation path", "invalid no fault", "violation corrupt", "violation late"},
		"fell behind": {"error crash", "violation corrupt"},
	} {
		failures := listFailures(&report.Report{
			Valid: invalidReason == "", InvalidReason: invalidReason, Errors: []string{"crash"},
			Violations:   map[checker.Violation]int{checker.Late: 1, checker.Corrupt: 1, checker.FastFrameLoss: 0},
			Expectations: []report.Expectation{{Path: "path"}, {Path: "other", Holds: true}},
		})
		if slices.Sort(failures); !slices.Equal(failures, expected) {
			t.Errorf("invalid reason %q: failures = %q, expected %q", invalidReason, failures, expected)
		}
	}
}
