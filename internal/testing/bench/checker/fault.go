package checker

import (
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// treeSampleWindow is for how long a sample of the tree counts as current.
// The harness samples the tree at least once in this time.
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
	return f.Action.CausesOutage()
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
