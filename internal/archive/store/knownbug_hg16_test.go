//go:build knownbugs

package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugHG16LackOfSpaceAtASyncOfTheIndexPanics(t *testing.T) {
	disk := archivetest.NewDisk()
	var failsNextSync atomic.Bool
	options := newOptions(disk)
	options.FileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && strings.HasSuffix(operation.Path, ".log") && failsNextSync.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	}))
	s := testenv.Must(Open(options))(t) // a store that has panicked cannot be closed
	failsNextSync.Store(true)
	var failures []string
	func() {
		defer func() {
			if value := recover(); value != nil {
				failures = append(failures, fmt.Sprint("panic: ", value))
			}
		}()
		if err := s.index.writeCheckpoint(newTable()); err != nil {
			failures = append(failures, err.Error())
		}
	}()
	knownbug.Bug{ID: "HG16", Symptom: "^panic: archive index: .*no space left on device"}.ExpectFailures(t, failures)
}
