package replicator

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
)

func TestLinkFollowsTheAddressOfItsNode(t *testing.T) {
	var view atomic.Pointer[cluster.View]
	view.Store(&cluster.View{})
	r := New(Config{View: view.Load})
	defer r.Close()
	for index := range 2 {
		connected := make(chan struct{}, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Connection", "Upgrade")
			w.Header().Set("Upgrade", nodeapi.AppendProtocol)
			w.WriteHeader(http.StatusSwitchingProtocols)
			if connection, _, err := http.NewResponseController(w).Hijack(); err == nil {
				defer connection.Close()
				for wait.Notify(connected); err == nil; time.Sleep(nodeapi.ReceiptInterval) {
					_, err = io.WriteString(connection, `{"node":"a"}`)
				}
			}
		}))
		t.Cleanup(server.Close)
		view.Store(&cluster.View{Nodes: map[string]cluster.Node{"a": {ID: "a", Role: cluster.RoleArchive, InternalURL: server.URL}}})
		select {
		case <-connected:
		case <-time.After(30 * time.Second):
			t.Fatalf("process %d of the node got no connection", index)
		}
	}
}
