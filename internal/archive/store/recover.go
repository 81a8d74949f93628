package store

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/archive/record"
)

// recoverState opens the files and indexes the records after the last checkpoint.
func (s *Store) recoverState() (err error) {
	fileSystem, directory := s.options.FileSystem, s.options.Directory
	if err := s.createDirectories(); err != nil {
		return err
	}
	s.directoryLock, err = fileSystem.Lock(fileSystem.PathJoin(directory, "lock"))
	if err != nil {
		return fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	s.releaseBallast(minBallastBytes)
	if err := s.checkIndexSpace(); err != nil {
		return err
	}
	s.index, err = openIndex(fileSystem, directory, s.options.Logger, s.waitForSpace)
	if err != nil {
		return err
	}
	segments, err := s.listSegments(func(segmentUsage) bool { return true })
	if err == nil {
		err = errors.Join(s.index.loadCheckpoint(segments), s.loadIdentity())
	}
	if err != nil {
		return err
	}
	if err := s.loadInventory(); err != nil {
		return err
	}
	ids, err := s.segments.listIDs()
	if err != nil {
		return err
	}
	if count := s.checkSegmentFiles(s.selectCheckedAtStart(segments, ids)); count > maxAbsentSegmentCount {
		s.index.fail(fmt.Errorf("%w: %d of its segments are absent or truncated", errCorruptIndex, count))
		return context.Cause(s.index.health)
	}
	return s.recoverSegments(segments, ids)
}

func (s *Store) recoverSegments(segments []indexedSegment, ids []uint32) (err error) {
	isIndexed := map[uint32]bool{}
	for _, segment := range segments {
		isIndexed[segment.id] = true
	}
	s.hasSegmentIDGap = len(ids) > 0 && int(ids[len(ids)-1]) != len(ids)
	indexed := s.index.end
	s.committer.lastSegmentID, s.logEnd = indexed.Segment, indexed
	for _, id := range ids {
		switch {
		case id == indexed.Segment:
			err = s.recoverSegment(id, indexed.Offset)
		case id > indexed.Segment:
			s.committer.lastSegmentID = id
			err = s.recoverSegment(id, 0)
		case !isIndexed[id] && !s.segments.isEmpty(id): // an earlier release has skipped it
			s.addSuspectSegment(id)
		}
		if err != nil {
			return err
		}
	}
	s.committer.startCheckpoint()
	s.committer.checkpointer.Wait()
	if err := context.Cause(s.index.health); err != nil {
		return err
	}
	return s.storeOpenedEnd()
}

func (s *Store) createDirectories() error {
	fileSystem, directory := s.options.FileSystem, s.options.Directory
	if err := fileSystem.MkdirAll(s.segments.path, 0o700); err != nil {
		return err
	}
	// The ancestors may be new too. One that this process cannot open was not created by it.
	for path := directory; path != fileSystem.PathDir(path); path = fileSystem.PathDir(path) {
		_ = syncDirectory(fileSystem, fileSystem.PathDir(path))
	}
	return errors.Join(syncDirectory(fileSystem, s.segments.path), syncDirectory(fileSystem, directory))
}

// recoverSegment never appends to the segment, so a torn tail needs no truncation.
func (s *Store) recoverSegment(id uint32, start int64) error {
	// A killed process leaves records in the page cache. They count as held only once synced.
	file, err := s.options.FileSystem.OpenReadWrite(s.segments.getPath(id), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = file.SyncData()
		// Linux reports a failed writeback once, perhaps to an earlier process, and keeps its pages as clean.
		evictPageCache(file)
		err = errors.Join(err, file.Close())
	}
	if isMediumError(err) { // Open copies the records, which makes them durable
		s.options.Logger.Error("cannot sync a segment", "path", s.segments.getPath(id), "error", err)
		s.addSuspectSegment(id)
	} else if err != nil {
		return err
	}
	modifiedAt := s.segments.getModificationTime(id)
	result, err := s.segments.scanSegment(id, start, func(found *record.Record, offset int64) error {
		return s.indexRecord(found, position{id, offset}, modifiedAt, true)
	})
	if isMediumError(err) || result.hasReadError {
		s.options.Logger.Error("segment is unreadable", "path", s.segments.getPath(id), "error", err)
		s.renewDisk("a segment is unreadable")
		s.addSuspectSegment(id)
	}
	if err != nil && !isMediumError(err) {
		return err
	}
	for _, damage := range result.syncedDamage {
		if !s.markFrameAsLost(id, damage) {
			s.renewDisk("synced records are damaged")
		}
	}
	for _, damage := range append(result.laterDamage, byteRange{result.end, math.MaxInt64}) {
		if entry, isFound := s.segments.findCorruptEntry(id, damage); isFound && !s.markFrameAsLost(id, entry) {
			s.renewDisk("a record is corrupt")
		}
	}
	if s.hasNewDisk { // the next start does not scan what the checkpoint covers
		if err := s.index.writeIdentity(s.identity); err != nil {
			return err
		}
	}
	s.committer.startCheckpoint()
	return nil
}

// markFrameAsLost reports whether damage is exactly one frame whose header fits between the records
// of its match, and then marks that frame. Any other damage can have hit any record.
func (s *Store) markFrameAsLost(id uint32, damage byteRange) bool {
	size := damage.end - damage.start - separatorSize
	file, err := s.options.FileSystem.Open(s.segments.getPath(id))
	if err != nil {
		return false
	}
	defer file.Close()
	data := make([]byte, min(max(size, 0), record.MaxSize+1))
	_, readError := (&tolerantReader{file: file}).ReadAt(data, damage.start+separatorSize)
	frame, err := record.ParseUnverified(data)
	if readError != nil || err != nil || frame.Type != record.TypeFrame || s.active.matches[frame.Match] == nil {
		return false
	}
	summary := &s.active.matches[frame.Match].summary
	held := summary.GetEpoch(frame.Epoch).Frames
	if held.Contains(frame.Sequence) || !held.Contains(frame.Sequence-1) {
		return false
	}
	summary.AddUnreadable(frame.FrameID)
	return true
}
