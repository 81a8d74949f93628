package replicator

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The nodes send receipts, but receive no record, as behind a path MTU black hole.
func TestLinkWithoutVerdictsIsReportedAndReplaced(t *testing.T) {
	var connectionCount atomic.Int32
	archives, view := []string{"a", "b"}, &cluster.View{Nodes: map[string]cluster.Node{}}
	for _, id := range archives {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			connection, _, err := http.NewResponseController(w).Hijack()
			if err != nil {
				return
			}
			defer connection.Close()
			connectionCount.Add(1)
			output := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + nodeapi.AppendProtocol + "\r\n\r\n"
			for ; err == nil; time.Sleep(nodeapi.ReceiptInterval) {
				_, err = io.WriteString(connection, output+`{"node":"`+id+`"}`)
				output = ""
			}
		}))
		t.Cleanup(server.Close)
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleArchive, InternalURL: server.URL}
	}
	r := New(Config{View: func() *cluster.View { return view }})
	t.Cleanup(r.Close)
	r.Open(cluster.Assignment{Match: "m", Epoch: 1, ReplicaSet: cluster.ReplicaSet{Archives: archives}}, protocol.StreamConfig{}, 0, 0, Hooks{})
	wasReported := false
	testenv.WaitUntil(t, time.Minute, func() error {
		err := r.CheckQuorum(archives)
		if wasReported = wasReported || err != nil && strings.Contains(err.Error(), "answers no record"); !wasReported || connectionCount.Load() <= 2 {
			return protocol.Errorf(protocol.CodeUnavailable, "CheckQuorum returned %v after %d connections", err, connectionCount.Load())
		}
		return nil
	})
}
