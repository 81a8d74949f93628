// Package topology decides which relay feeds which, and which relays a viewer
// uses. It does no I/O and reads no clock.
package topology

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// RootCount is the number of relays that pull a match from its origins.
	RootCount = 2
	// DefaultFanout reaches 2 + 24 + 288 relays in three hops.
	DefaultFanout = 12
	// alternateParentCount is the number of candidates at the first parent's depth.
	alternateParentCount = 2
	// MaxOriginFeeds bounds the copies of one match that leave an origin.
	MaxOriginFeeds = 16
	// directFeedLimit lets the first four sites that watch a match pull it from the origins.
	directFeedLimit = 4 * RootCount
	// fallbackFeedLimit keeps relays that have lost their parents from taking the feeds of the roots.
	fallbackFeedLimit = MaxOriginFeeds - RootCount
)

// CheckFeedLimit returns a CodeOverloaded error if an origin that feeds feedCount relays must refuse subscribe.
func CheckFeedLimit(subscribe *protocol.Subscribe, feedCount int) error {
	if limit := min(cmp.Or(subscribe.FeedLimit, MaxOriginFeeds), MaxOriginFeeds); !subscribe.Paused && feedCount >= limit {
		return protocol.Errorf(protocol.CodeOverloaded, "the origin already feeds %d relays with this match", limit)
	}
	return nil
}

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

// Position is where a relay now is in a match's tree. The zero value is outside it.
type Position struct {
	// Parent is the ID of the relay's parent, or empty if that is not a relay.
	Parent      string
	HasChildren bool
	// WasRefused is true once an origin has had no feed for the relay.
	WasRefused bool
}

// Sources says where a relay may pull a match from.
type Sources struct {
	// Parents are in order of preference. Without any, the relay pulls from the origins.
	Parents []cluster.Node
	// FeedLimit is protocol.Subscribe.FeedLimit for the origins.
	FeedLimit int
	// IsInterior is true if the match enters the relay's site through other relays. If those lag, so would
	// another copy over the same link, so the relay falls back to the origins only if no parent answers.
	IsInterior bool
}

// FindSources returns the sources of relay self, which need not be live in view. Each parent has a
// higher score than self, so no loop forms even if views differ.
//
// Each site has a tree of its own, whose RootCount roots are the site's entries. An entry pulls from the
// origins, which involves no other site. Once they refuse it, it joins a tree of all sites' entries.
func FindSources(view *cluster.View, match, self string, current Position) Sources {
	ownSite := view.Nodes[self].Site
	relaysBySite := map[string][]scoredRelay{ownSite: nil}
	for id, node := range view.Nodes {
		if node.Role == cluster.RoleRelay && node.IsAvailable() {
			relaysBySite[node.Site] = append(relaysBySite[node.Site], scoreRelay(match, id))
		}
	}
	for site, relays := range relaysBySite {
		relaysBySite[site] = removeStallingRelays(view, relays)
	}
	own := scoreRelay(match, self)
	parents := findParents(view, relaysBySite[ownSite], own, current)
	if hasSites := len(relaysBySite) > 1; len(parents) > 0 {
		return Sources{Parents: parents, FeedLimit: fallbackFeedLimit, IsInterior: hasSites}
	} else if !hasSites {
		return Sources{}
	}
	var entries []scoredRelay
	for _, relays := range relaysBySite {
		slices.SortFunc(relays, compareRank)
		entries = append(entries, relays[:min(len(relays), RootCount)]...)
	}
	feedLimit := fallbackFeedLimit
	if len(listHigherRelays(entries, own)) < RootCount {
		feedLimit = 0
	} else if !current.WasRefused {
		return Sources{FeedLimit: directFeedLimit}
	}
	return Sources{Parents: findParents(view, entries, own, current), FeedLimit: feedLimit}
}

// removeStallingRelays keeps all of relays unless most of them can take over the children of the others.
func removeStallingRelays(view *cluster.View, relays []scoredRelay) []scoredRelay {
	isStalling := func(relay scoredRelay) bool { return view.Nodes[relay.id].Stalling }
	if remaining := slices.DeleteFunc(slices.Clone(relays), isStalling); 2*len(remaining) > len(relays) {
		return remaining
	}
	return relays
}

func listHigherRelays(relays []scoredRelay, own scoredRelay) []scoredRelay {
	return slices.DeleteFunc(slices.Clone(relays), func(other scoredRelay) bool { return compareRank(other, own) >= 0 })
}

// findParents returns the parents of own in the tree of relays, or none if it is a root.
//
// Every change of membership shifts the ranks below it. The current parent
// therefore stays first for as long as the tree keeps its depth with it.
func findParents(view *cluster.View, relays []scoredRelay, own scoredRelay, current Position) (parents []cluster.Node) {
	higher := listHigherRelays(relays, own)
	slices.SortFunc(higher, compareRank)
	fanout := view.RelayFanout
	if fanout < 1 {
		fanout = DefaultFanout
	}
	rank := len(higher)
	ranks := listParentRanks(rank, fanout)
	currentRank := slices.IndexFunc(higher, func(other scoredRelay) bool { return other.id == current.Parent })
	// New children expect a relay at the depth of its rank. A relay without children may be as deep as any.
	maxDepth := getDepth(len(relays)-1, fanout)
	if current.HasChildren {
		maxDepth = getDepth(rank, fanout)
	}
	depth := getDepth(currentRank, fanout) + 1
	if currentRank >= 0 && getDepth(rank, fanout) <= depth && depth <= maxDepth {
		ranks = slices.DeleteFunc(ranks, func(other int) bool { return other == currentRank })
		ranks = slices.Insert(ranks, 0, currentRank)
	}
	for _, parentRank := range ranks {
		parents = append(parents, view.Nodes[higher[parentRank].id])
	}
	return parents
}

// getDepth returns the number of hops from the origins to rank.
func getDepth(rank, fanout int) int {
	depth := 1
	for ; rank >= RootCount; rank = (rank - RootCount) / fanout {
		depth++
	}
	return depth
}

// listParentRanks lays the ranks out as a heap with RootCount roots. It returns
// the parent of rank, then other relays at the parent's depth, then the parent's
// ancestors and the roots. Siblings get different alternates, so the children of
// a failed relay spread out and keep their depth. Last come the relays that
// succeed the roots, so that a failure of all roots sends only those to the origins.
func listParentRanks(rank, fanout int) []int {
	if rank < RootCount {
		return nil
	}
	var ranks []int
	addRank := func(candidate int) {
		if candidate < rank && !slices.Contains(ranks, candidate) {
			ranks = append(ranks, candidate)
		}
	}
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
	for root := range RootCount {
		addRank(root)
	}
	for offset := range RootCount {
		addRank(RootCount + (rank+offset)%RootCount)
	}
	return ranks
}
