package catalog

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The schedule has changed since the backup. Node a2 knows the match only from its origin, and answers first.
func TestRecordThatIsRebuiltFromOneNodeAndABackupYieldsToTheRecordedStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	saved := newSchedule("final")
	saved.Title, saved.StartsAt, saved.RecordVersion = "old", firstTime, 1
	started := saved
	started.Title, started.StartsAt, started.RecordVersion = "new", time.Time{}, 3
	started.State, started.StartedAt, started.Epoch, started.Nonce = protocol.MatchLive, firstTime.Add(time.Minute+1), 1, 1
	started.Archives, started.Origins = holderIDs, []string{"o0"}
	f.saveEpoch(started.Key(), 1, started.ReplicaSet)
	for _, node := range holderIDs[:2] {
		testenv.Must(f.StoreRecords(t.Context(), node, []cluster.MatchRecord{started}))(t)
	}
	f.setDownNodes(holderIDs[:2]...)
	f.restoreMatches(saved)
	rebuilt := f.findMatch(started.Key())
	for rebuilt.RecordVersion <= started.RecordVersion { // as by the ledgers of a live match
		rebuilt = testenv.Must(f.Store.PutMatch(t.Context(), rebuilt))(t)
	}

	f.setDownNodes()
	testenv.Must(f.StoreRecords(t.Context(), holderIDs[0], []cluster.MatchRecord{rebuilt.MatchRecord}))(t)
	f.setDownNodes(holderIDs[1]) // so only the copy that has merged the rebuilt record can correct it
	f.requireImport("final live")
	if match := f.findMatch(started.Key()); match.Title != "new" || !match.StartsAt.IsZero() || !match.StartedAt.Equal(started.StartedAt) {
		t.Errorf("description = %+v, expected the title and times of %+v", match.Describe(), started.Describe())
	}
}
