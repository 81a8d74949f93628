package node

import (
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// goMemoryShare is the part of the memory that the Go runtime may use. The rest is for the
// program's code and for socket buffers, which a cgroup counts too.
const goMemoryShare = 0.8

// Limits are the resources that the process really has. Every role derives its budgets from them.
type Limits struct {
	// CoreCount is GOMAXPROCS, which the Go runtime derives from the CPU affinity and the cgroup's quota.
	CoreCount int
	// MemoryBytes is the least of the machine's memory, the limits of the process's cgroup and
	// its ancestors (v1 or v2), and GOMEMLIMIT.
	MemoryBytes int64
}

// GetLimits returns the limits as they were at its first call. That call also makes the garbage
// collector keep the process within MemoryBytes. A role's budgets must therefore add up
// to clearly less than goMemoryShare, or the collector runs continuously.
var GetLimits = sync.OnceValue(func() Limits {
	limits := Limits{
		CoreCount:   runtime.GOMAXPROCS(0),
		MemoryBytes: findLowestLimit(debug.SetMemoryLimit(-1), memlimit.FromSystem, memlimit.FromCgroup),
	}
	debug.SetMemoryLimit(limits.GetMemoryBudget(goMemoryShare))
	return limits
})

// GetMemoryBudget returns the fraction share of MemoryBytes.
func (l Limits) GetMemoryBudget(share float64) int64 { return int64(share * float64(l.MemoryBytes)) }

// findLowestLimit ignores a provider that fails, as one without a limit does.
func findLowestLimit(lowest int64, providers ...memlimit.Provider) int64 {
	for _, readLimit := range providers {
		if limit, err := readLimit(); err == nil && limit < uint64(lowest) {
			lowest = int64(limit)
		}
	}
	return lowest
}
