package upstream

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/protocol"
)

const (
	// lookupInterval is how long a match is silent before the relay asks a coordinator whether
	// it has ended or moved, and the least time between two such questions.
	lookupInterval = time.Second
	// lookupBackoffDivisor makes a match that is silent for a minute be looked up every 8.5 s.
	lookupBackoffDivisor = 8
	// rootLookupInterval replaces that backoff on a relay that pulls from the origins. Only a lookup
	// tells it that the next encoder has other origins, or that the match was ended on request.
	rootLookupInterval = 1500 * time.Millisecond
)

// routing is what an Upstream computes its sources from.
type routing struct {
	assignment           cluster.Assignment
	route                string        // assignment, signed
	view                 *cluster.View // nil until the first route
	position             topology.Position
	lookedUpAt, lookupAt time.Duration
}

// OfferRoute adopts a verified route if its epoch is the highest so far. It returns false
// if the stream has ended and its last frames have expired: a coordinator that has lost data
// can cancel the schedule of a live match, which then returns from the archive.
func (u *Upstream) OfferRoute(now time.Duration, view *cluster.View, assignment cluster.Assignment, route string) (usable bool) {
	usable = !u.status.Ended || now < u.status.LastFrameAt+protocol.MaxFrameAge
	if usable && (assignment.Epoch > u.assignment.Epoch || u.view == nil) {
		u.clearInterruption()
		u.assignment, u.route = assignment, route
		u.updateSources(now, view)
	}
	return usable
}

// Maintain applies a change of membership, and reports whether the caller should look up
// the match and pass the answer to HandleLookup.
func (u *Upstream) Maintain(now time.Duration, view *cluster.View) (needsLookup bool) {
	if u.view != nil && (u.view != view || u.position != u.getPosition()) {
		u.updateSources(now, view)
	}
	silence := now - u.status.LastFrameAt
	isDue := now >= u.lookupAt || u.usesOrigins && now >= u.lookedUpAt+rootLookupInterval
	// A route from before the current epoch may name other origins than a failover needs.
	isRouteOutdated := u.cursor.Epoch > u.assignment.Epoch && now >= u.lookedUpAt+lookupInterval || u.expectsAddedOrigin(now)
	if needsLookup = (silence >= lookupInterval && isDue || isRouteOutdated) && !u.status.Ended; needsLookup {
		u.lookedUpAt, u.lookupAt = now, now+lookupInterval+silence/lookupBackoffDivisor
	}
	return needsLookup
}

// HandleLookup takes a coordinator's record of the match's ID, and its signed route.
func (u *Upstream) HandleLookup(now time.Duration, record *cluster.MatchRecord, route string) {
	u.addOrigins(now, record.Assignment)
	isSameMatch := record.Key() == u.assignment.Key()
	switch {
	case isSameMatch && (record.State == protocol.MatchLive || record.State == protocol.MatchScheduled):
		u.OfferRoute(now, u.view, record.Assignment, route)
	case now < u.status.LastFrameAt+lookupInterval: // an End must not overtake frames
	case isSameMatch:
		recorded := protocol.FrameID{Epoch: record.Epoch, Sequence: record.LastSequence} // an abandoned match has no End
		u.End(protocol.End{Last: slices.MaxFunc([]protocol.FrameID{recorded, u.status.Newest}, protocol.FrameID.Compare), Interrupted: record.Abandoned})
	default:
		u.End(protocol.End{Last: u.status.Newest})
	}
}

func (u *Upstream) updateSources(now time.Duration, view *cluster.View) {
	u.view, u.position = view, u.getPosition()
	u.SetSources(now, u.findSources(u.nodeID))
}

func (u *Upstream) getPosition() topology.Position {
	position := topology.Position{HasChildren: u.hasChildren, WasRefused: u.position.WasRefused}
	if l := u.findLink(""); l != nil {
		position.Parent = l.session.Status().Endpoint.Node
	}
	return position
}

// awaitsOtherOrigins reports whether this is a root of a scheduled or interrupted match whose
// origins are all dead. No other relay has frames then, and the next grant names other origins.
func (u *Upstream) awaitsOtherOrigins() bool {
	return (u.assignment.Epoch == 0 || u.isInterrupted) && u.view != nil && len(u.sources.Parents) == 0 &&
		!slices.ContainsFunc(u.assignment.Origins, func(id string) bool { return u.view.Nodes[id].IsAvailable() })
}
