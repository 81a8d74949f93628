//go:build knownbugs

package archive

import ()

// Node c has the loss record that remains after the repair of a corrupt frame 5.
/* UNPORTED
func TestKnownBugWA201RepairedFramePreventsTheSealOfAGap(t *testing.T) {
	c := startWithoutRepair(t, 15)
	testenv.RequireNoError(t, c.nodes["c"].store.Merge(t.Context(), record.NewLoss("m", 1, record.Range{First: 5, Last: 5})))
	reveal := c.hideNode("a")
	c.storeFrames(16, 20, "a")
	c.storeFrames(21, 30, nodeIDs...)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
	c.service.SealGaps(t.Context(), c.getMatch("m"))
	const expected = "map[1:[{1 15} {21 30}]] [{1 16 20}] complete"
	c.requireReplay("m", expected)
	reveal()
	c.hideNode("b")
	c.startRelay(64<<20, unlimitedCapacity{})
	knownbug.Bug{ID: "WA201", Symptom: `^\Qmap[1:[{1 30}]] [] complete\E$`}.ExpectFailures(t, c.listReplayFailures(expected))
}
*/
