package coordinator

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/record"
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

// commitEndRequest precedes the seal, which stops the encoder even if the request then fails.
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
	return s.store.PutMatch(ctx, match)
}

func (s *server) completeForcedEnd(ctx context.Context, match store.Match) (err error) {
	evidence := s.gatherEvidence(ctx, match.MatchRecord) // with Ending, this fences the encoder
	if !match.Ending {
		match.Ending = true
		match, err = s.replaceEncoder(ctx, match, "", evidence)
	}
	if err == nil {
		return s.storeForcedEnd(ctx, &match.MatchRecord)
	} else if protocol.AsError(err).Code == protocol.CodeMatchEnded {
		return nil
	}
	return err
}

func (s *server) storeForcedEnd(ctx context.Context, match *cluster.MatchRecord) error {
	if len(match.Archives) > 0 {
		end := record.Summary{SealedEpoch: match.Epoch - 1, Epochs: []record.EpochSummary{{Epoch: match.Epoch, Ended: true}}}
		if _, err := s.storeMarkers(ctx, match, end); err != nil {
			return err
		}
	}
	return s.endMatch(ctx, match.Match, match.Key(), protocol.FrameID{Epoch: match.Epoch})
}

// completeForcedEnds continues the requests that a failure of their coordinator or of the archive interrupted.
func (s *server) completeForcedEnds(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(backgroundWriteConcurrency)
	for _, live := range slices.Concat(s.store.ListLiveMatches(), s.store.ListMatches(protocol.MatchEnded)) {
		if (live.Record.Ending || live.Record.EndRequested) && s.store.HasQuorum() {
			group.Go(func() error { return s.completeForcedEnd(ctx, live.Record) })
		}
	}
	if err := group.Wait(); err != nil {
		s.logger.Debug("cannot complete the end of a match", "error", err)
	}
}
