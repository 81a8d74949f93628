//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// No seal names the gap, as before the first audit after an archive outage.
func TestKnownBugWA39ReturningNodeFillsAnUnsealedGap(t *testing.T) {
	c := startWithoutRepair(t, 15)
	reveal := c.hideNode("a")
	c.storeFrames(16, 20, "a")
	c.storeFrames(21, 30, nodeIDs...)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
	const expected = "map[1:[{1 15} {21 30}]] [{1 16 20}] complete"
	c.requireReplay("m", expected)
	reveal()
	c.hideNode("b")
	c.startRelay(64<<20, unlimitedCapacity{})
	knownbug.Bug{ID: "WA39", Symptom: `^\Qmap[1:[{1 30}]] [] complete\E$`}.ExpectFailures(t, c.listReplayFailures(expected))
}
