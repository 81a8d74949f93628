package coordinator

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var secureSpec = localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3, TLS: true}

func TestEveryEndpointChecksItsToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, secureSpec, Config{})
	watch, replay, publish := auth.ScopeWatch, auth.ScopeReplay, auth.ScopePublish
	for _, endpoint := range []struct {
		method, path string
		scopes       []auth.Scope
	}{
		{http.MethodPost, "/v1/matches/a/publish", []auth.Scope{publish}},
		{http.MethodGet, "/v1/matches", []auth.Scope{watch, replay}},
		{http.MethodGet, "/v1/matches/a", []auth.Scope{watch, replay, publish}},
		{http.MethodPost, "/v1/matches/a/watch", []auth.Scope{watch}},
		{http.MethodGet, "/v1/matches/a/replay", []auth.Scope{replay}},
		{http.MethodGet, "/v1/matches/a/recording", []auth.Scope{replay}},
		{http.MethodGet, "/v1/matches/a/recording.mp4", []auth.Scope{replay}},
		{http.MethodGet, "/v1/matches/a/index.m3u8", []auth.Scope{replay}},
		{http.MethodGet, "/v1/matches/a/replay-ticket", []auth.Scope{replay}},
		{http.MethodPost, "/v1/matches/a/keep", nil},
		{http.MethodDelete, "/v1/matches/a/keep", nil},
		{http.MethodGet, "/v1/matches/a/assignment", nil},
		{http.MethodDelete, "/v1/matches/a", nil},
		{http.MethodGet, "/v1/status", nil},
		{http.MethodPost, "/v1/nodes/relay-0/drain", nil},
		{http.MethodDelete, "/v1/nodes/relay-0", nil},
	} {
		requireResult := func(scope auth.Scope, match string, ttl time.Duration, expected protocol.ErrorCode) {
			t.Helper()
			token := testenv.Must(f.layout.Minter.Mint(scope, match, ttl))(t)
			testenv.RequireCode(t, f.callWithToken(0, token, endpoint.method, endpoint.path, nil), expected)
		}
		t.Log(endpoint.method, endpoint.path)
		testenv.RequireCode(t, f.callWithToken(0, "", endpoint.method, endpoint.path, nil), protocol.CodeUnauthorized)
		requireResult(auth.ScopeAdmin, auth.AnyMatch, -time.Hour, protocol.CodeUnauthorized)
		requireResult(auth.ScopeAdmin, "other", time.Hour, protocol.CodeForbidden)
		for _, scope := range []auth.Scope{watch, replay, publish} {
			expected := protocol.CodeForbidden
			if slices.Contains(endpoint.scopes, scope) {
				expected = ""
			}
			if expected == "" && strings.HasSuffix(endpoint.path, ".m3u8") {
				expected = protocol.CodeUnavailable // the token is accepted, but no frame has declared a codec
			}
			requireResult(scope, auth.AnyMatch, time.Hour, expected)
		}
	}
}

func TestRelayCertificateCannotActAsAnotherRole(t *testing.T) {
	t.Parallel()
	f := startFixture(t, secureSpec, Config{})
	f.startMatch(0, "a")
	testenv.RequireCode(t, f.agents["relay-0"].EndMatch(t.Context(), "a", lastFrame), protocol.CodeForbidden)
	relayClient := httpapi.NewClient(f.loadSecurity(cluster.RoleRelay).InternalClientTLS(cluster.RoleCoordinator))
	defer relayClient.CloseIdleConnections()
	heartbeat := membership.Heartbeat{NodeStatus: cluster.NodeStatus{Node: cluster.Node{ID: "origin-9", Role: cluster.RoleOrigin}}}
	for _, path := range []string{"/raft", "/members", "/internal/v1/etcd/replace", membership.HeartbeatPath} {
		err := httpapi.CallJSON(t.Context(), relayClient, http.MethodPost, f.formatInternalURL(path), heartbeat, nil)
		testenv.RequireCode(t, err, protocol.CodeForbidden)
	}
}

func TestBadRequestsGetSpecificErrors(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	for _, test := range []struct{ method, path, expected string }{
		{http.MethodGet, "/v1/matches?limit=0", `limit "0"`},
		{http.MethodGet, "/v1/matches?limit=1001", "between 1 and 1000"},
		{http.MethodGet, "/v1/matches?state=paused", `state "paused"`},
		{http.MethodPost, "/v1/matches/a%2Fb/publish", `match ID "a/b"`},
		{http.MethodPost, "/v1/matches/a/watch", "unknown_match"},
		{http.MethodDelete, "/v1/matches/a", "unknown_match"},
		{http.MethodGet, "/v1/matches/a/watch", "no endpoint GET"},
		{http.MethodPost, "/v1/nodes/relay-9/drain", `no node with ID "relay-9"`},
	} {
		testenv.RequireErrorContains(t, f.callAPI(0, test.method, test.path, nil), test.expected)
	}
	for expected, config := range map[string]Config{
		"--relay-fanout -1": {RelayFanout: -1}, "--abandon-timeout 1s": {AbandonTimeout: time.Second}, "--expected-nodes -1": {ExpectedNodes: -1},
	} {
		testenv.RequireErrorContains(t, config.applyDefaults(), expected)
	}
}

func TestDrainedRelayLeavesTickets(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{})
	f.startMatch(0, "a")
	getRelays := func() []protocol.Endpoint {
		return testenv.Must(fetchReply[protocol.Ticket](f, 0, http.MethodPost, "/v1/matches/a/watch"))(t).Relays
	}
	requireEqual(t, "candidate count", len(getRelays()), 2)
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/nodes/relay-0/drain", nil))
	select {
	case <-f.agents["relay-0"].DrainRequested():
	case <-time.After(testTimeout):
		t.Fatal("relay-0 was not told to drain")
	}
	expected := []protocol.Endpoint{{Node: "relay-1", URL: "ws://" + f.layout.FindNode("relay-1").Public.String() + protocol.SubscribePath}}
	f.waitForCondition("tickets name only relay-1", func() bool { return slices.Equal(getRelays(), expected) })
}
