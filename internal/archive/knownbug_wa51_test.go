//go:build knownbugs

package archive

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// The unsigned path redirects to a URL token of 3c65ee8 before the upgrade, and to a current one after it.
func TestKnownBugWA51DownloadOfAnUnfinishedMatchThatResumesWithANewURLIsCorrupt(t *testing.T) {
	c := startWithKeyframes(t)
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.State, match.Abandoned = protocol.MatchEnded, true })
	downloadFile := func(claimed cluster.MatchRecord) []byte {
		response := c.startRelayWithToken(c.getMatch("m"), claimed, time.Time{})("recording.mp4")
		if response.Code != http.StatusOK {
			t.Fatalf("status %d: %s", response.Code, response.Body)
		}
		return response.Body.Bytes()
	}
	before, after := downloadFile(cluster.MatchRecord{Assignment: cluster.Assignment{Match: "m"}}), downloadFile(c.getMatch("m"))
	var failures []string
	offset := min(len(before), len(after)) / 2
	if resumed := slices.Concat(before[:offset], after[offset:]); !bytes.Equal(resumed, before) && !bytes.Equal(resumed, after) {
		failures = append(failures, "the resumed file mixes two layouts")
	}
	knownbug.Bug{ID: "WA51", Symptom: "mixes two layouts"}.ExpectFailures(t, failures)
}
