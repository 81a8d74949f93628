package runner

import (
	"fmt"
	"slices"
)

const (
	// The kernel shares a busy machine by thread, so relays that outnumber the cores
	// starve the load generator. They then get a third of its weight, and a lack of CPU
	// delays the product, not the measurement. See journal/decisions/wide-tree.md.
	oversubscribedNiceIncrement = 5
	// minOversubscribedRelayCount exempts small runs, which compete with other tests in CI.
	minOversubscribedRelayCount = 16
)

// corePlan divides a host's cores.
type corePlan struct {
	// relays holds the cores of each local relay, or nothing if they are not pinned.
	relays [][]int
	// others run the other nodes, the load generator and the harness.
	others []int
	// relayNiceIncrement is added to the nice value of each local relay.
	relayNiceIncrement int
}

func (p *corePlan) listAll() []int { return slices.Concat(p.others, slices.Concat(p.relays...)) }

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
	if len(plan.relays) == 0 && len(plan.others) > 0 && relayCount > len(plan.others) && relayCount >= minOversubscribedRelayCount {
		plan.relayNiceIncrement = oversubscribedNiceIncrement
	}
	return plan, nil
}
