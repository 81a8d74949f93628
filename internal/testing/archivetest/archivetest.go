// Package archivetest gives the archive's tests deterministic frames and a disk
// that can lose power, fill up, fail and be corrupted.
package archivetest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Layout of a Disk and structure of the test stream.
const (
	// Directory is the data directory on a Disk.
	Directory = "/data"
	// SegmentDirectory holds its segments.
	SegmentDirectory = Directory + "/segments"
	// FrameInterval and GOPFrameCount describe the stream of NewFrame.
	FrameInterval = 100 * time.Millisecond
	GOPFrameCount = 10
)

// NewFrame returns a frame of an L1T2 stream, with a payload that no other frame has.
func NewFrame[Match ~string](match Match, epoch, sequence uint32) protocol.Frame {
	var frame protocol.Frame
	frame.Epoch, frame.Sequence, frame.Timestamp = epoch, sequence, time.Duration(sequence-1)*FrameInterval
	switch index := (sequence - 1) % GOPFrameCount; {
	case index%2 == 1:
		frame.Kind, frame.Reference = protocol.T1, sequence-1
	case index > 0:
		frame.Kind, frame.Reference = protocol.T0, sequence-2
	}
	repeatCount := 20 + int(sequence%13)
	if sequence == 1 {
		repeatCount = 3000 // several chunks
	}
	frame.Payload = bytes.Repeat(fmt.Appendf(nil, "<%s/%d/%d>", match, epoch, sequence), repeatCount)
	return frame
}

// Disk is an in-memory file system. Its faults apply to segment files.
type Disk struct {
	*vfs.MemFS
	// FreeBytes is what the disk reports.
	FreeBytes atomic.Uint64
	// FailWrites makes each write stop halfway with ENOSPC.
	FailWrites atomic.Bool
	// FailNextSync makes one sync return EIO. As on Linux, later syncs of that file
	// succeed without making it durable.
	FailNextSync atomic.Bool
	// FailReopenedSyncs makes every sync of a segment from OpenReadWrite return EIO.
	FailReopenedSyncs atomic.Bool
	// DiscardWrites makes the disk infinitely fast and large.
	DiscardWrites atomic.Bool
	// SyncMutex stalls all syncs while it is locked.
	SyncMutex sync.RWMutex

	fileID           string
	unreadableBlocks sync.Map // path -> []int64
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return wrapFileSystem(vfs.NewCrashableMem(), "original") }

func wrapFileSystem(fileSystem *vfs.MemFS, fileID string) *Disk {
	disk := &Disk{MemFS: fileSystem, fileID: fileID}
	disk.FreeBytes.Store(1 << 40)
	return disk
}

// CloneAfterPowerLoss returns a disk with what was synced. If random is not nil, half
// of the unsynced blocks and directory entries survive too.
func (d *Disk) CloneAfterPowerLoss(random *rand.Rand) *Disk {
	config := vfs.CrashCloneCfg{RNG: random}
	if random != nil {
		config.UnsyncedDataPercent = 50
	}
	return wrapFileSystem(d.CrashClone(config), d.fileID)
}

// CopyFiles is CloneAfterPowerLoss for a backup of files, which unlike a snapshot of blocks changes their identities.
func (d *Disk) CopyFiles() *Disk {
	return wrapFileSystem(d.CrashClone(vfs.CrashCloneCfg{}), "copy of "+d.fileID)
}

// IdentifyFile implements store.Options.IdentifyFile.
func (d *Disk) IdentifyFile(string) (string, error) { return d.fileID, nil }

// CutPower is CloneAfterPowerLoss, after which no commit on d succeeds.
func (d *Disk) CutPower() *Disk {
	d.SyncMutex.Lock()
	defer d.SyncMutex.Unlock()
	d.FailWrites.Store(true)
	d.FailNextSync.Store(true)
	return d.CloneAfterPowerLoss(nil)
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.FreeBytes.Load()}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return d.wrapSegment(name, file), err
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(name, category, options...)
	if err == nil && d.FailReopenedSyncs.Load() {
		return unsyncableFile{file}, nil
	}
	return d.wrapSegment(name, file), err
}

