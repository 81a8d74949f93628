//go:build knownbugs

package replay

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugBP83PauseChangesTheTargetDurationOfALivePlaylist(t *testing.T) {
	const frameCountBeforePause = 2
	frames := irregularFrames{
		{}, {Timestamp: time.Second}, {Kind: protocol.T0, Timestamp: 31 * time.Second}, {Timestamp: 32 * time.Second},
	}
	before, _ := splitPlaylist(t, frames.buildListing(frameCountBeforePause, nil))
	after, _ := splitPlaylist(t, frames.buildListing(len(frames), nil))
	var failures []string
	if after != before {
		failures = append(failures, fmt.Sprintf("the target duration changed from %v to %v", before, after))
	}
	knownbug.Bug{ID: "BP83", Symptom: "the target duration changed"}.ExpectFailures(t, failures)
}
