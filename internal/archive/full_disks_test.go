package archive

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// Node c is down throughout, so that each reader and each proposal needs the answers of a and b.
func TestFullDisksDoNotChangeTheFramesOfAFinishedMatch(t *testing.T) {
	const expected = "map[1:[{1 45}]] [] complete"
	c := startCluster(t, Config{})
	c.cutPower("c")
	c.startEpoch("m", 0).appendFrames(1, 25).waitForState("[{1 25}]").Close()
	c.nodes["a"].disk.FreeBytes.Store(defaultReserveMiB << 19)
	c.storeFrames(26, 45, "b")
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.Epoch = 2 })
	c.recordEnd(0)
	c.requireReplay("m", expected)
	time.Sleep(10 * time.Second) // the disk stays full for longer than a proposal waits for its copies; no assertion depends on that
	c.nodes["a"].disk.FreeBytes.Store(1 << 40)
	if decided := c.waitForDecision("m", "a", "b").Decision; !decided.IsFinal() {
		t.Errorf("the decision is %+v; expected a final one", decided)
	}
	c.requireReplay("m", expected)
}
