//go:build knownbugs

package overload

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP5PolicerThatSmoothTrafficFillsAdmitsViewersThatDoNotFit(t *testing.T) {
	n := newNetwork(40, 20)
	n.isPolicer, n.isSmooth = true, true
	n.advance(time.Minute, 400*time.Millisecond)
	var failures []string
	if n.shedCount > 0 {
		failures = append(failures, fmt.Sprint(n.shedCount, " viewers were admitted and then shed"))
	}
	knownbug.Bug{ID: "BP5", Symptom: "admitted and then shed"}.ExpectFailures(t, failures)
}
