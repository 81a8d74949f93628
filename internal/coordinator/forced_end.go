package coordinator

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/protocol"
)

// handleForcedEnd ends a match as a new encoder without frames would: it takes the next epoch,
// which fences the current encoder, and stores that epoch's End. Like such an encoder, a publish
// token cannot replace an active one. It is idempotent. See journal/match-life-cycle.md.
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
		if err == nil && mayHaveEncoder(&match) && !match.Ending && !match.EndRequested {
			match, err = s.commitEndRequest(ctx, match, isAdmin)
		}
		switch {
		case err != nil:
		case match.State == protocol.MatchScheduled:
			err = s.catalog.DeleteMatch(ctx, match)
		case mayHaveEncoder(&match):
			key, condition = match.Key(), "" // the end of this match is decided
			err = s.completeForcedEnd(ctx, match)
		}
		if !errors.Is(err, store.ErrConflict) {
			return nil, err
		}
	}
}

// commitEndRequest precedes the fence, which stops the encoder even if the request then fails.
func (s *server) commitEndRequest(ctx context.Context, match store.Match, isAdmin bool) (store.Match, error) {
	if !isAdmin {
		evidence := s.gatherEvidence(ctx, match.MatchRecord)
		err := grant.CheckEncoderAbsent(match.Assignment, evidence)
		hasAnswer := slices.ContainsFunc(evidence.Origins, func(origin grant.OriginEvidence) bool { return origin.Status != nil })
		if err == nil && !hasAnswer && len(match.Archives) > 0 {
			err = s.checkArchiveIdle(ctx, match.MatchRecord)
		}
		if err != nil {
			return match, s.commitRefusal(ctx, match, err)
		}
	}
	match.EndRequested = true
	match.CloseLedger()
	return s.store.PutMatch(ctx, match)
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
	for _, live := range s.store.ListStartedMatches() {
		if (live.Record.Ending || live.Record.EndRequested) && s.store.HasQuorum() {
			group.Go(func() error { return s.completeForcedEnd(ctx, live.Record) })
		}
	}
	if err := group.Wait(); err != nil {
		s.logger.Debug("cannot complete the end of a match", "error", err)
	}
}
