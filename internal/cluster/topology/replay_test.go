package topology

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// A final's 40,000 viewers arrive within 20 s, and relays report once a second.
func TestReplaysStayOnFewRelaysUntilTheyFillUp(t *testing.T) {
	testenv.RequireLongTests(t)
	const viewersPerRelay = 1000
	relays, random := make([]cluster.NodeStatus, 120), rand.New(rand.NewPCG(1, 0))
	viewerCounts := map[string]int64{}
	for second := range 20 {
		for index := range relays {
			relays[index].ID = fmt.Sprint("relay-", index)
			relays[index].Load.SpareByteRate = viewersPerRelay - viewerCounts[relays[index].ID]
		}
		for range 2000 {
			chosen := PlaceReplay("final", "", relays, random)
			if viewerCounts[chosen[0].ID]++; len(chosen) != CandidateCount || viewerCounts[chosen[0].ID] > viewersPerRelay {
				t.Fatalf("in second %d, %s has %d viewers and is the first of %d", second, chosen[0].ID, viewerCounts[chosen[0].ID], len(chosen))
			}
		}
		if second == 0 && len(viewerCounts) != replayWidth {
			t.Errorf("the first viewers use %d relays; expected %d", len(viewerCounts), replayWidth)
		}
	}
}
