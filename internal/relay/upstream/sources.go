package upstream

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/protocol"
)

// findSources returns where relay nodeID pulls the match from.
func (r *routing) findSources(nodeID string) Sources {
	found := topology.FindSources(r.view, r.assignment.Match, nodeID, r.position)
	sources := Sources{Match: r.assignment.Match, Route: r.route, FeedLimit: found.FeedLimit, IsInterior: found.IsInterior}
	for _, parent := range found.Parents {
		endpoint := protocol.NewEndpoint(parent.ID, parent.InternalURL, protocol.SubscribePath)
		sources.Parents = append(sources.Parents, endpoint)
	}
	for _, id := range r.assignment.Origins {
		if origin, known := r.view.Nodes[id]; known {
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
	if len(sources.Parents) == 0 && len(u.sources.Parents) > 0 {
		u.parentReleaseAt = now + originReleaseDelay
		u.rebalanceAt = u.parentReleaseAt
	}
	if sources.FeedLimit == 0 {
		u.feedReleaseAt = 0
	} else if u.sources.FeedLimit == 0 && u.usesOrigins {
		u.feedReleaseAt = now + rebalanceInterval
	}
	u.sources = sources
	u.usesOrigins = u.usesOrigins || len(sources.Parents) == 0
	u.reconcileLinks(now)
}

// updateLinks falls back to the origins while no parent is usable,
// and later restores the tree's shape.
func (u *Upstream) updateLinks(now time.Duration) {
	if len(u.sources.Parents) == 0 && u.sources.FeedLimit > 0 && slices.ContainsFunc(u.links, (*link).isRefused) {
		u.position.WasRefused, u.usesOrigins = true, u.hasSynced // a working feed stays until a parent replaces it
		u.parentUsable, u.parentChangedAt = false, now+subscription.RelayTiming.SilenceTimeout
		u.updateSources(now, u.view)
	}
	usesOrigins := u.usesOrigins
	if parent := u.findLink(""); parent != nil && len(u.sources.Parents) > 0 {
		status := parent.session.Status()
		usable := status.Connected && (status.State < protocol.StateStarved || u.sources.IsInterior)
		if usable != u.parentUsable {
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
	u.releaseRootFeeds(now)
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

// releaseRootFeeds replaces the subscriptions of a former root with those that its feed limit allows.
func (u *Upstream) releaseRootFeeds(now time.Duration) {
	if u.feedReleaseAt == 0 || now < u.feedReleaseAt || len(u.sources.Parents) == 0 {
		return
	}
	u.feedReleaseAt = 0
	for _, l := range u.links {
		l.finished = l.finished || l.origin != ""
	}
	u.reconcileLinks(now)
}

// reconcileLinks opens and closes links to match the sources in use.
func (u *Upstream) reconcileLinks(now time.Duration) {
	var links []*link
	if len(u.sources.Parents) > 0 {
		links = append(links, u.ensureLink(now, "", u.sources.Parents))
	} else if parent := u.findLink(""); parent != nil && now < u.parentReleaseAt {
		links = append(links, parent)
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
		l.session = subscription.New(subscription.Config{
			Timing: subscription.RelayTiming, Audio: true, Events: true, AcceptsReordering: true,
			SourceIsOrigin: origin != "", Waits: true, Undelayed: u.IsUndelayed, Seed: u.seed,
		}, u.transport, l)
	}
	l.session.SetCursor(u.cursor)
	l.session.SetFeedLimit(u.sources.FeedLimit)
	l.session.SetTicket(now, protocol.Ticket{Match: u.sources.Match, Route: u.sources.Route, Relays: candidates})
	return l
}

func (l *link) isRefused() bool { return l.session.Status().IsFull }

func (u *Upstream) findLink(origin string) *link {
	for _, l := range u.links {
		if l.origin == origin {
			return l
		}
	}
	return nil
}
