package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newLoopbackRuntime(t *testing.T, role cluster.Role, coordinatorURLs ...string) *Runtime {
	return testenv.Must(New(role, Config{
		ID: "a", DataDirectory: t.TempDir(), Coordinators: coordinatorURLs,
		PublicListen: "127.0.0.1:0", InternalListen: "127.0.0.1:0", AdminListen: "127.0.0.1:0",
	}, slog.New(slog.DiscardHandler)))(t)
}

// startCoordinatorOfVersion returns the URL of a server that answers heartbeats as a coordinator of version does.
func startCoordinatorOfVersion(t *testing.T, version int) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var heartbeat struct{ Instance uint64 }
		switch err := httpapi.ReadJSON(request, 1<<20, &heartbeat); {
		case version == 1 && (err != nil || heartbeat.Instance == 0):
			httpapi.WriteError(w, protocol.Errorf(protocol.CodeBadRequest, "heartbeat needs id, role, internal_url and instance"))
		case version > cluster.Version:
			w.Header().Set("Tuvalo-Cluster-Version", "99")
			httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnavailable, "another version"))
		default:
			httpapi.WriteJSON(w, http.StatusOK, membership.HeartbeatReply{})
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestRoleStartsOnlyWithACoordinatorOfItsVersion(t *testing.T) {
	for name, test := range map[string]struct {
		versions []int
		expected error
	}{
		"same":          {[]int{cluster.Version}, nil},
		"earlier":       {[]int{1}, membership.ErrVersionMismatch},
		"later":         {[]int{99}, membership.ErrVersionMismatch},
		"one forgotten": {[]int{1, cluster.Version}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var urls []string
			for _, version := range test.versions {
				urls = append(urls, startCoordinatorOfVersion(t, version))
			}
			hasStarted := false
			err := newLoopbackRuntime(t, cluster.RoleArchive, urls...).Run(t.Context(), func(context.Context) error {
				hasStarted = true
				return nil
			})
			if !errors.Is(err, test.expected) || hasStarted != (test.expected == nil) {
				t.Errorf("error = %v and started = %v, expected error %v", err, hasStarted, test.expected)
			}
		})
	}
}

func TestCoordinatorStartsOnlyIfEveryPeerHasItsVersion(t *testing.T) {
	agent := membership.New(membership.Config{
		Self:         cluster.Node{ID: "a", Role: cluster.RoleCoordinator},
		Coordinators: []string{startCoordinatorOfVersion(t, cluster.Version), startCoordinatorOfVersion(t, 1)},
	})
	go agent.Run(t.Context())
	testenv.RequireErrorContains(t, agent.CheckCoordinatorVersions(t.Context()), "has cluster version 1, and this node has 2")
}

// No coordinator runs, so only the receiver can refuse the request.
func TestInternalListenerRefusesOtherVersions(t *testing.T) {
	for _, role := range []cluster.Role{cluster.RoleArchive, cluster.RoleCoordinator} {
		rt := newLoopbackRuntime(t, role)
		t.Cleanup(rt.Close)
		go func() {
			_ = rt.ServeInternalHTTP(t.Context(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		}()
		call := func(address string) error {
			return httpapi.CallJSON(t.Context(), http.DefaultClient, http.MethodPost, address, nil, nil)
		}
		address := rt.Self.InternalURL + membership.HeartbeatPath
		testenv.RequireErrorContains(t, call(address), "has cluster version 1, and its receiver has 2")
		testenv.RequireErrorContains(t, call(address+"?cluster_version=99"), "has cluster version 99")
		testenv.RequireNoError(t, call(rt.Self.Cluster.AddToURL(address)))
	}
}
