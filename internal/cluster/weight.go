package cluster

import (
	"cmp"
	"slices"
)

// journal/bugs/hg162-placement-overloads-steady-hosts.md has the measurements behind these values.
const (
	// FullWeight is the weight of a node that is not slow.
	FullWeight = 100
	// A stalling node counts as losing at least minWithheldPercent, because its next stalls may follow a quiet period.
	minWithheldPercent, maxWithheldPercent = 20, 90
	// An outlier has at most outlierWeightPercent of its peers' median weight.
	outlierWeightPercent = FullWeight - minWithheldPercent
	// nodesPerOutlier limits the load that the other nodes take over. Any group can have one outlier.
	nodesPerOutlier = 10
)

// GetWeight returns the node's capacity for matches relative to FullWeight. It is positive.
func (n *NodeStatus) GetWeight() int {
	weight := FullWeight
	if n.Stalling {
		weight -= min(max(n.Load.WithheldPercent, minWithheldPercent), maxWithheldPercent)
	}
	if n.SlowLagMillis > 0 {
		weight /= 2
	}
	return weight
}

// ComputeWeights returns GetWeight of each of peers that isEligible accepts, and 0 for the outliers among them,
// which are so much slower than the others that they get no work.
func ComputeWeights(peers []NodeStatus, isEligible func(*NodeStatus) bool) map[string]int {
	weights, ids := make(map[string]int, len(peers)), make([]string, 0, len(peers))
	for index := range peers {
		if node := &peers[index]; isEligible(node) {
			weights[node.ID], ids = node.GetWeight(), append(ids, node.ID)
		}
	}
	if len(ids) == 0 {
		return weights
	}
	slices.SortStableFunc(ids, func(a, b string) int { return cmp.Compare(weights[a], weights[b]) })
	median := weights[ids[len(ids)/2]]
	for _, id := range ids[:max(1, len(ids)/nodesPerOutlier)] {
		if 100*weights[id] <= outlierWeightPercent*median {
			weights[id] = 0
		}
	}
	return weights
}
