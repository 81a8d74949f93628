package coordinator

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// newRecordedClient returns a client, and a function that delivers a copy of each of its requests again.
func (f *fixture) newRecordedClient(scope auth.Scope) (recorded *client.Client, deliverCopies func()) {
	proxy := httputil.NewSingleHostReverseProxy(testenv.Must(url.Parse(f.coordinators[0].PublicURL))(f.t))
	proxy.Transport = f.httpClient.Transport
	var mutex sync.Mutex
	var copies []*http.Request
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		copyRequest := func() *http.Request {
			copied := httptest.NewRequest(request.Method, f.coordinators[0].PublicURL+request.RequestURI, bytes.NewReader(body))
			copied.Header = request.Header.Clone()
			return copied
		}
		mutex.Lock()
		copies = append(copies, copyRequest())
		mutex.Unlock()
		proxy.ServeHTTP(w, copyRequest())
	}))
	f.t.Cleanup(server.Close)
	token := client.StaticToken(testenv.Must(f.layout.MintToken(scope, auth.AnyMatch))(f.t))
	recorded = testenv.Must(client.New(client.Options{Coordinators: []string{server.URL}, Token: token}))(f.t)
	f.t.Cleanup(recorded.Close)
	return recorded, func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, request := range copies {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
		}
		copies = nil
	}
}

func TestLateCopyOfARequestChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	f.serveGrowingReplicas()
	delayed, deliverCopies := f.newRecordedClient(auth.ScopeAdmin)
	direct, _ := f.newRecordedClient(auth.ScopeAdmin)
	ctx := t.Context()

	testenv.RequireNoError(t, delayed.ScheduleMatch(ctx, "final", protocol.Schedule{Title: "old"}))
	testenv.RequireNoError(t, direct.ScheduleMatch(ctx, "final", protocol.Schedule{Title: "new"}))
	if deliverCopies(); f.getRecord(0, "final").Title != "new" {
		t.Error("a late schedule replaced a newer one")
	}

	f.startMatch(0, "final")
	testenv.RequireNoError(t, delayed.SetKept(ctx, "final", false))
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/keep", nil))
	if deliverCopies(); !new(f.getRecord(0, "final")).IsKept() {
		t.Error("a late request undid a newer keep")
	}
}

func TestLateCopyOfARefusedRequestChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, TLS: true}, Config{AbandonTimeout: time.Hour})
	for scope, call := range map[auth.Scope]func(*client.Client, context.Context, string) error{
		auth.ScopePublish: (*client.Client).EndMatch, auth.ScopeAdmin: (*client.Client).DeleteMatch,
	} {
		delayed, deliverCopies := f.newRecordedClient(scope)
		match := f.startMatch(0, string(scope)).Match
		f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, Publishing: true, LastTimestamp: 1})
		testenv.RequireCode(t, call(delayed, t.Context(), match), protocol.CodeEncoderActive)
		f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, LastTimestamp: 1})
		deliverCopies()
		if actual := f.getRecord(0, match); actual.State != protocol.MatchLive || actual.Epoch != 1 {
			t.Errorf("a late copy of a refused request left the record %+v", actual)
		}
		testenv.RequireNoError(t, call(delayed, t.Context(), match))
	}
}

func TestLateCopyOfARefusedPublishRequestReplacesNoEncoder(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleSpec, Config{AbandonTimeout: time.Hour})
	delayed, deliverCopies := f.newRecordedClient(auth.ScopePublish)
	f.startMatch(0, "final")
	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, Publishing: true, LastTimestamp: 1})
	testenv.RequireCode(t, delayed.Post(t.Context(), retriedPath, "final", nil, nil), protocol.CodeEncoderActive)
	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, LastTimestamp: 1})
	deliverCopies()
	requireEqual(t, "epoch", f.getRecord(0, "final").Epoch, 1)
	testenv.RequireNoError(t, delayed.Post(t.Context(), retriedPath, "final", nil, nil))
}

func TestPublishTokenEndsNoMatchOfWhichNoNodeAnswers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3, TLS: true}, Config{})
	f.startMatch(0, "final")
	f.stopAndWaitUntilDead("origin-0")
	token := testenv.Must(f.layout.MintToken(auth.ScopePublish, "final"))(t)
	f.waitForCondition("the grant no longer excludes others", func() bool {
		return !isEncoderActive(f.callWithToken(0, token, http.MethodPost, "/v1/matches/final/end", nil))
	})
	f.withState(func() { requireEqual(t, "fenced epoch", f.fencedEpoch, 0) })
}

