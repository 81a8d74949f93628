package runner

import (
	"fmt"
	"slices"
)

// corePlan divides a host's cores.
type corePlan struct {
	// relays holds the cores of each local relay, or nothing if they are not pinned.
	relays [][]int
	// others run the other nodes, the load generator and the harness.
	others []int
}

// planCores pins relays if that leaves at least half of available for the rest,
// unless options say otherwise.
func planCores(available []int, relayCount, coresPerRelay int, options *Options) (corePlan, error) {
	needed := relayCount * coresPerRelay
	relayCores := options.RelayCores
	if len(relayCores) == 0 && !options.NoPinning && 2*needed <= len(available) {
		relayCores = available[len(available)-needed:]
	}
	if len(relayCores) > 0 && len(relayCores) < needed {
		return corePlan{}, fmt.Errorf("%d relays with relay_cores %d need %d cores, but were given %v", relayCount, coresPerRelay, needed, relayCores)
	}
	plan := corePlan{relays: slices.Collect(slices.Chunk(relayCores, coresPerRelay)), others: options.OtherCores}
	if len(plan.others) == 0 {
		plan.others = slices.DeleteFunc(slices.Clone(available), func(core int) bool { return slices.Contains(relayCores, core) })
	}
	return plan, nil
}
