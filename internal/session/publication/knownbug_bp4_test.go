//go:build knownbugs

package publication

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

func TestKnownBugBP4OriginFaultCostsFramesOnALossyUplink(t *testing.T) {
	const seedCount, faultAt = 100, 10 * time.Second
	countMissedFrames := func(seed uint64, hasFault bool) int {
		profile := link.NewConstant(8000, 100*time.Millisecond, 200*time.Millisecond)
		m := newUplinkModel(t, tcplink.Config{Profile: profile, Algorithm: tcplink.Cubic, LossPercent: 0.2, Seed: seed})
		m.runUntil(faultAt)
		m.origins[m.session.active.endpoint.Node].isPaused = hasFault
		m.runUntil(faultAt + 5*time.Second)
		m.session.End(m.Now)
		m.runUntil(m.Now + 5*time.Second)
		return len(m.captureTimes) - len(m.presentedAges)
	}
	var failures []string
	for seed := range uint64(seedCount) {
		if missedCount := countMissedFrames(seed, true); missedCount > 0 && countMissedFrames(seed, false) == 0 {
			failures = append(failures, fmt.Sprintf("seed %d: the fault costs the viewer %d frames", seed, missedCount))
		}
	}
	knownbug.Bug{ID: "BP4", Symptom: "the fault costs the viewer"}.ExpectFailures(t, failures)
}
