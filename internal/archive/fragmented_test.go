package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestMatchWithManyGapsDoesNotStopRepair(t *testing.T) {
	const rangeCount = 3000
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 10).finishMatch(10)
	c.cutPower("a")
	var frames []record.Record
	for index := range uint32(rangeCount) {
		frame := archivetest.NewFrame("gaps", 1, 2*index+2)
		frames = append(frames, record.Record{Type: record.TypeFrame, Match: "gaps", Frame: frame})
	}
	var allowsLargeResponses atomic.Bool
	var frameRequestCount atomic.Int64
	for _, id := range []string{"b", "c"} {
		testenv.RequireNoError(t, c.nodes[id].store.Merge(t.Context(), frames...))
		handler := c.nodes[id].newHandler(t.Context())
		// The limit of this proxy stands for the timeout and the size limit of a response.
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			if request.URL.Path == nodeapi.FramesPath {
				frameRequestCount.Add(1)
			} else if response.Body.Len() > 4*rangeCount && !allowsLargeResponses.Load() {
				response.Code = http.StatusServiceUnavailable
			}
			w.WriteHeader(response.Code)
			_, _ = response.Body.WriteTo(w)
		}))
		defer proxy.Close()
		c.setAddress(id, proxy.URL)
		defer c.setAddress(id, "")
	}
	c.updateMatch("gaps", func(match *cluster.MatchRecord) { match.Match, match.Epoch, match.Archives = "gaps", 1, nodeIDs })
	c.startNode("a", archivetest.NewDisk())
	c.waitForRepair("m", 10, "a")

	allowsLargeResponses.Store(true)
	testenv.WaitUntil(t, testTimeout, func() error {
		held, err := c.nodes["a"].store.GetSummary("gaps")
		if count := len(held.GetEpoch(1).Frames); count != rangeCount {
			return fmt.Errorf("node a has %d of %d ranges", count, rangeCount)
		}
		return err
	})
	if count := frameRequestCount.Load(); count > rangeCount/10 {
		t.Errorf("repair made %d requests for %d ranges", count, rangeCount)
	}
}

func TestPublisherIsRefusedAtTheLimitOfGaps(t *testing.T) {
	const rangeCount = 50_000
	c := startWithoutRepair(t, 1)
	frames := make([]record.Record, rangeCount-1)
	for index := range frames {
		sequence := uint32(index+1)*archivetest.GOPFrameCount + 1
		frames[index] = record.Record{Type: record.TypeFrame, Match: "m", Frame: archivetest.NewFrame("m", 1, sequence)}
		frames[index].Payload = []byte{0}
	}
	for _, id := range []string{"a", "b"} {
		testenv.RequireNoError(t, c.nodes[id].store.Merge(t.Context(), frames...))
	}
	c.cutPower("c")
	last := frames[len(frames)-1].Sequence
	w := c.openWriter(c.getMatch("m").Assignment, last).appendFrames(last+1, last+1)
	saved := fmt.Sprintf("[{%d %d}]", last+1, last+1)
	w.waitForState(saved).appendFrames(last+10, last+10).waitForState(saved + " bad_request")
}
