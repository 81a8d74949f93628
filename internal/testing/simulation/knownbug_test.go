//go:build knownbugs

package simulation

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

// expectFrameLoss requires fast_frame_loss with at least one seed, and no other violation.
func expectFrameLoss(t *testing.T, bugID string, runSeed func(seed uint64) *world) {
	t.Helper()
	t.Parallel()
	const knownBugSeedCount = 40
	var failures []string
	for seed := range uint64(knownBugSeedCount) {
		for kind, example := range runSeed(seed).violations {
			failures = append(failures, fmt.Sprintf("%s with seed %d %s", kind, seed, example))
		}
	}
	knownbug.Bug{ID: bugID, Symptom: "^fast_frame_loss "}.ExpectFailures(t, failures)
}

// startDistantViewer runs a world until its only viewer, which has a round trip of maxRoundTrip
// and 1.5 times the match's bitrate, has been connected for at least 6 s.
func startDistantViewer(seed uint64, relayCount int, lossPercent float64) (*world, *viewer) {
	w, v := newWorld(seed), &viewer{isFast: true}
	w.viewerCount, w.relayIDs, w.hasIsolatedFaults, w.falseDeathProbability = 0, listNodeIDs("relay", relayCount), false, 0
	w.bitrateKbps, w.gopLength, w.maxNodeDelay = 2500, 2*frameRate, time.Millisecond
	w.startCluster()
	w.runUntil(3 * time.Second)
	profile := link.NewConstant(1.5*float64(w.bitrateKbps), maxRoundTrip, 100*time.Millisecond+2*maxRoundTrip)
	config := subscription.Config{Timing: subscription.ViewerTiming, Seed: seed}
	w.connectViewer(v, 0, config, tcplink.Config{Seed: seed, LossPercent: lossPercent, Profile: profile})
	w.runUntil(w.drawDuration(9*time.Second, 11*time.Second))
	return w, v
}
