package store

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
)

// A read error does not show that bytes are gone: the path to a volume can fail for minutes, and for all nodes at once.
// So the node keeps claiming the frames, which makes them unavailable, until retries have failed for readErrorTimeout.
// It continues to retry after it has forgotten them.

const (
	defaultReadErrorTimeout = 2 * time.Minute
	// The pause between two retries is the age of the error divided by readRetryDivisor, and at most maxReadRetryPause.
	readRetryDivisor  = 8
	maxReadRetryPause = time.Minute
)

var errRetrying = errors.New("a read has failed, and will be retried")

// readError is the first failed read of a segment that no retry has cleared. Its times are clock readings.
type readError struct {
	offset            int64
	failedAt, retryAt time.Duration
	// needsCompaction is true if the error has interrupted one.
	needsCompaction bool
}

// readErrors is safe for concurrent use.
type readErrors struct {
	mutex     sync.Mutex
	bySegment map[uint32]readError
}

// noteReadError records that a read of segment id has failed at offset, and reports whether that proves a loss.
func (s *Store) noteReadError(id uint32, offset int64, isCompacting bool) (isProven bool) {
	s.readErrors.mutex.Lock()
	defer s.readErrors.mutex.Unlock()
	now := clock.Now()
	first, isKnown := s.readErrors.bySegment[id]
	if !isKnown {
		first = readError{offset: offset, failedAt: now}
		s.options.Logger.Error("cannot read a segment; retrying", "path", s.segments.getPath(id), "offset", offset)
	}
	first.needsCompaction = first.needsCompaction || isCompacting
	s.readErrors.bySegment[id] = first
	return now-first.failedAt >= s.options.readErrorTimeout
}

// retryReads quarantines the segments whose errors have lasted, and recovers the frames of those that are readable again.
func (s *Store) retryReads(ctx context.Context) (err error) {
	s.readErrors.mutex.Lock()
	pending := maps.Clone(s.readErrors.bySegment)
	s.readErrors.mutex.Unlock()
	for id, first := range pending {
		if clock.Now() >= first.retryAt && ctx.Err() == nil {
			err = errors.Join(err, s.retryRead(ctx, id, first))
		}
	}
	return err
}

func (s *Store) retryRead(ctx context.Context, id uint32, first readError) error {
	file, err := s.options.FileSystem.Open(s.segments.getPath(id))
	if err == nil {
		_, err = file.ReadAt(make([]byte, 1), first.offset)
		_ = file.Close()
	}
	now := clock.Now()
	isReadable, isOverdue := !isMediumError(err), now-first.failedAt >= s.options.readErrorTimeout
	first.retryAt = now + min((now-first.failedAt)/readRetryDivisor, maxReadRetryPause)
	s.readErrors.mutex.Lock()
	if s.readErrors.bySegment[id] = first; isReadable {
		delete(s.readErrors.bySegment, id)
	}
	s.readErrors.mutex.Unlock()
	if isOverdue || isReadable && first.needsCompaction {
		return s.compactSegment(ctx, id, isReadable)
	}
	return nil
}
