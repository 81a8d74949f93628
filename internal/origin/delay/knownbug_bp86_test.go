//go:build knownbugs

package delay

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// Frame 1 is saved at its capture. Frame 2 is captured at 1 s, and reaches the archive 1.5 s later.
func TestKnownBugBP86AgeOfAFrameFromTheArchiveOmitsItsSaveLatency(t *testing.T) {
	first, second := protocol.FrameID{Epoch: 1, Sequence: 1}, protocol.FrameID{Epoch: 1, Sequence: 2}
	bounds := mergeBounds([]captureBound{
		{nodeapi.Position{FrameID: first}, 0},
		{nodeapi.Position{FrameID: second, LastTimestamp: protocol.ToMicroseconds(time.Second)}, 2500 * time.Millisecond},
	})
	var failures []string
	if captureTime, _ := bounds.estimateCapture(&protocol.FrameHeader{FrameID: second, Timestamp: time.Second}); captureTime > time.Second {
		failures = append(failures, fmt.Sprintf("captureTime = %v, expected at most 1s", captureTime))
	}
	knownbug.Bug{ID: "BP86", Symptom: "^captureTime = 2.5s"}.ExpectFailures(t, failures)
}
