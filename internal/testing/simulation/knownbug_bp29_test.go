//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

// With 2% loss between the sites, about a quarter of the seeds lose frames. Without loss, 1 in 100 does.
func TestKnownBugBP29SiteLossCostsFrames(t *testing.T) {
	expectFrameLoss(t, "BP29", func(seed uint64) *world {
		w := siteLossCase{failProcess: func(p *process) { p.paused = true }, lossPercent: 2}.runWorld(seed, nil)
		delete(w.violations, violationFreeze) // it is part of the same loss
		for _, v := range w.viewers {
			v.checkCompleteness(w.faults[0].start - 2*time.Second)
		}
		return w
	})
}
