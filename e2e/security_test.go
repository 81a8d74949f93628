package e2e

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// secureFixture is a cluster with credentials, the live match "final", and a viewer
// that no refused request may disturb.
type secureFixture struct {
	*testcluster.Cluster
	viewer           *testcluster.Viewer
	ticket           protocol.Ticket
	foreignDirectory string // credentials of another cluster
}

func startSecureFixture(t *testing.T, spec localcluster.Spec) *secureFixture {
	spec.TLS = true
	f := &secureFixture{Cluster: testcluster.Start(t, spec), foreignDirectory: t.TempDir()}
	testenv.RequireNoError(t, auth.CreateCredentials(f.foreignDirectory, nil))
	f.StartMatch(t, "final")
	f.viewer = testcluster.StartViewer(t, f.Client, "final")
	f.ticket = testenv.Must(f.Client.GetTicket(t.Context(), "final"))(t)
	return f
}

// openSocket sends messages on a new WebSocket connection.
func (f *secureFixture) openSocket(t *testing.T, url string, messages ...protocol.Message) *wsconn.Conn {
	t.Helper()
	conn := testenv.Must(wsconn.Dial(testcluster.NewContext(t), url, f.ClientTLS))(t)
	t.Cleanup(conn.Close)
	testenv.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
	for _, message := range messages {
		conn.Send(message)
	}
	return conn
}

func (f *secureFixture) newSubscribe(t *testing.T) *protocol.Subscribe {
	return &protocol.Subscribe{Match: "final", Route: f.ticket.Route, Token: testenv.Must(f.MintToken(auth.ScopeWatch, "final"))(t)}
}

// newPublish creates match, and returns its first origin's URL and a valid first message.
func (f *secureFixture) newPublish(t *testing.T, match string) (string, protocol.Publish) {
	var grant protocol.Grant
	testenv.RequireNoError(t, f.Client.Call(t.Context(), http.MethodPost, "/v1/matches/"+match+"/publish", match, &grant))
	return grant.Origins[0].URL, protocol.Publish{
		Match: match, Grant: grant.Signed, Token: testenv.Must(f.MintToken(auth.ScopePublish, match))(t),
		Config: protocol.StreamConfig{Epoch: grant.Epoch, Codec: "vp8", Width: 64, Height: 64},
	}
}

// readHandshakeResult returns nil for Accept, or else the server's Error.
func readHandshakeResult(conn *wsconn.Conn) error {
	message, err := conn.Receive()
	switch message := message.(type) {
	case *protocol.Error:
		return message
	case *protocol.Accept, nil:
		return err
	}
	return fmt.Errorf("first message is %T", message)
}

// readUntilError returns the server's Error, or else the connection's.
func readUntilError(conn *wsconn.Conn) error {
	for {
		message, err := conn.Receive()
		if refusal, ok := message.(*protocol.Error); ok {
			return refusal
		} else if err != nil {
			return err
		}
	}
}

// checkTokenMatrix presents every kind of invalid token, then a valid one per permitted scope.
func (f *secureFixture) checkTokenMatrix(t *testing.T, match string, permitted []auth.Scope, success protocol.ErrorCode, present func(token string) error) {
	foreignMinter := testenv.Must(auth.LoadMinter(f.foreignDirectory))(t)
	for _, token := range []string{
		"", "malformed",
		testenv.Must(f.Minter.Mint(permitted[0], match, -time.Minute))(t),
		testenv.Must(foreignMinter.Mint(permitted[0], match, time.Hour))(t),
	} {
		testenv.RequireCode(t, present(token), protocol.CodeUnauthorized)
	}
	testenv.RequireCode(t, present(testenv.Must(f.MintToken(permitted[0], "other"))(t)), protocol.CodeForbidden)
	for _, scope := range []auth.Scope{auth.ScopeWatch, auth.ScopeReplay, auth.ScopePublish, auth.ScopeMetrics} {
		if !slices.Contains(permitted, scope) {
			testenv.RequireCode(t, present(testenv.Must(f.MintToken(scope, auth.AnyMatch))(t)), protocol.CodeForbidden)
		}
	}
	for _, scope := range permitted {
		testenv.RequireCode(t, present(testenv.Must(f.MintToken(scope, match))(t)), success)
	}
}

// sendFromGameOrigin calls the HTTP API as a page on the game's own origin does.
func (f *secureFixture) sendFromGameOrigin(t *testing.T, method, path, token string) error {
	request := testenv.Must(http.NewRequestWithContext(testcluster.NewContext(t), method, f.CoordinatorURLs()[0]+path, nil))(t)
	request.Header.Set("Origin", "https://game.example")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response := testenv.Must(httpapi.NewClient(f.ClientTLS).Do(request))(t)
	defer response.Body.Close()
	if response.Header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("%s %s: response has no CORS header", method, path)
	}
	return httpapi.ReadError(response)
}

