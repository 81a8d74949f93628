//go:build knownbugs

package simulation

import "testing"

// TestFaultSchedules runs none of these seeds by default. Their viewers are 180 to 300 ms away.
func TestKnownBugBP79FailoverCostsAJoinerOnANarrowLinkFrames(t *testing.T) {
	expectFrameLossWithSeeds(t, "BP79", []uint64{9234, 10136, 11144, 12036, 19974}, func(seed uint64) *world {
		w := runWorld(seed, defectNone, nil)
		delete(w.violations, violationFreeze) // it is part of the same loss
		return w
	})
}
