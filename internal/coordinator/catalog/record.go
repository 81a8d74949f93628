package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// newUnknownRecord returns the record that every copy of the match with key overrides.
func newUnknownRecord(key cluster.MatchKey) cluster.MatchRecord {
	match := cluster.MatchRecord{State: protocol.MatchScheduled, IsStartsAtUnknown: true}
	match.Match, match.Incarnation = key.Name(), key
	return match
}

// mergeCopies adds to match what a backup and replicas know of its broadcast. saved may be nil.
// Import, rebuild and restore differ only in which of the three they have.
func mergeCopies(match *store.Match, saved *cluster.MatchRecord, replicas []nodeapi.Replica) (isChanged bool) {
	if match.State == protocol.MatchDeleted && match.IsFinal() || saved == nil && len(replicas) == 0 {
		return false
	}
	previous, union := *match, nodeapi.MergeSummaries(replicas)
	if match.Epoch == 0 { // the cancellation of a schedule says nothing of its broadcasts
		match.State, match.EndedAt, match.IsDeletionImported = protocol.MatchScheduled, time.Time{}, false
	}
	if saved != nil {
		match.MatchRecord = cluster.MergeRecords(match.MatchRecord, *saved)
	}
	match.MatchRecord = nodeapi.MergeRecord(match.MatchRecord, replicas)
	match.Match, match.Incarnation = previous.Match, previous.Incarnation
	recordedEpoch := match.Epoch
	match.IsStartInferred = match.IsStartInferred || recordedEpoch == 0
	mergeEpochs(&match.MatchRecord, &union)
	if union.Deleted {
		match.ImportDeletion()
		return true
	}
	addHolders(&match.MatchRecord, replicas)
	mergeLegacyRecords(match, &union, match.Epoch > recordedEpoch)
	if match.Epoch > previous.Epoch && match.State == protocol.MatchLive && len(match.Origins) == 0 { // segment format 1 names none
		match.State, match.Abandoned = protocol.MatchEnded, true
	}
	completeRecord(&match.MatchRecord, &union)
	if match.Epoch != previous.Epoch || match.IsFinished() && !previous.IsFinished() {
		match.RevivedEpoch, match.RequestID, match.Ending = match.Epoch, "", false
		match.EndPending, match.EndRequested = false, false
	}
	return !isEqual(&match.MatchRecord, &previous.MatchRecord) || hasDivergedCopy(&match.MatchRecord, replicas)
}

// ImportAnswers stores what replicas, the answers of the holders of match, know beyond its record.
func (c *Catalog) ImportAnswers(ctx context.Context, match store.Match, replicas []nodeapi.Replica) error {
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica nodeapi.Replica) bool { return replica.Summary.IsEmpty() })
	batch, key := importBatch{Catalog: c, nodeTimeout: lookupTimeout}, match.Key()
	replicas = batch.removeOtherGrants(key, &match, replicas)
	answer := batch.findStored(ctx, []cluster.MatchKey{key}, func(int) bool { return batch.mayHaveMoved(key, &match, replicas) })[0]
	if replicas, isResolved, err := batch.importStored(ctx, key, &match, replicas, answer, staleKeys{}); isResolved || err != nil {
		return cmp.Or(err, batch.objectError)
	} else if !mergeCopies(&match, nil, replicas) {
		return protocol.Errorf(protocol.CodeUnavailable, "the archive nodes of match %q hold another broadcast", match.Match)
	} else if err := c.RegisterNodes(ctx, match.ListHolders(), nil); err != nil {
		return err
	}
	return c.Store.CorrectMatch(ctx, match)
}

func isEqual(first, second *cluster.MatchRecord) bool {
	firstJSON, _ := json.Marshal(first) // their times were decoded from JSON
	secondJSON, _ := json.Marshal(second)
	return bytes.Equal(firstJSON, secondJSON)
}

