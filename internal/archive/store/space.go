package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/node/clock"
)

// The reserve keeps the store's own frames from filling the disk, but not other programs' files.
// So the store also allocates a ballast file, and removes it when a deletion, a start or the index needs the space.
const (
	ballastName = "ballast"
	// indexSpaceBytes stays free for the index, whose writes cannot be refused once they have begun.
	indexSpaceBytes = 8 << 20
	// minBallastBytes is enough for a start, which flushes the index and writes a checkpoint.
	minBallastBytes   = 2 * indexSpaceBytes
	spacePollInterval = 100 * time.Millisecond
)

// getFreeBytes takes a disk that reports no usage for large.
func (s *Store) getFreeBytes() uint64 {
	disk, err := s.options.FileSystem.GetDiskUsage(s.options.Directory)
	if err != nil {
		return math.MaxUint64
	}
	return disk.AvailBytes
}

// CheckWritable returns why the store accepts no frames now, or nil.
func (s *Store) CheckWritable() error {
	if err := s.checkHealth(); err != nil || s.getFreeBytes() >= s.options.ReserveBytes {
		return err
	}
	return fmt.Errorf(
		"%w: less than the reserve of %d MiB is free; delete matches or other files, or add archive nodes",
		ErrDiskFull, s.options.ReserveBytes>>20)
}

// checkReserve is CheckWritable for writes that may use the reserve.
func (s *Store) checkReserve() error {
	if err := s.checkHealth(); err != nil {
		return err
	}
	return s.checkIndexSpace()
}

func (s *Store) checkHealth() error {
	if current := s.failure.Load(); current != nil && clock.Now() < current.until {
		return current.err
	}
	return context.Cause(s.index.health)
}

func (s *Store) getIndexSpace() uint64 { return min(s.options.ReserveBytes/8, indexSpaceBytes) }

// checkRelocationSpace fails unless a deletion would still work after a copy of byteCount bytes.
func (s *Store) checkRelocationSpace(byteCount int64) error {
	if s.getFreeBytes() < uint64(byteCount)+s.getIndexSpace()*3/2 {
		return fmt.Errorf("%w: too little space is free to rewrite a segment; delete further matches", ErrDiskFull)
	}
	return nil
}

// makeRelocationSpace is checkRelocationSpace, but gives up the ballast if that suffices.
func (s *Store) makeRelocationSpace(byteCount int64) error {
	s.ballastMutex.Lock()
	ballastBytes := s.ballastBytes
	s.ballastMutex.Unlock()
	if s.checkRelocationSpace(byteCount) != nil && s.checkRelocationSpace(max(byteCount-ballastBytes, 0)) == nil {
		s.releaseBallast(math.MaxInt64)
	}
	return s.checkRelocationSpace(byteCount)
}

// waitForSpace delays a write of the index that found the disk full, and returns whether to repeat it.
func (s *Store) waitForSpace() bool {
	if !s.isServing.Load() {
		return false
	}
	s.releaseBallast(math.MaxInt64)
	time.Sleep(spacePollInterval)
	return true
}

func (s *Store) checkIndexSpace() error {
	if freeBytes := s.getFreeBytes(); freeBytes < s.getIndexSpace() {
		return fmt.Errorf("%w: the file system of %s has %d KiB free, too little to start or to delete a match; "+
			"remove other files or enlarge it until %d MiB are free",
			ErrDiskFull, s.options.Directory, freeBytes>>10, (minBallastBytes+s.options.SegmentBytes)>>20)
	}
	return nil
}

// getBallastSize includes the space for the compaction of one segment.
func (s *Store) getBallastSize() int64 {
	return minBallastBytes + min(s.GetUsage().Stored, s.options.SegmentBytes)
}

func (s *Store) getBallastPath() string {
	return s.options.FileSystem.PathJoin(s.options.Directory, ballastName)
}

// growBallast allocates the ballast, unless that would use the reserve. The store works without one.
func (s *Store) growBallast() {
	size := s.getBallastSize()
	s.ballastMutex.Lock()
	defer s.ballastMutex.Unlock()
	if size <= s.ballastBytes || s.getFreeBytes() < s.options.ReserveBytes+uint64(size) {
		return
	}
	file, err := s.options.FileSystem.OpenReadWrite(s.getBallastPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, size), file.Close())
	}
	if err != nil && s.ballastBytes == 0 {
		s.options.Logger.Warn("cannot allocate the ballast file", "path", s.getBallastPath(), "error", err)
	}
	s.ballastBytes = size
}

// releaseBallast removes the ballast if fewer than neededBytes are free.
func (s *Store) releaseBallast(neededBytes int64) {
	s.ballastMutex.Lock()
	defer s.ballastMutex.Unlock()
	if s.getFreeBytes() >= uint64(neededBytes) {
		return
	}
	s.ballastBytes = 0
	if err := s.options.FileSystem.Remove(s.getBallastPath()); !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("removed the ballast file of a full disk", "path", s.getBallastPath(), "error", err)
	}
}
