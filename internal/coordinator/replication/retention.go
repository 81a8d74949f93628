package replication

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// maxOldestMatches bounds the memory of retention for each node, and so its deletions per audit.
const maxOldestMatches = 16384

// retention finds the matches that exceed the limits of one of their nodes. It counts only the
// matches that it is given, so a match without a record can only make it delete less.
type retention map[string]*nodeUsage

type nodeUsage struct {
	limit     cluster.Retention
	byteCount int64
	oldest    []endedMatch
}

type endedMatch struct {
	key                cluster.MatchKey
	endedAt, startedAt time.Time
	byteCount          int64
}

func newRetention(archives []cluster.NodeStatus) retention {
	usages := retention{}
	for _, node := range archives {
		if health := node.Load.Archive; node.Live && health != nil && health.Retention != (cluster.Retention{}) {
			usages[node.ID] = &nodeUsage{limit: health.Retention}
		}
	}
	return usages
}

func (r retention) addMatch(m *matchCopies) {
	for _, replica := range m.replicas {
		usage := r[replica.Node]
		if usage == nil || !slices.Contains(m.Archives, replica.Node) {
			continue
		}
		usage.byteCount += replica.Summary.FrameBytes
		if m.State != protocol.MatchEnded || m.isOutdated || m.IsKept() || m.union.Manifest.KeepVersion > m.KeepVersion {
			continue
		}
		// A restored record can have the time at which a match was abandoned before it continued.
		endedAt := slices.MaxFunc([]time.Time{m.EndedAt, m.union.Manifest.EndedAt}, time.Time.Compare)
		if usage.oldest = append(usage.oldest, endedMatch{m.Key(), endedAt, m.StartedAt, replica.Summary.FrameBytes}); len(usage.oldest) == 2*maxOldestMatches {
			usage.sortOldest()
		}
	}
}

func (u *nodeUsage) sortOldest() {
	slices.SortFunc(u.oldest, func(first, second endedMatch) int {
		return cmp.Or(first.endedAt.Compare(second.endedAt), first.startedAt.Compare(second.startedAt), cmp.Compare(first.key, second.key))
	})
	u.oldest = u.oldest[:min(len(u.oldest), maxOldestMatches)]
}

// listExpired returns, for each match to delete, a node whose limit it exceeds. If now is zero, no match is too old.
func (r retention) listExpired(now time.Time) map[cluster.MatchKey]string {
	expired := map[cluster.MatchKey]string{}
	for node, usage := range r {
		usage.sortOldest()
		byteCount := usage.byteCount
		for _, match := range usage.oldest {
			if usage.limit.MaxBytes > 0 && byteCount > usage.limit.MaxBytes || usage.limit.MaxAge > 0 && now.Sub(match.endedAt) > usage.limit.MaxAge {
				expired[match.key], byteCount = node, byteCount-match.byteCount
			}
		}
	}
	return expired
}
