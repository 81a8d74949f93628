package archive

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The encoder has left after three saved GOPs, and the match stays live until --abandon-timeout.
func TestMovieOfAStalledMatchHasItsLastGOP(t *testing.T) {
	c := startCluster(t, Config{})
	config := vp9Config
	config.Epoch = 1
	records := []record.Record{record.NewEpoch("m", 1, &record.Descriptor{Config: config})}
	for index := range uint32(3) {
		frame := protocol.Frame{Payload: vp9Keyframe}
		frame.Epoch, frame.Sequence, frame.Timestamp = 1, index+1, time.Duration(index)*2*time.Second
		records = append(records, record.Record{Type: record.TypeFrame, Match: "m", Frame: frame})
	}
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Match, match.State, match.Epoch, match.Archives = "m", protocol.MatchLive, 1, nodeIDs
	})
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.store.Merge(t.Context(), records...))
	}
	c.waitForRepair("m", 3, nodeIDs...)
	for isStalled, expectedCount := range map[bool]int{false: 2, true: 3} {
		match := c.getMatch("m")
		match.Stalled = isStalled
		fetchResource := c.startLimitedRelay(match, time.Now().Add(time.Hour))
		for _, name := range []string{"recording.mp4", "recording.mp4?to=4s"} {
			response := fetchResource(name)
			if frameCount := bytes.Count(response.Body.Bytes(), vp9Keyframe); frameCount != expectedCount || response.Code != http.StatusOK {
				t.Errorf("stalled %t: %s has status %d and %d frames; expected %d", isStalled, name, response.Code, frameCount, expectedCount)
			}
		}
		var index protocol.RecordingIndex
		testenv.RequireNoError(t, json.Unmarshal(fetchResource("index.json").Body.Bytes(), &index))
		if index.Stalled != isStalled || index.Complete || len(index.Segments) != 2 {
			t.Errorf("stalled %t: index = %+v", isStalled, index)
		}
	}
}
