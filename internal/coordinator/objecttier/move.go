package objecttier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	scanPageSize = 256
	// maxMoveLag is how long after it was due a move may still be in progress without a backlog.
	maxMoveLag = 10 * time.Minute
)

type pageFinder func(context.Context, cluster.ListQuery) (matches []store.Match, next string, err error)

// visitMatches reads the records that query selects from etcd, while isEnabled.
func visitMatches(ctx context.Context, findPage pageFinder, query cluster.ListQuery, isEnabled func() bool, visit func(store.Match)) error {
	for query.Limit = scanPageSize; ; {
		matches, next, err := findPage(ctx, query)
		for _, match := range matches {
			if ctx.Err() != nil || !isEnabled() {
				return errPassOmitted
			}
			visit(match)
		}
		if query.After = next; err != nil || next == "" {
			return err
		}
	}
}

// moveMatches is a pass. The finished matches that etcd still has are the queue.
func (t *Tier) moveMatches(ctx context.Context) (skippedCount int, err error) {
	if t.GetRank() != 0 {
		t.metrics.backlog.Set(0)
		return 0, nil
	}
	dueCount, endedBefore := 0, time.Now().Add(-t.UploadDelay)
	query := cluster.ListQuery{States: []protocol.MatchState{protocol.MatchEnded}, IsByEnd: true}
	isConfiguredOnAll := t.IsConfiguredOnAll()
	err = visitMatches(ctx, t.Store.FindFinishedPage, query, func() bool { return t.GetRank() == 0 }, func(match store.Match) {
		isDue := isMovable(&match) && (match.IsStored() || match.EndedAt.Before(endedBefore))
		if isDue {
			dueCount++
		}
		if !isDue || !isConfiguredOnAll || !t.isAvailable() ||
			!t.moves.startTask(ctx, match.Key(), func() error { return t.moveMatch(ctx, match) }) {
			skippedCount++
		}
	})
	if err == nil {
		t.metrics.backlog.Set(float64(dueCount))
	}
	return skippedCount, err
}

// willMove excludes a recording with lost frames, which an old disk can still bring back to its nodes.
func willMove(match *store.Match) bool {
	return match.IsFinished() && (len(match.Archives) > 0 || match.IsStored()) &&
		!slices.ContainsFunc(match.Decision.Epochs, cluster.DecidedEpoch.HasLoss)
}

func isMovable(match *store.Match) bool {
	return willMove(match) && match.IsConfirmed() && match.Decision.IsFinal() && !match.IsEndWithheld()
}

// CheckSizeExpiry returns store.ErrConflict if a move will free the space of match, or if a backlog of moves occupies the nodes.
func (t *Tier) CheckSizeExpiry(ctx context.Context, match *store.Match) error {
	if willMove(match) {
		return store.ErrConflict
	}
	overdue, _, err := t.Store.FindFinishedPage(ctx, cluster.ListQuery{
		States: []protocol.MatchState{protocol.MatchEnded}, IsByEnd: true, Limit: scanPageSize,
		EndedBefore: time.Now().Add(-t.UploadDelay - maxMoveLag),
	})
	if slices.ContainsFunc(overdue, func(other store.Match) bool { return isMovable(&other) && !other.IsReleased() }) {
		return store.ErrConflict
	}
	return err
}

// moveMatch takes the remaining steps for match. The object store has its frames and its current record before
// anything is deleted.
func (t *Tier) moveMatch(ctx context.Context, match store.Match) (err error) {
	key, hasCopies := match.Key(), len(match.Archives) > 0
	if err := t.applyStoredState(ctx, match); err != nil {
		return err
	}
	if hasCopies {
		if match, err = t.ensureFrames(ctx, match); err != nil {
			return err
		}
	}
	if t.bucket.IsOwned(match.Object.Directory) {
		if err := t.putRecord(ctx, &match); err != nil {
			return err
		}
	}
	if hasCopies {
		if err := t.bucket.DeleteOtherUploads(ctx, key, &match.Object); err != nil {
			return err
		} else if err := t.checkRevision(ctx, &match); err != nil {
			return err
		} else if err := t.DeleteCopies(ctx, match); err != nil {
			return err
		}
	}
	if err = t.Store.ReleaseMatch(ctx, match); err == nil && hasCopies {
		t.metrics.releasedMatches.Inc()
		t.metrics.releasedBytes.Add(float64(match.Object.Size))
	}
	return err
}

func (t *Tier) checkRevision(ctx context.Context, match *store.Match) error {
	if current, err := t.Store.GetMatch(ctx, match.Match); err != nil || current.Revision != match.Revision {
		return cmp.Or(err, store.ErrConflict)
	}
	return nil
}

