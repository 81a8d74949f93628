package store

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// requireDigests checks the running digest, which must cover the frames of match "a", and those of a small and a large part.
func (s *testStore) requireDigests() {
	s.t.Helper()
	held := new(testenv.Must(s.GetSummary("a"))(s.t)).GetEpoch(1)
	for _, frames := range []record.RangeSet{held.Frames, cluster.NewRangeSet(250, 260), held.Frames.Subtract(cluster.NewRangeSet(5, 9))} {
		expected := record.EmptyDigest
		for sequence := range frames.All() {
			expected += record.HashFrame(sequence, new(newFrameRecord("a", sequence)).ComputeContentChecksum())
		}
		requireEqual(s.t, "digest", testenv.Must(s.ComputeDigest("a", &held, frames))(s.t), expected)
	}
	_, err := s.ComputeDigest("a", &held, cluster.NewRangeSet(1, 601))
	requireErrorIs(s.t, err, ErrNotHeld)
}

func TestDigestFollowsReplacementsDamageAndEveryKindOfRestart(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	testenv.RequireNoError(t, s.Merge(t.Context(), newConflictingRecord("a", 255)))
	s.saveFrames(256, 600, "a", "b")
	s.saveFrames(1, 254, "a", "b")
	testenv.RequireNoError(t, s.ReplaceFrames(t.Context(), newFrameRecord("a", 255)))
	s.requireDigests()
	s.disk.FlipBit(t, newFrameRecord("a", 500).Payload, 0)
	s.countReadable("a", 1)
	s.requireDigests()
	s = s.cutPower().rebuildIndex()
	s.requireDigests()
	s.deleteMatch("b") // which moves the frames of a
	s.restart().requireDigests()
}

func TestEpochThatAnEarlierReleaseHasIndexedHasNoDigest(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 5, "a")
	s = s.restart()
	released := testenv.Must(s.GetSummary("a"))(t)
	released.Epochs[0].Digest = 0
	testenv.RequireNoError(t, writeJSON(s.index.database, newMatchKey(prefixSummary, "a"), released, nil))
	s.saveFrames(6, 9, "a")
	requireEqual(t, "digest", testenv.Must(s.GetSummary("a"))(t).Epochs[0].Digest, 0)
}
