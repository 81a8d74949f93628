package nodeapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

func TestAnswersFromBeforeADecisionShowNoLossOfItsFrames(t *testing.T) {
	match := newMatch("a1 b1 c1")
	decided := *match
	decided.State, decided.LastSequence, decided.RecordVersion = protocol.MatchEnded, 9, 1
	decided.ApplyDecision(cluster.Decision{
		Through: match.Ledgers.GetLast().LedgerID, Floor: cluster.FinalFloor,
		Epochs: []cluster.DecidedEpoch{{Epoch: 1, Frames: cluster.NewRangeSet(1, 9)}},
	})
	// Node c is cut off from the origin, and its first answer is delayed until the decision.
	first := listReplicas(match, []answer{holds("a1", "1-5"), holds("b2", "1-5"), holds("c2", "1-2")})
	first[2].Summary.Record = &decided
	later := listReplicas(&decided, []answer{holds("a1", "1-9"), holds("b2", "1-9"), holds("c2", "1-2")})
	view := &cluster.View{Nodes: map[string]cluster.Node{}}
	for index, node := range match.Archives {
		var once sync.Once
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			replica := later[index]
			once.Do(func() { replica = first[index] })
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode([]Replica{replica}) // the client reports a short response
		}))
		t.Cleanup(server.Close)
		view.Nodes[node] = cluster.Node{ID: node, Role: cluster.RoleArchive, InternalURL: server.URL, Live: true}
	}
	client := NewClient(func() *cluster.View { return view }, nil)
	t.Cleanup(client.Close)
	recording := client.QueryRecording(t.Context(), match)
	union := MergeSummaries(recording.Replicas)
	if held := union.GetEpoch(1).Frames; recording.Err != nil || !slices.Equal(held, cluster.NewRangeSet(1, 9)) {
		t.Errorf("the answers hold %v, with the error %v; expected frames 1 to 9", held, recording.Err)
	}
}
