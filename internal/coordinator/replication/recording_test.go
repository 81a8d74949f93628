package replication

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// newAuditorOfEndedMatch returns a match whose End follows frame 9. Its nodes hold the frames of decided.
func newAuditorOfEndedMatch(t *testing.T, decided cluster.DecidedEpoch, onQuery func(*nodeapi.Replica)) (*Auditor, store.Match) {
	matchStore, _ := storetest.Start(t, 1<<30)
	var match store.Match
	match.Match, match.Epoch, match.State, match.Archives = "final", 1, protocol.MatchEnded, []string{"a", "b", "c"}
	decided.Epoch, match.LastSequence = 1, 9
	match.ApplyDecision(cluster.Decision{
		Through: cluster.LedgerID{Epoch: 1, Number: 2}, Floor: cluster.FinalFloor, Epochs: []cluster.DecidedEpoch{decided},
	})
	match = testenv.Must(matchStore.PutMatch(t.Context(), match))(t)
	nodes := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == nodeapi.KeyframeListPath {
			httpapi.WriteJSON(w, http.StatusOK, []record.Keyframe{{Sequence: 1}, {Sequence: 8, Timestamp: 1}})
			return
		}
		replica := nodeapi.Replica{Node: request.URL.Query().Get(nodeapi.NodeParameter)}
		replica.Summary.Record = &match.MatchRecord
		replica.Summary.Epochs = []record.EpochSummary{{Epoch: 1, Frames: decided.Frames, Ended: true, EndSequence: 9}}
		if onQuery(&replica); replica.Node == "" {
			http.Error(w, "no answer", http.StatusServiceUnavailable)
			return
		}
		var query nodeapi.ComparisonQuery
		if request.URL.Path != nodeapi.ComparisonPath {
			httpapi.WriteJSON(w, http.StatusOK, []nodeapi.Replica{replica})
		} else if json.NewDecoder(request.Body).Decode(&query) == nil {
			page, _ := inventorytest.CompareCopies(replica.Node, map[cluster.MatchKey]record.Summary{match.Key(): replica.Summary}, query)
			httpapi.WriteJSON(w, http.StatusOK, page)
		}
	}))
	t.Cleanup(nodes.Close)
	view := cluster.View{Nodes: map[string]cluster.Node{}}
	for _, id := range match.Archives {
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleArchive, InternalURL: nodes.URL}
	}
	auditor := &Auditor{Config: Config{Store: matchStore, Nodes: nodeapi.NewClient(func() *cluster.View { return &view }, nil)}}
	t.Cleanup(auditor.Nodes.Close)
	return auditor, match
}

func TestRecordingThatIsDeletedDuringTheQueryOfItsNodesIsNotDescribed(t *testing.T) {
	var isDeleting atomic.Bool
	var auditor *Auditor
	var match store.Match
	auditor, match = newAuditorOfEndedMatch(t, cluster.DecidedEpoch{Frames: record.RangeSet{{First: 1, Last: 9}}}, func(replica *nodeapi.Replica) {
		if replica.Node == "c" && isDeleting.Load() {
			deleted := match
			deleted.MarkDeleted(time.Now())
			if _, err := auditor.Store.PutMatch(t.Context(), deleted); err != nil {
				t.Error(err)
			}
		}
	})
	for _, expected := range []protocol.ErrorCode{"", protocol.CodeUnknownMatch} {
		_, _, err := auditor.DescribeRecording(t.Context(), match.Key())
		testenv.RequireCode(t, err, expected)
		isDeleting.Store(true)
	}
}

func TestFramesBetweenAGapAndTheNextKeyframeCountAsMissing(t *testing.T) {
	auditor, match := newAuditorOfEndedMatch(t, cluster.DecidedEpoch{Frames: record.RangeSet{{First: 1, Last: 2}, {First: 4, Last: 4}, {First: 6, Last: 9}}}, func(*nodeapi.Replica) {})
	if _, count, err := auditor.DescribeRecording(t.Context(), match.Key()); count != 5 || err != nil {
		t.Errorf("DescribeRecording returned %d missing frames and error %v; expected frames 3 to 7", count, err)
	}
}

func TestUndecodableTailOfAnEpochWithoutAnEndIsNoGap(t *testing.T) {
	frames := record.RangeSet{{First: 1, Last: 2}, {First: 5, Last: 7}}
	auditor, match := newAuditorOfEndedMatch(t, cluster.DecidedEpoch{Frames: frames}, func(*nodeapi.Replica) {})
	for lastEpoch, expected := range map[uint32]int{1: 7, 2: 0} {
		match.Epoch = lastEpoch
		if count, err := countMissingFrames(t.Context(), auditor.Nodes, "a", &match.MatchRecord, 1, frames); count != expected || err != nil {
			t.Errorf("with an End in epoch %d, epoch 1 has %d missing frames and error %v; expected %d", lastEpoch, count, err, expected)
		}
	}
}

func TestRecordingWithLostFramesIsNotDescribedAsSaved(t *testing.T) {
	for name, lost := range map[string]cluster.DecidedEpoch{
		"tail":  {Frames: cluster.NewRangeSet(1, 9), HasLostTail: true},
		"range": {Frames: cluster.NewRangeSet(1, 7), Lost: cluster.NewRangeSet(8, 9)},
	} {
		auditor, match := newAuditorOfEndedMatch(t, lost, func(*nodeapi.Replica) {})
		if _, count, err := auditor.DescribeRecording(t.Context(), match.Key()); !errors.Is(err, errLostFrames) {
			t.Errorf("%s: DescribeRecording returned %d missing frames and error %v; expected errLostFrames", name, count, err)
		}
	}
}