// hasDivergedCopy reports whether a write that etcd has lost had the version of match. Only a higher one replaces that copy.
func hasDivergedCopy(match *cluster.MatchRecord, replicas []nodeapi.Replica) bool {
	return slices.ContainsFunc(replicas, func(replica nodeapi.Replica) bool {
		held := replica.Summary.Record
		return held != nil && held.RecordVersion == match.RecordVersion && (held.State != match.State ||
			held.Title != match.Title || held.GetDelay() != match.GetDelay() || !held.StartsAt.Equal(match.StartsAt) || !held.EndedAt.Equal(match.EndedAt))
	})
}

// mergeEpochs adds the grants of which the nodes have learned only from an origin.
func mergeEpochs(match *cluster.MatchRecord, union *record.Summary) {
	if epoch := max(union.GetLastEpoch(), match.Ledgers.GetLast().Epoch, 1); epoch > match.Epoch && !match.Decision.IsFinal() {
		match.Epoch, match.State, match.OriginInstances = epoch, protocol.MatchLive, nil
		match.Abandoned, match.EndedAt, match.LastSequence, match.Duration = false, time.Time{}, 0, 0
		match.LegacyInterruptedAt = time.Time{}
		for _, held := range union.Epochs {
			if start := held.Descriptor; start != nil {
				match.TimestampBase, match.Origins, match.Nonce = start.TimestampBase, start.Origins, start.Nonce
			}
		}
	}
	if set := union.GetReplicaSet(); len(set.Archives) > 0 && (len(match.Archives) == 0 || set.Version > match.Version) {
		set.Ledgers = match.Ledgers
		match.ReplicaSet = set
	}
}

// addHolders adds the nodes that have frames of the recording that its holders lack, such as a lost disk under a new ID.
func addHolders(match *cluster.MatchRecord, replicas []nodeapi.Replica) {
	for _, node := range match.Ledgers.ListNodes() { // it must stay a holder once its ledger is decided
		if !slices.Contains(match.Archives, node) && !slices.Contains(match.RetiringArchives, node) &&
			nodeapi.FindReplica(replicas, node).Node != "" {
			match.RetiringArchives, match.Version = append(slices.Clip(match.RetiringArchives), node), match.Version+1
		}
	}
	holders := match.ListHolders()
	isHolder := func(replica nodeapi.Replica) bool { return slices.Contains(holders, replica.Node) }
	others := slices.DeleteFunc(slices.Clone(replicas), isHolder)
	if len(others) == 0 {
		return
	}
	held := nodeapi.MergeSummaries(slices.DeleteFunc(slices.Clone(replicas), func(replica nodeapi.Replica) bool { return !isHolder(replica) }))
	for _, replica := range others {
		switch {
		case len(match.Archives) < nodeapi.ReplicaCount && len(replica.Summary.Epochs) > 0: // segment format 1 names no nodes
			match.Archives = append(slices.Clip(match.Archives), replica.Node)
		case hasFurtherFrames(&match.Decision, &replica.Summary, &held):
			match.RetiringArchives = append(slices.Clip(match.RetiringArchives), replica.Node)
		default:
			continue
		}
		match.Version++
	}
}

func hasFurtherFrames(decision *cluster.Decision, summary, held *record.Summary) bool {
	return slices.ContainsFunc(summary.Epochs, func(epoch record.EpochSummary) bool {
		eligible := decision.GetEpoch(epoch.Epoch).ListEligible().Union(cluster.ListAboveFloor(epoch.Epoch, decision.Floor))
		return len(epoch.Frames.Intersect(eligible).Subtract(held.GetEpoch(epoch.Epoch).Frames)) > 0
	})
}

// completeRecord supplies what no copy knows. A missing end becomes now, which is never too early for retention.
// The start plus the video's duration is, if the source was slow.
func completeRecord(match *cluster.MatchRecord, union *record.Summary) {
	now := time.Now().UTC()
	if match.StartedAt.IsZero() {
		match.StartedAt = cmp.Or(union.Manifest.StartedAt, match.Key().CreatedAt(), now.Add(-union.GetDuration().Duration()))
	}
	if match.State != protocol.MatchLive && match.EndedAt.IsZero() {
		match.EndedAt = now
	}
}
