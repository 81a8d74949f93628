package gateway

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// forwardedStatus marks the answers of the fake coordinator.
const forwardedStatus = http.StatusAccepted

// forwardedBody has the field that each kind of answer requires.
var forwardedBody = map[string]int{"match": 0, "matches": 0, "nodes": 0, "records": 0, "restored_count": 0}

type fixture struct {
	*Gateway
	hasBacklog        atomic.Bool
	t                 *testing.T
	credentials       string
	coordinator       *http.ServeMux
	tlsConfig         *tls.Config
	internalURL       string
	coordinatorServer *httptest.Server
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	const freePort = "127.0.0.1:0"
	f := &fixture{t: t, credentials: t.TempDir(), coordinator: http.NewServeMux()}
	testenv.RequireNoError(t, auth.CreateCredentials(f.credentials, nil))
	security := testenv.Must(auth.LoadRole(f.credentials, cluster.RoleCoordinator))(t)
	f.tlsConfig = security.PublicServerTLS()
	f.coordinatorServer = f.startServer(f.coordinator)
	f.internalURL = f.coordinatorServer.URL
	runtime := testenv.Must(node.New(cluster.RoleRelay, node.Config{
		ID: "relay", Coordinators: []string{f.internalURL}, Credentials: filepath.Join(f.credentials, "relay"),
		PublicListen: freePort, InternalListen: freePort, AdminListen: freePort,
	}, slog.New(slog.DiscardHandler)))(t)
	t.Cleanup(runtime.Close)
	runtime.SetReadiness(func() error { return nil })
	f.Gateway = New(runtime, func(context.Context) error { return nil }, f.hasBacklog.Load)
	return f
}

func (f *fixture) startServer(handler http.Handler) *httptest.Server {
	server, config := httptest.NewUnstartedServer(handler), f.tlsConfig
	// httptest would give its own certificate to a client that sends no server name.
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return config, nil }}
	server.StartTLS()
	f.t.Cleanup(server.Close)
	return server
}

func (f *fixture) setMembers(members ...cluster.Node) {
	f.coordinator.HandleFunc(membership.HeartbeatPath, func(w http.ResponseWriter, request *http.Request) {
		if err := httpapi.ReadJSON(request, 1<<20, new(membership.Heartbeat)); err != nil {
			httpapi.WriteError(w, err)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, membership.HeartbeatReply{Version: membership.Version{Generation: 1}, Nodes: members})
	})
	go f.runtime.Membership.Run(f.t.Context())
	testenv.WaitUntil(f.t, time.Minute, func() error {
		if count := len(f.runtime.Membership.View().Nodes); count != len(members) {
			return fmt.Errorf("the view has %d nodes, expected %d", count, len(members))
		}
		return nil
	})
}

func (f *fixture) acceptForwardedRequests(record func(*http.Request)) {
	f.coordinator.HandleFunc(snapshot.ForwardPrefix+"/", func(w http.ResponseWriter, request *http.Request) {
		record(request)
		httpapi.WriteJSON(w, forwardedStatus, forwardedBody)
	})
}

func (f *fixture) mintToken(scope auth.Scope) string {
	return testenv.Must(testenv.Must(auth.LoadMinter(f.credentials))(f.t).Mint(scope, auth.AnyMatch, time.Hour))(f.t)
}

func (f *fixture) sendRequest(method, target, token, body string) (status int) {
	request, response := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	f.ServeHTTP(response, request)
	return response.Code
}

func TestCoordinatorsTokenKeysDecide(t *testing.T) {
	f := newFixture(t)
	f.acceptForwardedRequests(func(*http.Request) {})
	ownKey, ownToken := f.runtime.Security.ListTokenKeys()[0], f.mintToken(auth.ScopeWatch)
	for name, test := range map[string]struct {
		keys     []string
		token    string
		expected int
	}{
		"same keys":                     {[]string{ownKey}, ownToken, http.StatusOK},
		"same keys, invalid token":      {[]string{ownKey}, "a.b.c", http.StatusUnauthorized},
		"added key":                     {[]string{ownKey, "new"}, ownToken, http.StatusOK},
		"added key, unverifiable token": {[]string{ownKey, "new"}, "a.b.c", forwardedStatus},
		"removed key":                   {[]string{"new"}, ownToken, forwardedStatus},
	} {
		testenv.RequireNoError(t, f.applyUpdate(&snapshot.Update{IsFull: true, Relays: snapshot.Relays{TokenKeys: test.keys}}, clock.Now()))
		if status := f.sendRequest(http.MethodGet, "/v1/matches", test.token, ""); status != test.expected {
			t.Errorf("%s: status %d, expected %d", name, status, test.expected)
		}
	}
}

