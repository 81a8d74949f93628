package store

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/record"
)

// scrubPageSize is the number of segments that a scrub lists at once.
const scrubPageSize = 64

// scrubProgress is the value of the key prefixScrub. It is zero between two scrubs.
type scrubProgress struct {
	NextID uint32 `json:"next_segment,omitempty"`
	// LastID was the newest segment when the scrub began. A node can write faster than it scrubs.
	LastID uint32 `json:"last_segment,omitempty"`
}

// Scrub verifies the checksums of all segments, at most bytesPerSecond, or completes a scrub that was interrupted, also by a
// restart. It quarantines the damaged segments, and recovers forgotten frames that are readable again.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond rate.Limit) (firstError error) {
	var progress scrubProgress
	if err := cmp.Or(s.awaitCheckpoint(ctx), s.index.readJSON([]byte{prefixScrub}, &progress)); err != nil {
		return err
	}
	if progress.LastID == 0 {
		progress.LastID = s.index.getEnd().Segment
	}
	limiter := rate.NewLimiter(bytesPerSecond, record.MaxSize)
	for {
		segments, err := s.listSegmentPage(progress.NextID, scrubPageSize)
		if err != nil {
			return err
		}
		for _, segment := range segments {
			if segment.id > progress.LastID {
				break
			}
			if firstError = cmp.Or(firstError, s.scrubSegment(ctx, segment, limiter)); ctx.Err() != nil {
				return ctx.Err()
			}
			progress.NextID = segment.id + 1
			firstError = cmp.Or(firstError, s.storeScrubProgress(progress))
		}
		if len(segments) < scrubPageSize || segments[len(segments)-1].id >= progress.LastID {
			return cmp.Or(firstError, s.storeScrubProgress(scrubProgress{}))
		}
	}
}

// storeScrubProgress writes nothing to a full disk, where the write would wait. The next scrub then repeats some segments.
func (s *Store) storeScrubProgress(progress scrubProgress) error {
	if err := s.checkReserve(); err != nil {
		return err
	}
	return s.index.commitJSON([]byte{prefixScrub}, progress)
}

func (s *Store) scrubSegment(ctx context.Context, segment indexedSegment, limiter *rate.Limiter) error {
	getSummary, hasForgottenFrame := s.newSummaryCache(), false
	result, err := s.segments.scanSegment(segment.id, 0, func(found *record.Record, offset int64) error {
		if offset < segment.Size && found.Type == record.TypeFrame {
			summary, err := getSummary(found.Match)
			if err != nil {
				return err
			}
			hasForgottenFrame = hasForgottenFrame || !summary.Contains(found)
		}
		return limiter.WaitN(ctx, found.Size())
	})
	if (result.hasReadError || isMediumError(err)) && !s.noteReadError(segment.id, result.failedOffset, false) {
		return fmt.Errorf("%s: %w", s.segments.getPath(segment.id), errRetrying)
	}
	if isDataLoss(err) || err == nil && (result.isDamaged || result.end < segment.Size || hasForgottenFrame) {
		return s.compactSegment(ctx, segment.id, true)
	}
	return err
}
