package node

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestOnlyDeprioritizedRequestsAreRefused(t *testing.T) {
	turnBegan, release := make(chan struct{}, runtime.GOMAXPROCS(0)), make(chan struct{})
	s := testenv.Must(newCoordinator(t, func(*Config) {}))(t).NewPublicServer(admission.RunningWork{
		MaxDelay: time.Second,
		GetDelay: func() time.Duration {
			turnBegan <- struct{}{}
			<-release
			return 0
		},
	})
	mux, handler := http.NewServeMux(), NewProbeHandler(func() error { return nil })
	mux.Handle("/grant", handler)
	mux.Handle("/join", s.Deprioritize(handler))
	go func() { _ = s.Serve(t.Context(), mux) }()
	callPath := func(path string) error {
		return httpapi.CallJSON(t.Context(), httpapi.NewClient(nil), http.MethodGet, s.runtime.Self.PublicURL+path, nil, nil)
	}
	for range cap(turnBegan) {
		go s.requests.Acquire()
		<-turnBegan
	}
	testenv.RequireNoError(t, callPath("/grant"))
	refusal := testenv.Must(httpapi.NewClient(nil).Get(s.runtime.Self.PublicURL + "/join"))(t)
	defer refusal.Body.Close()
	testenv.RequireCode(t, httpapi.ReadError(refusal), protocol.CodeOverloaded)
	if refusal.Close {
		t.Error("the refusal closes the connection, so its retry needs a handshake")
	}
	tlsServer := httptest.NewUnstartedServer(nil)
	tlsServer.Config = s.runtime.newClientFacingServer(s.runtime.Security, mux, maxPublicConnections)
	tlsServer.StartTLS()
	defer tlsServer.Close()
	callWithTLS := func() error {
		return httpapi.CallJSON(t.Context(), tlsServer.Client(), http.MethodGet, tlsServer.URL+"/join", nil, nil)
	}
	testenv.RequireNoError(t, callWithTLS()) // a refusal would waste the handshake
	testenv.RequireCode(t, callWithTLS(), protocol.CodeOverloaded)
	close(release)
	testenv.RequireNoError(t, callPath("/join"))
}