func TestRefusalsOfOtherRequestsLeaveARevisionCurrent(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1}, Config{AbandonTimeout: time.Hour})
	poller, _ := f.newRecordedClient(auth.ScopeAdmin)
	f.startMatch(0, "final")
	f.setEncoderStatus("origin-0", protocol.EncoderStatus{Epoch: 1, Publishing: true, LastTimestamp: 1})
	const endPath = "/v1/matches/final/end?if_revision="
	revision := protocol.AsError(f.callAPI(0, http.MethodPost, endPath+protocol.UnknownRevision, nil)).Revision
	testenv.RequireCode(t, f.callAPI(0, http.MethodPost, retriedPath, nil), protocol.CodeEncoderActive)
	testenv.RequireCode(t, poller.DeleteMatch(t.Context(), "final"), protocol.CodeEncoderActive)
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, endPath+revision, nil))
}

func TestLateCopyOfANodeRequestChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 1, Archives: 4}, Config{})
	delayed, deliverCopies := f.newRecordedClient(auth.ScopeAdmin)
	sendRequest := func(method, path string) error { return delayed.Call(t.Context(), method, path, auth.AnyMatch, nil) }

	const decommissionPath = "/v1/nodes/archive-0/decommission"
	testenv.WaitUntil(t, testTimeout, func() error { return sendRequest(http.MethodPost, decommissionPath) })
	testenv.RequireCode(t, sendRequest(http.MethodPost, "/v1/nodes/archive-1/decommission"), protocol.CodeBadRequest)
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodDelete, decommissionPath))
	deliverCopies()
	for id, stored := range f.lastStore.ListNodes() {
		if stored.Decommissioning {
			t.Errorf("a late copy decommissions %s", id)
		}
	}

	testenv.RequireCode(t, sendRequest(http.MethodDelete, "/v1/nodes/origin-1"), protocol.CodeBadRequest)
	f.stopAndWaitUntilDead("origin-1")
	if deliverCopies(); f.lastStore.ListNodes()["origin-1"].Removed {
		t.Error("a late copy of a refused request removed origin-1")
	}
	testenv.RequireNoError(t, sendRequest(http.MethodDelete, "/v1/nodes/origin-1"))

	testenv.RequireNoError(t, sendRequest(http.MethodPost, "/v1/nodes/relay-0/drain"))
	<-f.agents["relay-0"].DrainRequested()
	drainedProcess := f.findNodeStatus("relay-0").Process
	f.stopNodes("relay-0")
	f.startNodes("relay-0")
	f.waitForCondition("relay-0 has restarted", func() bool { return f.findNodeStatus("relay-0").Process != drainedProcess })
	deliverCopies()
	uptime := f.findNodeStatus("relay-0").Load.UptimeMillis
	f.waitForCondition("relay-0 has sent further heartbeats", func() bool { return f.findNodeStatus("relay-0").Load.UptimeMillis > uptime+500 })
	requireEqual(t, "draining after a late copy", f.findNodeStatus("relay-0").Draining, false)
}

func TestDestructiveRequestWithoutARevisionIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 2, Relays: 1, Archives: 3}, Config{AbandonTimeout: time.Hour})
	f.serveGrowingReplicas()
	f.startMatch(0, "final")
	testenv.RequireNoError(t, f.callAPI(0, http.MethodPost, "/v1/matches/final/keep", nil))
	testenv.RequireNoError(t, f.agents["origin-0"].EndMatch(t.Context(), f.getRecord(0, "final").Key(), lastFrame))
	f.stopAndWaitUntilDead("origin-1")
	for _, test := range []struct {
		path      string
		isApplied func() bool
	}{
		{"/v1/matches/final/keep", func() bool { return !new(f.getRecord(0, "final")).IsKept() }},
		{"/v1/matches/final", func() bool { return f.getRecord(0, "final").State == protocol.MatchDeleted }},
		{"/v1/nodes/origin-1", func() bool { return f.lastStore.ListNodes()["origin-1"].Removed }},
	} {
		refusal := f.sendRequest(0, f.adminToken, http.MethodDelete, test.path, nil)
		testenv.RequireCode(t, refusal, protocol.CodeStaleRevision)
		testenv.RequireErrorContains(t, refusal, "if_revision="+protocol.AsError(refusal).Revision)
		requireEqual(t, test.path+" applied without a revision", test.isApplied(), false)
		testenv.RequireNoError(t, f.callAPI(0, http.MethodDelete, test.path, nil))
		requireEqual(t, test.path+" applied with the revision", test.isApplied(), true)
	}
}
