package coordinator

import (
	"cmp"
	"context"
	"errors"

	"tuvalo.example/spectator/internal/coordinator/store"
)

// setKept also tells the archive nodes, so that a rebuilt record keeps the match out of retention.
// If they have a later change than a stale record, it repeats its own above that one.
func (s *server) setKept(ctx context.Context, id string, isKept bool, condition precondition) error {
	for heldVersion := uint32(0); ; {
		match, err := s.readMatch(ctx, id)
		if err := cmp.Or(err, condition.checkRevision(&match), match.CheckRecorded()); err != nil {
			return err
		}
		match.KeepVersion = max(match.KeepVersion, heldVersion)
		if match.IsKept() != isKept {
			match.KeepVersion++
		}
		if match, err = s.store.PutMatch(ctx, match); errors.Is(err, store.ErrConflict) {
			continue
		} else if err != nil {
			return err
		}
		held, err := s.catalog.StoreRecord(ctx, match.MatchRecord)
		heldVersion = held.KeepVersion
		if err != nil || heldVersion <= match.KeepVersion {
			return err
		}
		if condition != "" { // the later change may be that of a later request
			condition = precondition(formatRevision(&match))
		}
	}
}
