//go:build knownbugs

package knownbugs

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/report"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// RunCommand logs and returns the output of command, and returns its exit status.
func RunCommand(t *testing.T, command *exec.Cmd) (output string, exitStatus int) {
	t.Helper()
	// With a pipe, Run would also wait for the background processes of command.
	outputFile := testenv.Must(os.Create(filepath.Join(t.TempDir(), "output")))(t)
	defer outputFile.Close()
	command.Stdout, command.Stderr = outputFile, outputFile
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	output = strings.TrimSpace(string(testenv.Must(os.ReadFile(outputFile.Name()))(t)))
	t.Log("| " + strings.ReplaceAll(output, "\n", "\n| ")) // the prefix distinguishes a child's "--- FAIL" from a failure of this test
	return output, command.ProcessState.ExitCode()
}

// RunScript runs the script at path in an empty directory, with the environment variables PROJECT, BINARY and
// BENCH_BINARY. Unless its exit status is 0, it returns one failure: "status N: " and the last line of the output.
func RunScript(t *testing.T, interpreter, path string, arguments ...string) (failures []string) {
	t.Helper()
	arguments = slices.Concat([]string{testenv.Must(filepath.Abs(path))(t)}, arguments)
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, interpreter), arguments...)
	command.Dir = t.TempDir()
	command.Env = append(command.Environ(), "PYTHONDONTWRITEBYTECODE=1", "PROJECT="+testenv.Must(testenv.FindModuleRoot())(t),
		"BINARY="+testenv.BuildBinary(t, "tuvalo"), "BENCH_BINARY="+testenv.BuildBinary(t, "tuvalo-bench"))
	output, exitStatus := RunCommand(t, command)
	if exitStatus == 0 {
		return nil
	}
	return []string{fmt.Sprintf("status %d: %s", exitStatus, getLastLine(output))}
}

func getLastLine(text string) string {
	text = strings.TrimSpace(text)
	return strings.TrimSpace(text[strings.LastIndexByte(text, '\n')+1:])
}

// RunScenario runs the tuvalo-bench scenario at path. Each failure is "violation NAME", "expectation PATH",
// "error MESSAGE" or "invalid REASON". If the load generator fell behind, the results that depend on
// a clock are omitted, so a bug with such a symptom must set IsTimingDependent.
func RunScenario(t *testing.T, path string) (failures []string) {
	t.Helper()
	testenv.BuildBinary(t, "tuvalo")
	reportPath := filepath.Join(t.TempDir(), "report.json")
	RunCommand(t, exec.CommandContext(t.Context(), testenv.BuildBinary(t, "tuvalo-bench"), "run", "--no-pin", path, "--report", reportPath))
	var result report.Report
	testenv.RequireNoError(t, json.Unmarshal(testenv.Must(os.ReadFile(reportPath))(t), &result))
	return listFailures(&result)
}

func listFailures(result *report.Report) (failures []string) {
	isOverloaded := result.IsInvalidOnlyByOverload()
	if !result.Valid && !isOverloaded {
		failures = append(failures, "invalid "+result.InvalidReason)
	}
	for _, message := range result.Errors {
		failures = append(failures, "error "+message)
	}
	for violation, count := range result.Violations {
		if count > 0 && (!isOverloaded || !report.IsClockDependent(violation)) {
			failures = append(failures, fmt.Sprint("violation ", violation))
		}
	}
	for _, expectation := range result.Expectations {
		if !expectation.Holds && !isOverloaded {
			failures = append(failures, "expectation "+expectation.Path)
		}
	}
	return failures
}
