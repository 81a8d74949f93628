package check

import (
	"slices"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	// RecoveryTimeout is how long the cluster may take to reach an expected state.
	RecoveryTimeout = 40 * time.Second
	// ticketStopTimeout is the audit's reading of "tickets stop within seconds".
	ticketStopTimeout = 10 * time.Second
	// rejoinTimeout is how long a wiped coordinator may take to rejoin while no coordinator is stopped or unreachable.
	rejoinTimeout       = 10 * time.Second
	faultSampleInterval = 10 * time.Millisecond
)

// checkEndQueries requires that an ended match gets no grant, and no ticket after ticketStopTimeout. Tickets up to
// RecoveryTimeout are excused if the End was never discoverable for ticketStopTimeout.
func (c *checker) checkEndQueries() {
	for _, query := range c.EndQueries {
		c.checkedCount++
		duration := query.End.Sub(query.Start)
		request, isEnded := "watch", query.Code == "match_ended"
		isCorrect := isEnded && duration <= ticketStopTimeout
		if query.IsPublish {
			request, isCorrect = "publish", isEnded || query.Code == "encoder_active" || query.Code == "unavailable"
		}
		switch {
		case isCorrect:
		case isEnded && duration <= RecoveryTimeout && c.getDiscoverableTime(query) <= ticketStopTimeout:
			c.addExcused(query.Start, "watch request for the ended %s got match_ended after %v, discoverable for %v",
				query.Match, duration.Round(time.Millisecond), c.getDiscoverableTime(query))
		default:
			c.addViolation(query.Start, "%s request for the ended %s got %q after %v", request, query.Match, query.Code, duration.Round(time.Millisecond))
		}
	}
}

// findLongestPeriod returns the longest continuous time within interval for which condition holds.
func findLongestPeriod(interval record.Interval, condition func(at time.Time) bool) (longest time.Duration) {
	var current time.Duration
	for at := interval.Start; at.Before(interval.End); at = at.Add(faultSampleInterval) {
		current += faultSampleInterval
		if !condition(at) {
			current = 0
		}
		longest = max(longest, current)
	}
	return longest
}

// listLostNodes returns the nodes of role that were stopped, unreachable or had one of partialEffects at the time at.
func (c *checker) listLostNodes(at time.Time, role string, partialEffects ...record.Effect) (nodes []string) {
	for _, fault := range c.Faults {
		isLost := fault.Effect == record.Stopped || fault.Effect == record.Unreachable || slices.Contains(partialEffects, fault.Effect)
		if fault.Role == role && isLost && !at.Before(fault.Start) && at.Before(fault.End) && !slices.Contains(nodes, fault.Node) {
			nodes = append(nodes, fault.Node)
		}
	}
	return nodes
}

// getDiscoverableTime returns the longest period of query in which a coordinator with a quorum reached the origin that
// confirmed the End, or all archive nodes but one. The record does not show which two archive nodes hold the End.
func (c *checker) getDiscoverableTime(query record.EndQuery) time.Duration {
	const coordinatorCount = 3
	rejoins := c.listPermittedRejoins()
	return findLongestPeriod(query.Interval, func(at time.Time) bool {
		reachesOrigin := !c.wasStopped(query.Origin, query.EndSent, at) && !slices.Contains(c.listLostNodes(at, "origin"), query.Origin) &&
			len(c.listLostNodes(at, "coordinator", record.NoOrigins)) < coordinatorCount
		reachesArchive := len(c.listLostNodes(at, "archive")) <= 1 && len(c.listLostNodes(at, "coordinator", record.NoArchive)) < coordinatorCount
		nonVoters := c.listLostNodes(at, "coordinator")
		for _, rejoin := range rejoins {
			if overlapsAny([]record.Interval{rejoin.Interval}, at, at) && !slices.Contains(nonVoters, rejoin.Node) {
				nonVoters = append(nonVoters, rejoin.Node)
			}
		}
		return len(nonVoters) <= 1 && (reachesOrigin || reachesArchive)
	})
}

// listPermittedRejoins returns the Rejoining faults, truncated at rejoinTimeout. The product itself reports the end of a
// rejoin, so without this limit a stuck rejoin would excuse its own effects.
func (c *checker) listPermittedRejoins() (rejoins []record.Fault) {
	for _, fault := range c.Faults {
		if fault.Effect != record.Rejoining {
			continue
		}
		healthySince := fault.Start
		for at := fault.Start; at.Before(fault.End); at = at.Add(faultSampleInterval) {
			if len(c.listLostNodes(at, "coordinator")) > 0 {
				healthySince = at
			} else if at.Sub(healthySince) > rejoinTimeout {
				fault.End = at
			}
		}
		rejoins = append(rejoins, fault)
	}
	return rejoins
}

// wasStopped reports whether the process of node was down at some time from start to end.
func (c *checker) wasStopped(node string, start, end time.Time) bool {
	return slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
		return fault.Node == node && fault.Effect == record.Stopped && overlapsAny([]record.Interval{fault.Interval}, start, end)
	})
}
