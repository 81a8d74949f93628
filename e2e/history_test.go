package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/history"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The limits on times are not asserted, but every phase checks its results.
func TestHistoryBenchmarkRunsOnASmallCluster(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	directory := filepath.Join(t.TempDir(), "cluster")
	defer testcluster.PrintLogsOnFailure(t, filepath.Join(directory, "logs"))
	report := testenv.Must(history.Run(t.Context(), history.Options{
		Binary: testenv.BuildBinary(t, "tuvalo"), Directory: directory, MatchCount: 300, ArchiveCount: 3,
		Phases: []string{"idle", "lists", "saving", "backup", "empty-disk", "decommission", "restore"},
		Window: 500 * time.Millisecond, PhaseTimeout: 2 * time.Minute, Output: t.Output(),
	}))(t)
	hasFailed := func(measurement history.Measurement) bool { return measurement.Error != "" }
	if last := report.Measurements[len(report.Measurements)-1]; slices.ContainsFunc(report.Measurements, hasFailed) || last.Name != "restore_s" {
		t.Errorf("measurements = %+v, expected no error", report.Measurements)
	}
	if _, err := os.Stat(filepath.Join(directory, "filled.json")); err == nil {
		t.Error("a later run would reuse a cluster that has lost a node")
	}
}

func TestListCommandFindsMatches(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3})
	runCommand := func(arguments ...string) string { return testenv.Must(c.RunCommand(t, arguments...))(t) }
	runCommand("schedule", "--match", "cup-2", "--title", "Final round")
	for _, id := range []string{"cup-2", "other", "cup-1"} {
		runCommand("publish", "--match", id, "--duration", "100ms")
		testenv.WaitUntil(t, time.Minute, func() error { return checkOutputContains(runCommand("list", "--prefix", id, "--state", "ended"), id) })
	}
	for arguments, expected := range map[string]string{
		"":                                    "MATCH cup-1 other cup-2",
		"--limit 2":                           "MATCH cup-1 other",
		"--prefix cup":                        "MATCH cup-1 cup-2",
		"--ended-before 2020-01-01T00:00:00Z": "MATCH",
	} {
		var firstWords []string
		for line := range strings.Lines(runCommand(append([]string{"list"}, strings.Fields(arguments)...)...)) {
			firstWords = append(firstWords, strings.Fields(line)[0])
		}
		if actual := strings.Join(firstWords, " "); actual != expected {
			t.Errorf("the lines of 'tuvalo list %s' begin with %q; expected %q", arguments, actual, expected)
		}
	}
	testenv.RequireNoError(t, checkOutputContains(runCommand("list", "--prefix", "cup-2", "--json"), `"title":"Final round"`))
}

func checkOutputContains(output, expected string) error {
	if !strings.Contains(output, expected) {
		return fmt.Errorf("output = %q, expected %q in it", output, expected)
	}
	return nil
}