// applyStoredState returns nil if match is current. Otherwise it stores the move, keep or deletion that etcd has lost.
// Another cluster's directory counts only for a match of which this one has no copy, as it has if it is a clone.
func (t *Tier) applyStoredState(ctx context.Context, match store.Match) error {
	if err := t.checkRevision(ctx, &match); err != nil { // the page may be old
		return err
	}
	var directories []string
	if match.IsReleased() {
		directories = append(directories, match.Object.Directory)
	}
	if isDeleted, err := t.bucket.HasTombstone(ctx, match.Key(), directories...); err != nil {
		return err
	} else if isDeleted {
		return cmp.Or(t.DeleteMatch(ctx, match), store.ErrConflict)
	}
	stored, err := t.bucket.FindByKey(ctx, match.Key())
	switch {
	case err != nil:
		return err
	case stored == nil && match.IsReleased():
		return errors.New("the object store lacks its record")
	case stored != nil && (match.IsReleased() || t.bucket.IsOwned(stored.Object.Directory)) && match.MergeStored(&stored.MatchRecord):
		return cmp.Or(t.Store.CorrectMatch(ctx, match), store.ErrConflict)
	}
	return nil
}

// ensureFrames returns match with an object that exists and that this cluster owns. etcd chooses among concurrent
// uploads, so no record in the bucket names one that DeleteOtherUploads removes.
func (t *Tier) ensureFrames(ctx context.Context, match store.Match) (_ store.Match, err error) {
	if match.IsStored() && t.bucket.IsOwned(match.Object.Directory) {
		if exists, err := t.bucket.HasFrames(ctx, match.Key(), &match.Object); exists || err != nil {
			return match, err
		}
	}
	if err := t.Store.CheckWritable(); err != nil { // each attempt would leave an upload that no record names
		return match, err
	} else if match.Object, err = t.uploadFrames(ctx, &match.MatchRecord); err != nil {
		return match, err
	}
	if exists, err := t.bucket.HasFrames(ctx, match.Key(), &match.Object); !exists || err != nil {
		return match, cmp.Or(err, errors.New("the coordinator does not find the object that an archive node has stored"))
	}
	return t.Store.PutMatch(ctx, match)
}

// uploadFrames asks the live holders in random order, which spreads the uploads over all nodes.
func (t *Tier) uploadFrames(ctx context.Context, match *cluster.MatchRecord) (cluster.StoredObject, error) {
	holders, directory := match.ListHolders(), t.uploadDirectory.Load()
	nodes := slices.DeleteFunc(slices.Clone(t.ListArchives()), func(report membership.Report) bool {
		return !report.Live || !slices.Contains(holders, report.ID)
	})
	if len(nodes) == 0 {
		return cluster.StoredObject{}, fmt.Errorf("none of its archive nodes %v is live", holders)
	} else if directory == nil {
		return cluster.StoredObject{}, errors.New("fewer than half of the archive nodes have confirmed the cluster's directory")
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b membership.Report) int {
		return cmp.Or(cluster.CompareBools(reachesStore(&b), reachesStore(&a)), cluster.CompareBools(a.IsSlow(), b.IsSlow()))
	})
	request := nodeapi.UploadRequest{Match: *match, URL: t.GetLocation(), Directory: *directory}
	var firstError error
	for _, node := range nodes {
		var response nodeapi.Response[cluster.StoredObject]
		for response.Err == nil && response.Body.Name == "" {
			response = <-nodeapi.CallNodes[cluster.StoredObject](ctx, t.Nodes, []string{node.ID}, nodeapi.UploadPath, request)
		}
		if firstError = cmp.Or(firstError, response.Err); response.Err == nil {
			return response.Body, nil
		}
	}
	return cluster.StoredObject{}, firstError
}

func reachesStore(node *membership.Report) bool {
	return node.Load.ObjectStore != nil && node.Load.ObjectStore.Error == ""
}

func (t *Tier) putRecord(ctx context.Context, match *store.Match) error {
	ownershipID, err := t.announceOwnership(ctx, match.Object.Directory)
	if err != nil {
		return err
	}
	err = t.bucket.PutRecord(ctx, bucket.Record{MatchRecord: match.MatchRecord, EndUptime: match.EndMark.Uptime, OwnershipID: ownershipID})
	if errors.Is(err, bucket.ErrDeleted) {
		return store.ErrConflict
	}
	return err
}

// StoreKeep makes the KeepVersion of a stored match survive the loss of etcd. It returns the highest that the bucket has.
func (t *Tier) StoreKeep(ctx context.Context, match store.Match) (keepVersion uint32, err error) {
	var stored *bucket.Record
	if err = t.bucket.GetProbeError(); err == nil {
		err = t.putRecord(ctx, &match)
	}
	if err == nil {
		stored, err = t.bucket.FindByKey(ctx, match.Key())
	}
	if stored == nil {
		return 0, protocol.Errorf(protocol.CodeUnavailable,
			"the object store has not stored the change, which may still be in force; repeat it (%v)", cmp.Or(err, bucket.ErrDeleted))
	}
	return stored.KeepVersion, nil
}
