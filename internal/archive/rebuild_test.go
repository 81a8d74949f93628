package archive

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestAbsentSegmentOfTwoRebuiltIndexesIsALoss(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10)
	c.waitForRepair("m", 10, nodeIDs...)
	c.cutPower("c")
	for last := uint32(20); last <= 1000; last += 10 {
		w.appendFrames(last-9, last).waitForState(fmt.Sprintf("[{1 %d}]", last))
	}
	w.finishMatch(1000)
	c.waitForDecision("m", "a", "b")
	c.nodes["a"].stop()
	c.nodes["b"].stop()
	for _, disk := range []*archivetest.Disk{c.nodes["a"].disk, c.nodes["b"].disk} {
		testenv.RequireNoError(t, disk.RemoveAll(archivetest.Directory+"/index"))
		for path, content := range disk.ReadFiles(t, archivetest.SegmentDirectory) {
			if bytes.Contains(content, archivetest.NewFrame("m", 1, 500).Payload) {
				testenv.RequireNoError(t, disk.Remove(path))
			}
		}
	}
	c.restorePower(nodeIDs...)
	c.waitForRepair("m", 10, nodeIDs...)
	if actual := c.formatReplay("m", client.ReplayOptions{}); !strings.HasSuffix(actual, "data_loss") {
		t.Fatalf("replay is %q; expected data_loss", actual)
	}
}
