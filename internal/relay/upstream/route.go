package upstream

import (
	"cmp"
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
	// minLookupInterval applies to such a relay while the match has no encoder, so that the first keyframe from other
	// origins reaches viewers in time. It also applies when a new subscriber casts doubt on the last answer.
	minLookupInterval = 500 * time.Millisecond
	// lookupLifetime is how long an answer shows that the match has no encoder.
	lookupLifetime = 3 * time.Second
)

// routing is what an Upstream computes its sources from.
type routing struct {
	assignment           cluster.Assignment
	route                string        // assignment, signed
	view                 *cluster.View // nil until the first route
	position             topology.Position
	lookedUpAt, lookupAt time.Duration
	isRecordInDoubt      bool
	// noEncoderUntil is lookupLifetime after a lookup that found the match scheduled or interrupted.
	noEncoderUntil time.Duration
}

// OfferRoute adopts a new subscriber's verified route if its epoch is the highest so far. It returns false
// if the stream has ended and its last frames have expired: a coordinator that has lost data
// can cancel the schedule of a live match, which then returns from the archive.
func (u *Upstream) OfferRoute(now time.Duration, view *cluster.View, assignment cluster.Assignment, route string) (usable bool) {
	usable = !u.status.Ended || now < u.status.LastFrameAt+protocol.MaxFrameAge
	if !usable {
		return false
	}
	// Sessions need a moment after a lookup to send its End, however many subscribers arrive.
	if isAnswerNew := now+lookupLifetime < u.noEncoderUntil+tickInterval; u.isInterrupted && !isAnswerNew {
		// The encoder may have returned in the same epoch. The subscriber gets the End once a lookup has ruled that out.
		u.stream.ClearInterruption()
		u.announcesInterruption, u.isRecordInDoubt = false, true
	}
	if kbps := assignment.ScheduledKbps; kbps > 0 && kbps != u.status.ScheduledKbps {
		u.status.ScheduledKbps, u.isRecordInDoubt = max(kbps, u.status.ScheduledKbps), u.isRecordInDoubt || u.view != nil && u.configEpoch == 0
	}
	u.adoptRoute(now, view, assignment, route)
	u.AddOrigins(now, assignment, route)
	return true
}

func (u *Upstream) adoptRoute(now time.Duration, view *cluster.View, assignment cluster.Assignment, route string) {
	if assignment.Epoch > u.assignment.Epoch || u.view == nil {
		u.clearInterruption()
		u.assignment, u.route = assignment, route
		u.updateSources(now, view)
	}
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
	isRouteOutdated := u.status.Newest.Epoch > u.assignment.Epoch && now >= u.lookedUpAt+lookupInterval || u.expectsAddedOrigin(now)
	isUrgent := (u.isRecordInDoubt || u.usesOrigins && u.awaitsEncoder()) && now >= u.lookedUpAt+minLookupInterval
	if needsLookup = (silence >= lookupInterval && isDue || isRouteOutdated || isUrgent) && !u.status.Ended; needsLookup {
		u.lookedUpAt, u.lookupAt, u.isRecordInDoubt = now, now+lookupInterval+silence/lookupBackoffDivisor, false
	}
	return needsLookup
}

// HandleLookup takes a coordinator's record of the match's ID, and its signed route.
func (u *Upstream) HandleLookup(now time.Duration, record *cluster.MatchRecord, route string) {
	u.AddOrigins(now, record.Assignment, route)
	isSameMatch, isWithheld := record.Key().SharesStream(u.assignment.Key()), record.IsEndWithheld() && !u.IsUndelayed
	switch {
	case isSameMatch && (record.State == protocol.MatchLive || record.State == protocol.MatchScheduled || isWithheld):
		u.clearInterruption()
		u.status.ScheduledKbps = cmp.Or(record.ScheduledKbps, u.status.ScheduledKbps)
		u.adoptRoute(now, u.view, record.Assignment, route)
	case now < u.status.LastFrameAt+lookupInterval: // an End must not overtake frames
	case isSameMatch:
		recorded := protocol.FrameID{Epoch: record.Epoch, Sequence: record.LastSequence} // an abandoned match has no End
		u.End(protocol.End{Last: slices.MaxFunc([]protocol.FrameID{recorded, u.status.Newest}, protocol.FrameID.Compare), Interrupted: record.Abandoned})
	default:
		u.End(protocol.End{Last: u.status.Newest})
	}
	if isSameMatch && (record.State == protocol.MatchScheduled || record.Abandoned && !isWithheld) && u.awaitsEncoder() {
		u.noEncoderUntil = now + lookupLifetime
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

// awaitsEncoder reports whether the match was scheduled or interrupted when the relay last learned of it.
func (u *Upstream) awaitsEncoder() bool {
	return u.assignment.Epoch == 0 && u.status.Newest.Epoch == 0 || u.isInterrupted
}

// mayHaveEncoder is false for an origin that does not answer, if the coordinators know that it receives no frames.
func (u *Upstream) mayHaveEncoder(now time.Duration, origin *link) bool {
	return origin.session.Status().Connected || now >= u.noEncoderUntil && (u.view == nil || u.view.Nodes[origin.origin].IsAvailable())
}

// awaitsOtherOrigins reports whether this is a root of a scheduled or interrupted match whose
// origins are all dead. No other relay has frames then, and the next grant names other origins.
func (u *Upstream) awaitsOtherOrigins(now time.Duration) bool {
	return now < u.noEncoderUntil && u.view != nil && len(u.sources.Parents) == 0 &&
		!slices.ContainsFunc(u.assignment.Origins, func(id string) bool { return u.view.Nodes[id].IsAvailable() })
}
