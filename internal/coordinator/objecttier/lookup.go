package objecttier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	lookupTimeout = 3 * time.Second
	// startTimeout is the longest that the object store delays a start under an ID that etcd does not know.
	startTimeout = 200 * time.Millisecond
	// sharedStartTimeout applies if other clusters have written to the bucket, because etcd knows none of their IDs.
	sharedStartTimeout = time.Second
)

// errUnavailable names no address, because viewers receive it.
var errUnavailable = protocol.Errorf(protocol.CodeUnavailable,
	"the object store does not answer, and may hold the match; the coordinator's log has the cause")

// LookUpID must follow the read that has not found id in etcd. The match has the Revision 0 if there is none, or else
// store.ReleasedRevision, unless etcd has it again. doubt is set if the object store has not answered, although nothing
// shows that it holds the ID. With isStart, it waits only briefly for such an ID.
// A write of a match with the Revision 0 requires that the ID has not been released since.
func (t *Tier) LookUpID(ctx context.Context, id string, isStart bool) (absent store.Match, doubt, err error) {
	timeout := lookupTimeout
	if isStart && t.bucket.MayHaveOtherDirectories() {
		timeout = sharedStartTimeout
	} else if isStart {
		timeout = startTimeout
	}
	names, doubt := t.listOriginalIDs(ctx, id, timeout)
	for _, name := range names {
		guard, err := t.Store.ReadReleaseGuard(ctx, name)
		if err != nil {
			return store.Match{}, nil, err
		}
		if name == id {
			absent.RequireUnreleased(guard)
		}
		isTaken, nameTimeout := guard.HasID && name == id, timeout
		if isTaken {
			nameTimeout = lookupTimeout
		}
		records, err := t.findShared(ctx, name, guard, nameTimeout)
		if doubt = cmp.Or(doubt, err); err != nil && isTaken {
			return store.Match{}, nil, err
		}
		match, err := t.selectMatch(ctx, records, func(match store.Match) bool { return match.Match == id })
		if match.Revision != 0 || err != nil {
			return match, nil, err
		}
	}
	return absent, doubt, nil
}

