package upstream

import (
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// lookupInterval is how long a match is silent before the relay asks a coordinator whether
	// it has ended or moved, and the least time between two such questions.
	lookupInterval = time.Second
	// lookupBackoffDivisor makes a match that is silent for a minute be looked up every 8.5 s.
	lookupBackoffDivisor = 8
)

// routing is what an Upstream computes its sources from.
type routing struct {
	assignment cluster.Assignment
	route      string        // assignment, signed
	view       *cluster.View // nil until the first route
	lookupAt   time.Duration
}

// OfferRoute adopts a verified route if its epoch is the highest so far. It returns false
// if the stream has ended and its last frames have expired: an encoder can continue a match
// that the coordinators ended as abandoned.
func (u *Upstream) OfferRoute(now time.Duration, view *cluster.View, assignment cluster.Assignment, route string) (usable bool) {
	usable = !u.status.Ended || now < u.status.LastFrameAt+protocol.MaxFrameAge
	if usable && assignment.Epoch > u.assignment.Epoch {
		u.assignment, u.route = assignment, route
		u.updateSources(now, view)
	}
	return usable
}

// Maintain applies a change of membership, and reports whether the caller should look up
// the match and pass the answer to HandleLookup.
func (u *Upstream) Maintain(now time.Duration, view *cluster.View) (needsLookup bool) {
	if u.view != nil && u.view != view {
		u.updateSources(now, view)
	}
	silence := now - u.status.LastFrameAt
	if needsLookup = silence >= lookupInterval && now >= u.lookupAt && !u.status.Ended; needsLookup {
		u.lookupAt = now + lookupInterval + silence/lookupBackoffDivisor
	}
	return needsLookup
}

// HandleLookup takes a coordinator's record of the match's ID, and its signed route.
func (u *Upstream) HandleLookup(now time.Duration, record *cluster.MatchRecord, route string) {
	last := u.status.Newest // an abandoned match has no End
	switch recorded := (protocol.FrameID{Epoch: record.Epoch, Sequence: record.LastSequence}); {
	case record.Key() != u.assignment.Key(): // the ID now names another match
	case record.State == protocol.MatchLive:
		u.OfferRoute(now, u.view, record.Assignment, route)
		return
	case recorded.Compare(last) > 0:
		last = recorded
	}
	u.End(protocol.End{Last: last})
}

func (u *Upstream) updateSources(now time.Duration, view *cluster.View) {
	u.view = view
	u.SetSources(now, FindSources(view, u.nodeID, &u.assignment, u.route))
}
