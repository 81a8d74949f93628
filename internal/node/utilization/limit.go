package utilization

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// A learned limit doubles in its first recoveryTime and grows ever faster, because its cause
	// may have been temporary. A limit that still holds is soon measured again.
	recoveryTime = 20 * time.Second
	// limitLifetime is the age at which it has grown beyond any machine.
	limitLifetime = 4 * recoveryTime
)

// relaxLimit returns what a limit that was learned age ago amounts to now. 0 is no limit.
func relaxLimit(limit float64, age time.Duration) float64 {
	if age >= limitLifetime {
		return 0
	}
	ratio := GetRatio(age, recoveryTime)
	return limit * math.Exp2(ratio*ratio)
}

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) load() float64       { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) store(value float64) { f.bits.Store(math.Float64bits(value)) }
