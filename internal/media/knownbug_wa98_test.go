//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA98StoppedClockShortensAnInputWithLongBursts(t *testing.T) {
	input := listBurstsWithAStop(30, 30)
	frames, _ := requireFrames(t, buildIVF(t, input...))
	var failures []string
	if duration := frames[len(input)].Timestamp; (duration - 24*time.Second).Abs() > time.Second {
		failures = append(failures, fmt.Sprintf("24s were recorded as %v", duration))
	}
	knownbug.Bug{ID: "WA98", Symptom: `^24s were recorded as (19|2[0-2])`}.ExpectFailures(t, failures)
}
