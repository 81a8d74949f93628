package upstream

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// originCheckInterval replaces rootLookupInterval on the many relays that need the origins only if their parents fail.
	originCheckInterval = time.Minute
	// earlyReplacementPeriod covers the time from an origin's failure until the membership shows it. The encoder gets
	// a replacement before that, so the relay judges by its own connections meanwhile.
	earlyReplacementPeriod = 5 * time.Second
)

// AddOrigins adds the origins that the epoch has gained, so an older assignment changes nothing.
// route is assignment, signed. Parents learn the added origins from it.
func (u *Upstream) AddOrigins(now time.Duration, assignment cluster.Assignment, route string) {
	if assignment.Key() != u.assignment.Key() || assignment.Epoch != u.assignment.Epoch || assignment.Epoch == 0 {
		return
	}
	for _, id := range assignment.Origins {
		if !slices.Contains(u.assignment.Origins, id) {
			u.assignment.Origins = append(slices.Clip(u.assignment.Origins), id)
			u.route = cmp.Or(route, u.route)
			u.updateSources(now, u.view)
		}
	}
}

// expectsAddedOrigin reports whether it is time to ask if the match has got a replacement for an unavailable origin.
// The relay then subscribes to it before the encoder needs it.
func (u *Upstream) expectsAddedOrigin(now time.Duration) bool {
	if u.view == nil || !u.usesOrigins && now < u.originCheckAt {
		return false
	}
	availableCount, respondingCount := 0, 0
	for _, id := range u.assignment.Origins {
		if u.view.Nodes[id].IsAvailable() {
			availableCount++
			if l := u.findLink(id); l == nil || !l.hasFailed() {
				respondingCount++
			}
		}
	}
	if respondingCount >= cluster.OriginCount {
		u.originsRespondedAt = now
	}
	interval := rootLookupInterval
	if u.usesOrigins && respondingCount < availableCount && now < u.originsRespondedAt+earlyReplacementPeriod {
		interval, availableCount = minLookupInterval, respondingCount
	}
	if now < u.lookedUpAt+interval {
		return false
	}
	u.originCheckAt = now + originCheckInterval
	if availableCount >= cluster.OriginCount {
		return false
	}
	for id, node := range u.view.Nodes {
		if node.Role == cluster.RoleOrigin && node.IsAvailable() && !slices.Contains(u.assignment.Origins, id) {
			return true
		}
	}
	return false
}

func (l *link) hasFailed() bool {
	status := l.session.Status()
	return !status.Connected && !status.IsFull && status.LastError != nil
}
