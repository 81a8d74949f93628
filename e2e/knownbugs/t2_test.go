//go:build knownbugs

package knownbugs

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// runSeededTests runs go test, and returns the first submatch of each match of failurePattern in its output.
func runSeededTests(t *testing.T, failurePattern string, arguments ...string) (failures []string) {
	t.Helper()
	output, exitStatus := RunCommand(t, exec.CommandContext(t.Context(), "go", append([]string{"test", "-count=1"}, arguments...)...))
	for _, match := range regexp.MustCompile(failurePattern).FindAllStringSubmatch(output, -1) {
		failures = append(failures, match[1])
	}
	// A test binary that neither crashed nor failed to build prints the line FAIL after its results.
	if exitStatus != 0 && (len(failures) == 0 || !strings.Contains(output, "\nFAIL\n")) {
		failures = append(failures, fmt.Sprint("go test exited with status ", exitStatus))
	}
	return failures
}

// A change of the publisher can move the failures to other seeds. Run its package with -seeds 400 to find them.
func TestKnownBugT2UplinkTestsFailBeyondTheirDefaultSeeds(t *testing.T) {
	const lastMessagePattern = `--- FAIL: \S+/seed_.*\n(?: {8}(.*)\n)+`
	t.Parallel()
	RunIsolated(t, func() {
		failures := runSeededTests(t, lastMessagePattern, "../../internal/session/publication", "-seeds=400",
			"-run=^Test(ViewersRecoverFromAnUplinkFault|OriginFaultCostsNoFrame)/^seed_(64|73|101|178|181|311|356|379)$")
		knownbug.Bug{ID: "T2", Symptom: `: the viewer lacks the frame of `}.ExpectFailures(t, failures)
	})
}

func TestKnownBugT2SchedulerPropertiesFailBeyondTheirDefaultSeeds(t *testing.T) {
	const symptom = `^(a fast viewer missed frames|frames are still dropped long after the link recovered)$`
	t.Parallel()
	RunIsolated(t, func() {
		failures := runSeededTests(t, `_test\.go:\d+: (.*)`, "../../internal/stream/scheduler", "-seeds=72",
			"-run=^Test(Fast(Viewers|Subscribers)LoseNoFrame|NoFrameIsLateOnASteadyLink|DeliveryRecoversFromArbitraryConditions)")
		knownbug.Bug{ID: "T2", Symptom: symptom}.ExpectFailures(t, failures)
	})
}
