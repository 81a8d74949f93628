package coordinator

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// encoderExitTimeout is how long an end request lets an active encoder save its last frames and disconnect.
	encoderExitTimeout      = 3 * time.Second
	encoderExitPollInterval = 100 * time.Millisecond
	// ingestGrantDelay is how long an ingest node may take to get the first grant for a stream that has just ended.
	ingestGrantDelay = 500 * time.Millisecond
)

// handleForcedEnd ends a match as a new encoder without frames would: it takes the next epoch,
// which fences the current encoder, and stores that epoch's End. Like such an encoder, a publish
// token cannot replace an active one. It is idempotent. See journal/decisions/match-life-cycle.md.
func (s *server) handleForcedEnd(request *http.Request, id string) (any, error) {
	ctx, condition := request.Context(), getPrecondition(request)
	_, adminError := joins.AuthorizeRequest(s.security, request, []auth.Scope{auth.ScopeAdmin})
	isAdmin := adminError == nil
	for key := cluster.MatchKey(""); ; {
		match, err := s.readIncarnation(ctx, id, key)
		if err == nil && isAdmin {
			err = condition.checkRevision(&match)
		} else if err == nil {
			err = s.checkGuardedRevision(ctx, &match, condition, "end")
		}
		if err == nil && mayHaveEncoder(&match) && !match.Ending && !match.EndPending && !match.EndRequested {
			match, err = s.commitEndRequest(ctx, match, isAdmin)
		}
		switch {
		case err != nil:
		case match.State == protocol.MatchScheduled:
			err = s.cancelSchedule(ctx, match)
		case match.EndPending:
			key, condition = match.Key(), ""
			s.waitForEncoderExit(ctx, match.MatchRecord)
			if err = s.promotePendingEnd(ctx, key); err == nil {
				continue
			}
		case mayHaveEncoder(&match):
			key, condition = match.Key(), "" // the end of this match is decided
			err = s.completeForcedEnd(ctx, match)
		}
		if !errors.Is(err, store.ErrConflict) {
			return nil, err
		}
	}
}

// cancelSchedule returns store.ErrConflict if match starts meanwhile, so that its frames become a recording.
func (s *server) cancelSchedule(ctx context.Context, match store.Match) error {
	if len(s.nodes.Load().byRole[cluster.RoleIngest]) > 0 {
		if err := wait.Sleep(ctx, ingestGrantDelay); err != nil {
			return err
		}
	}
	return s.catalog.DeleteMatch(ctx, match)
}

// commitEndRequest precedes the fence, which stops the encoder even if the request then fails.
func (s *server) commitEndRequest(ctx context.Context, match store.Match, isAdmin bool) (store.Match, error) {
	if isAdmin && grant.CheckEncoderAbsent(match.Assignment, s.gatherEvidence(ctx, match.MatchRecord)) != nil {
		match.EndPending = true // before the wait, which a publisher could otherwise restart with a new epoch
		return s.store.PutMatch(ctx, match)
	}
	if !isAdmin {
		evidence := s.waitForEncoderExit(ctx, match.MatchRecord)
		err := grant.CheckEncoderAbsent(match.Assignment, evidence)
		if err == nil {
			err = s.checkUnprobedEncoder(ctx, match.MatchRecord, evidence)
		}
		if err != nil {
			return match, s.commitRefusal(ctx, match, err)
		}
	}
	match.EndRequested = true
	match.CloseLedger()
	return s.store.PutMatch(ctx, match)
}

// waitForEncoderExit returns the first evidence that record has no active encoder, or the last before encoderExitTimeout.
func (s *server) waitForEncoderExit(ctx context.Context, record cluster.MatchRecord) grant.Evidence {
	for deadline := time.Now().Add(encoderExitTimeout); ; {
		evidence := s.gatherEvidence(ctx, record)
		if grant.CheckEncoderAbsent(record.Assignment, evidence) == nil || time.Now().After(deadline) ||
			wait.Sleep(ctx, encoderExitPollInterval) != nil {
			return evidence
		}
	}
}

// promotePendingEnd replaces EndPending by EndRequested, which stops the saving of the encoder's frames.
func (s *server) promotePendingEnd(ctx context.Context, key cluster.MatchKey) error {
	if err := ctx.Err(); err != nil {
		return err // the wait was cut short, so completeForcedEnds repeats it
	}
	return s.updateIncarnation(ctx, key.Name(), key, func(match *store.Match) error {
		if !match.EndPending {
			return errUnchanged
		}
		match.EndRequested = true
		match.CloseLedger()
		return nil
	})
}

func (s *server) completeForcedEnd(ctx context.Context, match store.Match) (err error) {
	evidence := s.gatherEvidence(ctx, match.MatchRecord) // with Ending, this fences the encoder
	if !match.Ending && match.CloseLedger() {            // the record is of an earlier release, or was imported
		if match, err = s.store.PutMatch(ctx, match); err != nil {
			return err
		}
	}
	if !match.Ending {
		match.Ending = true
		match, err = s.replaceEncoder(ctx, match, "", evidence)
	}
	if err == nil {
		return s.storeForcedEnd(ctx, match)
	} else if protocol.AsError(err).Code == protocol.CodeMatchEnded {
		return nil
	}
	return err
}

// storeForcedEnd tells the archive nodes first, so that a loss of etcd cannot undo an end that was confirmed.
func (s *server) storeForcedEnd(ctx context.Context, match store.Match) error {
	last := protocol.FrameID{Epoch: match.Epoch}
	if match.MarkEnded(last); len(match.Archives) > 0 {
		if _, err := s.catalog.StoreRecord(ctx, match.MatchRecord); err != nil {
			return err
		}
	}
	return s.endMatch(ctx, match.Match, match.Key(), last)
}

// completeForcedEnds continues the requests that a failure of their coordinator or of the archive interrupted.
func (s *server) completeForcedEnds(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(backgroundWriteConcurrency)
	var pendingKeys []cluster.MatchKey
	for _, live := range s.store.ListStartedMatches() {
		if live.Record.EndPending {
			pendingKeys = append(pendingKeys, live.Record.Key())
		} else if (live.Record.Ending || live.Record.EndRequested) && s.store.HasQuorum() {
			group.Go(func() error { return s.completeForcedEnd(ctx, live.Record) })
		}
	}
	// A request that still runs has promoted its own match by then.
	if len(pendingKeys) > 0 && wait.Sleep(ctx, encoderExitTimeout) == nil {
		for _, key := range pendingKeys {
			group.Go(func() error { return s.promotePendingEnd(ctx, key) })
		}
	}
	if err := group.Wait(); err != nil {
		s.logger.Debug("cannot complete the end of a match", "error", err)
	}
}
