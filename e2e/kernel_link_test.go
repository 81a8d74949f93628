package e2e

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKernelLinksShapeAndLosePackets(t *testing.T) {
	testenv.RequireRoot(t)
	runInParallel(t, scenarioCoreCount)
	requireScenarioPass(t, "testdata/kernel_links.yaml")
}
