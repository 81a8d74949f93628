//go:build knownbugs

package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP341LossesOnAlmostAllViewersOwnLinksMakeAnIdleRelayRefuseViewers(t *testing.T) {
	a := newAudience(rand.New(rand.NewPCG(1, 0)), 4, 60)
	a.advance(3*time.Second, 1)
	a.advance(time.Second, 0.5)
	var failures []string
	if !a.admitViewer(false) {
		failures = append(failures, "a fast viewer is refused although the uplink is unlimited")
	}
	knownbug.Bug{ID: "BP341", Symptom: "fast viewer is refused"}.ExpectFailures(t, failures)
}
