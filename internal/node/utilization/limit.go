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

// LearnedLimit is the load at which a resource was found to be full. Its zero value is no limit.
// One goroutine calls Set and Advance, and any may call Get.
type LearnedLimit struct {
	current   atomicFloat
	learned   float64
	learnedAt time.Duration
}

// Get returns the limit at the latest Advance, or 0 for none.
func (l *LearnedLimit) Get() float64 { return l.current.load() }

// Set takes effect at the next Advance.
func (l *LearnedLimit) Set(now time.Duration, limit float64) { l.learned, l.learnedAt = limit, now }

// Advance lets the limit grow with its age.
func (l *LearnedLimit) Advance(now time.Duration) {
	age := min(now-l.learnedAt, limitLifetime)
	if age == limitLifetime {
		l.learned = 0
	}
	ratio := GetRatio(age, recoveryTime)
	l.current.store(l.learned * math.Exp2(ratio*ratio))
}

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) load() float64       { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) store(value float64) { f.bits.Store(math.Float64bits(value)) }
