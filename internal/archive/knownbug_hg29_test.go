//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugHG29CrashWithOneNodeDownLeavesTheEndUnproven(t *testing.T) {
	c := startWithoutRepair(t, 10)
	c.cutPower("a", "c")
	c.restorePower("a")
	var failures []string
	if actual := c.formatReplay("m", client.ReplayOptions{}); actual != "map[1:[{1 10}]] [] complete" {
		failures = append(failures, actual)
	}
	knownbug.Bug{ID: "HG29", Symptom: `unavailable$`}.ExpectFailures(t, failures)
}
