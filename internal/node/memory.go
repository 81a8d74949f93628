package node

import (
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// goMemoryShare is the part of the memory that the Go runtime may use. The rest is for the
// program's code and for socket buffers, which a cgroup counts too.
const goMemoryShare = 0.8

// getMemoryLimit returns the least of the machine's memory, the limits of the process's cgroup and its ancestors
// (v1 or v2), and GOMEMLIMIT, as they were at its first call. That call also limits the garbage collector.
var getMemoryLimit = sync.OnceValue(func() int64 {
	lowest := uint64(debug.SetMemoryLimit(-1))
	for _, readLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := readLimit(); err == nil { // a provider without a limit fails
			lowest = min(lowest, limit)
		}
	}
	debug.SetMemoryLimit(int64(goMemoryShare * float64(lowest)))
	return int64(lowest)
})

// GetMemoryBudget returns the fraction share of the process's memory, in bytes. A role's shares must add up
// to clearly less than goMemoryShare, or the garbage collector runs continuously.
func GetMemoryBudget(share float64) int64 { return int64(share * float64(getMemoryLimit())) }
