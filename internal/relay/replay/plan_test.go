package replay

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestStartIsNotTakenFromALaggingNodeAlone(t *testing.T) {
	describeFrames := func(last uint32) record.EpochSummary {
		return record.EpochSummary{Epoch: 1, Frames: record.RangeSet{{First: 1, Last: last}}}
	}
	for _, test := range []struct {
		lastHeld, keyframe uint32
		expectsError       bool
	}{{100, 61, true}, {300, 241, false}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, test.keyframe) }))
		defer server.Close()
		view := &cluster.View{Nodes: map[string]cluster.Node{"answering": {ID: "answering", InternalURL: server.URL}}}
		p := &plan{
			nodes:     nodeapi.NewClient(func() *cluster.View { return view }, nil),
			info:      protocol.ReplayInfo{End: protocol.ToMicroseconds(10 * time.Second)},
			requested: interval{from: 9 * time.Second, to: unbounded},
			epochs:    []plannedEpoch{{EpochSummary: describeFrames(300), limit: unbounded}},
			sources: []nodeapi.Replica{
				{Node: "answering", Summary: record.Summary{Epochs: []record.EpochSummary{describeFrames(test.lastHeld)}}},
				{Node: "failed", Summary: record.Summary{Epochs: []record.EpochSummary{describeFrames(300)}}},
			},
		}
		if err := p.findStart(t.Context()); (err != nil) != test.expectsError || err == nil && p.firstSequence != test.keyframe {
			t.Errorf("%+v: the start is frame %d, with error %v", test, p.firstSequence, err)
		}
	}
}

func TestStartIsNotTakenFromAFallbackWithAnotherDigest(t *testing.T) {
	for digest, expectsError := range map[int]bool{7: false, 8: true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path == nodeapi.DigestsPath {
				fmt.Fprintf(w, "[%d]", digest)
			} else {
				fmt.Fprint(w, 241)
			}
		}))
		defer server.Close()
		view := &cluster.View{Nodes: map[string]cluster.Node{"fallback": {ID: "fallback", InternalURL: server.URL}}}
		epoch := record.EpochSummary{Epoch: 1, Frames: cluster.NewRangeSet(1, 300), Digest: 7}
		summary := record.Summary{Epochs: []record.EpochSummary{epoch}}
		p := &plan{
			nodes:   nodeapi.NewClient(func() *cluster.View { return view }, nil),
			sources: []nodeapi.Replica{{Node: "failed", Summary: summary}, {Node: "fallback", Summary: summary, IsUncompared: true}},
		}
		if keyframe, err := p.findKeyframe(t.Context(), &plannedEpoch{EpochSummary: epoch}, time.Second); (err != nil) != expectsError {
			t.Errorf("digest %d: the start is frame %d, with error %v", digest, keyframe, err)
		}
	}
}

func TestRequestWaitsForTheHeartbeatThatNamesNewArchiveNodes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(w, http.StatusOK, []nodeapi.Replica{{Node: "new", Summary: record.Summary{Deleted: true}}})
	}))
	defer server.Close()
	match := cluster.MatchRecord{State: protocol.MatchLive}
	match.Match, match.Epoch, match.Archives = "m", 1, []string{"new"}
	var viewCount atomic.Int64
	service := NewService(Config{
		CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		LookupMatch: func(context.Context, string) (cluster.MatchRecord, error) { return match, nil },
		View: func() *cluster.View {
			if viewCount.Add(1) == 1 {
				return &cluster.View{}
			}
			return &cluster.View{Nodes: map[string]cluster.Node{"new": {ID: "new", InternalURL: server.URL}}}
		},
	})
	defer service.Close()
	_, err := service.getRecording("", match, false).createDecidedPlan(t.Context(), interval{to: unbounded}, 0, nil)
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch) // the node's answer
}
