package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// sharedDisk charges every write to FreeBytes, also those of the index, and fails it without space.
type sharedDisk struct {
	*archivetest.Disk
	ballastBytes atomic.Int64
	// fillsDuringFlush takes all space whenever the index writes a table.
	fillsDuringFlush atomic.Bool
}

func (d *sharedDisk) takeSpace(size int64) error {
	for {
		free := d.FreeBytes.Load()
		if int64(free) < size {
			return syscall.ENOSPC
		} else if d.FreeBytes.CompareAndSwap(free, uint64(int64(free)-size)) {
			return nil
		}
	}
}

func (d *sharedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.Disk.Create(name, category)
	return chargedFile{file, d, name}, err
}

func (d *sharedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.Disk.OpenReadWrite(name, category)
	return chargedFile{file, d, name}, err
}

func (d *sharedDisk) Remove(name string) error {
	info, err := d.Stat(name)
	if err != nil {
		return err
	}
	d.FreeBytes.Add(uint64(info.Size()))
	if strings.HasSuffix(name, "ballast") {
		d.FreeBytes.Add(uint64(d.ballastBytes.Swap(0)))
	}
	return d.Disk.Remove(name)
}

type chargedFile struct {
	vfs.File
	disk *sharedDisk
	name string
}

func (f chargedFile) Write(data []byte) (int, error) {
	if f.disk.fillsDuringFlush.Load() && strings.HasSuffix(f.name, ".sst") {
		return 0, syscall.ENOSPC
	} else if err := f.disk.takeSpace(int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f chargedFile) Preallocate(_, size int64) error {
	if !strings.HasSuffix(f.name, "ballast") {
		return nil
	}
	return f.disk.takeSpace(size - f.disk.ballastBytes.Swap(size))
}

func openSharedDisk(t *testing.T, disk *sharedDisk) (*testStore, error) {
	options := newOptions(disk.Disk)
	options.FileSystem, options.ReserveBytes = disk, 1<<30
	opened, err := Open(options)
	if err == nil {
		err = opened.FinishStart(nil)
	}
	return &testStore{Store: opened, t: t, disk: disk.Disk}, err
}

// fillSharedDisk saves two matches, and lets another program take all free space.
func fillSharedDisk(t *testing.T) (*testStore, *sharedDisk) {
	disk := &sharedDisk{Disk: archivetest.NewDisk()}
	s := testenv.Must(openSharedDisk(t, disk))(t)
	s.saveFrames(1, 200, "a", "b")
	testenv.RequireNoError(t, s.rotateSegment(t.Context()))
	s.saveFrames(201, 210, "a") // for the next checkpoint
	disk.FreeBytes.Store(0)
	return s, disk
}

func TestMatchIsDeletedFromADiskThatAnotherProgramHasFilled(t *testing.T) {
	s, disk := fillSharedDisk(t)
	defer func() { testenv.RequireNoError(t, s.Close()) }()
	before := s.GetUsage().Stored
	s.deleteMatch("b")
	if after := s.GetUsage().Stored; after > before*6/10 {
		t.Fatalf("stored bytes went from %d to %d; expected half", before, after)
	}
	s.requireFrames("a", 210)

	// A checkpoint waits if the disk fills during it, and the compaction may have started one.
	testenv.RequireNoError(t, s.rotateSegment(t.Context()))
	disk.FreeBytes.Store(0)
	tombstone := record.Record{Type: record.TypeTombstone, Match: "a"}
	testenv.RequireErrorContains(t, s.Merge(t.Context(), tombstone), "remove other files")
	disk.FreeBytes.Store(2 << 30)
	testenv.RequireNoError(t, s.Reclaim(t.Context())) // renews the ballast
	disk.FreeBytes.Store(0)
	testenv.RequireNoError(t, s.Merge(t.Context(), tombstone))
}

func TestStoreRestartsOnADiskThatAnotherProgramHasFilled(t *testing.T) {
	s, disk := fillSharedDisk(t)
	_ = s.Close() // Pebble may fail to end its log
	disk.FreeBytes.Store(0)
	s = testenv.Must(openSharedDisk(t, disk))(t)
	s.requireFrames("a", 210)
	requireErrorIs(t, s.CheckWritable(), ErrDiskFull)
	testenv.RequireNoError(t, s.Close())

	disk.FreeBytes.Store(0)
	_, err := openSharedDisk(t, disk)
	testenv.RequireErrorContains(t, err, "remove other files")
	disk.FreeBytes.Store(2 << 30)
	s = testenv.Must(openSharedDisk(t, disk))(t)
	s.requireFrames("a", 210)
	testenv.RequireNoError(t, s.Close())
}

func TestStartFailsInsteadOfHangingIfTheDiskFillsDuringIt(t *testing.T) {
	s, disk := fillSharedDisk(t)
	_ = s.Close() // Pebble may fail to end its log
	disk.fillsDuringFlush.Store(true)
	defer disk.fillsDuringFlush.Store(false) // ends Pebble's retries
	_, err := openSharedDisk(t, disk)
	requireErrorIs(t, err, ErrDiskFull)
}

func TestCheckpointWaitsIfTheDiskFillsDuringIt(t *testing.T) {
	s, disk := fillSharedDisk(t)
	testenv.RequireNoError(t, s.index.writeCheckpoint(newTable())) // uses the ballast
	disk.FreeBytes.Store(0)
	time.AfterFunc(2*spacePollInterval, func() { disk.FreeBytes.Store(2 << 30) })
	testenv.RequireNoError(t, s.index.writeCheckpoint(newTable()))
	s.saveFrames(211, 220, "a")
	s.requireFrames("a", 220)
	testenv.RequireNoError(t, s.Close())
}

func TestCompactionThatDoesNotFitLeavesRoomForDeletions(t *testing.T) {
	s, disk := fillSharedDisk(t)
	defer func() { testenv.RequireNoError(t, s.Close()) }()
	s.releaseBallast(minBallastBytes)
	disk.FreeBytes.Store(indexSpaceBytes + 8<<10) // less than the frames of "a" in any segment
	testenv.RequireNoError(t, s.Merge(t.Context(), record.Record{Type: record.TypeTombstone, Match: "b"}))
	requireErrorIs(t, s.Reclaim(t.Context()), ErrDiskFull)
	s.deleteMatch("a")
	requireEqual(t, "copies of a deleted frame", disk.CountCopies(t, newFrameRecord("a", 50).Payload), 0)
}

func TestSourceStoresNoEndAfterAFailedFrame(t *testing.T) {
	for name, setFault := range map[string]func(*archivetest.Disk){
		"reserve": func(disk *archivetest.Disk) { disk.FreeBytes.Store(testReserveBytes - 1) },
		"sync":    func(disk *archivetest.Disk) { disk.FailNextSync.Store(true) },
	} {
		s := openStore(t, archivetest.NewDisk())
		setFault(s.disk)
		frame := newFrameRecord("a", 1)
		source, results := s.newVotingSource(frame), make(chan error, 1)
		for _, submitted := range []record.Record{frame, record.NewMarker(record.TypeEnd, "a", frame.FrameID)} {
			testenv.RequireNoError(t, source.Submit(t.Context(), &submitted, func(err error) { results <- err }))
			if <-results == nil {
				t.Errorf("%s: the record of type %d is stored; expected a disk error", name, submitted.Type)
			}
			s.failure.Store(nil) // skips failureBackoff
		}
		requireEqual(t, "has an End", new(testenv.Must(s.GetSummary("a"))(t)).HasEnd(), false)
	}
}
