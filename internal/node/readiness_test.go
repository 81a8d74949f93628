package node

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestNodeIsNotReadyWhileItsCertificateIsExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Dir(createCredentials(t))
		rt := &Runtime{Security: testenv.Must(auth.LoadRole(directory, cluster.RoleRelay))(t)}
		rt.SetReadiness(func() error { return nil })
		time.Sleep(time.Until(rt.Security.CertificateExpiry()))
		testenv.RequireNoError(t, rt.CheckReadiness())
		time.Sleep(time.Second)
		testenv.RequireErrorContains(t, rt.CheckReadiness(), "node.pem or its authority expired")
		testenv.RequireNoError(t, auth.CreateCredentials(directory, nil))
		time.Sleep(time.Minute)
		testenv.RequireNoError(t, rt.CheckReadiness())
	})
}

func TestNodeIsNotReadyWhileTheCoordinatorsForbidIt(t *testing.T) {
	var answer atomic.Pointer[protocol.Error]
	var heartbeatCount atomic.Int32
	coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		heartbeatCount.Add(1)
		if err, refusal := membership.CheckPeerVersion(w, request), answer.Load(); err == nil && refusal != nil {
			httpapi.WriteError(w, refusal)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, membership.HeartbeatReply{})
	}))
	t.Cleanup(coordinator.Close)
	rt := newLoopbackRuntime(t, cluster.RoleArchive, coordinator.URL)
	t.Cleanup(rt.Close)
	rt.SetReadiness(func() error { return nil })
	var agent sync.WaitGroup
	agent.Go(func() { rt.Membership.Run(t.Context()) })
	t.Cleanup(agent.Wait)
	outage := &protocol.Error{Code: protocol.CodeUnavailable, Message: "outage"}
	removal := &protocol.Error{Code: protocol.CodeForbidden, Message: "removed"}
	for index, step := range []struct {
		answer   *protocol.Error
		expected string
	}{{outage, "<nil>"}, {removal, removal.Error()}, {outage, removal.Error()}, {nil, "<nil>"}, {outage, "<nil>"}} {
		answer.Store(step.answer)
		minCount := heartbeatCount.Load() + 2 // the second heartbeat follows the result of the first
		testenv.WaitUntil(t, time.Minute, func() error {
			if count, actual := heartbeatCount.Load(), fmt.Sprint(rt.CheckReadiness()); count < minCount || actual != step.expected {
				return fmt.Errorf("step %d: the readiness is %s after %d heartbeats; expected %s", index, actual, count, step.expected)
			}
			return nil
		})
	}
}
