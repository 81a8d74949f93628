//go:build knownbugs

package source

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
)

// The queue holds about 3 s. The encoder starts with a backlog of 8 s, and then sends in real time.
func TestKnownBugWA263StartupBacklogBeyondTheQueueDelaysAllFrames(t *testing.T) {
	const backlog, maxByteCount = 8 * time.Second, 2500
	frames := publishStream(t, convertTags(mediatest.ListFLVTags(40*time.Second)), maxByteCount, func(at time.Duration) time.Duration {
		return max(at/10, at-backlog)
	})
	var failures []string
	if last := frames[len(frames)-1]; last.sendTime-(last.Timestamp-backlog) > time.Second {
		failures = append(failures, fmt.Sprintf("the last frame is sent %v after its capture", last.sendTime-(last.Timestamp-backlog)))
	}
	knownbug.Bug{ID: "WA263", Symptom: "after its capture"}.ExpectFailures(t, failures)
}
