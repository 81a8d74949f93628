package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// Requests with one request ID can run at several coordinators at once. They agree because each
// commits a write before it fences an epoch or refuses an encoder.

const (
	// closingTimeout covers the fences and the commit that follow a write of store.Match.ClosingEpoch.
	closingTimeout      = 3 * probeTimeout
	closingPollInterval = 20 * time.Millisecond
)

// takeOverMatch gives the next epoch of match to requestID, unless an encoder is active.
func (s *server) takeOverMatch(ctx context.Context, match store.Match, requestID, keyID string, condition precondition) (store.Match, error) {
	staleError := s.checkGuardedRevision(ctx, &match, condition, "publish "+requestID)
	if staleError != nil && (condition == protocol.UnknownRevision || protocol.AsError(staleError).Code != protocol.CodeStaleRevision) {
		return store.Match{}, staleError
	}
	evidence := s.gatherEvidence(ctx, match.MatchRecord)
	// A refusal takes precedence, because a current revision would not change it.
	err := cmp.Or(grant.CheckEncoderAbsent(match.Assignment, evidence), staleError)
	if err == nil && !match.Abandoned && !hasConnectedOrigin(evidence, match.Epoch) {
		// Without the archive nodes' answers, closeEpoch decides.
		if refusal := s.checkUnprobedEncoder(ctx, match.MatchRecord, evidence); isEncoderActive(refusal) {
			err = refusal
		}
	}
	switch isClosing := match.ClosingEpoch == match.Epoch; {
	case isEncoderActive(err) && isClosing:
		err = cmp.Or(s.waitForClosing(ctx, match), store.ErrConflict)
	case isEncoderActive(err) && requestID != "":
		err = s.commitRefusal(ctx, match, err)
	case err == nil && (match.CloseLedger() || !isClosing):
		match.ClosingEpoch = match.Epoch
		match, err = s.store.PutMatch(ctx, match)
	}
	if err != nil {
		return store.Match{}, err
	}
	match.RequestID = requestID
	return s.replaceEncoder(ctx, match, keyID, evidence)
}

// checkUnprobedEncoder asks the archive nodes unless every origin has answered, because only the coordinators may be cut from one.
func (s *server) checkUnprobedEncoder(ctx context.Context, match cluster.MatchRecord, evidence grant.Evidence) error {
	isUnprobed := func(origin grant.OriginEvidence) bool { return origin.Status == nil }
	if len(match.Archives) == 0 || len(evidence.Origins) > 0 && !slices.ContainsFunc(evidence.Origins, isUnprobed) {
		return nil
	}
	return s.checkArchiveIdle(ctx, match)
}

// hasConnectedOrigin reports whether an origin to which the encoder of epoch has connected has answered.
// A takeover then saves the wait of checkUnprobedEncoder, during which viewers would be frozen.
func hasConnectedOrigin(evidence grant.Evidence, epoch uint32) bool {
	return slices.ContainsFunc(evidence.Origins, func(origin grant.OriginEvidence) bool {
		return origin.Status != nil && origin.Status.ConnectedEpoch == epoch
	})
}

// waitForClosing returns once the record has changed. If the request that is closing its epoch
// takes longer than closingTimeout, that request is aborted and checks the encoder again.
func (s *server) waitForClosing(ctx context.Context, match store.Match) error {
	for range closingTimeout / closingPollInterval {
		if live := s.store.GetLiveMatch(match.Match); live != nil && live.Record.Revision > match.Revision {
			return nil
		} else if err := wait.Sleep(ctx, closingPollInterval); err != nil {
			return err
		}
	}
	match.ClosingEpoch = 0
	_, err := s.store.PutMatch(ctx, match)
	return err
}

// repeatGrant fences the previous epoch again, because the request that has won this one may not have done so yet.
func (s *server) repeatGrant(ctx context.Context, match store.Match, keyID string) (store.Match, error) {
	if match.Epoch == 1 {
		return match, nil
	}
	evidence := s.gatherEvidence(ctx, match.MatchRecord)
	if !grant.IsBaseOvertaken(match.Assignment, evidence) {
		return match, nil
	}
	return s.commitNextEpoch(context.WithoutCancel(ctx), match, keyID, evidence)
}

func isEncoderActive(err error) bool {
	return err != nil && protocol.AsError(err).Code == protocol.CodeEncoderActive
}
