package store

import (
	"errors"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

type frameKey struct {
	match cluster.MatchKey
	id    protocol.FrameID
}

// duplicateChecker compares the frames of one batch with earlier ones of the same ID, so that
// a node votes for only one of two different frames.
type duplicateChecker struct {
	store       *Store
	batchFrames map[frameKey]*record.Record
	// locations caches the latest block of each match.
	locations map[cluster.MatchKey]*blockLocations
	buffer    []byte
}

func newDuplicateChecker(store *Store) *duplicateChecker {
	return &duplicateChecker{
		store: store, batchFrames: map[frameKey]*record.Record{}, locations: map[cluster.MatchKey]*blockLocations{},
	}
}

// checkSubmission sets next.err to ErrFrameConflict if next asks for a vote on a frame that differs from the
// node's copy. isNew is the result of admitRecord. It returns whether the record must still be written.
func (d *duplicateChecker) checkSubmission(next *submission, isNew bool) bool {
	isRefused := next.err != nil && !errors.Is(next.err, ErrDecided)
	if isRefused || next.record.Type != record.TypeFrame || next.operation > operationMerge {
		return isNew
	}
	key := frameKey{next.record.Match, next.record.FrameID}
	original := d.batchFrames[key]
	switch {
	case isNew && original == nil:
		d.batchFrames[key] = &next.record
		return true
	case next.operation != operationVote:
		return false
	case original == nil:
		original = d.readStoredFrame(key)
	}
	if original != nil && !original.HasEqualContent(&next.record) {
		next.err, next.start.isFenced = ErrFrameConflict, true // its later frames may reference this one
	}
	return false
}

// readStoredFrame returns nil if the frame is unreadable, which it leaves to the scrub. The result is valid until the next call.
func (d *duplicateChecker) readStoredFrame(key frameKey) *record.Record {
	index, locations := key.id.Sequence%blockFrameCount, d.locations[key.match]
	if locations == nil || locations[index].FrameID != key.id {
		var err error
		if locations, err = d.store.locateBlock(key.match, key.id); err != nil {
			return nil
		}
		d.locations[key.match] = locations
	}
	reader := frameReader{store: d.store, match: key.match, buffer: d.buffer}
	defer reader.closeFile()
	if reader.readLocation(locations[index]) != nil {
		return nil
	}
	d.buffer = reader.buffer
	stored, _ := record.ParseUnverified(reader.buffer) // readLocation has verified it
	return &stored
}
