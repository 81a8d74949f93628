package replication

import (
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// matchCopies is what the holders of one match have answered.
type matchCopies struct {
	*cluster.MatchRecord
	// replicas includes an empty answer for each holder that was removed.
	replicas []nodeapi.Replica
	union    record.Summary
	// contents is the decision with the frames of the open ledgers. If doubt is not nil, it may lack saved frames.
	contents cluster.Decision
	doubt    error
	// hasAllAnswers is true if no holder can add a frame to union.
	hasAllAnswers bool
	// isOutdated is true until the coordinators have imported a change that the nodes store.
	isOutdated bool
	// caughtUpNodes have completed their copies since they answered.
	caughtUpNodes []string
}

// newMatchCopies ignores the answers of the nodes that are in removed.
func newMatchCopies(match *cluster.MatchRecord, replicas []nodeapi.Replica, removed map[string]bool) *matchCopies {
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica nodeapi.Replica) bool { return removed[replica.Node] })
	replicas = append(replicas, listRemovedReplicas(match, func(node string) bool { return removed[node] })...)
	merged := nodeapi.MergeRecord(*match, replicas)
	replicas = nodeapi.ExcludeOtherGrants(&merged, replicas, &record.Summary{})
	m := &matchCopies{
		MatchRecord: match, replicas: replicas, union: nodeapi.MergeSummaries(replicas),
		isOutdated: isRecordOutdated(match, &merged), hasAllAnswers: len(nodeapi.ListAbsentHolders(&merged, replicas)) == 0,
	}
	if !merged.Ledgers.IsEmpty() { // without a ledger nothing was saved
		m.contents, m.doubt = nodeapi.ReadDecision(&merged, replicas)
	}
	return m
}

// getReplica returns the zero Replica for a node that did not answer.
func (m *matchCopies) getReplica(node string) nodeapi.Replica {
	return nodeapi.FindReplica(m.replicas, node)
}

// storesDecision reports whether replica has the record's decision, without which it could not restore the record.
func (m *matchCopies) storesDecision(replica *nodeapi.Replica) bool {
	stored := replica.Summary.Record
	return m.Decision.Through == cluster.LedgerID{} || stored != nil && stored.Decision.Through.Compare(m.Decision.Through) >= 0
}

// holdsFrames reports whether replica has every frame of decision that may still exist.
func (m *matchCopies) holdsFrames(replica *nodeapi.Replica, decision *cluster.Decision) bool {
	isAnswer := replica.Node != "" && !replica.IsRemoved
	return isAnswer && m.storesDecision(replica) && !slices.ContainsFunc(decision.Epochs, func(epoch cluster.DecidedEpoch) bool {
		held, required := replica.Summary.GetEpoch(epoch.Epoch), epoch.ListEligible().Intersect(m.union.GetEpoch(epoch.Epoch).Frames)
		if !m.hasAllAnswers {
			required = required.Union(epoch.Frames)
		}
		hasOtherContent := epoch.Digest != 0 && held.Digest != 0 && held.Digest != epoch.Digest && slices.Equal(held.Frames, epoch.Frames)
		return hasOtherContent || len(required.Subtract(held.Frames)) > 0
	})
}

// hasDecidedFrames is isComplete without the open ledgers.
func (m *matchCopies) hasDecidedFrames(node string) bool {
	return m.holdsFrames(new(m.getReplica(node)), &m.Decision)
}

// isComplete reports whether node is known to hold every frame that was saved when the holders answered.
func (m *matchCopies) isComplete(node string) bool {
	return m.doubt == nil && (slices.Contains(m.caughtUpNodes, node) || m.holdsFrames(new(m.getReplica(node)), &m.contents))
}

func (m *matchCopies) countComplete() int {
	return len(slices.DeleteFunc(m.ListHolders(), func(node string) bool { return !m.isComplete(node) }))
}

// hasLostFrames reports whether frames that may have been saved are on no node.
func (m *matchCopies) hasLostFrames() bool {
	return slices.ContainsFunc(m.contents.Epochs, func(epoch cluster.DecidedEpoch) bool {
		held := m.union.GetEpoch(epoch.Epoch).Frames
		return epoch.HasLostTail || len(epoch.Lost.Subtract(held)) > 0 || m.hasAllAnswers && len(epoch.Frames.Subtract(held)) > 0
	})
}

// needsNode reports whether a saved frame may have fewer than two copies without node, which must count as removed.
// A loss that is decided already matters only if node is retiring, as a disk that returns with lost frames is.
func (m *matchCopies) needsNode(node string) bool {
	if m.countComplete() < nodeapi.Quorum {
		return true
	} else if slices.Contains(m.RetiringArchives, node) {
		return m.hasLostFrames()
	}
	match, withoutLosses := nodeapi.MergeRecord(*m.MatchRecord, m.replicas), *m
	match.Decision.Epochs = slices.Clone(match.Decision.Epochs)
	for index := range match.Decision.Epochs {
		match.Decision.Epochs[index].Lost, match.Decision.Epochs[index].HasLostTail = nil, false
	}
	withoutLosses.contents, _ = nodeapi.ReadDecision(&match, m.replicas) // countComplete has checked the error
	return withoutLosses.hasLostFrames()
}

// countUncopiedBytes returns what the replacement of node has yet to copy.
func (m *matchCopies) countUncopiedBytes(node string) (byteCount int64) {
	for _, replica := range m.replicas {
		byteCount = max(byteCount, replica.Summary.FrameBytes)
	}
	if slices.Contains(m.Archives, node) {
		return byteCount
	}
	copied := byteCount
	for _, voter := range m.Archives {
		copied = min(copied, m.getReplica(voter).Summary.FrameBytes)
	}
	return byteCount - copied
}
