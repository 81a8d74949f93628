package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// openLegacyStore returns a store whose index is like that of a node that has run a release without ledgers.
func openLegacyStore(t *testing.T) *testStore {
	s := openStore(t, archivetest.NewDisk())
	upgraded := s.identity
	upgraded.HasTrustKeys = true
	testenv.RequireNoError(t, s.index.writeIdentity(upgraded))
	return s.restart()
}

func (s *testStore) mergeFrames(match cluster.MatchKey, first, last uint32) {
	for sequence := first; sequence <= last; sequence++ {
		testenv.RequireNoError(s.t, s.Merge(s.t.Context(), newFrameRecord(match, sequence)))
	}
}

// storeManifest describes an end at frame last, unless that is 0. Release 3c65ee8 has a frameCount of 0.
func (s *testStore) storeManifest(match cluster.MatchKey, last uint32, frameCount uint64) {
	manifest := record.Manifest{ReplicaSet: cluster.ReplicaSet{Archives: []string{"self"}}, FrameCount: frameCount}
	if last > 0 {
		manifest.EndedAt, manifest.LastFrame = time.Now(), protocol.FrameID{Epoch: 1, Sequence: last}
	}
	testenv.RequireNoError(s.t, s.Merge(s.t.Context(), record.NewManifest(match, manifest)))
}

func (s *testStore) requireLegacyVotes(match cluster.MatchKey, expected bool) {
	s.t.Helper()
	requireEqual(s.t, "has the legacy votes of "+string(match), testenv.Must(s.GetReplica(match))(s.t).HasLegacyVotes, expected)
}

func TestLegacyVotesFollowTheTrustOfTheEarlierRelease(t *testing.T) {
	s := openLegacyStore(t)
	original := record.Manifest{ReplicaSet: cluster.ReplicaSet{Archives: []string{"self", "b", "c"}}}
	added := original
	added.AddedArchives, added.AddedVersions = []string{"self"}, map[string]uint32{"self": 2}
	for match, test := range map[cluster.MatchKey]struct {
		manifest record.Manifest
		trust    string
		expected bool
	}{
		"original":           {original, "", true},
		"restarted":          {original, `{"limit":1}`, true},
		"emptied":            {original, `{"limit":0}`, false},
		"trusted_end":        {original, `{"limit":1,"trusted_end":{"epoch":1,"sequence":5}}`, false},
		"without_a_trace":    {record.Manifest{}, "", false},
		"not_named":          {record.Manifest{ReplicaSet: cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}}, "", false},
		"copying":            {added, "", false},
		"copied":             {added, `{"limit":2,"was_reconciled":true,"version":2}`, true},
		"added_another_time": {added, `{"limit":2,"was_reconciled":true,"version":1}`, false},
	} {
		testenv.RequireNoError(t, s.Merge(t.Context(), record.NewManifest(match, test.manifest)))
		if test.trust != "" {
			testenv.RequireNoError(t, s.index.database.Set(newMatchKey(prefixTrust, match), []byte(test.trust), pebble.Sync))
		}
		s.requireLegacyVotes(match, test.expected)
	}
	s.cutPower().requireLegacyVotes("original", true)
	s.cutPower(cluster.LogEnd{Disk: s.GetMember().Disk, Segment: 9}).requireLegacyVotes("original", false)
}

func TestCopiedManifestDoesNotHideThatTheDiskLackedAMatch(t *testing.T) {
	s := openLegacyStore(t)
	testenv.RequireNoError(t, s.DistrustLegacyCopy("a"))
	s.mergeFrames("a", 1, 5)
	s.storeManifest("a", 5, 5)
	s.cutPower().requireLegacyVotes("a", false)
}

func TestRebuiltIndexHasTheLegacyVotesOnlyOfMatchesThatHadEnded(t *testing.T) {
	s := openLegacyStore(t)
	for match, last := range map[cluster.MatchKey]uint32{"ended": 5, "continued": 4, "live": 0} {
		s.mergeFrames(match, 1, 5)
		s.storeManifest(match, last, uint64(last))
	}
	s = s.rebuildIndex()
	s.requireLegacyVotes("ended", true)
	s.requireLegacyVotes("continued", false)
	s.requireLegacyVotes("live", false)
}

// Without a frame count, the gap before frame 11 can be an absent segment's, even if compaction has removed that one.
func TestRebuiltIndexLacksTheLegacyVotesOfAMatchThatMayLackASegment(t *testing.T) {
	for frameCount, lastEarlier := range map[uint64]uint32{8: 3, 0: 10} {
		s := openLegacyStore(t)
		s.mergeFrames("a", 1, lastEarlier)
		s = s.restart()
		s.mergeFrames("a", 11, 15)
		s.storeManifest("a", 15, frameCount)
		for _, expected := range []bool{true, false} {
			s = s.rebuildIndex()
			s.requireLegacyVotes("a", expected)
			testenv.RequireNoError(t, s.disk.RemoveAll(firstSegmentPath))
		}
	}
}

func TestRebuiltIndexHasTheLegacyVotesOfAGapIfNoSegmentIsAbsent(t *testing.T) {
	s := openLegacyStore(t)
	s.mergeFrames("a", 11, 15)
	s.storeManifest("a", 15, 0)
	s.rebuildIndex().requireLegacyVotes("a", true)
}
