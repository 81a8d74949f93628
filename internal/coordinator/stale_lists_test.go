package coordinator

import (
	"fmt"
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// After a restart etcd may have lost data, and the two nodes may hold a broadcast of the schedule.
func TestListsAreStaleUntilEnoughArchiveNodesAreCompared(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 1, Archives: 3}, Config{})
	testenv.Must(fetchReply[any](f, 0, http.MethodPost, "/v1/matches/final/schedule"))(t)
	for _, id := range []string{"archive-0", "archive-1"} {
		f.waitForCondition("the address of "+id+" is stored", func() bool { return f.hasSnapshotOf(0, id) })
	}
	f.stopNodes("coordinator-0", "archive-0", "archive-1")
	f.startNodes("coordinator-0")
	f.waitForCondition("the cache is current", f.lastStore.IsCacheCurrent)
	fetchList := func(state string) protocol.MatchList {
		return testenv.Must(fetchReply[protocol.MatchList](f, 0, http.MethodGet, "/v1/matches?state="+state))(t)
	}
	requireEqual(t, "stale of the schedule", fetchList("scheduled").Matches[0].Stale, true)
	requireEqual(t, "stale of the ended matches", fetchList("ended").Stale, true)
	ticket := testenv.Must(fetchReply[protocol.Ticket](f, 0, http.MethodPost, "/v1/matches/final/watch?wait=true"))(t)
	requireEqual(t, "stale of the ticket", ticket.Stale, true)
	f.startNodes("archive-0")
	for _, state := range []string{"scheduled", "ended"} {
		f.waitForCondition(fmt.Sprintf("the list of %s matches is current", state), func() bool { return !fetchList(state).Stale })
	}
}
