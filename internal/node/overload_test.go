package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// shedderFixture serves /join with a low priority, and /grant.
type shedderFixture struct {
	*LoadShedder
	t *testing.T
}

func startShedder(t *testing.T) shedderFixture {
	credentials := createCredentials(t)
	s := testenv.Must(newCoordinator(t, func(c *Config) { c.Credentials = credentials }))(t).NewLoadShedder()
	mux, handler := http.NewServeMux(), NewProbeHandler(func() error { return nil })
	mux.Handle("/grant", handler)
	mux.Handle("/join", s.Deprioritize(handler))
	go func() { _ = s.ServePublicHTTP(t.Context(), mux) }()
	return shedderFixture{s, t}
}

// callPath sends a request on a new connection that offers protocols.
func (f shedderFixture) callPath(path string, protocols ...string) error {
	client := httpapi.NewClient(&tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
	defer client.CloseIdleConnections()
	return httpapi.CallJSON(f.t.Context(), client, http.MethodGet, f.runtime.Self.PublicURL+path, nil, nil)
}

func (f shedderFixture) requireReset(err error) {
	f.t.Helper()
	if !errors.Is(err, syscall.ECONNRESET) {
		f.t.Fatalf("error = %v, expected a connection reset", err)
	}
}

func holdTokens(queue *cpuQueue) (releaseTokens func()) {
	for range cap(queue.tokens) {
		queue.tokens <- struct{}{}
	}
	return func() {
		for range cap(queue.tokens) {
			<-queue.tokens
		}
	}
}

func TestFullHandshakeQueueResetsOnlyItsOwnClients(t *testing.T) {
	f := startShedder(t)
	f.handshakes.length.Add(f.maxHandshakeCount)
	for range 50 { // the ClientHello may arrive before or after the accept
		f.requireReset(f.callPath("/join"))
		testenv.RequireNoError(t, f.callPath("/grant", "http/1.1", protocol.PriorityALPN))
	}
	f.priorityHandshakes.length.Add(f.maxHandshakeCount)
	f.requireReset(f.callPath("/grant", protocol.PriorityALPN))
	f.handshakes.length.Add(-1)
	testenv.RequireNoError(t, f.callPath("/join"))
}

func TestHandshakeIsResetAfterMaxQueueDelay(t *testing.T) {
	f := startShedder(t)
	releaseTokens := holdTokens(&f.handshakes)
	f.requireReset(f.callPath("/join"))
	releaseTokens()
	if testenv.RequireNoError(t, f.callPath("/join")); f.handshakes.length.Load() != 0 {
		t.Errorf("queue length = %d, expected 0", f.handshakes.length.Load())
	}
}

func TestOnlyDeprioritizedRequestsAreRefused(t *testing.T) {
	f := startShedder(t)
	releaseTokens := holdTokens(&f.requests)
	result := make(chan error, 1)
	go func() { result <- f.callPath("/join") }()
	testenv.WaitUntil(t, requestTimeout, func() error {
		if length := f.requests.length.Load(); length != 1 && len(result) == 0 {
			return fmt.Errorf("queue length = %d, expected 1", length)
		}
		return nil
	})
	testenv.RequireNoError(t, f.callPath("/grant"))
	testenv.RequireCode(t, <-result, protocol.CodeOverloaded)
	releaseTokens()
	testenv.RequireNoError(t, f.callPath("/join"))
}
