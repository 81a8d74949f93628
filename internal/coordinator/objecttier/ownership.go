package objecttier

import (
	"context"
	"errors"
	"slices"

	"tuvalo.example/spectator/internal/coordinator/store"
)

// checkOwnership returns the ownership of directory, after renewing it if another etcd has written there since it began.
// The ends that such an etcd has marked would otherwise count from a time before them.
func (t *Tier) checkOwnership(ctx context.Context, directory string) (store.Ownership, error) {
	for {
		ownership, err := t.Store.ReadOwnership(ctx, directory)
		if err != nil || ownership.Revision == 0 {
			return ownership, err
		}
		owners, err := t.bucket.ListOwners(ctx, directory)
		if err != nil {
			return ownership, t.redactError(err)
		}
		otherCount := len(owners)
		if slices.Contains(owners, ownership.ID) {
			otherCount--
		}
		if otherCount <= ownership.EarlierOwnerCount {
			return ownership, nil
		}
		t.Logger.Warn("another etcd has written to the directory; the ages of its recordings start again at zero", "directory", directory)
		if err := t.Store.RenewOwnership(ctx, directory, ownership, len(owners)); err != nil && !errors.Is(err, store.ErrConflict) {
			return ownership, err
		}
	}
}

// announceOwnership returns the ID for a record in directory, once every other etcd can find that ID with checkOwnership.
func (t *Tier) announceOwnership(ctx context.Context, directory string) (id string, err error) {
	ownership, err := t.Store.ReadOwnership(ctx, directory)
	if _, isAnnounced := t.announcedIDs.Load(ownership.ID); isAnnounced || ownership.ID == "" || err != nil {
		return ownership.ID, err
	}
	if ownership, err = t.checkOwnership(ctx, directory); err != nil {
		return "", err
	} else if err := t.bucket.PutOwner(ctx, directory, ownership.ID); err != nil {
		return "", err
	}
	t.announcedIDs.Store(ownership.ID, nil)
	return ownership.ID, nil
}
