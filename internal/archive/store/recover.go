package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// recoverState opens the files and indexes the records after the last checkpoint.
func (s *Store) recoverState() (err error) {
	fileSystem, directory := s.options.FileSystem, s.options.Directory
	if err := s.createDirectories(); err != nil {
		return err
	}
	if s.directoryLock, err = fileSystem.Lock(fileSystem.PathJoin(directory, "lock")); err != nil {
		return fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	if s.index, err = openIndex(fileSystem, directory, s.options.Logger); err != nil {
		return err
	}
	s.identity.Incarnation = rand.Text() // kept if none is stored
	if err := errors.Join(s.index.loadCheckpoint(), s.index.readJSON([]byte{prefixIdentity}, &s.identity)); err != nil {
		return err
	}
	ids, err := s.segments.listIDs()
	if err != nil {
		return err
	}
	indexed := s.index.end
	s.committer.lastSegmentID = indexed.Segment
	for _, id := range ids {
		switch {
		case id == indexed.Segment:
			err = s.recoverSegment(id, indexed.Offset)
		case id > indexed.Segment:
			s.committer.lastSegmentID = id
			err = s.recoverSegment(id, 0)
		}
		if isMediumError(err) { // the survey lowers the trust, so peers supply its records
			s.options.Logger.Error("segment is unreadable", "path", s.segments.getPath(id), "error", err)
		} else if err != nil {
			return err
		}
	}
	s.committer.checkpointer.Wait()
	return context.Cause(s.index.health)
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
	if err != nil {
		return err
	}
	if err := errors.Join(file.SyncData(), file.Close()); err != nil {
		return err
	}
	result, err := s.segments.scanSegment(id, start, func(found *record.Record, offset int64) error {
		return s.indexRecord(found, id, offset)
	})
	if err != nil {
		return err
	}
	if result.syncedDamageCount > 0 {
		for match, state := range s.active.matches {
			state.markHolesAsLost(match, result.damageOffsets[:result.syncedDamageCount])
		}
	}
	s.committer.startCheckpoint()
	return nil
}

// markHolesAsLost covers the frames that were damaged before they were indexed. They can be in
// any range of absent frames whose two neighbors have one of damageOffsets between them.
func (m *matchState) markHolesAsLost(match cluster.MatchKey, damageOffsets []int64) {
	offsets := map[protocol.FrameID]int64{} // 0 for a frame of an earlier segment
	for _, found := range m.locations {
		offsets[found.FrameID] = int64(found.offset)
	}
	for _, epoch := range m.summary.Epochs {
		for _, hole := range epoch.ListUnproven() {
			previous := offsets[protocol.FrameID{Epoch: epoch.Epoch, Sequence: hole.First - 1}]
			next := offsets[protocol.FrameID{Epoch: epoch.Epoch, Sequence: hole.Last + 1}]
			isBetween := func(offset int64) bool { return offset > previous && (offset < next || next <= previous) }
			if hole.Last <= max(epoch.Frames.GetLast(), epoch.EndSequence) && (previous+next > 0 || hole.Last == epoch.EndSequence) &&
				slices.ContainsFunc(damageOffsets, isBetween) {
				m.summary.Add(new(record.NewLoss(match, epoch.Epoch, hole)))
			}
		}
	}
}
