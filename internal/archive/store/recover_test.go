package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestFailedSyncAtStartLosesNoFrame(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 20, "a")
	disk := s.disk.CloneAfterPowerLoss(nil)
	disk.FailNextSync.Store(true)
	s = openStore(t, disk)
	s.requireFrames("a", 20)
	requireEqual(t, "segments", testenv.Must(s.segments.listIDs())(t), []uint32{2})
	s.cutPower().requireFrames("a", 20)
}

func TestSegmentThatWasUnreadableAtStartIsReadAgain(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 20, "a")
	earlier, disk := s, s.disk.CloneAfterPowerLoss(nil)
	disk.SetUnreadable(firstSegmentPath, 0, 1, 2, 3, 4, 5, 6, 7)
	s = openStore(t, disk)
	s.requireDisk(earlier, false)
	requireEqual(t, "segment exists before repair", s.scrubAndReclaim(), true)
	s.storeDecision(cluster.DecidedEpoch{Epoch: 1, HasLostTail: true}) // no peer has a frame
	requireEqual(t, "segment exists after repair", s.scrubAndReclaim(), true)
	disk.SetUnreadable(firstSegmentPath)
	s = s.restart()
	s.scrubAndReclaim()
	s.requireFrames("a", 20)
}

func TestSegmentThatTheIndexHasSkippedIsRecovered(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	s = s.restart()
	s.saveFrames(4, 9, "a")
	content := s.disk.ReadFiles(t, archivetest.SegmentDirectory)[firstSegmentPath]
	testenv.RequireNoError(t, s.disk.Remove(firstSegmentPath))
	s = s.rebuildIndex()
	s.disk.WriteFile(t, firstSegmentPath, content)
	s.restart().requireFrames("a", 9)
}

func TestFramesOfAnAbsentSegmentAreForgottenWithoutAScrub(t *testing.T) {
	reclaim := func(s *testStore) *testStore { testenv.RequireNoError(t, s.Reclaim(t.Context())); return s }
	for _, findDamage := range []func(*testStore) *testStore{(*testStore).restart, reclaim} {
		s := openStore(t, archivetest.NewDisk())
		s.saveFrames(1, 3, "a")
		testenv.RequireNoError(t, errors.Join(s.rotateSegment(t.Context()), s.disk.Remove(firstSegmentPath)))
		s.saveFrames(4, 9, "a")
		findDamage(s).requireFrames("a", 9, 1, 2, 3)
	}
}

func TestStartChecksOnlyTheNewestFilesAndACycleFindsTheOthers(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	for sequence := uint32(1); sequence <= 6; sequence++ { // each in the segment with that ID
		s.saveFrames(sequence, sequence, "a")
		testenv.RequireNoError(t, s.rotateSegment(t.Context()))
	}
	testenv.RequireNoError(t, errors.Join(s.closeOnce(), s.disk.Remove(firstSegmentPath)))
	s.disk.WriteFile(t, s.segments.getPath(4), nil)
	s.disk.WriteFile(t, s.segments.getPath(6), nil)
	options := newOptions(s.disk)
	options.fileCheckCount = 2
	s = openStoreWithOptions(t, options)
	for _, expected := range []string{"[{2 5}]", "[{2 5}]", "[{2 3} {5 5}]"} {
		requireEqual(t, "frames", fmt.Sprint(s.listFrames("a")), expected)
		s.checkNextFiles()
		testenv.RequireNoError(t, s.rewriteSuspectSegments(t.Context()))
	}
}

func TestRemovedOpenSegmentIsForgottenAndGetsNoFurtherFrame(t *testing.T) {
	for _, isIdle := range []bool{true, false} {
		s := openStore(t, archivetest.NewDisk())
		s.saveFrames(1, 3, "a")
		testenv.RequireNoError(t, s.disk.Remove(firstSegmentPath))
		if isIdle {
			testenv.RequireNoError(t, s.Reclaim(t.Context()))
			requireEqual(t, "frames", s.listFrames("a"), nil)
		}
		s.saveFrames(4, 9, "a")
		testenv.RequireNoError(t, s.Reclaim(t.Context()))
		s.requireFrames("a", 9, 1, 2, 3)
	}
}

// findIndexFile returns the last file of the index whose path contains pattern.
func (s *testStore) findIndexFile(pattern string) (path string, content []byte) {
	files := s.disk.ReadFiles(s.t, archivetest.Directory+"/index")
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return !strings.Contains(path, pattern) })
	path = slices.Max(slices.Collect(maps.Keys(files)))
	return path, files[path]
}

