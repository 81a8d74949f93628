package replication

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// maxEndSkew is how far an end may be in the future before it counts as dated by a wrong clock.
const maxEndSkew = time.Minute

// getEndTime returns the time from which retention counts. A restored record can have the time at which
// a match was abandoned before it continued. A later end of the match voids correction.
func (m *matchCopies) getEndTime(correction store.EndCorrection) time.Time {
	endedAt := slices.MaxFunc([]time.Time{m.EndedAt, m.union.Manifest.EndedAt}, time.Time.Compare)
	if endedAt.Equal(correction.Recorded) && (m.EndedAt.Equal(endedAt) || !m.EndedAt.After(correction.Corrected)) {
		return correction.Corrected
	}
	return endedAt
}

// correctEnd returns previous, or else the current time for an end that is in the future. The clocks of the live
// nodes can be a slow minority of all, so they cannot date an end before that of the video while a node is down.
func (a *Auditor) correctEnd(current *audit, m *matchCopies, previous store.EndCorrection) store.EndCorrection {
	endedAt := m.getEndTime(previous)
	if m.State != protocol.MatchEnded || endedAt.Sub(current.latestTime) <= maxEndSkew {
		return previous
	}
	_, latest, isReliable := a.GetClusterTime()
	current.latestTime = latest
	isPlausible := latest.After(m.StartedAt.Add(m.union.GetDuration().Duration()-maxEndSkew)) ||
		!slices.ContainsFunc(current.archives, func(node cluster.NodeStatus) bool { return !node.Live })
	if !isReliable || !isPlausible || endedAt.Sub(latest) <= maxEndSkew {
		return previous
	}
	return store.EndCorrection{Recorded: m.getEndTime(store.EndCorrection{}), Corrected: latest}
}
