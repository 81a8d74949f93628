package replayer

import (
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The server answers two requests for a segment of match "m", and then hangs.
func TestViewerReportsWrongContentAndAStallThatLastsToTheEnd(t *testing.T) {
	frame := testenv.Must(synthetic.NewEncoder(synthetic.DefaultConfig("m")))(t).Encode(0)
	picture := &protocol.Frame{Payload: frame.Payload}
	described := isobmff.Segment{FirstSequence: 1, Samples: []isobmff.Sample{isobmff.DescribeSample(codec.H264, picture)}, End: time.Millisecond}
	layout := testenv.Must(described.LayOut())(t)
	content := isobmff.AppendSampleData(layout.NewBuffer()[:layout.DataOffsets[0]], codec.H264, picture)
	for _, test := range []struct {
		match      string
		secondCopy []byte
		expected   string
	}{{"m", content, ""}, {"m", content[:len(content)-1], "two copies"}, {"other", content, "has the tag"}} {
		t.Run(test.expected, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if name := path.Base(request.URL.Path); name == "replay-ticket" {
					httpapi.WriteJSON(w, http.StatusOK, protocol.ReplayTicket{URLs: []string{"http://" + request.Host + "/"}})
				} else if name == "index.json" {
					httpapi.WriteJSON(w, http.StatusOK, protocol.RecordingIndex{Segments: slices.Repeat([]protocol.Segment{{Name: "s", First: 1, Last: 1}}, 100)})
				} else if count := requestCount.Add(1); count <= 2 {
					_, _ = w.Write([][]byte{content, test.secondCopy}[count-1])
				} else {
					<-request.Context().Done()
				}
			}))
			defer server.Close()
			config := Config{EndIndex: 1, MatchIDs: []string{test.match}, Clock: runclock.StartAt(time.Now()), LeaveAt: 2 * time.Second}
			result := testenv.Must(Run(t.Context(), config, client.Options{Coordinators: []string{server.URL}}))(t)
			if !strings.Contains(result.Corruption, test.expected) || test.expected == "" && result.Corruption != "" || result.Stalls.Max < 500*time.Millisecond {
				t.Errorf("the corruption is %q and the longest stall %v", result.Corruption, result.Stalls.Max)
			}
		})
	}
}
