package store

import (
	"context"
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
	store *Store
	// diskError refuses all later records, so that no End is stored before an earlier frame. Only the committer uses it.
	diskError error
	// Only the committer uses these. They have no entry for an ordinary epoch.
	isFenced         map[epochKey]bool
	tailLossVersions map[epochKey]uint32 // as of the latest start
}

// NewSource returns the Source for a new connection.
func (s *Store) NewSource() *Source {
	return &Source{store: s, isFenced: map[epochKey]bool{}, tailLossVersions: map[epochKey]uint32{}}
}

// Submit queues a record, and blocks while the queue is full. Unless it fails, onResult is called
// once, in the order of submission: with nil when the record is durable, ErrFenced, ErrMoved,
// ErrFrameConflict, ErrFinalGap, ErrStartRequired, or a disk error. onResult must not block.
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
	if epoch := summary.GetEpoch(key.epoch); epoch.HasUnboundedLoss() {
		next.voteError = next.source.boundLoss(key, epoch.TailLossVersion, &next.record)
	}
	return nil
}

// claimEpoch returns false if start, which is valid, follows that of another grant in the current batch.
func (c *committer) claimEpoch(key epochKey, start *record.Record) bool {
	descriptor, _ := start.ParseDescriptor()
	if _, isClaimed := c.batchNonces[key]; !isClaimed {
		c.batchNonces[key] = descriptor.Nonce
	}
	return c.batchNonces[key] == descriptor.Nonce
}

// boundLoss ends a loss of unknown length when the encoder continues the epoch. After a start, an origin
// sends only frames that follow all those that it had acknowledged. Any other frame may predate the loss.
func (s *Source) boundLoss(key epochKey, version uint32, received *record.Record) error {
	switch {
	case received.Type == record.TypeEpoch:
		s.tailLossVersions[key] = version
	case received.Type != record.TypeFrame:
	case s.tailLossVersions[key] < version:
		return ErrStartRequired
	case s.tailLossVersions[key] == version:
		s.tailLossVersions[key]++
		bound := record.NewTailLoss(key.match, key.epoch, version+1, max(received.Sequence, 1)-1)
		// A failed commit ends the connection, and the next one repeats this.
		s.store.goroutines.Go(func() { _ = s.store.Merge(context.Background(), bound) })
	}
	return nil
}
