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

// requireLaterAnswers lets each node answer with its replica in first, and then with that in later. Other nodes fail.
func requireLaterAnswers(t *testing.T, match *cluster.MatchRecord, first, later []Replica) {
	view := &cluster.View{Nodes: map[string]cluster.Node{}}
	for index := range first {
		var once sync.Once
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			replica := later[index]
			once.Do(func() { replica = first[index] })
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode([]Replica{replica}) // the client reports a short response
		}))
		t.Cleanup(server.Close)
		node := first[index].Node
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

// Node c is cut off from the origin, and its first answer is delayed until the decision. Node d is down.
func TestAnswersFromBeforeADecisionShowNoLossOfItsFrames(t *testing.T) {
	for _, ledgers := range [][]string{{"a1 b1 c1"}, {"a1 b1 d1", "a1 b1 c1"}} {
		match := newMatch(ledgers...)
		decided := *match
		decided.State, decided.LastSequence, decided.RecordVersion = protocol.MatchEnded, 9, 1
		decided.ApplyDecision(cluster.Decision{
			Through: match.Ledgers.GetLast().LedgerID, Floor: cluster.FinalFloor,
			Epochs: []cluster.DecidedEpoch{{Epoch: 1, Frames: cluster.NewRangeSet(1, 9)}},
		})
		first := listReplicas(match, []answer{holds("a1", "1-5"), holds("b2", "1-5"), holds("c2", "1-2")})
		first[2].Summary.Record = &decided
		later := listReplicas(&decided, []answer{holds("a1", "1-9"), holds("b2", "1-9"), holds("c2", "1-2")})
		requireLaterAnswers(t, match, first, later)
	}
}

// The same, but the delayed answer has the end without its decision.
func TestAnswersFromBeforeAnEndShowNoGapBeforeIt(t *testing.T) {
	match, ended := newMatch("a1 b1 c1"), newMatch("a1 b1 c1", "a b c")
	ended.State, ended.LastSequence, ended.RecordVersion = protocol.MatchEnded, 9, 1
	first := listReplicas(match, []answer{holds("a1", "1-5"), holds("b2", "1-5"), holds("c2", "1-2")})
	first[2].Summary.Record, first[2].Summary.Ledgers = ended, ended.Ledgers
	later := listReplicas(ended, []answer{holds("a1", "1-9"), holds("b2", "1-9"), holds("c2", "1-2")})
	requireLaterAnswers(t, match, first, later)
}
