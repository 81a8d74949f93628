package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestLossOfAllDisksReplacesTheListingOfARelay(t *testing.T) {
	c := startWithoutRepair(t, 45)
	c.requireLastListedFrame(40)
	c.cutPower(nodeIDs...)
	c.arePeersCut.Store(false)
	for _, id := range nodeIDs {
		c.startNode(id, archivetest.NewDisk())
	}
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
	})
	checkLossIsListed := func() error {
		index, err := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t).GetIndex(t.Context(), "")
		if err != nil {
			return fmt.Errorf("the index has no lost segment: %w", err)
		}
		if len(index.Segments) == 0 || !index.Segments[0].Lost {
			return fmt.Errorf("the index has no lost segment: %+v", index.Segments)
		}
		return nil
	}
	testenv.WaitUntil(t, testTimeout, checkLossIsListed)
}
