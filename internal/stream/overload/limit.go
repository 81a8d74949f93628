package overload

import (
	"math"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
)

const (
	// A queue shows again before frames are lost, so its limit may soon expire. A policer shows only by losing them.
	queueDoublingTime   = 20 * time.Second
	policerDoublingTime = 5 * time.Minute
	// Random loss says nothing about the capacity once it has ended.
	randomLossDoublingTime = time.Second
	// After lifetimeRatio times its doubling time, a limit has grown beyond any machine.
	lifetimeRatio = 4
)

// learnedLimit is the load that a resource carried while it was full. It doubles in its first doublingTime and grows
// ever faster, because its cause may have been temporary. Its zero value is no limit.
type learnedLimit struct {
	value                   float64
	learnedAt, doublingTime time.Duration
}

// get returns 0 for no limit.
func (l learnedLimit) get(now time.Duration) float64 {
	if l.value == 0 || now-l.learnedAt >= lifetimeRatio*l.doublingTime {
		return 0
	}
	age := utilization.GetRatio(now-l.learnedAt, l.doublingTime)
	return l.value * math.Exp2(age*age)
}
