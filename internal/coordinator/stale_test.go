package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The other coordinators could have started the match, so only a viewer that waits gets an answer.
func TestCoordinatorWithoutAQuorumDoesNotSayThatAMatchHasNotStarted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 3, Origins: 2, Relays: 1, Archives: 3}, Config{})
	testenv.Must(fetchReply[any](f, 0, http.MethodPost, "/v1/matches/final/schedule"))(t)
	_, err := fetchReply[any](f, 0, http.MethodGet, "/v1/matches/final/replay-ticket")
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch)

	f.stopNodes("coordinator-1", "coordinator-2")
	f.waitForQuorum(0, false)
	err = f.callAPI(0, http.MethodGet, "/v1/matches/final/replay-ticket", nil)
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
	testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/watch", nil), protocol.CodeUnavailable)
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/watch?wait=true", nil))
}

func TestCoordinatorWithoutAQuorumMarksItsAnswersAsStale(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 3, Origins: 2, Relays: 1, Archives: 3}, Config{AbandonTimeout: time.Hour})
	f.startMatch(2, "live")
	f.startMatch(2, "interrupted")
	testenv.WaitUntil(t, testTimeout, func() error {
		match, err := f.lastStore.GetMatch(t.Context(), "interrupted")
		if err == nil {
			match.State, match.Abandoned = protocol.MatchEnded, true
			// This ledger is never decided, which keeps the match in the cache.
			match.Ledgers = match.Ledgers.Append(match.Epoch, 1, []cluster.Member{{Node: match.Archives[0], Process: "silent"}})
			_, err = f.lastStore.PutMatch(t.Context(), match)
		}
		return err
	})
	waitForMarks := func(expected bool) {
		for path, method := range map[string]string{
			"": http.MethodGet, "/live": http.MethodGet, "/live/assignment": http.MethodGet, "/live/watch": http.MethodPost,
		} {
			f.waitForCondition(fmt.Sprintf("the answer for %q has stale %t", path, expected), func() bool {
				request := httpapi.Request{Client: f.httpClient, Method: method, Path: "/v1/matches" + path, Token: f.adminToken}
				servers := httpapi.ServerList{URLs: []string{f.coordinators[2].PublicURL}}
				response, err := servers.SendToAny(t.Context(), request) //nolint:bodyclose // ReadResponse closes it
				var body struct{ Stale bool }
				return err == nil && httpapi.ReadResponse(response, &body) == nil &&
					body.Stale == expected && (response.Header.Get(protocol.StaleHeader) != "") == expected
			})
		}
	}
	waitForMarks(false)
	f.stopNodes("coordinator-0", "coordinator-1")
	f.waitForQuorum(2, false)
	waitForMarks(true)
	list := testenv.Must(fetchReply[protocol.MatchList](f, 2, http.MethodGet, "/v1/matches"))(t)
	requireEqual(t, "stale of a listed match", list.Matches[0].Stale, true)

	// The other coordinators could have resumed this match.
	requireEqual(t, "cached interruption", f.lastStore.GetLiveMatch("interrupted").Record.Abandoned, true)
	testenv.RequireCode(t, f.callAPI(2, http.MethodGet, "/v1/matches/interrupted", nil), protocol.CodeUnavailable)
	_, _, err := f.agents["relay-0"].LookupMatch(t.Context(), "interrupted")
	if err == nil {
		t.Error("a relay has got the record of the interrupted match")
	}
}

func TestRestartedCoordinatorDoubtsNothingThatItsPeersHaveCompared(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 3, Origins: 2, Relays: 1, Archives: 3}, Config{})
	testenv.Must(fetchReply[any](f, 0, http.MethodPost, "/v1/matches/final/schedule"))(t)
	scheduledKey := f.getRecord(0, "final").Key()
	for index := range f.coordinators {
		f.waitForCondition("every node is compared", func() bool { return len(f.getStatus(index).ImportingFrom) == 0 })
	}
	f.stopAndWaitUntilDead("archive-0")
	f.stopAndWaitUntilDead("archive-1")
	f.stopNodes("coordinator-0")
	f.startNodes("coordinator-0")

	_, err := fetchReply[any](f, 0, http.MethodGet, "/v1/matches/unlisted")
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch)
	f.startMatch(0, "final")
	requireEqual(t, "key of the waiting viewers", f.getRecord(0, "final").Key().StreamKey(), scheduledKey)
}

func TestLookupPrefersACoordinatorWithAQuorum(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 3, Origins: 2, Relays: 1, Archives: 3}, Config{})
	f.startMatch(0, "final")
	f.stopNodes("coordinator-1", "coordinator-2")
	f.waitForQuorum(0, false)
	majority := httptest.NewServer(jsonHandler(func(*http.Request, string) (any, error) {
		return membership.MatchReply{Record: cluster.MatchRecord{State: protocol.MatchEnded}}, nil
	}))
	minority := httptest.NewServer(jsonHandler(func(*http.Request, string) (any, error) { return nil, errStarting }))
	for peer, expected := range map[*httptest.Server]protocol.MatchState{majority: protocol.MatchEnded, minority: protocol.MatchLive} {
		t.Cleanup(peer.Close)
		for range 20 { // each agent has a random order
			agent := membership.New(membership.Config{Coordinators: []string{f.internalURLs[0], peer.URL}})
			f.waitForCondition("the state "+string(expected), func() bool {
				match, _, _ := agent.LookupMatch(t.Context(), "final")
				return match.State == expected
			})
			stopped, stop := context.WithCancel(t.Context())
			stop()
			agent.Run(stopped) // closes its connections
		}
	}
}

func TestScheduleKeepsItsKeyWhileARestartedCoordinatorWaitsForArchiveNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 1, Archives: 5}, Config{})
	testenv.Must(fetchReply[any](f, 0, http.MethodPost, "/v1/matches/final/schedule"))(t)
	scheduledKey := f.getRecord(0, "final").Key()
	// A coordinator that gets no further heartbeat keeps waiting for the remaining nodes.
	others := []string{"archive-0", "archive-1", "archive-2", "archive-3", "archive-4", "origin-0", "origin-1"}
	for _, id := range others {
		f.waitForCondition("the address of "+id+" is stored", func() bool { return f.hasSnapshotOf(0, id) })
	}
	f.stopNodes(append([]string{"coordinator-0", "relay-0"}, others...)...)
	f.startNodes("coordinator-0")
	f.waitForQuorum(0, true)
	for _, id := range []string{"archive-0", "archive-1", "archive-2", "origin-0"} {
		member := f.layout.FindNode(id)
		heartbeat := membership.Heartbeat{Instance: 2, NodeStatus: cluster.NodeStatus{Ready: true, Load: cluster.Load{WallTime: time.Now()}}}
		heartbeat.Node = cluster.Node{ID: id, Role: member.Role, InternalURL: member.InternalURL, Live: true}
		address := f.formatInternalURL(membership.HeartbeatPath)
		testenv.RequireNoError(t, httpapi.CallJSON(t.Context(), f.httpClient, http.MethodPost, address, heartbeat, nil))
	}
	f.waitForCondition("the origin is live", func() bool { return f.findNodeStatus("origin-0").Live })
	testenv.RequireCode(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/publish", nil), protocol.CodeUnavailable)

	f.startNodes(others...)
	f.startMatch(0, "final")
	requireEqual(t, "key of the waiting viewers", f.getRecord(0, "final").Key().StreamKey(), scheduledKey)
}
