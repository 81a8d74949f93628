package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// maxAbsentEpochCount bounds the epochs of a restored record that no node holds. A decision visits each.
const maxAbsentEpochCount = 10_000

// RestoreMatches merges records with those of etcd and of the archive nodes. It restores no match that was deleted since.
func (c *Catalog) RestoreMatches(ctx context.Context, records []cluster.MatchRecord) (result cluster.RestoreResult, err error) {
	batch := importBatch{
		Catalog: c, nodes: c.listComparisons(), nodeTimeout: nodeapi.ResponseTimeout,
		backup:         map[cluster.MatchKey]cluster.MatchRecord{},
		isMissingByKey: map[cluster.MatchKey]bool{}, isDeletedByKey: map[cluster.MatchKey]bool{},
	}
	var keys []cluster.MatchKey
	for _, saved := range records {
		if err := validateSavedRecord(&saved); err != nil {
			return result, err
		}
		convertLegacyBackup(&saved)
		key := saved.Key()
		if saved.State == protocol.MatchScheduled {
			saved.Incarnation = cmp.Or(saved.Incarnation, cluster.NewMatchKey(saved.Match, time.Now()))
			key = saved.Key().FormatScheduleKey()
		}
		keys, batch.backup[key] = append(keys, key), saved
	}
	err = batch.importKeys(ctx, keys)
	for key, isMissing := range batch.isMissingByKey {
		switch {
		case batch.isDeletedByKey[key]:
			result.DeletedCount++
		case isMissing:
			result.RestoredCount++
		default:
			result.ExistingCount++
		}
	}
	return result, err
}

// countRestoredRecord can be repeated after a conflict.
func (b *importBatch) countRestoredRecord(key cluster.MatchKey, isMissing, isDeleted bool) {
	b.isMissingByKey[key], b.isDeletedByKey[key] = b.isMissingByKey[key] || isMissing, isDeleted
}

func validateSavedRecord(saved *cluster.MatchRecord) error {
	key := saved.Key()
	if err := cmp.Or(protocol.ValidateMatchID(saved.Match), record.ValidateKey(key)); err != nil {
		return err
	}
	hasStarted := saved.Epoch > 0 && (saved.State == protocol.MatchLive || saved.State == protocol.MatchEnded) && !key.IsScheduleKey()
	isScheduled := saved.Epoch == 0 && saved.State == protocol.MatchScheduled && key == key.StreamKey() &&
		(saved.Incarnation == "" || key.Name() != string(key))
	if !hasStarted && !isScheduled || slices.Contains(saved.ListHolders(), "") || saved.Ledgers.GetLast().Epoch > saved.Epoch {
		return protocol.Errorf(protocol.CodeBadRequest, "the record of match %q needs an epoch and the state live or ended, "+
			"or else the state scheduled, and no empty node ID or ledger of a later epoch", saved.Match)
	}
	return nil
}

func checkSavedEpoch(saved *cluster.MatchRecord, storedEpoch uint32, replicas []nodeapi.Replica) error {
	knownEpoch := max(storedEpoch, new(nodeapi.MergeSummaries(replicas)).GetLastEpoch())
	if saved.Epoch-min(saved.Epoch, knownEpoch) > maxAbsentEpochCount {
		return protocol.Errorf(protocol.CodeBadRequest,
			"the epoch %d of match %q exceeds the last one on the running archive nodes by more than %d",
			saved.Epoch, saved.Match, maxAbsentEpochCount)
	}
	return nil
}
