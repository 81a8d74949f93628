package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestProcessThatFailsToStartDoesNotReplaceTheRunningNode(t *testing.T) {
	const freePort, runningAddress = "127.0.0.1:0", "127.0.0.1:1"
	for _, role := range []cluster.Role{cluster.RoleArchive, cluster.RoleOrigin, cluster.RoleRelay} {
		for name, advertised := range map[string]string{"other address": "", "same address": runningAddress} {
			t.Run(string(role)+" at "+name, func(t *testing.T) {
				registry, running := membership.NewRegistry(0, "coordinator", 1, 12), membership.Heartbeat{Instance: 2}
				running.Node = cluster.Node{ID: "a", Role: role, InternalURL: "http://" + runningAddress, Live: true}
				running.Load.UptimeMillis, running.Known.Generation = time.Hour.Milliseconds(), 1
				testenv.Must(registry.HandleHeartbeat(time.Hour, &running))(t)

				coordinatorURL, decided := serveRegistry(t, registry)
				rt := testenv.Must(New(role, Config{
					ID: "a", DataDirectory: t.TempDir(), Coordinators: []string{coordinatorURL},
					PublicListen: freePort, InternalListen: freePort, AdminListen: freePort, InternalAdvertise: advertised,
				}, slog.New(slog.DiscardHandler)))(t)
				testenv.RequireErrorContains(t, rt.Run(t.Context(), func(context.Context) error {
					<-decided
					return errors.New("directory is locked")
				}), "directory is locked")

				if node := registry.ListReports()[0].Node; advertised == "" && node != running.Node {
					t.Errorf("node = %+v, expected %+v", node, running.Node)
				}
				testenv.Must(registry.HandleHeartbeat(time.Hour, &running))(t)
			})
		}
	}
}

// serveRegistry closes decided once registry has refused a heartbeat, or has accepted one that follows a reply.
func serveRegistry(t *testing.T, registry *membership.Registry) (url string, decided chan struct{}) {
	decided = make(chan struct{})
	var once sync.Once
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var heartbeat membership.Heartbeat
		if membership.CheckPeerVersion(w, request) != nil || httpapi.ReadJSON(request, 1<<20, &heartbeat) != nil {
			return // the sender has cancelled the request
		}
		reply, err := registry.HandleHeartbeat(time.Hour, &heartbeat)
		if err != nil || heartbeat.Known.Generation != 0 {
			once.Do(func() { close(decided) })
		}
		if err != nil {
			httpapi.WriteError(w, err)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, reply)
	}))
	t.Cleanup(server.Close)
	return server.URL, decided
}
