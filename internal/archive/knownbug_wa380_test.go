//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The first replay needs the answers of a and b, and the decision those of a and c.
func TestKnownBugWA380UndecidedReplayHasFramesThatTheDecisionOmits(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 45, "b")
	revealNode := c.hideNode("c")
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.Epoch = 2 })
	c.recordEnd(0)
	undecided := c.formatReplay("m", client.ReplayOptions{})
	c.cutPower("b")
	revealNode()
	c.waitForDecision("m", "a", "c")
	const decided = "map[1:[{1 25}]] [] complete"
	c.waitForReplay("m", decided)
	var failures []string
	if undecided != decided {
		failures = append(failures, "before the decision, the replay was "+undecided)
	}
	knownbug.Bug{ID: "WA380", Symptom: `\{1 45\}.* complete$`}.ExpectFailures(t, failures)
}
