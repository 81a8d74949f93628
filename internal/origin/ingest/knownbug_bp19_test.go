//go:build knownbugs

package ingest

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The origin admits the Activate of a match that has started as a failover, which may exceed --max-matches.
func TestKnownBugBP19AnnouncedFrameMakesANewMatchCountAsAFailover(t *testing.T) {
	r := new(recorder)
	match := NewMatch("origin-0", r)
	encoder := testenv.Must(match.Connect(0, r, cluster.Assignment{Epoch: 1}, &protocol.Publish{}))(t)
	testenv.RequireNoError(t, match.HandleMessage(0, encoder, &protocol.Heartbeat{Newest: protocol.FrameID{Epoch: 1, Sequence: 1}}))
	var failures []string
	if match.HasStarted() {
		failures = append(failures, "a match without a frame counts as started")
	}
	knownbug.Bug{ID: "BP19", Symptom: "counts as started"}.ExpectFailures(t, failures)
}
