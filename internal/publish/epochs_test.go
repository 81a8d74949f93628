package publish

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newTestGate(t *testing.T, handlers ...http.HandlerFunc) *epochGate {
	var urls []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	gateClient := testenv.Must(client.New(client.Options{Coordinators: urls}))(t)
	t.Cleanup(gateClient.Close)
	return &epochGate{checkQuorum: func() error { return checkQuorum(t.Context(), gateClient, "final") }}
}

func TestEpochGateHoldsFewKeyframes(t *testing.T) {
	for name, isQuorumAnswered := range map[string]bool{"silent coordinators": false, "slow saving": true} {
		synctest.Test(t, func(t *testing.T) {
			gate := &epochGate{counter: &frameCounter{frameCount: 1}, checkQuorum: func() error {
				if !isQuorumAnswered {
					<-t.Context().Done()
				}
				return nil
			}}
			var blocked time.Duration
			for range 120 {
				start := time.Now()
				if gate.canCloseEpoch(t.Context(), true) {
					t.Fatalf("%s: the epoch may close", name)
				}
				blocked += time.Since(start)
				time.Sleep(500 * time.Millisecond)
			}
			if blocked > 4*epochChangeTimeout {
				t.Errorf("%s: the keyframes of one minute waited for %v", name, blocked)
			}
		})
	}
}

func TestEpochGateLeavesACoordinatorWithoutAQuorum(t *testing.T) {
	isolated := func(w http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("require_quorum") {
			t.Error("the request accepts an answer without a quorum")
		}
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnavailable, "no quorum"))
	}
	testenv.RequireCode(t, newTestGate(t, isolated).checkQuorum(), protocol.CodeUnavailable)
	testenv.RequireNoError(t, newTestGate(t, isolated, func(http.ResponseWriter, *http.Request) {}).checkQuorum())
}

func TestEpochGateIgnoresALateAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		gate := &epochGate{checkQuorum: func() error {
			if callCount.Add(1) > 1 {
				return errors.New("connection refused")
			}
			time.Sleep(2 * epochChangeTimeout)
			return nil
		}}
		for callCount.Load() < 2 {
			if gate.canCloseEpoch(t.Context(), false) {
				t.Fatal("the epoch may close although the coordinator has since crashed")
			}
			time.Sleep(2 * time.Second)
		}
	})
}

func TestEpochGateOpensForADistantCoordinatorAfterALongBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idleDeadline atomic.Int64
		gate := &epochGate{backoff: maxChangeBackoff, checkQuorum: func() error {
			if time.Now().Unix() > idleDeadline.Swap(time.Now().Unix()+30) {
				time.Sleep(epochChangeTimeout + time.Millisecond) // the handshakes of a new connection
			}
			return nil
		}}
		for start := time.Now(); !gate.canCloseEpoch(t.Context(), false); {
			if time.Sleep(2 * time.Second); time.Since(start) > 2*maxChangeBackoff {
				t.Fatal("the epoch still may not close")
			}
		}
	})
}
