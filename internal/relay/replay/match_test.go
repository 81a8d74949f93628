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
			if found, err := tracker.getRecord(t.Context(), 0); err != nil || found.isAnswered || found.State != protocol.MatchLive {
				t.Fatalf("without an answer, the record is %+v: %v", found, err)
			}
		}
		if elapsed := time.Since(start); elapsed != lookupWaitTimeout {
			t.Errorf("10 requests waited %v; expected %v", elapsed, lookupWaitTimeout)
		}
		match.State = protocol.MatchDeleted
		answers <- match
		synctest.Wait()
		_, err := tracker.getRecord(t.Context(), time.Hour)
		testenv.RequireErrorContains(t, err, "was deleted")
		answers <- match
	})
}

func TestStaleScheduleDoesNotDenyItsBroadcast(t *testing.T) {
	schedule := cluster.MatchRecord{State: protocol.MatchScheduled}
	schedule.Match, schedule.Incarnation = "final", cluster.NewMatchKey("final", time.Now())
	broadcast := cluster.MatchRecord{State: protocol.MatchLive, Assignment: schedule.Assignment}
	broadcast.Incarnation, broadcast.Archives = cluster.MatchKey(schedule.Key().FormatBroadcastPrefix()+"1"), []string{"a"}
	tracker := matchTracker{key: broadcast.Key(), match: new(broadcast)}
	testenv.RequireNoError(t, tracker.applyLookup(schedule, nil))
	if tracker.match.State != protocol.MatchLive {
		t.Errorf("the tracker has the record %+v; expected that of the broadcast", tracker.match)
	}
	broadcast.Incarnation += "2" // another start of the schedule, after a rollback of etcd
	testenv.RequireCode(t, tracker.applyLookup(broadcast, nil), protocol.CodeUnknownMatch)
}
