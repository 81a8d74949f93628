package replay

import (
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestPausedCoordinatorsDelayOnlyTheStartOfALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		match := cluster.MatchRecord{State: protocol.MatchLive}
		match.Match, match.Archives = "final", []string{"a"}
		answers := make(chan cluster.MatchRecord)
		tracker := matchTracker{key: match.Key(), match: new(match), lookupMatch: func() (cluster.MatchRecord, error) {
			return <-answers, nil
		}}
		start := time.Now()
		for range 10 {
			if found, _, err := tracker.getRecord(t.Context(), 0); err != nil || found.State != protocol.MatchLive {
				t.Fatalf("without an answer, the record is %+v: %v", found, err)
			}
		}
		if elapsed := time.Since(start); elapsed != lookupWaitTimeout {
			t.Errorf("10 requests waited %v; expected %v", elapsed, lookupWaitTimeout)
		}
		match.State = protocol.MatchDeleted
		answers <- match
		synctest.Wait()
		_, _, err := tracker.getRecord(t.Context(), time.Hour)
		testenv.RequireErrorContains(t, err, "was deleted")
		answers <- match
	})
}
