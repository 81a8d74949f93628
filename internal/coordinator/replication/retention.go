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

// maxOldestMatches bounds the matches that retention reads for each node, and so the time between a decision and its deletion.
const maxOldestMatches = 2048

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
	// IsBySize is true if the limits on the age alone do not require the deletion.
	IsBySize bool
}

type endedMatch struct {
	Expiry
	// isCurrent is false if the record may be stale. The match then stays, and no later one takes its turn.
	isCurrent bool
	voters    []string
	end       store.EndMark
	startedAt time.Time
	byteCount int64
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

func (r retention) addMatch(m *matchCopies, revision int64, end store.EndMark) {
	// A restored record can lack its end, or have the time at which the match was interrupted before it continued.
	if heldEnd := m.union.Manifest.EndedAt; heldEnd.After(end.EndedAt) {
		end.EndedAt, end.IsImported = heldEnd, true
	}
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
			Expiry: Expiry{Key: m.Key(), Revision: revision}, isCurrent: hasEnded && m.isRecordCurrent(), voters: m.Archives,
			end: end, startedAt: m.StartedAt, byteCount: replica.Summary.FrameBytes,
		})
		if len(usage.oldest) == 2*maxOldestMatches {
			usage.sortOldest()
		}
	}
}

// isRecordCurrent reports whether a quorum of nodes that store the match know nothing later than the
// record. One of them has every acknowledged keep and epoch.
func (m *matchCopies) isRecordCurrent() bool {
	informed := slices.DeleteFunc(m.ListHolders(), func(node string) bool {
		replica := m.getReplica(node)
		return replica.IsStarting || replica.Summary.Record == nil && !replica.HasLegacyVotes
	})
	return len(informed) >= nodeapi.Quorum && !m.isOutdated && !m.union.HasContinued(m.MatchRecord) &&
		m.union.Manifest.KeepVersion <= m.KeepVersion && (m.union.GetLastEpoch() <= m.Epoch || m.Decision.IsFinal())
}

// sortOldest orders the ends by uptime. An imported end has only its wall-clock time, by which it is merged among them.
func (u *nodeUsage) sortOldest() {
	var marked, imported []endedMatch
	for _, match := range u.oldest {
		if match.end.IsImported {
			imported = append(imported, match)
		} else {
			marked = append(marked, match)
		}
	}
	slices.SortFunc(imported, compareWallTimes)
	slices.SortFunc(marked, func(first, second endedMatch) int {
		return cmp.Or(cmp.Compare(first.end.Uptime, second.end.Uptime), compareWallTimes(first, second))
	})
	u.oldest = u.oldest[:min(len(u.oldest), maxOldestMatches)]
	for index := range u.oldest {
		if len(marked) == 0 || len(imported) > 0 && compareWallTimes(imported[0], marked[0]) < 0 {
			u.oldest[index], imported = imported[0], imported[1:]
		} else {
			u.oldest[index], marked = marked[0], marked[1:]
		}
	}
}

func compareWallTimes(first, second endedMatch) int {
	return cmp.Or(first.end.EndedAt.Compare(second.end.EndedAt), first.startedAt.Compare(second.startedAt),
		cmp.Compare(first.Key, second.Key))
}

// listExpired returns, for each match to delete, a node whose limit it exceeds.
// The age of a match is the smaller of those that the wall-clock time now and uptime give.
func (r retention) listExpired(now time.Time, uptime time.Duration) map[Expiry]string {
	expired := map[Expiry]string{}
	for node, usage := range r {
		usage.sortOldest()
		byteCount := usage.byteCount
		for _, match := range usage.oldest {
			age := min(now.Sub(match.end.EndedAt), uptime-match.end.Uptime)
			isYounger := func(voter string) bool {
				return r[voter] == nil || r[voter].limit.MaxAge == 0 || age <= r[voter].limit.MaxAge
			}
			exceedsLimit := func(voter string) bool {
				return !isYounger(voter) || r[voter] != nil && r[voter].limit.MaxBytes > 0 && byteCount > r[voter].limit.MaxBytes
			}
			if exceedsLimit(node) {
				isConfirmed := slices.ContainsFunc(removeNode(match.voters, node), exceedsLimit)
				byteCount -= match.byteCount
				if match.isCurrent && isConfirmed {
					match.IsBySize = len(slices.DeleteFunc(slices.Clone(match.voters), isYounger)) < nodeapi.Quorum
					expired[match.Expiry] = node
				}
			}
		}
	}
	return expired
}
