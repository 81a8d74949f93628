//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

func TestKnownBugBP29SiteLossCostsFrames(t *testing.T) {
	expectFrameLoss(t, "BP29", func(seed uint64) *world {
		w := siteLossCase{failProcess: func(p *process) { p.paused = true }}.runWorld(seed, nil)
		for _, v := range w.viewers {
			v.checkCompleteness(w.faults[0].start - 2*time.Second)
		}
		return w
	})
}
