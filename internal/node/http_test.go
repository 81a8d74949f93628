package node

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/wsconn"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func describeVideoRequest(referrer string) http.Header {
	return http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"video"}, "Referer": {referrer}}
}

func TestPublicRequestChecks(t *testing.T) {
	rt := testenv.Must(newCoordinator(t, func(*Config) {}))(t)
	go func() {
		_ = rt.NewPublicServer(admission.RunningWork{}).Serve(t.Context(), NewProbeHandler(func() error { return nil }))
	}()
	for _, test := range []struct {
		name, method, host string
		header             http.Header
		expectedStatus     int
	}{
		{"program", "GET", "", http.Header{}, 200},
		{"local page", "GET", "", http.Header{"Origin": {"http://localhost:5173"}, "Sec-Fetch-Site": {"cross-site"}}, 200},
		{"local preflight", "OPTIONS", "", http.Header{"Origin": {"http://localhost:5173"}}, 204},
		{"link on another site", "GET", "", http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"document"}}, 200},
		{"iframe on another site", "GET", "", http.Header{"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Dest": {"iframe"}}, 403},
		{"redirected local video", "GET", "", describeVideoRequest("http://localhost:5173/"), 200},
		{"video on another site", "GET", "", describeVideoRequest("https://other.example/"), 403},
		{"video without a referrer", "GET", "", describeVideoRequest(""), 403},
		{"form on another site", "POST", "", http.Header{"Origin": {"https://other.example"}}, 403},
		{"preflight of another site", "OPTIONS", "", http.Header{"Origin": {"https://other.example"}}, 403},
		{"DNS rebinding", "GET", "other.example", http.Header{}, 403},
		{"oversized header", "GET", "", http.Header{"Cookie": {strings.Repeat("a", 2*maxHeaderSize)}}, 431},
	} {
		request := testenv.Must(http.NewRequest(test.method, rt.Self.PublicURL, nil))(t)
		request.Header, request.Host = test.header, test.host
		response := testenv.Must(httpapi.NewClient(nil).Do(request))(t)
		response.Body.Close()
		allowsOrigin := response.Header.Get("Access-Control-Allow-Origin") != ""
		if response.StatusCode != test.expectedStatus || allowsOrigin != (test.expectedStatus < 300) {
			t.Errorf("%s: status = %d, CORS = %v; expected status %d", test.name, response.StatusCode, allowsOrigin, test.expectedStatus)
		}
	}
}

// After a redirect from one foreign origin to another, a browser sends "Origin: null" and the page's Referer.
func TestNullOriginMayOnlyReadRecordingsForALoopbackPage(t *testing.T) {
	const recording, page = protocol.RecordingPath + "token/recording.mp4", "http://localhost:5173/"
	handler := checkRequestSource(auth.NewInsecure(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, test := range []struct {
		method, path, origin, referrer string
		expectedStatus                 int
	}{
		{"GET", recording, "null", page, 200},
		{"HEAD", recording, "null", page, 200},
		{"OPTIONS", recording, "null", page, 200},
		{"GET", recording, "null", "", 403},
		{"GET", recording, "null", "https://other.example/", 403},
		{"GET", recording, "null", "http://localhost.other.example/", 403},
		{"GET", recording, "https://other.example", page, 403},
		{"POST", recording, "null", page, 403},
		{"GET", "/v1/matches", "null", page, 403},
	} {
		request, response := httptest.NewRequest(test.method, "http://127.0.0.1"+test.path, nil), httptest.NewRecorder()
		request.Header = http.Header{"Origin": {test.origin}, "Referer": {test.referrer}, "Sec-Fetch-Site": {"cross-site"}}
		if handler.ServeHTTP(response, request); response.Code != test.expectedStatus {
			t.Errorf("%+v: status = %d", test, response.Code)
		}
	}
}

func TestPublicHandlerCanUpgradeToWebSocket(t *testing.T) {
	rt := testenv.Must(newCoordinator(t, func(*Config) {}))(t)
	go func() {
		_ = rt.NewPublicServer(admission.RunningWork{}).Serve(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if conn, err := wsconn.Upgrade(w, request); err == nil {
				conn.SendBytes([]byte("upgraded"))
				conn.Close()
			}
		}))
	}()
	conn := testenv.Must(wsconn.Dial(t.Context(), "ws://"+rt.PublicListener.Addr().String(), nil))(t)
	defer conn.Close()
	if message := testenv.Must(conn.ReadMessage())(t); string(message) != "upgraded" {
		t.Errorf("message = %q, expected upgraded", message)
	}
}

func TestExposedAdminEndpointsRequireTokens(t *testing.T) {
	credentials := createCredentials(t)
	rt := testenv.Must(newCoordinator(t, func(c *Config) { c.Credentials = credentials }))(t)
	minter := testenv.Must(auth.LoadMinter(filepath.Dir(credentials)))(t)
	for _, test := range []struct {
		path           string
		scope          auth.Scope
		ttl            time.Duration
		expectedStatus int
	}{
		{"/healthz", "", 0, 200},
		{"/metrics", "", 0, 401},
		{"/metrics", auth.ScopeMetrics, -time.Hour, 401},
		{"/metrics", auth.ScopeWatch, time.Hour, 403},
		{"/metrics", auth.ScopeMetrics, time.Hour, 200},
		{"/debug/pprof/profile", "", 0, 401},
		{"/debug/pprof/trace", auth.ScopeAdmin, -time.Hour, 401},
		{"/debug/pprof/heap", auth.ScopeMetrics, time.Hour, 403},
		{"/debug/pprof/heap", auth.ScopeAdmin, time.Hour, 200},
	} {
		request, response := httptest.NewRequest(http.MethodGet, test.path, nil), httptest.NewRecorder()
		if test.scope != "" {
			request.Header.Set("Authorization", "Bearer "+testenv.Must(minter.Mint(test.scope, auth.AnyMatch, test.ttl))(t))
		}
		rt.newAdminHandler(rt.Security).ServeHTTP(response, request)
		if response.Code != test.expectedStatus {
			t.Errorf("%+v: status = %d", test, response.Code)
		}
	}
}

func TestConnectionLimitEvictsOnlyIdleConnections(t *testing.T) {
	const maxConnections = 4
	rt := testenv.Must(newCoordinator(t, func(*Config) {}))(t)
	started, release := make(chan struct{}), make(chan struct{})
	server := rt.newClientFacingServer(rt.Security, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/slow" {
			close(started)
			<-release
		}
	}), maxConnections)
	go func() { _ = serveHTTP(t.Context(), server, nil, rt.PublicListener) }()
	callPath := func(path string) error {
		return httpapi.CallJSON(t.Context(), httpapi.NewClient(nil), http.MethodGet, rt.Self.PublicURL+path, nil, nil)
	}
	slowResult := make(chan error, 1)
	go func() { slowResult <- callPath("/slow") }()
	<-started

	idle := make([]net.Conn, 3*maxConnections)
	for index := range idle {
		idle[index] = testenv.Must(net.Dial("tcp", rt.PublicListener.Addr().String()))(t)
		defer idle[index].Close()
	}
	testenv.RequireNoError(t, callPath("/"))
	for index, conn := range idle[:len(idle)-maxConnections] {
		testenv.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(requestTimeout/2)))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("idle connection %d: error = %v, expected EOF", index, err)
		}
	}
	close(release)
	testenv.RequireNoError(t, <-slowResult)
}
