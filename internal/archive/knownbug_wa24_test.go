//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Nodes c and d confirm the deletion, while the relay reaches only a and b.
func TestKnownBugWA24RelayWithTwoIsolatedCopiesServesADeletedMatch(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 15})
	c.startNode("d", archivetest.NewDisk())
	for _, id := range []string{"c", "d"} {
		c.hideNode(id)
		testenv.RequireNoError(t, c.nodes[id].store.Merge(t.Context(), record.Record{Type: record.TypeTombstone, Match: "m"}))
	}
	c.isLookupDown.Store(true)
	knownbug.Bug{ID: "WA24", Symptom: `^\Qmap[1:[{1 15}]] [] complete\E$`}.ExpectFailures(t, c.listReplayFailures("unavailable"))
}
