package checker

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// treeSampleWindow is how long before a fault an observed parent still counts as
// current. The harness samples the tree at least once in this time.
const treeSampleWindow = 3 * time.Second

// Fault is a fault as it was injected.
type Fault struct {
	Action scenario.Action
	// Node is the ID of the resolved target. For encoders it is empty, and
	// MatchGroup is set.
	Node       string
	MatchGroup string
	Peers      cluster.Role
	// BeganAt is when injection started. The fault certainly held from EffectiveAt
	// until EndedAt, which is 0 if it was never reverted.
	BeganAt, EffectiveAt, EndedAt time.Duration
}

// cutsOff reports whether the fault keeps its node from reaching nodes with role.
func (f *Fault) cutsOff(role cluster.Role) bool {
	if f.Action == scenario.ActionPartition {
		return f.Peers == "" || f.Peers == role
	}
	return !f.Action.NeedsPacketFilter()
}

func (f *Fault) holdsAt(instant time.Duration) bool {
	return f.EffectiveAt <= instant && (f.EndedAt == 0 || instant < f.EndedAt)
}

// TreeEdge says that every sample from From to Until showed Node receiving Match
// from Parent, a relay or an origin. For a single sample the two times are equal.
type TreeEdge struct {
	Match, Node, Parent string
	From, Until         time.Duration
}

type treeKey struct{ match, node string }

// tree indexes the observed edges by child.
type tree map[treeKey][]TreeEdge

func newTree(edges []TreeEdge) tree {
	index := tree{}
	for _, edge := range edges {
		key := treeKey{edge.Match, edge.Node}
		index[key] = append(index[key], edge)
	}
	return index
}

// findParent returns the parent last observed at or before instant, or "".
func (t tree) findParent(match, node string, instant time.Duration) string {
	parent, observedAt := "", instant-treeSampleWindow
	for _, edge := range t[treeKey{match, node}] {
		if edge.From <= instant && edge.Until >= observedAt {
			parent, observedAt = edge.Parent, edge.Until
		}
	}
	return parent
}

// isOnPath reports whether fault hit the encoder of match, relay, or a node through
// which relay received the match when the fault began.
func (t tree) isOnPath(fault *Fault, match *scenario.Match, relay string) bool {
	if fault.Node == "" {
		return fault.MatchGroup == match.Group.Name
	}
	var path []string
	for node := relay; node != "" && !slices.Contains(path, node); node = t.findParent(match.ID, node, fault.BeganAt) {
		path = append(path, node)
	}
	return slices.Contains(path, fault.Node)
}