func TestCredentialsAreEnforced(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	f := startSecureFixture(t, localcluster.Spec{Coordinators: 3, Archives: 3, ConfigureNode: func(node *localcluster.NodeSpec) {
		node.Arguments = []string{"--log-level=debug"}
	}})
	t.Run("HTTP API", f.testHTTPEndpoints)
	t.Run("relay", f.testRelayEndpoint)
	t.Run("origin", f.testOriginEndpoint)
	t.Run("internal listeners", f.testInternalListeners)
	f.viewer.RequireEveryFrame(t, 30)
	_, err := testcluster.RunBinary(t, nil, "status", "--coordinator="+f.CoordinatorURLs()[0])
	testenv.RequireErrorContains(t, err, "unknown authority; set --ca")

	const jwtPrefix = "eyJhbGci" // {"alg" in base64, the start of every token, route and grant
	for name, content := range f.ReadLogs(t) {
		if strings.Contains(content, jwtPrefix) {
			t.Errorf("%s contains a token", name)
		}
	}
}

func (f *secureFixture) testHTTPEndpoints(t *testing.T) {
	testenv.Must(f.RunCommand(t, "publish", "--match=obsolete", "--duration=100ms"))(t)
	watch, replay, publish, admin := auth.ScopeWatch, auth.ScopeReplay, auth.ScopePublish, auth.ScopeAdmin
	for _, endpoint := range []struct {
		method, path, match string
		permitted           []auth.Scope
		success             protocol.ErrorCode
	}{
		{"GET", "/v1/matches", "*", []auth.Scope{watch, replay}, ""},
		{"GET", "/v1/matches/final", "final", []auth.Scope{watch, replay, publish}, ""},
		{"POST", "/v1/matches/final/watch", "final", []auth.Scope{watch}, ""},
		{"POST", "/v1/matches/final/publish", "final", []auth.Scope{publish}, protocol.CodeEncoderActive},
		{"GET", "/v1/matches/final/replay", "final", []auth.Scope{replay}, ""},
		{"GET", "/v1/matches/final/recording", "final", []auth.Scope{replay}, ""},
		{"GET", "/v1/matches/final/assignment", "final", []auth.Scope{admin}, ""},
		{"DELETE", "/v1/matches/obsolete", "obsolete", []auth.Scope{admin}, protocol.CodeStaleRevision},
		{"GET", "/v1/status", "*", []auth.Scope{admin}, ""},
		{"GET", "/v1/revocations", "*", []auth.Scope{admin}, ""},
		{"POST", "/v1/revocations", "*", []auth.Scope{admin}, protocol.CodeBadRequest},
		{"DELETE", "/v1/revocations?subject=42", "*", []auth.Scope{admin}, ""},
		{"GET", "/v1/backup", "*", []auth.Scope{admin}, ""},
		{"POST", "/v1/restore", "*", []auth.Scope{admin}, protocol.CodeBadRequest},
		{"POST", "/v1/nodes/unknown/drain", "*", []auth.Scope{admin}, protocol.CodeBadRequest},
		{"POST", "/v1/nodes/unknown/decommission", "*", []auth.Scope{admin}, protocol.CodeBadRequest},
		{"DELETE", "/v1/nodes/unknown/decommission", "*", []auth.Scope{admin}, protocol.CodeBadRequest},
		{"GET", "/v1/matches/final/origins", "final", []auth.Scope{publish}, ""},
		{"GET", "/v1/matches/final/publishable", "final", []auth.Scope{publish}, protocol.CodeEncoderActive},
		{"POST", "/v1/matches/later/schedule", "later", []auth.Scope{publish}, ""},
		{"DELETE", "/v1/nodes/relay-0", "*", []auth.Scope{admin}, protocol.CodeStaleRevision},
	} {
		t.Run(endpoint.method+" "+endpoint.path, func(t *testing.T) {
			testenv.RequireNoError(t, f.sendFromGameOrigin(t, http.MethodOptions, endpoint.path, ""))
			f.checkTokenMatrix(t, endpoint.match, endpoint.permitted, endpoint.success, func(token string) error {
				return f.sendFromGameOrigin(t, endpoint.method, endpoint.path, token)
			})
		})
	}
	testenv.RequireNoError(t, f.Client.DeleteMatch(t.Context(), "obsolete"))
}

