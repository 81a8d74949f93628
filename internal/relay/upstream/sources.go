package upstream

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/protocol"
)

// FindSources returns where relay nodeID pulls the match of assignment from.
// route is that assignment, signed.
func FindSources(view *cluster.View, nodeID string, assignment *cluster.Assignment, route string) Sources {
	sources := Sources{Match: assignment.Match, Route: route}
	if parents, isRoot := topology.FindParents(view, assignment.Match, nodeID); !isRoot {
		for _, parent := range parents {
			sources.Parents = append(sources.Parents, protocol.NewEndpoint(parent.ID, parent.InternalURL, protocol.SubscribePath))
		}
	}
	for _, id := range assignment.Origins {
		if origin, known := view.Nodes[id]; known {
			sources.Origins = append(sources.Origins, protocol.NewEndpoint(id, origin.InternalURL, protocol.SubscribePath))
		}
	}
	return sources
}

// SetSources replaces the sources. Working connections stay.
func (u *Upstream) SetSources(now time.Duration, sources Sources) {
	if u.status.Ended {
		return
	}
	u.sources = sources
	u.usesOrigins = u.usesOrigins || len(sources.Parents) == 0
	u.reconcileLinks(now)
}

// updateLinks falls back to the origins while no parent is usable,
// and later restores the tree's shape.
func (u *Upstream) updateLinks(now time.Duration) {
	usesOrigins := u.usesOrigins
	if parent := u.findLink(""); parent != nil {
		status := parent.session.Status()
		if usable := status.Connected && status.State < protocol.StateStarved; usable != u.parentUsable {
			u.parentUsable, u.parentChangedAt = usable, now
		}
		if u.baseLayerOnly && now < parent.chunkAt+starvedLag {
			usesOrigins = false // their copy would pass through the same full link
		} else if elapsed := now - u.parentChangedAt; u.parentUsable && elapsed >= originReleaseDelay {
			usesOrigins = false
		} else if !u.parentUsable && elapsed >= originFallbackDelay {
			usesOrigins = true
		}
	}
	rebalance := now >= u.rebalanceAt
	if rebalance {
		u.rebalanceAt = now + rebalanceInterval
		for _, l := range u.links {
			l.session.MoveToFirstCandidate(now)
		}
	}
	if rebalance || usesOrigins != u.usesOrigins {
		u.usesOrigins = usesOrigins
		u.reconcileLinks(now)
	}
}

// reconcileLinks opens and closes links to match the sources in use.
func (u *Upstream) reconcileLinks(now time.Duration) {
	var links []*link
	if len(u.sources.Parents) > 0 {
		links = append(links, u.ensureLink(now, "", u.sources.Parents))
	}
	if u.usesOrigins {
		for _, origin := range u.sources.Origins {
			links = append(links, u.ensureLink(now, origin.Node, []protocol.Endpoint{origin}))
		}
	}
	for _, l := range u.links {
		if !slices.Contains(links, l) {
			l.session.Close()
		}
	}
	u.links = links
}

func (u *Upstream) ensureLink(now time.Duration, origin string, candidates []protocol.Endpoint) *link {
	l := u.findLink(origin)
	if l == nil || l.finished {
		u.seed++
		l = &link{upstream: u, origin: origin}
		l.session = subscription.New(subscription.Config{Timing: subscription.RelayTiming, SourceIsOrigin: origin != "", Waits: true, Seed: u.seed}, u.transport, l)
	}
	l.session.SetCursor(u.cursor)
	l.session.SetTicket(now, protocol.Ticket{Match: u.sources.Match, Route: u.sources.Route, Relays: candidates})
	return l
}

func (u *Upstream) findLink(origin string) *link {
	for _, l := range u.links {
		if l.origin == origin {
			return l
		}
	}
	return nil
}
