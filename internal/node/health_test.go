package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const healthyAnswer, unhealthyAnswer = "200 OK: ok\n", "503 Service Unavailable: unavailable\n"

// healthFixture is a relay with credentials of which only the health listener runs.
type healthFixture struct {
	*Runtime
	t *testing.T
}

func startHealthFixture(t *testing.T) healthFixture {
	const freePort = "127.0.0.1:0"
	rt := testenv.Must(New(cluster.RoleRelay, Config{
		ID: "r0", Credentials: filepath.Join(createCredentials(t), "../relay"), Coordinators: []string{"https://127.0.0.1:1"},
		PublicListen: freePort, InternalListen: freePort, AdminListen: freePort, HealthListen: freePort,
	}, slog.New(slog.DiscardHandler)))(t)
	var server sync.WaitGroup
	server.Go(func() { _ = rt.serveHealthHTTP(t.Context()) })
	t.Cleanup(func() {
		server.Wait()
		rt.Close()
	})
	rt.finishLoadSample()
	return healthFixture{rt, t}
}

func (f healthFixture) fetchAnswer(path string) string {
	response := testenv.Must(http.Get("http://" + f.healthListener.Addr().String() + path))(f.t)
	defer response.Body.Close()
	return response.Status + ": " + string(testenv.Must(io.ReadAll(response.Body))(f.t))
}

func (f healthFixture) requireAnswers(state, expectedHealth, expectedReadiness string) {
	f.t.Helper()
	testenv.RequireEqual(f.t, "/healthz "+state, f.fetchAnswer("/healthz"), expectedHealth)
	testenv.RequireEqual(f.t, "/readyz "+state, f.fetchAnswer("/readyz"), expectedReadiness)
}

func TestHealthListenerFollowsTheNodeStateWithoutTLSOrReasons(t *testing.T) {
	f := startHealthFixture(t)
	f.requireAnswers("at the start", healthyAnswer, unhealthyAnswer)
	f.SetReadiness(func() error { return nil })
	f.requireAnswers("when ready", healthyAnswer, healthyAnswer)

	f.SetPublicReadiness(func() error { return errors.New("isolated") })
	f.requireAnswers("when isolated", healthyAnswer, unhealthyAnswer)
	f.SetPublicReadiness(func() error { return nil })

	f.loadSampleTime.Store(int64(clock.Now() - maxLoadSampleAge))
	f.requireAnswers("without load samples", unhealthyAnswer, unhealthyAnswer)
	f.finishLoadSample()
	f.requireAnswers("after a load sample", healthyAnswer, healthyAnswer)

	result := make(chan error, 1)
	testenv.RequireNoError(t, f.drainRole(func() {
		f.requireAnswers("during a drain", healthyAnswer, unhealthyAnswer)
		result <- nil
	}, result))
}

func TestBlockedLoadSourceStopsTheLoadSamples(t *testing.T) {
	f := startHealthFixture(t)
	f.loadSampleTime.Store(-1)
	entered, released := make(chan struct{}), make(chan struct{})
	f.Membership.SetLoadSource(sync.OnceValue(func() cluster.Load {
		close(entered)
		<-released
		return cluster.Load{}
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var agent sync.WaitGroup
	agent.Go(func() { f.Membership.Run(ctx) })
	<-entered
	blockedTime := f.loadSampleTime.Load()
	close(released)
	cancel()
	agent.Wait()
	if releasedTime := f.loadSampleTime.Load(); blockedTime != -1 || releasedTime == -1 {
		t.Errorf("loadSampleTime is %d while the load source blocks and %d afterwards; expected only the first to be -1", blockedTime, releasedTime)
	}
}

func TestHealthListenerServesNoOtherPath(t *testing.T) {
	f := startHealthFixture(t)
	for _, path := range []string{"/", "/metrics", "/debug/pprof/", "/v1/status", "/readyz/verbose"} {
		testenv.RequireEqual(t, path, f.fetchAnswer(path), "404 Not Found: 404 page not found\n")
	}
}

func TestUnfinishedRequestBodiesDoNotBlockHealthChecks(t *testing.T) {
	f := startHealthFixture(t)
	handled := make(chan struct{}, 1)
	f.SetReadiness(func() error { return nil })
	f.SetPublicReadiness(func() error {
		handled <- struct{}{}
		return nil
	})
	for range maxHealthConnections {
		f.finishLoadSample()
		connection := testenv.Must(net.Dial("tcp", f.healthListener.Addr().String()))(t)
		defer connection.Close()
		testenv.Must(io.WriteString(connection, "GET /readyz HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n"))(t)
		<-handled
	}
	f.finishLoadSample()
	testenv.RequireEqual(t, "/healthz", f.fetchAnswer("/healthz"), healthyAnswer)
}

func TestHealthListenerIgnoresALackOfSpace(t *testing.T) {
	f, errFull := startHealthFixture(t), errors.New("full")
	f.SetSpaceError(errFull)
	f.SetReadiness(func() error { return fmt.Errorf("%w: delete matches", errFull) })
	f.requireAnswers("without space", healthyAnswer, healthyAnswer)
	f.SetReadiness(func() error { return errors.New("starting") })
	f.requireAnswers("at the start", healthyAnswer, unhealthyAnswer)
}
