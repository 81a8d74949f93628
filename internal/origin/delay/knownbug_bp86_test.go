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

// Frame 1 is saved at its capture. Frame 2 is captured at 1 s and reaches the archive 1.5 s later. Its origin fails before it reports that.
func TestKnownBugBP86AgeOfAFrameFromTheArchiveOmitsItsSaveLatency(t *testing.T) {
	first, second := protocol.FrameID{Epoch: 1, Sequence: 1}, protocol.FrameID{Epoch: 1, Sequence: 2}
	var bounds nodeapi.ArrivalLog
	bounds.AddArrivals(0, []nodeapi.Arrival{{Position: nodeapi.Position{FrameID: first}}})
	bounds.AddArrivals(2500*time.Millisecond, []nodeapi.Arrival{{
		Position: nodeapi.Position{FrameID: second, LastTimestamp: protocol.ToMicroseconds(time.Second)},
	}})
	var failures []string
	if captureTime, _ := estimateCapture(bounds, &protocol.FrameHeader{FrameID: second, Timestamp: time.Second}); captureTime > time.Second {
		failures = append(failures, fmt.Sprintf("captureTime = %v, expected at most 1s", captureTime))
	}
	knownbug.Bug{ID: "BP86", Symptom: "^captureTime = 2.5s"}.ExpectFailures(t, failures)
}
