//go:build knownbugs

// Package knownbugs has the expected failures that start processes, one file per bug. See docs/testing.md.
package knownbugs

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	isolationVariable = "KNOWNBUGS_ISOLATED"
	caseTimeout       = "5m"
)

// RunIsolated runs testCase in a copy of the test process that has its own network, mount and PID
// namespaces. t must be a top-level test. The kernel kills every process of the case when it returns.
// A case with real-time deadlines must not call t.Parallel, so that it runs alone.
func RunIsolated(t *testing.T, testCase func()) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), "TestKnownBug") || strings.Contains(t.Name(), "/") {
		t.Fatalf("%s must be a top-level test whose name starts with TestKnownBug, which .ci/run selects", t.Name())
	}
	if os.Getenv(isolationVariable) == "true" {
		testCase()
		return
	}
	testenv.RequireRoot(t)
	// The trailing exit prevents an exec, so that bash stays process 1 and reaps orphans.
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "unshare"),
		"--net", "--mount", "--pid", "--mount-proc", "--kill-child", "bash", "-c", `ip link set lo up && "$@"; exit`, "bash",
		testenv.Must(os.Executable())(t), "-test.v", "-test.timeout="+caseTimeout, "-test.run=^"+t.Name()+"$")
	command.Env = append(command.Environ(), isolationVariable+"=true")
	output, err := command.CombinedOutput()
	t.Logf("output of the case:\n%s", output)
	if err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")) {
		t.Errorf("the case failed or was skipped; exit error: %v", err)
	}
}
