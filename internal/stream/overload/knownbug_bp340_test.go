//go:build knownbugs

package overload

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP340ViewersOnAnotherRouteHideAPolicerThatAppearsUnderASteadyLoad(t *testing.T) {
	p := newPolicedAudience(1000, 60, 6)
	p.capacity = 22
	p.advanceWithJoins(30*time.Second, 0)
	var failures []string
	if policedCount := p.countPolicedViewers(); policedCount > 22 {
		failures = append(failures, fmt.Sprint(policedCount, " viewers stay behind a policer that passes 22"))
	}
	knownbug.Bug{ID: "BP340", Symptom: "stay behind a policer"}.ExpectFailures(t, failures)
}
