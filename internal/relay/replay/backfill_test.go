package replay

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestGapIsFinalOnceLaterFramesExceedTheResendBytes(t *testing.T) {
	const frames = regularFrames(10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var query nodeapi.FramesQuery
		var samples record.SampleList
		_ = json.NewDecoder(request.Body).Decode(&query)
		for id := (protocol.FrameID{Epoch: 1, Sequence: query.First}); id.Sequence <= query.Last; id.Sequence++ {
			samples = samples.Add(id.Sequence, isobmff.Sample{Timestamp: frames.getTimestamp(id), Size: 1 << 20})
		}
		httpapi.WriteJSON(w, http.StatusOK, samples)
	}))
	defer server.Close()
	view := &cluster.View{Nodes: map[string]cluster.Node{"a": {InternalURL: server.URL}}}
	service := NewService(Config{View: func() *cluster.View { return view }})
	defer service.Close()
	index := archiveIndex{ctx: t.Context(), epochs: map[uint32]*indexedEpoch{}}
	for _, test := range []struct{ lastStored, expectedLast uint32 }{{94, 10}, {115, 110}} {
		summary := record.Summary{FrameBytes: 1 << 30, Epochs: []record.EpochSummary{{
			Epoch: 1, Descriptor: &record.Descriptor{}, Frames: newRanges(1, 15, 31, test.lastStored),
		}}}
		index.plan = &plan{
			service: service, nodes: service.nodes, union: summary, lastEpoch: 1,
			sources: []nodeapi.Replica{{Node: "a", Summary: summary}},
		}
		testenv.RequireNoError(t, index.plan.planEpochs())
		index.plan.backfillFloor = index.findBackfillFloor()
		if last := getLastFrame(cutSegments(index.plan, frames, false, map[string]time.Duration{}).Segments); last.Sequence != test.expectedLast {
			t.Errorf("%+v: the last listed frame is %v", test, last)
		}
	}
}
