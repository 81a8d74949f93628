package coordinator

import (
	"cmp"
	"context"
	"errors"
	"net/http"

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
	ctx, checkEncoder := request.Context(), grant.CheckEncoderAbsent
	if _, err := joins.AuthorizeRequest(s.security, request, []auth.Scope{auth.ScopeAdmin}); err == nil {
		checkEncoder = func(cluster.Assignment, grant.Evidence) error { return nil }
	}
	for condition := getPrecondition(request); ; {
		match, err := s.readMatch(ctx, id)
		switch err = cmp.Or(err, condition.checkRevision(&match)); {
		case err != nil:
		case match.State == protocol.MatchScheduled:
			err = s.catalog.DeleteMatch(ctx, match)
		case isPublishable(&match) && match.Ending:
			err = s.storeForcedEnd(ctx, &match.MatchRecord)
		case isPublishable(&match):
			refused := match
			match.Ending = true
			if match, err = s.replaceEncoder(ctx, match, getVerifiedToken(request).KeyID, checkEncoder); err == nil {
				err = s.storeForcedEnd(ctx, &match.MatchRecord)
			} else if protocol.AsError(err).Code == protocol.CodeMatchEnded {
				err = nil
			}
			err = s.commitRefusal(ctx, refused, condition, err)
		}
		if !errors.Is(err, store.ErrConflict) {
			return nil, err
		}
	}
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
	for _, live := range s.store.ListLiveMatches() {
		if live.Record.Ending && s.store.HasQuorum() {
			group.Go(func() error {
				s.probeOrigins(ctx, live.Record.Assignment, live.Record.Origins) // fences the encoder
				return s.storeForcedEnd(ctx, &live.Record.MatchRecord)
			})
		}
	}
	if err := group.Wait(); err != nil {
		s.logger.Debug("cannot complete the end of a match", "error", err)
	}
}