type unsyncableFile struct{ vfs.File }

func (unsyncableFile) SyncData() error { return syscall.EIO }

func (d *Disk) wrapSegment(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasPrefix(name, SegmentDirectory) {
		return file
	}
	return &segmentFile{File: file, disk: d}
}

// SetUnreadable replaces the indexes of the 4 KiB blocks of a file whose reads fail.
func (d *Disk) SetUnreadable(path string, blocks ...int64) { d.unreadableBlocks.Store(path, blocks) }

// Open implements vfs.FS.
func (d *Disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.Open(name, options...)
	if blocks, hasBlocks := d.unreadableBlocks.Load(name); hasBlocks && err == nil {
		return damagedFile{file, blocks.([]int64)}, nil
	}
	return file, err
}

type damagedFile struct {
	vfs.File
	unreadableBlocks []int64
}

// ReadAt returns the bytes before the first unreadable block, as on Linux.
func (f damagedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	const blockSize = 4 << 10
	size, err := f.File.ReadAt(buffer, offset)
	for block := offset / blockSize; size > 0 && block*blockSize < offset+int64(size); block++ {
		if slices.Contains(f.unreadableBlocks, block) {
			return int(max(block*blockSize-offset, 0)), syscall.EIO
		}
	}
	return size, err
}

type segmentFile struct {
	vfs.File
	disk          *Disk
	hasFailedSync bool
}

func (f *segmentFile) Write(data []byte) (int, error) {
	if f.disk.DiscardWrites.Load() {
		return len(data), nil
	} else if f.disk.FailWrites.Load() {
		size, _ := f.File.Write(data[:len(data)/2])
		return size, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f *segmentFile) SyncData() error {
	f.disk.SyncMutex.RLock()
	defer f.disk.SyncMutex.RUnlock()
	if f.hasFailedSync {
		return nil
	} else if f.hasFailedSync = f.disk.FailNextSync.Swap(false); f.hasFailedSync {
		return syscall.EIO
	}
	return f.File.SyncData()
}

// ReadFiles returns the content of each file in directory by path.
func (d *Disk) ReadFiles(t testing.TB, directory string) map[string][]byte {
	t.Helper()
	contents := map[string][]byte{}
	for _, name := range testenv.Must(d.List(directory))(t) {
		if file, err := d.MemFS.Open(d.PathJoin(directory, name)); err == nil { // unless compaction has just removed it
			contents[d.PathJoin(directory, name)] = testenv.Must(io.ReadAll(file))(t)
			testenv.RequireNoError(t, file.Close())
		}
	}
	return contents
}

// WriteFile creates or replaces a file.
func (d *Disk) WriteFile(t testing.TB, path string, content []byte) {
	t.Helper()
	testenv.RequireNoError(t, d.MkdirAll(d.PathDir(path), 0o700))
	file := testenv.Must(d.MemFS.Create(path, vfs.WriteCategoryUnspecified))(t)
	testenv.Must(file.Write(bytes.Clone(content)))(t) // vfs.File may modify the argument
	testenv.RequireNoError(t, file.Close())
}

// FlipBit corrupts one bit at offset from the start of each stored copy of payload.
func (d *Disk) FlipBit(t testing.TB, payload []byte, offset int) {
	t.Helper()
	if d.CountCopies(t, payload) == 0 {
		t.Fatalf("no segment contains the payload %.30q", payload)
	}
	for path, content := range d.ReadFiles(t, SegmentDirectory) {
		for index := bytes.LastIndex(content, payload); index >= 0; index = bytes.LastIndex(content[:index], payload) {
			file := testenv.Must(d.OpenReadWrite(path, vfs.WriteCategoryUnspecified))(t)
			testenv.Must(file.WriteAt([]byte{content[index+offset] ^ 0x10}, int64(index+offset)))(t)
			testenv.RequireNoError(t, file.Close())
		}
	}
}

// CountCopies returns how often the segments contain payload intact.
func (d *Disk) CountCopies(t testing.TB, payload []byte) (count int) {
	t.Helper()
	for _, content := range d.ReadFiles(t, SegmentDirectory) {
		count += bytes.Count(content, payload)
	}
	return count
}
