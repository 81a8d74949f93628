//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA159LargeBatchShortensASlowLiveInput(t *testing.T) {
	var failures []string
	if duration := recordBatchesWithAStop(t, 2, 8, 0); (duration - 24*time.Second).Abs() > 2*time.Second {
		failures = append(failures, fmt.Sprintf("24s were recorded as %v", duration))
	}
	knownbug.Bug{ID: "WA159", Symptom: `^24s were recorded as (1[5-9]|2[01])`}.ExpectFailures(t, failures)
}
