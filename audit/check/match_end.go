package check

import (
	"slices"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	// RecoveryTimeout is how long the cluster may take to reach an expected state.
	RecoveryTimeout = 40 * time.Second
	// AbandonTimeout is the default of --abandon-timeout plus 5 s for heartbeats and polling.
	AbandonTimeout = 125 * time.Second
	// reportTime is how long an origin needs, without faults, to report an End to a coordinator.
	reportTime = 1500 * time.Millisecond
)

// checkEndQueries requires that an ended match gets no grant, and soon no ticket. If no coordinator can have heard of
// the End, tickets are excused until AbandonTimeout, and so is a grant while the archive is unreachable.
func (c *checker) checkEndQueries() {
	for _, query := range c.EndQueries {
		c.checkedCount++
		duration := query.End.Sub(query.Start)
		request, isEnded := "watch", query.Code == "match_ended"
		isCorrect, isWithinLimit := isEnded && duration <= RecoveryTimeout, isEnded && duration <= AbandonTimeout
		if query.IsPublish {
			request, isCorrect = "publish", isEnded || query.Code == "encoder_active" || query.Code == "unavailable"
			isWithinLimit = query.Code == "ok" && c.isArchiveUnreachable(query.Interval)
		}
		switch {
		case isCorrect:
		case isWithinLimit && c.isEndUnreported(query):
			c.excusedCount++
		default:
			c.addViolation(query.Start, "%s request for the ended %s got %q after %v", request, query.Match, query.Code, duration.Round(time.Millisecond))
		}
	}
}

// listFaultyNodes returns the nodes of role that had one of effects at some time in interval.
func (c *checker) listFaultyNodes(interval record.Interval, role string, effects ...record.Effect) (nodes []string) {
	for _, fault := range c.Faults {
		if fault.Role == role && slices.Contains(effects, fault.Effect) && !slices.Contains(nodes, fault.Node) &&
			overlapsAny([]record.Interval{fault.Interval}, interval.Start, interval.End) {
			nodes = append(nodes, fault.Node)
		}
	}
	return nodes
}

// isArchiveUnreachable reports whether some coordinator can have lacked an archive quorum in interval.
func (c *checker) isArchiveUnreachable(interval record.Interval) bool {
	return len(c.listFaultyNodes(interval, "coordinator", record.NoArchive)) > 0 ||
		len(c.listFaultyNodes(interval, "archive", record.Stopped, record.Unreachable)) > 1
}

// isEndUnreported reports whether the origin that got the End stopped before it and the coordinators had reportTime
// without a fault, and no coordinator had answered match_ended before the query.
func (c *checker) isEndUnreported(query record.EndQuery) bool {
	encoders := c.encodersByMatch[query.Match]
	index := slices.IndexFunc(encoders, func(e *record.Encoder) bool { return e.Epoch == query.Epoch && len(e.Activations) > 0 })
	if index < 0 || slices.ContainsFunc(c.EndQueries, func(other record.EndQuery) bool {
		return other.Match == query.Match && other.Code == "match_ended" && other.End.Before(query.Start)
	}) {
		return false
	}
	encoder := encoders[index]
	origin := encoder.Activations[len(encoder.Activations)-1].Node
	healthySince := encoder.Stopped
	for _, fault := range slices.SortedFunc(slices.Values(c.Faults), func(a, b record.Fault) int { return a.Start.Compare(b.Start) }) {
		if fault.Node != origin && fault.Role != "coordinator" || fault.End.Before(encoder.Stopped) ||
			fault.Effect == record.NoRelays || fault.Effect == record.NoArchive {
			continue
		}
		if fault.Start.Sub(healthySince) > reportTime || fault.Start.After(query.End) {
			return false
		}
		if fault.Node == origin && fault.Effect == record.Stopped {
			return true
		}
		if fault.End.After(healthySince) {
			healthySince = fault.End
		}
	}
	return false
}

// permitsShortEnd reports whether viewer.End can be the last frame of a relay that lost both origins. It must be zero
// or a published frame, and not precede a frame of the same connection. A single fault never permits it.
func (c *checker) permitsShortEnd(viewer *record.Viewer, encoder *record.Encoder) bool {
	end := *viewer.End
	if len(viewer.Connections) == 0 || end != (record.FrameID{}) && c.findSourceFrame(viewer.Match, end) == nil {
		return false
	}
	connection := viewer.Connections[len(viewer.Connections)-1]
	if slices.ContainsFunc(viewer.Frames[connection.FirstFrameIndex:], func(frame record.Frame) bool {
		return frame.Epoch > end.Epoch || frame.Epoch == end.Epoch && frame.Sequence > end.Sequence
	}) {
		return false
	}
	interval := record.Interval{Start: encoder.EndSent, End: viewer.Stopped}
	return overlapsAny(c.Degraded, interval.Start, interval.End) &&
		(len(c.listFaultyNodes(interval, "origin", record.Stopped, record.Unreachable, record.NoRelays)) > 1 ||
			slices.Contains(c.listFaultyNodes(interval, "relay", record.Unreachable), connection.Node))
}
