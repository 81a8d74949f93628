package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/breadth"
	"tuvalo.example/spectator/internal/testing/bench/history"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The limits on times are not asserted, but each phase ends with a check of every relay's matches.
func TestRelaysFollowTheMatchesThroughARoundChangeAndACoordinatorRestart(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	directory := filepath.Join(t.TempDir(), "cluster")
	defer testcluster.PrintLogsOnFailure(t, filepath.Join(directory, "logs"))
	report := testenv.Must(breadth.Run(t.Context(), breadth.Options{
		Binary: testenv.BuildBinary(t, "tuvalo"), Directory: directory, MatchCount: 50, RelayCount: 6,
		Window: 500 * time.Millisecond, Output: t.Output(),
	}))(t)
	hasFailed := func(measurement history.Measurement) bool { return measurement.Error != "" }
	last := report.Measurements[len(report.Measurements)-1]
	if slices.ContainsFunc(report.Measurements, hasFailed) || !strings.HasPrefix(last.Name, "restart.") {
		t.Errorf("measurements = %+v, expected no error", report.Measurements)
	}
}
