//go:build knownbugs

package archive

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The encoder has left after three saved GOPs, and the match stays live until --abandon-timeout.
func TestKnownBugWA76MovieOfAStalledMatchLacksItsLastGOP(t *testing.T) {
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
	response := c.startLimitedRelay(c.getMatch("m"), time.Now().Add(time.Hour))("recording.mp4")
	var failures []string
	if frameCount := bytes.Count(response.Body.Bytes(), vp9Keyframe); frameCount != 3 && response.Code != http.StatusServiceUnavailable {
		failures = append(failures, fmt.Sprintf("status %d with %d of 3 frames", response.Code, frameCount))
	}
	knownbug.Bug{ID: "WA76", Symptom: "^status 200 with 2 of"}.ExpectFailures(t, failures)
}
