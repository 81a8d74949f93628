//go:build knownbugs

package fanout

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugBP343CrowdInTheFirstSecondsOfAMovingPictureIsRefused(t *testing.T) {
	e := newAdmissionEngine(Config{MaxEgressMbps: 100, RingMemoryMiB: 64})
	source := testSource{stream: e.NewStream(testMatch, StreamHooks{})}
	source.cursor.Epoch = 1
	source.stream.SetConfig(protocol.StreamConfig{Epoch: 1, Codec: "vp8", Width: 1920, Height: 1080})
	source.appendVideo(time.Second, 1200, 10_000)
	var failures []string
	if viewerCount := len(e.admitViewers(protocol.Subscribe{Match: testMatch}, 60)); viewerCount < 60 {
		failures = append(failures, fmt.Sprint("only ", viewerCount, " viewers are admitted where 60 fit"))
	}
	knownbug.Bug{ID: "BP343", Symptom: "viewers are admitted"}.ExpectFailures(t, failures)
}
