package grant

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// buildStallingNodes returns count nodes, of which a random number lose 20 to 70% of their CPU time.
func buildStallingNodes(random *rand.Rand, prefix string, count int) []cluster.NodeStatus {
	nodes, stallingShare := buildNodes(count), random.Float64()
	for index := range nodes {
		nodes[index].ID = fmt.Sprint(prefix, index)
		if random.Float64() < stallingShare {
			nodes[index].Stalling, nodes[index].Load.WithheldPercent = true, 20+random.IntN(51)
		}
	}
	return nodes
}

// requireWeightedShares derives the shares from the withheld time and from the nodes that got a match.
func requireWeightedShares(t *testing.T, seed uint64, nodes []cluster.NodeStatus, matchCounts map[string]int) {
	t.Helper()
	var idleCount, totalCount, totalWeight int
	for _, node := range nodes {
		if totalCount += matchCounts[node.ID]; matchCounts[node.ID] > 0 {
			totalWeight += 100 - node.Load.WithheldPercent
		} else if idleCount++; !node.Stalling || idleCount > max(1, len(nodes)/10) {
			t.Fatalf("seed %d: %s is idle node %d of %d; the match counts are %v", seed, node.ID, idleCount, len(nodes), matchCounts)
		}
	}
	for _, node := range nodes {
		share := float64(totalCount*(100-node.Load.WithheldPercent)) / float64(totalWeight)
		if float64(matchCounts[node.ID]) > 1.25*share+1 {
			t.Fatalf("seed %d: %s has %d matches; its weighted share is %.1f", seed, node.ID, matchCounts[node.ID], share)
		}
	}
}

func TestNoNodeExceedsItsWeightedShareWhicheverHostsStall(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		origins, archives := buildStallingNodes(random, "origin-", 2+random.IntN(30)), buildStallingNodes(random, "archive-", 9+random.IntN(32))
		selector, matchCounts := NewSelector(), map[string]int{}
		for range 400 {
			chosen := selector.ChooseOrigins(origins, nil)
			for _, id := range append(selector.ChooseArchives(archives, chosen), chosen[0]) {
				matchCounts[id]++
			}
		}
		requireWeightedShares(t, seed, origins, matchCounts)
		requireWeightedShares(t, seed, archives, matchCounts)
	}
}

func TestOnlyTheSlowestTenthGetsNoMatch(t *testing.T) {
	origins := buildNodes(20)
	for index, percent := range []int{60, 30, 50, 25} {
		origins[index].Stalling, origins[index].Load.WithheldPercent = true, percent
	}
	selector, matchCounts := NewSelector(), map[string]int{}
	for range 200 {
		matchCounts[selector.ChooseOrigins(origins, nil)[0]]++
	}
	if matchCounts["0"]+matchCounts["2"] > 0 || matchCounts["1"] == 0 || matchCounts["1"] >= matchCounts["19"] {
		t.Errorf("the match counts are %v; expected none on 0 and 2, and fewer on 1 than on a steady origin", matchCounts)
	}
}

func TestStallingNodesOfASiteShareItsReplicas(t *testing.T) {
	archives := buildNodes(12)
	for index := range archives {
		archives[index].Site = string("aaaaaabbbccc"[index])
		archives[index].Stalling = index != 6 && index != 9 && index > 1
	}
	selector, matchCounts := NewSelector(), map[string]int{}
	for range 260 {
		for _, id := range selector.ChooseArchives(archives, nil) {
			matchCounts[id]++
		}
	}
	if matchCounts["6"] > 125 || matchCounts["6"]+matchCounts["7"]+matchCounts["8"] != 260 {
		t.Errorf("the match counts are %v; expected one replica of each match in site b, and at most 125 on its steady node 6", matchCounts)
	}
}

func TestUnconfirmedNodeGetsAMatchOnlyIfNoOtherCan(t *testing.T) {
	origins, selector := buildNodes(3), NewSelector()
	origins[0].IsUnconfirmed, origins[1].Load.Utilization = true, 1
	for range 3 {
		testenv.RequireEqual(t, "origins", fmt.Sprint(selector.ChooseOrigins(origins, nil)), "[2 1]")
	}
	origins[1].Live = false
	testenv.RequireEqual(t, "origins", fmt.Sprint(selector.ChooseOrigins(origins, nil)), "[2 0]")
}
