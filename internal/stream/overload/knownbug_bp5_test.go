//go:build knownbugs

package overload

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP5PolicerThatFillsGraduallyAdmitsViewersThatDoNotFit(t *testing.T) {
	countShedViewers := func(isPolicer bool) int {
		n := newNetwork(40, 20)
		n.isPolicer = isPolicer
		n.advance(time.Minute, 400*time.Millisecond)
		return n.shedCount
	}
	requireBetween(t, "shed viewers behind a shaper", countShedViewers(false), 0, 0)
	var failures []string
	if shedCount := countShedViewers(true); shedCount > 0 {
		failures = append(failures, fmt.Sprint(shedCount, " viewers were admitted and then shed"))
	}
	knownbug.Bug{ID: "BP5", Symptom: "admitted and then shed"}.ExpectFailures(t, failures)
}