// net/http replaces a connection whose writing goroutine is not scheduled for 50 ms.
// That timer never fires in a bubble, whose time is constant while its listeners wait for the network.
func TestForwardedTicketRequestsShareFewConnections(t *testing.T) {
	synctest.Test(t, checkForwardedConnectionCount)
}

func checkForwardedConnectionCount(t *testing.T) {
	f := newFixture(t)
	var mutex sync.Mutex
	addresses := map[string]bool{}
	f.acceptForwardedRequests(func(request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		addresses[request.RemoteAddr] = true
	})
	var group sync.WaitGroup
	for range 200 {
		group.Go(func() { f.sendRequest(http.MethodPost, "/v1/matches/final/watch", "", "") })
	}
	group.Wait()
	if count := len(addresses); count == 0 || count > maxConnectionsPerCoordinator {
		t.Errorf("%d connections, expected 1 to %d", count, maxConnectionsPerCoordinator)
	}
}

func TestLargeBodyNeedsAnAdminToken(t *testing.T) {
	f, body := newFixture(t), strings.Repeat(" ", maxBodySize+1)
	f.acceptForwardedRequests(func(*http.Request) {})
	for scope, expected := range map[auth.Scope]int{
		auth.ScopeWatch: http.StatusBadRequest, auth.ScopeAdmin: forwardedStatus,
	} {
		if status := f.sendRequest(http.MethodPost, "/v1/restore", f.mintToken(scope), body); status != expected {
			t.Errorf("scope %s: status %d, expected %d", scope, status, expected)
		}
	}
}

func TestTicketIsFullOnlyDuringAJoinBacklog(t *testing.T) {
	f := newFixture(t)
	f.setSnapshot(0)
	request := httptest.NewRequest(http.MethodPost, "/v1/matches/final/watch", nil)
	request.Header.Set("Authorization", "Bearer "+f.mintToken(auth.ScopeWatch))
	for _, hasBacklog := range []bool{true, false} {
		f.hasBacklog.Store(hasBacklog)
		response, ticket := httptest.NewRecorder(), protocol.Ticket{}
		f.ServeHTTP(response, request)
		testenv.RequireNoError(t, json.Unmarshal(response.Body.Bytes(), &ticket))
		if ticket.Full != hasBacklog || len(ticket.Relays) != 1 {
			t.Errorf("ticket = %s, expected one relay and full = %v", response.Body, hasBacklog)
		}
	}
}

func TestJoinBacklogDoesNotRefuseAViewerThatStaysOnItsConnection(t *testing.T) {
	f := newFixture(t)
	f.setSnapshot(0)
	f.hasBacklog.Store(true)
	subscribe := &protocol.Subscribe{Match: "final", Token: f.mintToken(auth.ScopeWatch), Ticket: new(protocol.TicketOptions)}
	for _, carriesMatch := range []bool{true, false} {
		ticket := testenv.Must(f.IssueTicket(subscribe, func(auth.VerifiedToken) bool { return carriesMatch }))(t)
		if ticket.Full == carriesMatch {
			t.Errorf("with carriesMatch = %v, ticket = %+v", carriesMatch, ticket)
		}
	}
}

func TestPeerIsAnnouncedWhenTheRelayStopsBeingAlone(t *testing.T) {
	f, announcementCount := newFixture(t), 0
	f.OnPeerAvailable = func() { announcementCount++ }
	for index, step := range []struct {
		usableIDs     string
		expectedCount int
	}{{"relay b", 0}, {"relay b c", 0}, {"relay", 0}, {"relay", 0}, {"relay c", 1}, {"relay b", 1}, {"", 1}, {"relay", 1}, {"relay b", 2},
		{"relay remote", 2}, {"relay b remote", 3}, {"relay", 3}, {"relay remote", 4}} {
		update := &snapshot.Update{IsFull: true}
		for _, id := range []string{"b", "c", "relay", "remote"} {
			site := map[string]string{"remote": "other"}[id]
			update.Members = append(update.Members, snapshot.Member{Node: cluster.Node{ID: id, Site: site}})
			update.Loads = append(update.Loads, snapshot.Load{Unusable: !slices.Contains(strings.Fields(step.usableIDs), id)})
		}
		testenv.RequireNoError(t, f.applyUpdate(update, clock.Now()))
		if announcementCount != step.expectedCount {
			t.Fatalf("%d announcements after update %d, expected %d", announcementCount, index, step.expectedCount)
		}
	}
}
