package coordinator

import (
	"cmp"
	"context"
	"errors"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// deleteMatch deletes whichever match has id, and returns the RecordVersion of the deletion. It is idempotent.
func (s *server) deleteMatch(ctx context.Context, id string, condition precondition) (version uint64, err error) {
	for key := cluster.MatchKey(""); ; {
		match, err := s.readIncarnation(ctx, id, key)
		// A full etcd cannot recall the record, or change it otherwise, so the object store's tombstone is the whole deletion.
		isOnlyStored := errors.Is(err, store.ErrFull) && match.Revision == store.ReleasedRevision
		if err == nil || isOnlyStored {
			err = s.checkGuardedRevision(ctx, &match, condition, "delete")
		}
		if err == nil && isOnlyStored {
			err = s.objects.PurgeMatch(ctx, match)
		} else if err == nil {
			err = s.commitRefusal(ctx, match, s.deleteIdleMatch(ctx, match))
		}
		if err == nil && s.objects != nil {
			err = s.objects.CheckForeignCopies(ctx, &match)
		}
		if !errors.Is(err, store.ErrConflict) {
			if match.State != protocol.MatchDeleted {
				match.RecordVersion++
			}
			return match.RecordVersion, err
		} else if match.Epoch > 0 { // the key of a schedule changes at its start
			key = match.Key()
		}
	}
}

// expireMatch returns store.ErrConflict if the record has changed since retention chose it, or if a deletion would reveal the end.
func (s *server) expireMatch(ctx context.Context, expiry replication.Expiry) error {
	matches, err := s.store.FindMatches(ctx, expiry.Key)
	if err != nil || matches[0].Revision != expiry.Revision || matches[0].IsEndWithheld() {
		return cmp.Or(err, store.ErrConflict)
	} else if err := s.checkExpiry(ctx, matches[0], expiry.IsBySize); err != nil {
		return err
	}
	return s.deleteIdleMatch(ctx, matches[0])
}

// deleteIdleMatch is the source of every tombstone. All other code only copies those of a deleted record or of a node.
func (s *server) deleteIdleMatch(ctx context.Context, match store.Match) error {
	if mayHaveEncoder(&match) {
		if err := s.checkMatchIdle(ctx, match.MatchRecord); err != nil {
			return err
		}
		match.BackupKey = ""
	}
	return s.catalog.DeleteMatch(ctx, match)
}

// checkMatchIdle is stricter than grant.CheckEncoderAbsent, because a deletion cannot be undone. An origin that
// does not answer may have the encoder. That encoder either saves frames or moves to the other origin.
func (s *server) checkMatchIdle(ctx context.Context, match cluster.MatchRecord) error {
	table, evidence := s.nodes.Load(), s.gatherEvidence(ctx, match)
	if err := grant.CheckEncoderAbsent(match.Assignment, evidence); err != nil {
		return err
	}
	answerCount, mayHaveOrigin := 0, false
	for _, origin := range evidence.Origins {
		if origin.Status != nil {
			answerCount++
		}
		_, isMember := table.reports[origin.ID]
		mayHaveOrigin = mayHaveOrigin || isMember || !table.knowsEveryNode()
	}
	switch {
	case answerCount == 0 && mayHaveOrigin:
		return protocol.Errorf(protocol.CodeUnavailable,
			"cannot ask origins %v whether an encoder is publishing match %q; start or remove them, or end the match first",
			match.Origins, match.Match)
	case len(match.Archives) == 0, answerCount > 0 && answerCount == len(match.Origins):
		return nil
	}
	return s.checkArchiveIdle(ctx, match)
}

// checkArchiveIdle returns nil if no frame of match is saved during the next protocol.StallTimeout.
func (s *server) checkArchiveIdle(ctx context.Context, match cluster.MatchRecord) error {
	failedNodes := map[string]bool{}
	before, err := s.queryVoters(ctx, match, failedNodes)
	if err != nil {
		return err
	}
	if err := wait.Sleep(ctx, protocol.StallTimeout); err != nil {
		return err
	}
	after, err := s.queryVoters(ctx, match, failedNodes)
	if err == nil && !before.HasFrames(&after) {
		return protocol.Errorf(protocol.CodeEncoderActive, "an encoder is saving frames of match %q", match.Match)
	}
	return err
}

// queryVoters returns the union of enough replicas that one of them takes part in the saving of any frame.
func (s *server) queryVoters(ctx context.Context, match cluster.MatchRecord, failedNodes map[string]bool) (record.Summary, error) {
	replicas := s.archiveClient.QueryReplicas(ctx, []cluster.MatchRecord{match}, failedNodes)[0]
	match = nodeapi.MergeRecord(match, replicas) // the nodes may know holders that etcd has lost
	if len(match.ListHolders())-len(replicas) >= nodeapi.Quorum {
		return record.Summary{}, protocol.Errorf(protocol.CodeUnavailable,
			"too few of origins %v and archive nodes %v can tell whether an encoder is publishing match %q",
			match.Origins, match.ListHolders(), match.Match)
	}
	return nodeapi.MergeSummaries(replicas), nil
}
