package store

import (
	"os"
	"path/filepath"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// requireDisk checks whether the store still has the disk ID of earlier.
func (s *testStore) requireDisk(earlier *testStore, isEqual bool) {
	s.t.Helper()
	requireEqual(s.t, "has the earlier disk ID", s.GetMember().Disk == earlier.GetMember().Disk, isEqual)
}

func TestEachStartHasItsOwnProcessAndKeepsOnlyAnIntactDisk(t *testing.T) {
	first := openStore(t, archivetest.NewDisk())
	first.saveFrames(1, 3, "a")
	crashed := first.cutPower()
	crashed.requireDisk(first, true)
	requireEqual(t, "has the earlier process ID", crashed.GetMember().Process == first.GetMember().Process, false)

	copied := openStore(t, first.disk.CopyFiles())
	copied.requireDisk(first, false)
	copied.cutPower().requireDisk(copied, true)
	crashed.rebuildIndex().requireDisk(first, false)
}

func TestStartingStoreNamesNoProcessAndCastsNoVote(t *testing.T) {
	s := openStartingStore(t, newOptions(archivetest.NewDisk()))
	replica := testenv.Must(s.GetReplica("a"))(t)
	if !replica.IsStarting || replica.Process != "" || replica.Disk != "" || s.GetLogEnd() != (cluster.LogEnd{}) {
		t.Errorf("the answer is %+v, and the end of the log %+v", replica, s.GetLogEnd())
	}
	requireErrorIs(t, s.submitRecords(newFrameRecord("a", 1)), ErrNotVoter)
}

func TestRollbackIsDetectedAfterFurtherWritesAndRestarts(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	snapshot := s.disk.CloneAfterPowerLoss(nil)
	s.saveFrames(4, 9, "a")
	for disk, isIntact := range map[*archivetest.Disk]bool{snapshot: false, s.disk.CloneAfterPowerLoss(nil): true} {
		starting := openStartingStore(t, newOptions(disk))
		testenv.RequireNoError(t, starting.Merge(t.Context(), newFrameRecord("b", 1)))
		started := starting.cutPower(s.GetLogEnd())
		started.requireDisk(s, isIntact)
		started.cutPower(s.GetLogEnd(), started.GetLogEnd()).requireDisk(started, true)
	}
}

func TestDiskGetsOneNewIDAfterItsNodeHasUsedAnother(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	for _, step := range []struct {
		offset  int64
		isEqual bool
	}{{100, false}, {100, true}, {200, false}, {150, true}} {
		earlier := s
		s = s.cutPower(cluster.LogEnd{}, cluster.LogEnd{Disk: "other", Segment: 1, Offset: step.offset})
		s.requireDisk(earlier, step.isEqual)
	}
}

func TestDirectoryKeepsItsDiskIDAfterARenameOrAChangeOfModeButNotInACopy(t *testing.T) {
	readDisk := func(directory string) string {
		opened := testenv.Must(Open(Options{Directory: directory, Logger: discardLogger, ReserveBytes: 1 << 62}))(t) // without a ballast
		defer func() { testenv.RequireNoError(t, opened.Close()) }()
		testenv.RequireNoError(t, opened.FinishStart(nil))
		return opened.GetMember().Disk
	}
	original, renamed, copied := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "renamed"), t.TempDir()
	disk := readDisk(original)
	testenv.RequireNoError(t, os.Rename(original, renamed))
	testenv.RequireNoError(t, os.Chmod(filepath.Join(renamed, indexName), 0o770))
	testenv.RequireNoError(t, os.CopyFS(copied, os.DirFS(renamed)))
	requireEqual(t, "disk ID after the rename", readDisk(renamed), disk)
	requireEqual(t, "the copy has the disk ID", readDisk(copied) == disk, false)
}
