package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// cachedDisk models clean pages whose writeback has failed. It calls evict when
// the descriptor of the first segment is requested, which only fadvise needs.
type cachedDisk struct {
	*archivetest.Disk
	evict func()
}

type cachedFile struct {
	vfs.File
	evict func()
}

func (d cachedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.Disk.OpenReadWrite(name, category, options...)
	if err != nil || name != firstSegmentPath {
		return file, err
	}
	return cachedFile{file, d.evict}, nil
}

func (f cachedFile) Fd() uintptr {
	f.evict()
	return vfs.InvalidFd
}

func TestStartIgnoresRecordsThatOnlyThePageCacheHolds(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 10, "a")
	durableContent := s.disk.ReadFiles(t, archivetest.SegmentDirectory)[firstSegmentPath]
	s.saveFrames(11, 20, "a")
	disk := s.disk.CloneAfterPowerLoss(nil)
	options := newOptions(disk)
	options.FileSystem = cachedDisk{disk, func() { disk.WriteFile(t, firstSegmentPath, durableContent) }}
	opened := testenv.Must(Open(options))(t)
	defer func() { testenv.RequireNoError(t, opened.Close()) }()
	(&testStore{Store: opened, t: t, disk: disk}).requireFrames("a", 10)
}
