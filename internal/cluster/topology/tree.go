// Package topology decides which relay feeds which, and which relays a viewer
// uses. It does no I/O and reads no clock.
package topology

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// RootCount is the number of relays that pull a match from its origins.
	RootCount = 2
	// DefaultFanout reaches 2 + 24 + 288 relays in three hops.
	DefaultFanout = 12
	// alternateParentCount is the number of candidates at the first parent's depth.
	alternateParentCount = 2
)

// scoredRelay is a relay with its rendezvous score for one match.
type scoredRelay struct {
	id    string
	score uint64
}

// scoreRelay is part of the protocol between relays: the trees are free of
// loops only while all relays compute the same scores.
func scoreRelay(match, relayID string) scoredRelay {
	var buffer [256]byte
	key := append(append(append(buffer[:0], match...), 0), relayID...)
	return scoredRelay{id: relayID, score: xxhash.Sum64(key)}
}

// compareRank sorts the highest score first.
func compareRank(a, b scoredRelay) int {
	if a.score != b.score {
		return cmp.Compare(b.score, a.score)
	}
	return cmp.Compare(a.id, b.id)
}

// FindParents returns the relays from which self may pull match, in order of
// preference. Each has a higher score than self, so no loop forms even if views
// differ. A root prefers the match's origins to its parents; any other relay
// uses the origins last. self need not be live in view.
func FindParents(view *cluster.View, match, self string) (parents []cluster.Node, isRoot bool) {
	own := scoreRelay(match, self)
	var higher []scoredRelay
	for id, node := range view.Nodes {
		if node.Role != cluster.RoleRelay || !node.IsAvailable() {
			continue
		}
		if other := scoreRelay(match, id); compareRank(other, own) < 0 {
			higher = append(higher, other)
		}
	}
	slices.SortFunc(higher, compareRank)
	fanout := view.RelayFanout
	if fanout < 1 {
		fanout = DefaultFanout
	}
	for _, rank := range listParentRanks(len(higher), fanout) {
		parents = append(parents, view.Nodes[higher[rank].id])
	}
	return parents, len(higher) < RootCount
}

// listParentRanks lays the ranks out as a heap with RootCount roots. It returns
// the parent of rank, then other relays at the parent's depth, then the parent's
// ancestors and the roots. Siblings get different alternates, so the children of
// a failed relay spread out and keep their depth.
func listParentRanks(rank, fanout int) []int {
	var ranks []int
	addRank := func(candidate int) {
		if candidate < rank && !slices.Contains(ranks, candidate) {
			ranks = append(ranks, candidate)
		}
	}
	if rank >= RootCount {
		parent, siblingIndex := (rank-RootCount)/fanout, (rank-RootCount)%fanout
		addRank(parent)
		levelStart, levelSize := 0, RootCount
		for parent >= levelStart+levelSize {
			levelStart, levelSize = levelStart+levelSize, levelSize*fanout
		}
		for index := range alternateParentCount {
			distance := 1 + (siblingIndex+index)%(levelSize-1)
			addRank(levelStart + (parent-levelStart+distance)%levelSize)
		}
		for parent >= RootCount {
			parent = (parent - RootCount) / fanout
			addRank(parent)
		}
	}
	for root := range RootCount {
		addRank(root)
	}
	return ranks
}
