package store

import (
	"errors"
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
	"tuvalo.example/spectator/protocol"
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
	testenv.RequireNoError(t, s.MarkTrustInitialized())
	s.saveFrames(1, 20, "a")
	disk := s.disk.CloneAfterPowerLoss(nil)
	disk.SetUnreadable(firstSegmentPath, 0, 1, 2, 3, 4, 5, 6, 7)
	s = openStore(t, disk)
	s.requireTrust("a", false, record.TrustNone)
	testenv.RequireNoError(t, errors.Join(s.LowerTrust("a"), s.MarkTrustInitialized()))
	requireEqual(t, "segment exists before repair", s.scrubAndReclaim(), true)
	loss := record.NewTailLoss("a", 1, 1, 0) // no peer has a frame
	testenv.RequireNoError(t, errors.Join(s.Merge(t.Context(), loss), s.RestoreTrust("a", 0, &record.Summary{})))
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

func TestRollbackIsDetectedAfterFurtherWritesAndRestarts(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	testenv.RequireNoError(t, s.MarkTrustInitialized())
	s.saveFrames(1, 3, "a")
	restored := s.cutPower()
	s.saveFrames(4, 9, "a")
	for started, expected := range map[*testStore]record.Trust{restored: record.TrustNone, s.cutPower(): record.TrustVote} {
		started.saveFrames(1, 3, "b")
		started = started.cutPower()
		started.CompareLogEnds([]cluster.LogEnd{s.GetLogEnd()})
		started.requireTrust("a", false, expected)

		testenv.RequireNoError(t, started.MarkTrustInitialized())
		restarted := started.cutPower()
		restarted.CompareLogEnds([]cluster.LogEnd{started.GetLogEnd()})
		restarted.requireTrust("c", false, record.TrustVote)
	}
}

func TestRebuiltIndexDistrustsAnEndedMatchThatLacksASegment(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	s = s.restart()
	s.saveFrames(11, 15, "a")
	match := cluster.MatchRecord{State: protocol.MatchEnded, EndedAt: time.Now()}
	match.Match, match.Archives = "a", []string{"self"}
	manifest := record.DescribeMatch(&match, new(testenv.Must(s.GetSummary("a"))(t)))
	testenv.RequireNoError(t, s.Merge(t.Context(), record.NewManifest("a", manifest)))
	for _, expected := range []record.Trust{record.TrustVote, record.TrustNone} {
		s = s.rebuildIndex()
		testenv.RequireNoError(t, errors.Join(s.InitializeTrust(&match), s.MarkTrustInitialized()))
		s.requireTrust("a", false, expected)
		testenv.RequireNoError(t, s.disk.RemoveAll(firstSegmentPath))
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

func TestRebuiltIndexDistrustsAGapUnderAManifestWithoutAFrameCount(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 10, "a")
	s = s.restart()
	s.saveFrames(11, 15, "a")
	match := cluster.MatchRecord{State: protocol.MatchEnded, EndedAt: time.Now()}
	match.Match, match.Archives = "a", []string{"self"}
	manifest := record.DescribeMatch(&match, new(testenv.Must(s.GetSummary("a"))(t)))
	manifest.FrameCount = 0 // as in release 3c65ee8
	testenv.RequireNoError(t, s.Merge(t.Context(), record.NewManifest("a", manifest)))
	for _, expected := range []record.Trust{record.TrustVote, record.TrustNone} {
		s = s.rebuildIndex()
		testenv.RequireNoError(t, errors.Join(s.InitializeTrust(&match), s.MarkTrustInitialized()))
		s.requireTrust("a", false, expected)
		testenv.RequireNoError(t, s.disk.RemoveAll(firstSegmentPath))
	}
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

// The coordinators list no match after a restore of the whole cluster.
func TestRebuiltIndexDistrustsUnlistedMatchesThatHadNotEnded(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 5, "ended", "continued", "live")
	match := cluster.MatchRecord{State: protocol.MatchEnded, EndedAt: time.Now()}
	match.Archives = []string{"self"}
	for _, key := range []cluster.MatchKey{"ended", "continued"} {
		manifest := record.DescribeMatch(&match, new(testenv.Must(s.GetSummary(key))(t)))
		testenv.RequireNoError(t, s.Merge(t.Context(), record.NewManifest(key, manifest)))
	}
	s.saveFrames(6, 6, "continued")
	s = s.rebuildIndex()
	testenv.RequireNoError(t, s.MarkTrustInitialized())
	s.requireTrust("ended", false, record.TrustVote)
	s.requireTrust("continued", false, record.TrustNone)
	s.requireTrust("live", false, record.TrustNone)
}

func TestManifestDoesNotHideThatTheDiskLackedARecoveredMatch(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	set := cluster.ReplicaSet{Archives: []string{"self"}, Version: 1, RecoveredVersion: 1}
	manifest := record.NewManifest("a", record.Manifest{ReplicaSet: set, KeepVersion: 1})
	testenv.RequireNoError(t, errors.Join(s.MarkTrustInitialized(), s.Merge(t.Context(), manifest)))
	requireEqual(t, "trust", testenv.Must(s.cutPower().GetTrust("a", set))(t), record.TrustNone)
}

func TestRebuiltIndexTrustsAGapUnderAnEarlierManifestIfNoSegmentIsAbsent(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(11, 15, "a")
	manifest := record.Manifest{EndedAt: time.Now(), LastFrame: protocol.FrameID{Epoch: 1, Sequence: 15}}
	manifest.Archives = []string{"self"}
	testenv.RequireNoError(t, s.Merge(t.Context(), record.NewManifest("a", manifest)))
	s = s.rebuildIndex()
	testenv.RequireNoError(t, s.MarkTrustInitialized())
	s.requireTrust("a", false, record.TrustVote)
}
