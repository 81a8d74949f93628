package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

func TestUnsavedFramesOnTheLastDiskWithSpaceBlockNoDecision(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.nodes["a"].disk.FreeBytes.Store(512 << 20) // within the reserve
	c.nodes["b"].disk.FreeBytes.Store(512 << 20)
	c.storeFrames(26, 45, "c")
	c.arePeersCut.Store(false)
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.Epoch = 2 })
	c.recordEnd(0)
	decided := c.waitForDecision("m", nodeIDs...).Decision
	if epoch := decided.GetEpoch(1); !decided.IsFinal() || record.CountFrames(epoch.Frames) != 25 || epoch.LastTimestamp != protocol.Microseconds(2_400_000) {
		t.Errorf("the decision is %+v; expected a final one with 25 frames through 2.4 s", decided)
	}
	c.requireReplay("m", "map[1:[{1 25}]] [] complete")
}