func TestEveryKindOfDamageToTheIndexIsRepaired(t *testing.T) {
	remove := func(s *testStore, path string, _ []byte) { testenv.RequireNoError(s.t, s.disk.Remove(path)) }
	for _, test := range []struct {
		name, pattern string
		damage        func(s *testStore, path string, content []byte)
	}{
		{"last manifest record", "/MANIFEST-", func(s *testStore, path string, content []byte) {
			content[len(content)-5] ^= 1
			s.disk.WriteFile(s.t, path, content)
		}},
		{"truncated table", ".sst", func(s *testStore, path string, content []byte) {
			s.disk.WriteFile(s.t, path, content[:len(content)/2])
		}},
		{"unreadable table", ".sst", func(s *testStore, path string, _ []byte) { s.disk.SetUnreadable(path, 0, 1, 2) }},
		{"absent table", ".sst", remove},
		{"absent manifest", "/MANIFEST-", remove},
		{"absent manifest marker", "marker.manifest", remove},
		{"absent version marker", "marker.format-version", remove},
		{"absent log", ".log", remove},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := openStore(t, archivetest.NewDisk())
			s.saveFrames(1, 300, "a")
			s = s.restart() // moves the index from Pebble's log to a table
			s.saveFrames(301, 400, "a")
			testenv.RequireNoError(t, s.closeOnce())
			path, content := s.findIndexFile(test.pattern)
			test.damage(s, path, content)
			s = openStore(t, s.disk)
			requireEqual(t, "keyframe count", len(testenv.Must(s.ListKeyframes("a", 1, 0, 100))(t)), 40)
			s.requireFrames("a", 400)
		})
	}
}

func TestCrashDoesNotHideARemovedOpenSegment(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	testenv.RequireNoError(t, s.disk.Remove(firstSegmentPath))
	s.saveFrames(4, 9, "a")
	summary := testenv.Must(s.cutPower().GetSummary("a"))(t)
	requireEqual(t, "lost frames", summary.GetEpoch(1).ListLost(), record.RangeSet{{First: 1, Last: 3}})
}

func TestCrashDoesNotHideARemovedSegmentThatAFailedCommitHadClosed(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	s.disk.FailNextSync.Store(true)
	requireErrorIs(t, s.submitRecords(newFrameRecord("a", 4)), syscall.EIO)
	testenv.WaitUntil(t, time.Minute, s.CheckWritable)
	s.saveFrames(4, 9, "a")
	testenv.WaitUntil(t, 10*time.Second, func() error {
		disk := s.disk.CloneAfterPowerLoss(nil)
		testenv.RequireNoError(t, disk.Remove(firstSegmentPath))
		if summary, _ := openStore(t, disk).GetSummary("a"); !summary.HasLostFrames() {
			return errors.New("no frame of the removed segment is marked as lost")
		}
		return nil
	})
}

func TestRemovedSegmentDirectoryIsCreatedAgain(t *testing.T) {
	for _, isIdle := range []bool{true, false} {
		s := openStore(t, archivetest.NewDisk())
		s.saveFrames(1, 3, "a")
		testenv.RequireNoError(t, s.disk.RemoveAll(archivetest.SegmentDirectory))
		if isIdle {
			testenv.RequireNoError(t, s.Reclaim(t.Context()))
		}
		s.saveFrames(4, 9, "a")
		s.cutPower().requireFrames("a", 9, 1, 2, 3)
	}
}

func TestRemovedIndexDirectoryStopsTheStore(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	testenv.RequireNoError(t, s.disk.RemoveAll(archivetest.Directory+"/index"))
	requireErrorIs(t, s.Reclaim(t.Context()), errCorruptIndex)
	requireErrorIs(t, s.CheckWritable(), errCorruptIndex)
	s.restart().requireFrames("a", 3)
}

// The power loss has removed the separator that follows the last sync.
func TestOnlyDamageThatNoTornWriteExplainsIsALossInTheLastCommit(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 5, "a")
	content := s.disk.ReadFiles(t, archivetest.SegmentDirectory)[firstSegmentPath]
	content = content[:len(content)-separatorSize]
	for name, test := range map[string]struct {
		damage func(content []byte) []byte
		isLost bool
	}{
		"flipped bit": {func(content []byte) []byte { content[len(content)-20] ^= 1; return content }, true},
		"truncation":  {func(content []byte) []byte { return content[:len(content)-20] }, false},
		"zeroed end":  {func(content []byte) []byte { clear(content[len(content)-20:]); return content }, false},
	} {
		disk := s.disk.CloneAfterPowerLoss(nil)
		disk.WriteFile(t, firstSegmentPath, test.damage(slices.Clone(content)))
		recovered := openStore(t, disk)
		recovered.requireFrames("a", 4)
		requireEqual(t, "loss after "+name, new(testenv.Must(recovered.GetSummary("a"))(t)).HasLostFrames(), test.isLost)
	}
}
