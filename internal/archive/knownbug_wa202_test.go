//go:build knownbugs

package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA202RelayKeepsItsListingAfterTheLossOfAllDisks(t *testing.T) {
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
	err := checkLossIsListed()
	for deadline := time.Now().Add(3 * time.Second); err != nil && time.Now().Before(deadline); err = checkLossIsListed() {
		time.Sleep(100 * time.Millisecond)
	}
	var failures []string
	if err != nil {
		failures = append(failures, err.Error())
	}
	c.startRelay(64<<20, unlimitedCapacity{}) // a relay without an earlier listing shows the loss
	testenv.WaitUntil(t, testTimeout, checkLossIsListed)
	knownbug.Bug{ID: "WA202", Symptom: "^the index has no lost segment"}.ExpectFailures(t, failures)
}
