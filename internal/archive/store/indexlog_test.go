package store

import (
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestLackOfSpaceAtASyncOfTheIndexDoesNotEndTheProcess(t *testing.T) {
	if output, err := runWithFailingIndexSync(t, syscall.ENOSPC, writeEmptyCheckpoint); err != nil {
		t.Errorf("the process ended with error %v and output %q", err, output)
	}
}

// Each failed sync drops the unsynced data, as Linux may.
func TestIndexLogRewritesWhatAFailedSyncHasDropped(t *testing.T) {
	for _, name := range []string{"000001.log", "MANIFEST-000001"} {
		disk, failureCount := vfs.NewMem(), 0
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData || failureCount == 0 {
				return nil
			}
			failureCount--
			file := testenv.Must(disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified))(t)
			testenv.Must(file.WriteAt(make([]byte, len("second")), int64(len("first "))))(t)
			testenv.RequireNoError(t, file.Close())
			return syscall.ENOSPC
		}))
		isServing := true
		fileSystem := &indexFileSystem{FS: failing, waitForSpace: func() bool { return isServing }}
		file := testenv.Must(fileSystem.Create(name, vfs.WriteCategoryUnspecified))(t)
		for index, text := range []string{"first ", "second", " third"} {
			testenv.Must(file.Write([]byte(text)))(t)
			failureCount = index % 2 * 2
			testenv.RequireNoError(t, file.SyncData())
		}
		content := testenv.Must(io.ReadAll(testenv.Must(disk.Open(name))(t)))(t)
		requireEqual(t, name, string(content), "first second third")
		isServing, failureCount = false, 1
		requireErrorIs(t, file.Sync(), syscall.ENOSPC)
	}
}
