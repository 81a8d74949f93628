package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// observedDisk calls onOpen, once that is set, with each segment that is opened for reading.
type observedDisk struct {
	*archivetest.Disk
	onOpen atomic.Pointer[func(path string)]
}

func (d *observedDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if onOpen := d.onOpen.Load(); onOpen != nil && strings.HasSuffix(path, ".segment") {
		(*onOpen)(path)
	}
	return d.Disk.Open(path, options...)
}

// scrubAfterPowerLoss returns the disk, and the segments that a new process has opened for one scrub. It cancels that at maxCount.
func scrubAfterPowerLoss(t *testing.T, previous *archivetest.Disk, maxCount int) (_ *archivetest.Disk, paths []string) {
	disk := &observedDisk{Disk: previous.CloneAfterPowerLoss(nil)}
	options := newOptions(disk.Disk)
	options.FileSystem = disk
	s := testenv.Must(Open(options))(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	disk.onOpen.Store(new(func(path string) {
		if paths = append(paths, path); len(paths) == maxCount {
			cancel()
		}
	}))
	if err := s.Scrub(ctx, rate.Inf); !errors.Is(err, ctx.Err()) {
		t.Fatalf("the scrub has the error %v; expected %v", err, ctx.Err())
	}
	t.Cleanup(func() { testenv.RequireNoError(t, s.Close()) })
	return disk.Disk, paths
}

func TestScrubContinuesAfterARestart(t *testing.T) {
	t.Parallel()
	s := openStore(t, archivetest.NewDisk())
	for sequence := uint32(1); sequence <= scrubPageSize+5; sequence++ {
		s.saveFrames(sequence, sequence, "a")
		testenv.RequireNoError(t, s.rotateSegment(t.Context()))
	}
	disk, all := scrubAfterPowerLoss(t, s.disk, 0)
	requireEqual(t, "count of the segments of a whole scrub", len(slices.Compact(slices.Clone(all))), scrubPageSize+5)
	disk, first := scrubAfterPowerLoss(t, disk, 3)
	requireEqual(t, "segments before the restart", first, all[:3])
	disk, second := scrubAfterPowerLoss(t, disk, 0)
	requireEqual(t, "segments after the restart", second, all[2:])
	_, next := scrubAfterPowerLoss(t, disk, 0)
	requireEqual(t, "segments of the next scrub", next, all)
}
