package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
)

// A suspect segment may hold other records than the index says. Compacting it makes the two agree
// without waiting for a scrub: its readable records are copied, and its other frames are forgotten.

const (
	// A node checks defaultFileCheckCount files at its start and in each fileCheckInterval, which is 512 GiB of segments.
	fileCheckInterval     = 10 * time.Second
	defaultFileCheckCount = 4096
	// Above maxAbsentSegmentCount a start rebuilds the index, because each absent segment costs a pass over it.
	maxAbsentSegmentCount = 16
)

// checkSegmentFiles marks those of segments as suspect whose files are absent or too short.
func (s *Store) checkSegmentFiles(segments []indexedSegment) (suspectCount int) {
	for _, segment := range segments {
		info, err := s.options.FileSystem.Stat(s.segments.getPath(segment.id))
		if isDataLoss(err) || err == nil && info.Size() < segment.Size {
			s.suspects.Store(segment.id, struct{}{})
			suspectCount++
		}
	}
	return suspectCount
}

// selectCheckedAtStart returns the newest of segments, and those that listedIDs lacks. checkNextFiles covers the others.
func (s *Store) selectCheckedAtStart(segments []indexedSegment, listedIDs []uint32) (selected []indexedSegment) {
	for index, segment := range segments {
		if _, isListed := slices.BinarySearch(listedIDs, segment.id); !isListed || len(segments)-index <= s.options.fileCheckCount {
			selected = append(selected, segment)
		}
	}
	return selected
}

// checkNextFiles checks the active segments, and continues the cycle through the indexed ones.
func (s *Store) checkNextFiles() {
	segments, _ := s.listSegmentPage(s.nextCheckedID, s.options.fileCheckCount) // the next cycle repeats it
	if s.nextCheckedID = 0; len(segments) == s.options.fileCheckCount {
		s.nextCheckedID = segments[len(segments)-1].id + 1
	}
	s.checkSegmentFiles(append(segments, s.listActiveSegments()...))
}

// listActiveSegments returns the segments that have records after the last checkpoint.
func (s *Store) listActiveSegments() (segments []indexedSegment) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, size := range s.active.segmentSizes {
		segments = append(segments, indexedSegment{id, segmentUsage{Size: size}})
	}
	return segments
}

// closeSuspectSegment precedes each commit, because writes to a removed or truncated file still succeed.
func (c *committer) closeSuspectSegment() {
	if c.segment == nil {
		return
	}
	if c.store.checkSegmentFiles([]indexedSegment{{c.segment.id, segmentUsage{Size: c.segment.syncedSize}}}) > 0 {
		c.closeSegmentFile()
		// A later segment would hide the short log from FinishStart, so the index must name this one first.
		if c.store.checkDirectories() == nil && c.store.checkIndexSpace() == nil {
			c.startCheckpoint()
			c.checkpointer.Wait()
		}
	}
}

// checkDirectories creates the segment directory again if it was removed. Without
// the index's directory, Pebble writes to removed files, so the store fails.
func (s *Store) checkDirectories() error {
	fileSystem := s.options.FileSystem
	if _, err := fileSystem.Stat(fileSystem.PathJoin(s.options.Directory, indexName)); errors.Is(err, fs.ErrNotExist) {
		s.index.fail(fmt.Errorf("%w: %w", errCorruptIndex, err))
		return context.Cause(s.index.health)
	}
	if _, err := fileSystem.Stat(s.segments.path); errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Error("the segment directory was removed", "path", s.segments.path)
		return s.createDirectories()
	}
	return nil
}

// addSuspectSegment also puts the whole file in the next checkpoint, so that scrubs read it again.
func (s *Store) addSuspectSegment(id uint32) {
	s.active.segmentSizes[id] = s.options.SegmentBytes
	if info, err := s.options.FileSystem.Stat(s.segments.getPath(id)); err == nil {
		s.active.segmentSizes[id] = info.Size()
	}
	s.suspects.Store(id, struct{}{})
}

func (s *Store) rewriteSuspectSegments(ctx context.Context) (err error) {
	for id := range s.suspects.Range {
		if compactError := s.compactSegment(ctx, id.(uint32), false); compactError != nil {
			err = errors.Join(err, compactError)
		} else {
			s.suspects.Delete(id)
		}
	}
	return err
}

// isEmpty reports whether the segment is known to have no valid record.
func (d segmentDirectory) isEmpty(id uint32) bool {
	result, err := d.scanSegment(id, 0, func(*record.Record, int64) error { return io.EOF })
	return err == nil && !result.hasReadError
}
