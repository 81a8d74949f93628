package nodeapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/protocol"
)

func TestEndIsConfirmedOnlyByAQuorum(t *testing.T) {
	end := protocol.FrameID{Epoch: 2, Sequence: 7}
	ends := map[string]protocol.FrameID{"ended-0": end, "ended-1": end, "earlier": {Epoch: 1, Sequence: 7}, "live-0": {}, "live-1": {}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		httpapi.WriteJSON(w, http.StatusOK, ends[request.URL.Query().Get(NodeParameter)])
	}))
	defer server.Close()
	view := &cluster.View{Nodes: map[string]cluster.Node{}}
	for id := range ends {
		view.Nodes[id] = cluster.Node{ID: id, InternalURL: server.URL}
	}
	client := NewClient(func() *cluster.View { return view }, nil)
	defer client.Close()
	for nodes, expected := range map[[ReplicaCount]string]protocol.FrameID{
		{"ended-0", "ended-1", "down"}: end, {"ended-0", "live-0", "live-1"}: {}, {"ended-0", "earlier", "down"}: {},
	} {
		if last, isConfirmed := client.FindConfirmedEnd(t.Context(), nodes[:], "route"); last != expected || isConfirmed != (expected == end) {
			t.Errorf("End of %v = %v, confirmed = %v; expected %v", nodes, last, isConfirmed, expected)
		}
	}
}
