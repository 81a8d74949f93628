// Package linktest puts the clients of an end-to-end test, such as Chromium or a Go
// client, behind a kernel link.
package linktest

import (
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const loopbackMTU = 1 << 16

// RunIsolated is RunInEmptyNamespace with a working loopback device.
func RunIsolated(t *testing.T, body func()) {
	t.Helper()
	RunInEmptyNamespace(t, func() {
		testenv.Must(network.EnableLoopback(loopbackMTU, network.Config{}))(t)
		body()
	})
}

// RunInEmptyNamespace repeats the calling test in a child process with its own network
// namespace, and calls body there. It needs root.
func RunInEmptyNamespace(t *testing.T, body func()) {
	t.Helper()
	if network.IsIsolated() {
		body()
		return
	}
	testenv.RequireRoot(t)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern)
	testenv.RequireNoError(t, network.IsolateCommand(command))
	runtime.LockOSThread() // The child gets SIGTERM when this thread exits.
	defer runtime.UnlockOSThread()
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	testenv.RequireNoError(t, err)
	if !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Skip("the test was skipped in its network namespace")
	}
}

// ShapePorts makes all later connections to serverPorts share one link, until the test ends.
// The link's schedule starts now. Call it in the body of RunIsolated.
func ShapePorts(t *testing.T, config kernellink.Config, serverPorts ...int) {
	t.Helper()
	start := time.Now()
	line := testenv.Must(kernellink.StartOnPorts(kernellink.NewLink(config), serverPorts, func() time.Duration { return time.Since(start) }))(t)
	t.Cleanup(func() {
		if err := line.Close(); err != nil {
			t.Logf("the link was worse than configured: %v", err)
		}
	})
}
