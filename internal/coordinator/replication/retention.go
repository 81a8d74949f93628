package replication

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// maxOldestMatches bounds the memory of retention for each node, and so its deletions per audit.
const maxOldestMatches = 16384

// retention finds the matches that exceed the limits of one of their nodes, and would exceed those of a second. One
// node's mistyped flag therefore deletes nothing. It counts only the matches that it is given,
// so a match without a record can only make it delete less.
type retention map[string]*nodeUsage

type nodeUsage struct {
	limit     cluster.Retention
	byteCount int64
	oldest    []endedMatch
}

// Expiry names a match that exceeds a limit, and the Revision of the record on which that was decided.
type Expiry struct {
	Key      cluster.MatchKey
	Revision int64
}

type endedMatch struct {
	Expiry
	// isCurrent is false if the record may be stale. The match then stays, and no later one takes its turn.
	isCurrent          bool
	voters             []string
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

func (r retention) addMatch(m *matchCopies, revision int64, correction store.EndCorrection) {
	for _, replica := range m.replicas {
		usage := r[replica.Node]
		if usage == nil || !slices.Contains(m.Archives, replica.Node) {
			continue
		}
		usage.byteCount += replica.Summary.FrameBytes
		// A restored record can be live although its nodes hold an end that no frame has followed.
		manifest, hasEnded := &m.union.Manifest, m.State == protocol.MatchEnded
		mayHaveEnded := hasEnded || !manifest.EndedAt.IsZero() && manifest.LastFrame.Compare(m.union.GetLastFrame()) >= 0
		if !mayHaveEnded || m.IsKept() {
			continue
		}
		usage.oldest = append(usage.oldest, endedMatch{
			Expiry: Expiry{m.Key(), revision}, isCurrent: hasEnded && m.isRecordCurrent(), voters: m.Archives,
			endedAt: m.getEndTime(correction), startedAt: m.StartedAt, byteCount: replica.Summary.FrameBytes,
		})
		if len(usage.oldest) == 2*maxOldestMatches {
			usage.sortOldest()
		}
	}
}

// isRecordCurrent reports whether a quorum of nodes that have kept their disks know nothing later than the
// record. One of them has every acknowledged keep and epoch.
func (m *matchCopies) isRecordCurrent() bool {
	voters := slices.DeleteFunc(m.ListHolders(), m.cannotVote)
	return len(voters) >= nodeapi.Quorum && !m.isOutdated && !m.union.HasContinued(m.MatchRecord) &&
		m.union.Manifest.KeepVersion <= m.KeepVersion && m.union.GetLastEpoch() <= m.Epoch
}

func (u *nodeUsage) sortOldest() {
	slices.SortFunc(u.oldest, func(first, second endedMatch) int {
		return cmp.Or(first.endedAt.Compare(second.endedAt), first.startedAt.Compare(second.startedAt),
			cmp.Compare(first.Key, second.Key))
	})
	u.oldest = u.oldest[:min(len(u.oldest), maxOldestMatches)]
}

// listExpired returns, for each match to delete, a node whose limit it exceeds. If now is zero, no match is too old.
func (r retention) listExpired(now time.Time) map[Expiry]string {
	expired := map[Expiry]string{}
	for node, usage := range r {
		usage.sortOldest()
		byteCount := usage.byteCount
		for _, match := range usage.oldest {
			exceedsLimit := func(voter string) bool {
				if r[voter] == nil {
					return false
				}
				limit := r[voter].limit
				return limit.MaxBytes > 0 && byteCount > limit.MaxBytes || limit.MaxAge > 0 && now.Sub(match.endedAt) > limit.MaxAge
			}
			if exceedsLimit(node) {
				isConfirmed := slices.ContainsFunc(removeNode(match.voters, node), exceedsLimit)
				byteCount -= match.byteCount
				if match.isCurrent && isConfirmed {
					expired[match.Expiry] = node
				}
			}
		}
	}
	return expired
}
