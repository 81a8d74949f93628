// Package bucketfill writes matches straight into an object store.
package bucketfill

import (
	"context"

	"tuvalo.example/spectator/internal/archive/object"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

// StoreMatch writes a finished match into directory as a cluster would, which then owns it with --object-store-adopt.
// records are those of one archive node, with the frames in order. The match gets no bit rates for its playlist.
func StoreMatch(ctx context.Context, target *bucket.Bucket, directory string, match bucket.Record, records []record.Record) (err error) {
	described := object.Description{Keyframes: map[uint32][]record.Keyframe{}}
	for _, stored := range records {
		if stored.Type != record.TypeMatch {
			described.Summary.Add(&stored)
			described.Summary.FrameBytes += int64(stored.Size())
		}
		if stored.Type == record.TypeFrame && stored.Kind == protocol.Keyframe {
			keyframe := record.Keyframe{Sequence: stored.Sequence, Timestamp: protocol.ToMicroseconds(stored.Timestamp)}
			described.Keyframes[stored.Epoch] = append(described.Keyframes[stored.Epoch], keyframe)
		}
	}
	readFrames := func(epoch uint32, sequences record.RangeSet, visit func([]byte) error) (err error) {
		for _, stored := range records {
			if err == nil && stored.Type == record.TypeFrame && stored.Epoch == epoch && sequences.Contains(stored.Sequence) {
				err = visit(stored.Append(nil))
			}
		}
		return err
	}
	if match.Object, err = object.Upload(ctx, target, directory, &match.MatchRecord, &described, readFrames); err != nil {
		return err
	}
	return target.PutRecord(ctx, match)
}