func (f *secureFixture) testRelayEndpoint(t *testing.T) {
	url := f.ticket.Relays[0].URL
	f.checkTokenMatrix(t, "final", []auth.Scope{auth.ScopeWatch}, "", func(token string) error {
		return readHandshakeResult(f.openSocket(t, url, &protocol.Subscribe{Match: "final", Route: f.ticket.Route, Token: token}))
	})
	t.Run("route of another match", func(t *testing.T) {
		subscribe := &protocol.Subscribe{Match: "other", Route: f.ticket.Route, Token: testenv.Must(f.MintToken(auth.ScopeWatch, "other"))(t)}
		testenv.RequireCode(t, readHandshakeResult(f.openSocket(t, url, subscribe)), protocol.CodeForbidden)
	})
	sendAsViewer := func(message protocol.Message) error {
		conn := f.openSocket(t, url, f.newSubscribe(t))
		testenv.RequireNoError(t, readHandshakeResult(conn))
		conn.Send(message)
		return readUntilError(conn)
	}
	forgedReport := &protocol.Report{Audience: []protocol.Audience{{Relay: "relay-9", ViewerCount: 1000, StrugglingCount: 1000}}}
	testenv.RequireCode(t, sendAsViewer(forgedReport), protocol.CodeForbidden)
	testenv.RequireCode(t, sendAsViewer(&protocol.End{}), protocol.CodeBadRequest)
	testenv.RequireCode(t, sendAsViewer(newKeyframeChunk(1)), protocol.CodeBadRequest)
}

// newKeyframeChunk returns the first byte of a keyframe of frameSize bytes.
func newKeyframeChunk(frameSize uint32) *protocol.Chunk {
	chunk := &protocol.Chunk{FrameSize: frameSize, Data: []byte{0}}
	chunk.Epoch, chunk.Sequence = 1, 1
	return chunk
}

func (f *secureFixture) testOriginEndpoint(t *testing.T) {
	url, valid := f.newPublish(t, "semifinal")
	f.checkTokenMatrix(t, valid.Match, []auth.Scope{auth.ScopePublish}, "", func(token string) error {
		publish := valid
		publish.Token = token
		return readHandshakeResult(f.openSocket(t, url, &publish))
	})
	_, other := f.newPublish(t, "quarterfinal")
	route := testenv.Must(f.Client.GetTicket(t.Context(), valid.Match))(t).Route
	for grant, expected := range map[string]protocol.ErrorCode{
		"": protocol.CodeUnauthorized, route: protocol.CodeForbidden, other.Grant: protocol.CodeForbidden,
	} {
		publish := valid
		publish.Grant = grant
		testenv.RequireCode(t, readHandshakeResult(f.openSocket(t, url, &publish)), expected)
	}
}

// testInternalListeners covers etcd too, which shares the coordinators' internal listener.
func (f *secureFixture) testInternalListeners(t *testing.T) {
	roles := []cluster.Role{cluster.RoleCoordinator, cluster.RoleOrigin, cluster.RoleRelay, cluster.RoleArchive}
	nodeTLS := testenv.Must(auth.LoadRole(f.Spec.CredentialsDirectory, cluster.RoleRelay))(t).InternalClientTLS(roles...)
	foreignTLS := testenv.Must(auth.LoadRole(f.foreignDirectory, cluster.RoleRelay))(t).InternalClientTLS(roles...)
	foreignTLS.RootCAs = nodeTLS.RootCAs
	// getStatusCode returns 0 if there is no HTTP response.
	getStatusCode := func(config *tls.Config, url string) int {
		response, err := httpapi.NewClient(config).Get(url)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	for _, node := range f.Nodes {
		if getStatusCode(nodeTLS, node.InternalURL) == 0 {
			t.Errorf("%s did not answer a node of its cluster", node.ID)
		}
		if getStatusCode(f.ClientTLS, node.InternalURL) != 0 || getStatusCode(foreignTLS, node.InternalURL) != 0 {
			t.Errorf("%s answered a client without a certificate of its cluster", node.ID)
		}
	}
	coordinatorTLS := testenv.Must(auth.LoadRole(f.Spec.CredentialsDirectory, cluster.RoleCoordinator))(t).InternalClientTLS(cluster.RoleCoordinator)
	raftURL := f.FindNode("coordinator-0").InternalURL + "/raft/probing"
	if asCoordinator, asRelay := getStatusCode(coordinatorTLS, raftURL), getStatusCode(nodeTLS, raftURL); asCoordinator != http.StatusOK || asRelay != http.StatusForbidden {
		t.Errorf("etcd answered a coordinator with %d and a relay with %d, expected 200 and 403", asCoordinator, asRelay)
	}
}