// listOriginalIDs is cluster.ListOriginalIDs with the ID that an alias has truncated. Only that is absent after an error.
func (t *Tier) listOriginalIDs(ctx context.Context, id string, timeout time.Duration) ([]string, error) {
	ids := cluster.ListOriginalIDs(id)
	if !cluster.MayTruncateID(id) {
		return ids, nil
	} else if t.bucket.GetProbeError() != nil {
		return ids, errUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	truncated, err := t.bucket.FindTruncatedIDs(ctx, id)
	return append(ids, truncated...), t.redactError(err)
}

// selectMatch returns the result of assignIDs for which isSelected is true, or one with the Revision 0.
func (t *Tier) selectMatch(ctx context.Context, records []bucket.Record, isSelected func(store.Match) bool) (store.Match, error) {
	matches, err := t.assignIDs(ctx, records)
	if index := slices.IndexFunc(matches, isSelected); index >= 0 {
		return matches[index], nil
	}
	return store.Match{}, err
}

// findShared lets a whole audience share one request. The result must not be modified.
func (t *Tier) findShared(ctx context.Context, name string, guard store.ReleaseGuard, timeout time.Duration) ([]bucket.Record, error) {
	if t.bucket.GetProbeError() != nil {
		return nil, errUnavailable
	}
	// A request that began before a release could miss its record, so the revision separates them.
	results := t.lookups.DoChan(fmt.Sprint(name, " ", guard.Revision), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
		defer cancel()
		return t.findRecords(ctx, name, guard)
	})
	select {
	case result := <-results:
		return result.Val.([]bucket.Record), result.Err
	case <-time.After(timeout):
		return nil, errUnavailable
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// findRecords is bucket.Bucket.FindByID, but fails if the answer contradicts guard, which must have been read before.
func (t *Tier) findRecords(ctx context.Context, name string, guard store.ReleaseGuard) ([]bucket.Record, error) {
	records, err := t.bucket.FindByID(ctx, name)
	if err != nil || len(records) > 0 || !guard.HasID {
		return records, t.redactError(err)
	}
	tombstones, err := t.bucket.ListTombstones(ctx, name)
	if err == nil && len(tombstones) == 0 {
		err = fmt.Errorf("match %q has moved, but the object store lists neither its record nor its tombstone", name)
	}
	return nil, t.redactError(err)
}

func (t *Tier) redactError(err error) error {
	if err == nil {
		return nil
	}
	t.logFailure(err)
	return errUnavailable
}

// assignIDs returns the match of each record, from etcd if that has it. records must have all matches of each of their
// original IDs. One keeps that ID and the others get aliases, as after an import.
func (t *Tier) assignIDs(ctx context.Context, records []bucket.Record) ([]store.Match, error) {
	owned := t.listOwned() // the first is the one to which this cluster uploads
	isOwn := func(stored *bucket.Record) bool { return slices.Index(owned, stored.Object.Directory) == 0 }
	records = slices.SortedStableFunc(slices.Values(records), func(a, b bucket.Record) int {
		isOwned := t.bucket.IsOwned
		return cmp.Or(cluster.CompareBools(isOwn(&b), isOwn(&a)),
			cluster.CompareBools(isOwned(b.Object.Directory), isOwned(a.Object.Directory)), b.StartedAt.Compare(a.StartedAt))
	})
	var keys []cluster.MatchKey
	var names []string
	for index := range records {
		keys, names = append(keys, records[index].Key()), append(names, records[index].Key().Name())
	}
	matches, err := t.Store.FindMatches(ctx, keys...)
	if err != nil {
		return nil, err
	}
	holders, err := t.Store.GetMatches(ctx, names...)
	if err != nil {
		return nil, err
	}
	isTaken := map[string]bool{}
	for index, stored := range records {
		match, name := &matches[index], names[index]
		if match.Revision == 0 || match.Epoch == 0 { // a schedule that etcd has not seen start keeps its ID
			*match = store.Match{MatchRecord: stored.MatchRecord, Revision: store.ReleasedRevision}
			match.EndMark = store.EndMark{EndedAt: stored.EndedAt, Uptime: stored.EndUptime, OwnershipID: stored.OwnershipID}
			if isTaken[name] || holders[index].Revision != 0 && holders[index].Key() != keys[index] {
				match.Match, match.Incarnation = keys[index].FormatAlias(), keys[index]
			}
		}
		isTaken[match.Match] = true
	}
	return matches, nil
}

// LookUpKey is LookUpID for one incarnation. It returns an error instead of a doubt.
func (t *Tier) LookUpKey(ctx context.Context, key cluster.MatchKey) (store.Match, store.ReleaseGuard, error) {
	guard, err := t.Store.ReadReleaseGuard(ctx, key.Name())
	if err != nil {
		return store.Match{}, guard, err
	}
	records, err := t.findShared(ctx, key.Name(), guard, lookupTimeout)
	if err != nil {
		return store.Match{}, guard, err
	}
	match, err := t.selectMatch(ctx, records, func(match store.Match) bool { return match.Key() == key })
	return match, guard, err
}

// RecallMatch returns the match with key as a record in etcd, so that a request can change it. Its Revision is 0 if there is none.
// With store.ErrFull, it is store.ReleasedRevision if no write was attempted.
func (t *Tier) RecallMatch(ctx context.Context, key cluster.MatchKey) (store.Match, error) {
	for {
		match, guard, err := t.LookUpKey(ctx, key)
		if err != nil || match.Revision != store.ReleasedRevision {
			return match, err
		} else if !t.bucket.IsOwned(match.Object.Directory) {
			return store.Match{}, t.newForeignError(&match)
		} else if err := t.Store.CheckWritable(); err != nil {
			return match, err
		} else if match, err = t.recallReleased(ctx, match, guard); !errors.Is(err, store.ErrConflict) {
			return match, err
		}
	}
}

// recallReleased is store.Store.RecallMatch with an EndMark in the uptime of this etcd, as putRecord requires.
func (t *Tier) recallReleased(ctx context.Context, match store.Match, guard store.ReleaseGuard) (store.Match, error) {
	counter, err := t.readCounter(ctx, match.Object.Directory)
	if err != nil {
		return store.Match{}, err
	}
	match.EndMark = store.EndMark{EndedAt: match.EndedAt, Uptime: counter.convertEndUptime(match.EndMark)}
	return t.Store.RecallMatch(ctx, match, guard)
}

func (t *Tier) newForeignError(match *store.Match) error {
	if len(t.listOwned()) == 0 || t.MayLackRecords() {
		return protocol.Errorf(protocol.CodeUnavailable, "the coordinator does not know its directories in the object store yet")
	}
	return protocol.Errorf(protocol.CodeForbidden,
		"match %q belongs to another cluster; if that no longer runs, start the coordinators with --object-store-adopt=%s",
		match.Match, match.Object.Directory)
}

// FindStored says whether the broadcast with key has moved. A schedule key stands for any broadcast of that schedule.
func (t *Tier) FindStored(ctx context.Context, key cluster.MatchKey) (state store.StoredState, err error) {
	if state.Guard, err = t.Store.ReadReleaseGuard(context.WithoutCancel(ctx), key.Name()); err != nil {
		return state, err
	} else if t.bucket.GetProbeError() != nil {
		return state, errUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	isSelected := func(other cluster.MatchKey) bool {
		return other == key || key.IsScheduleKey() && other.StreamKey() == key.StreamKey()
	}
	records, err := t.findRecords(ctx, key.Name(), state.Guard)
	if err != nil {
		return state, err
	} else if index := slices.IndexFunc(records, func(stored bucket.Record) bool { return isSelected(stored.Key()) }); index >= 0 {
		state.Record, state.IsOwned = &records[index].MatchRecord, t.bucket.IsOwned(records[index].Object.Directory)
		return state, nil
	}
	tombstones, err := t.bucket.ListTombstones(ctx, key.Name())
	for _, tombstone := range tombstones {
		if isSelected(tombstone.Key) {
			state.IsDeleted, state.IsOwned = true, state.IsOwned || t.bucket.IsOwned(tombstone.Directory)
		}
	}
	return state, t.redactError(err)
}
