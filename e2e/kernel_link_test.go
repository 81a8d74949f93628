package e2e

import (
	"testing"

	"tuvalo.example/spectator/internal/testenv"
)

func TestKernelLinksShapeAndLosePackets(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	requirePass(t, runBench(t, "run", "--no-pin", "testdata/kernel_links.yaml"))
}
