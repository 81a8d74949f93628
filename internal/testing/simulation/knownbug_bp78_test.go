//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

func TestKnownBugBP78FailoverBeyond300MsCostsFrames(t *testing.T) {
	expectFrameLoss(t, "BP78", func(seed uint64) *world {
		w := relayFaultCase{1, 350 * time.Millisecond, 400 * time.Millisecond, 0, time.Second, false}.runWorld(seed, nil)
		delete(w.violations, violationFreeze) // maxFreeze applies up to maxRoundTrip
		return w
	})
}
