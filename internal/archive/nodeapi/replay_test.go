package nodeapi

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const testFrameCount = 100

// frameIntervals is a transport whose hosts each send frames at their interval.
type frameIntervals map[string]time.Duration

func (f frameIntervals) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(&frameSource{interval: f[request.URL.Host]})}, nil
}

type frameSource struct {
	interval time.Duration
	sequence uint32
}

func (s *frameSource) Read(buffer []byte) (int, error) {
	if s.sequence++; s.sequence > testFrameCount {
		return 0, io.EOF
	}
	time.Sleep(s.interval)
	frame := record.NewMarker(record.TypeFrame, "m", protocol.FrameID{Epoch: 1, Sequence: s.sequence})
	return copy(buffer, frame.AppendPrefix(nil)), nil
}

func TestBatchesLeaveASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		query := FramesQuery{Match: "m", Epoch: 1, Range: record.Range{First: 1, Last: testFrameCount}, MaxBytes: 1 << 20}
		summary := record.Summary{Epochs: []record.EpochSummary{{Epoch: 1, Frames: record.RangeSet{query.Range}}}}
		replicas := []Replica{{Node: "slow", Summary: summary}, {Node: "fast", Summary: summary}}
		view := &cluster.View{Nodes: map[string]cluster.Node{"slow": {InternalURL: "http://slow"}, "fast": {InternalURL: "http://fast"}}}
		client := NewClient(func() *cluster.View { return view }, nil)
		client.httpClient = &http.Client{Transport: frameIntervals{"slow": 300 * time.Millisecond}}
		start := time.Now()
		testenv.Must(client.ReadBatch(t.Context(), replicas, query))(t)
		frames := testenv.Must(client.ReadBatch(t.Context(), replicas, query))(t)
		if elapsed := time.Since(start); len(frames) != testFrameCount || elapsed > ResponseTimeout {
			t.Errorf("the second batch has %d frames after %v", len(frames), elapsed)
		}
	})
}

func TestSlowNodePrecedesOneThatSentNothing(t *testing.T) {
	query := FramesQuery{Epoch: 1, Range: record.Range{First: 1, Last: 1}}
	summary := record.Summary{Epochs: []record.EpochSummary{{Epoch: 1, Frames: record.RangeSet{query.Range}}}}
	replicas := []Replica{{Node: "paused", Summary: summary}, {Node: "slow", Summary: summary}}
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(nil, nil)
		var asked []string
		for range 3 {
			testenv.Must(readFromAny(t.Context(), client, replicas, query, func(node string, _ FramesQuery) ([]int, error) {
				if asked = append(asked, node); node == "paused" {
					return nil, errStalled
				}
				return []int{1}, errSlowBatch
			}))(t)
		}
		if expected := []string{"paused", "slow", "slow", "slow"}; !slices.Equal(asked, expected) {
			t.Errorf("asked %v, expected %v", asked, expected)
		}
	})
}
