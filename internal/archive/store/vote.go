package store

import (
	"context"
	"maps"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

type epochKey struct {
	match cluster.MatchKey
	epoch uint32
}

// Source submits the records of one connection of an origin. Frames do not name their grant,
// so the store judges them by the preceding start of their epoch.
type Source struct {
	// OnDiskClaims, unless nil, gets the claims of a match before the result of each start, and of
	// the first record after a change. It must not block or call the store.
	OnDiskClaims func(cluster.MatchKey, record.DiskClaims)
	// OnReplicaSet, unless nil, gets a match's replica set before the result of the first record
	// after a change. It must not block or call the store.
	OnReplicaSet func(cluster.MatchKey, cluster.ReplicaSet)

	store *Store
	// diskError refuses all later records, so that no End is stored before an earlier frame. Only the committer uses it.
	diskError error
	// Only the committer uses these. They have no entry for an ordinary epoch.
	isFenced         map[epochKey]bool
	tailLossVersions map[epochKey]uint32 // as of the latest start
	reportedClaims   map[cluster.MatchKey]record.DiskClaims
	reportedVersions map[cluster.MatchKey]uint32 // of the replica sets
	// freshSequences holds the Reference of the latest start, until a frame has reached it.
	freshSequences map[epochKey]uint32
}

// NewSource returns the Source for a new connection.
func (s *Store) NewSource() *Source {
	return &Source{
		store: s, isFenced: map[epochKey]bool{}, tailLossVersions: map[epochKey]uint32{},
		reportedClaims: map[cluster.MatchKey]record.DiskClaims{}, freshSequences: map[epochKey]uint32{},
		reportedVersions: map[cluster.MatchKey]uint32{},
	}
}

// Submit queues a record, and blocks while the queue is full. Unless it fails, onResult is called
// once, in the order of submission: with nil when the record is durable, ErrFenced, ErrMoved,
// ErrFrameConflict, ErrFinalGap, ErrTooManyGaps, ErrStartRequired, or a disk error. onResult must not block.
func (s *Source) Submit(ctx context.Context, submitted *record.Record, onResult func(error)) error {
	return s.store.enqueue(ctx, submission{record: *submitted, operation: operationVote, source: s, onResult: onResult})
}

// checkVote returns why the record of next must not be stored, or nil.
func (c *committer) checkVote(next *submission, summary *record.Summary) error {
	key, isStart := epochKey{next.record.Match, next.record.Epoch}, next.record.Type == record.TypeEpoch
	if isStart {
		delete(next.source.isFenced, key)
	}
	if next.record.Type == record.TypeFrame && !next.source.isFenced[key] && !summary.IsSealed(key.epoch) &&
		summary.GetEpoch(key.epoch).FencedFrames.Contains(next.record.Sequence) {
		return ErrFinalGap
	}
	if next.source.isFenced[key] || summary.IsFenced(&next.record) || isStart && !c.claimEpoch(key, &next.record) {
		if isStart && !summary.IsSealed(key.epoch) {
			next.source.isFenced[key] = true
		}
		return ErrFenced
	}
	if archives := summary.Manifest.Archives; len(archives) > 0 && !slices.Contains(archives, c.store.options.Node) {
		return ErrMoved
	}
	if summary.ExceedsRangeLimit(&next.record) {
		return ErrTooManyGaps
	}
	next.source.reportClaims(key.match, summary.Manifest.DiskClaims, isStart)
	next.source.reportReplicaSet(key.match, &summary.Manifest.ReplicaSet)
	isBacklog := next.source.trackFreshFrames(key, &next.record)
	if epoch := summary.GetEpoch(key.epoch); epoch.HasUnboundedLoss() {
		next.voteError = next.source.boundLoss(key, epoch.TailLossVersion, &next.record, isBacklog)
	}
	return nil
}

func (s *Source) reportClaims(match cluster.MatchKey, claims record.DiskClaims, isStart bool) {
	if s.OnDiskClaims != nil && len(claims) > 0 && (isStart || !maps.Equal(claims, s.reportedClaims[match])) {
		s.reportedClaims[match] = claims
		s.OnDiskClaims(match, claims)
	}
}

func (s *Source) reportReplicaSet(match cluster.MatchKey, set *cluster.ReplicaSet) {
	if s.OnReplicaSet != nil && set.Version > s.reportedVersions[match] {
		s.reportedVersions[match] = set.Version
		s.OnReplicaSet(match, *set)
	}
}

// trackFreshFrames reports whether received is a frame that the origin had before its start. The encoder may have left
// that origin since. Any other frame is fresh: it follows all those that the encoder knows to be saved.
// Origins of earlier releases do not tell the two apart.
func (s *Source) trackFreshFrames(key epochKey, received *record.Record) (isBacklog bool) {
	first, isAwaited := s.freshSequences[key]
	switch {
	case received.Type == record.TypeEpoch && received.Reference != 0:
		s.freshSequences[key], received.Reference = received.Reference, 0 // which is not stored
	case received.Type == record.TypeEnd:
		delete(s.freshSequences, key)
	case received.Type != record.TypeFrame || !isAwaited:
	case received.Sequence < first:
		return true
	default:
		delete(s.freshSequences, key)
		s.store.addFreshFrame(key.match, received.FrameID)
	}
	return false
}

// claimEpoch returns false if start, which is valid, follows that of another grant in the current batch.
func (c *committer) claimEpoch(key epochKey, start *record.Record) bool {
	descriptor, _ := start.ParseDescriptor()
	if _, isClaimed := c.batchNonces[key]; !isClaimed {
		c.batchNonces[key] = descriptor.Nonce
	}
	return c.batchNonces[key] == descriptor.Nonce
}

// boundLoss ends a loss of unknown length when the encoder continues the epoch. Only
// a fresh frame after a start that has followed the loss shows that.
func (s *Source) boundLoss(key epochKey, version uint32, received *record.Record, isBacklog bool) error {
	switch {
	case received.Type == record.TypeEpoch:
		s.tailLossVersions[key] = version
	case received.Type != record.TypeFrame:
	case s.tailLossVersions[key] < version:
		return ErrStartRequired
	case s.tailLossVersions[key] == version && !isBacklog:
		s.tailLossVersions[key]++
		bound := record.NewTailLoss(key.match, key.epoch, version+1, max(received.Sequence, 1)-1)
		// A failed commit ends the connection, and the next one repeats this.
		s.store.goroutines.Go(func() { _ = s.store.Merge(context.Background(), bound) })
	}
	return nil
}
