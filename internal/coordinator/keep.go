package coordinator

import (
	"cmp"
	"context"
	"errors"

	"tuvalo.example/spectator/internal/coordinator/store"
)

// setKept also tells the archive nodes, so that a rebuilt record keeps the match out of retention.
//
// A change that has reached only one node can return after a loss of etcd, and must not undo a later keep. A keep is
// therefore cancelled only once a quorum holds its version, and a new keep exceeds that cancellation's version too.
func (s *server) setKept(ctx context.Context, id string, isKept bool, condition precondition) error {
	for {
		match, err := s.readMatch(ctx, id)
		if err := cmp.Or(err, condition.checkRevision(&match), match.CheckRecorded()); err != nil {
			return err
		}
		held, quorumError := s.storeKeep(ctx, match)
		if quorumError != nil && !isKept {
			return quorumError
		}
		isOutdated := !isKept && held.KeepVersion > match.KeepVersion
		if match.KeepVersion = held.KeepVersion; !isOutdated {
			match.KeepVersion = getNextKeepVersion(held.KeepVersion, isKept)
		}
		if match, err = s.store.PutMatch(ctx, match); errors.Is(err, store.ErrConflict) || err == nil && isOutdated {
			continue // a condition then fails, because the later change may be that of a later request
		} else if err = cmp.Or(err, quorumError); err != nil {
			return err
		}
		if held, err = s.storeKeep(ctx, match); err != nil || held.IsKept() == isKept {
			return err
		}
		if condition != "" {
			condition = precondition(formatRevision(&match))
		}
	}
}

// getNextKeepVersion returns the least version above version that means isKept, unless a match stays not kept.
func getNextKeepVersion(version uint32, isKept bool) uint32 {
	if isKept {
		return version + 1 + version%2
	}
	return version + version%2
}
