package catalog

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newSchedule(id string) cluster.MatchRecord {
	schedule := cluster.MatchRecord{State: protocol.MatchScheduled}
	schedule.Match, schedule.Incarnation = id, cluster.NewMatchKey(id, firstTime)
	return schedule
}

func TestRestoredScheduleKeepsItsKeyAndYieldsToItsRecording(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	schedule := newSchedule("final")
	f.saveEpoch(schedule.Key(), 1, cluster.ReplicaSet{Archives: holderIDs})
	f.setDownNodes(holderIDs...)
	for _, expected := range []cluster.RestoreResult{{RestoredCount: 1}, {ExistingCount: 1}} {
		if result := testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{schedule}))(t); result != expected {
			t.Errorf("result = %+v, expected %+v", result, expected)
		}
	}
	if f.requireImport("final scheduled"); f.findMatch(schedule.Key()).Revision == 0 {
		t.Error("the restored schedule has another key")
	}
	f.setDownNodes()
	f.requireImport("final live")
}

func TestBroadcastReplacesItsSchedule(t *testing.T) {
	t.Parallel()
	for name, addSchedule := range map[string]func(*testing.T, *fixture, cluster.MatchRecord){
		"after a rollback of etcd": func(t *testing.T, f *fixture, schedule cluster.MatchRecord) {
			testenv.Must(f.Store.PutMatch(t.Context(), store.Match{MatchRecord: schedule}))(t)
		},
		"after a restore": func(t *testing.T, f *fixture, schedule cluster.MatchRecord) {
			testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{schedule}))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, schedule := newFixture(t, largeQuota), newSchedule("final")
			addSchedule(t, f, schedule)
			key := schedule.Key().NewBroadcastKey(time.Now())
			f.saveEpoch(key, 1, cluster.ReplicaSet{Archives: holderIDs})
			f.requireImport("final live")
			if match := f.findMatch(key); match.Match != "final" || match.Epoch != 1 {
				t.Errorf("record of %s = %+v, expected epoch 1 of final", key, match)
			}

			second := schedule.Key().NewBroadcastKey(time.Now())
			f.saveEpoch(second, 1, cluster.ReplicaSet{Archives: holderIDs})
			testenv.RequireNoError(t, f.ImportMatches(t.Context()))
			if first, other := f.findMatch(key), f.findMatch(second); first.Match != "final" || other.Revision == 0 || !other.IsRenamed() {
				t.Errorf("IDs of the two broadcasts = %q and %q, expected final and an alias", first.Match, other.Match)
			}
		})
	}
}

func TestRestoreSkipsAScheduleWhoseBroadcastWasDeleted(t *testing.T) {
	t.Parallel()
	f, schedule := newFixture(t, largeQuota), newSchedule("final")
	f.addRecords(holderIDs, record.NewMarker(record.TypeTombstone, schedule.Key().NewBroadcastKey(time.Now()), protocol.FrameID{}))
	result := testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{schedule}))(t)
	if expected := (cluster.RestoreResult{DeletedCount: 1}); result != expected {
		t.Errorf("result = %+v, expected %+v", result, expected)
	}
	f.requireImport("final deleted")
}

// The nodes still count as live, as in the first seconds of a pause or under load.
func TestRestoreOfAScheduleFailsWhileTwoLiveNodesDoNotAnswer(t *testing.T) {
	t.Parallel()
	f, deleted := newFixture(t, largeQuota), newSchedule("deleted")
	f.addRecords(holderIDs[:2], record.NewMarker(record.TypeTombstone, deleted.Key().NewBroadcastKey(time.Now()), protocol.FrameID{}))
	reports := f.listReports()
	f.ListArchives = func() []membership.Report { return reports }
	backup := []cluster.MatchRecord{deleted, newSchedule("final")}
	f.setDownNodes(holderIDs[:2]...)
	_, err := f.RestoreMatches(t.Context(), backup)
	testenv.RequireCode(t, err, protocol.CodeUnavailable)

	f.setDownNodes(holderIDs[0])
	result := testenv.Must(f.RestoreMatches(t.Context(), backup))(t)
	if expected := (cluster.RestoreResult{RestoredCount: 1, DeletedCount: 1}); result != expected {
		t.Errorf("result = %+v, expected %+v", result, expected)
	}
}

func TestRestoreAddsTheScheduledStartToARebuiltRecord(t *testing.T) {
	t.Parallel()
	f, startsAt := newFixture(t, largeQuota), time.Unix(2_000_000_000, 0)
	schedule, started := newSchedule("scheduled"), f.saveMatch("started")
	broadcast := schedule.Key().NewBroadcastKey(time.Now())
	f.saveEpoch(broadcast, 1, cluster.ReplicaSet{Archives: holderIDs})
	f.requireImport("scheduled live", "started live")
	backupAfterRebuild := []cluster.MatchRecord{f.findMatch(broadcast).MatchRecord, f.findMatch(started).MatchRecord}
	testenv.Must(f.RestoreMatches(t.Context(), backupAfterRebuild))(t)
	backup := []cluster.MatchRecord{schedule, f.findMatch(started).MatchRecord}
	backup[0].StartsAt, backup[1].StartsAt, backup[1].IsStartsAtUnknown = startsAt, startsAt, false
	if result := testenv.Must(f.RestoreMatches(t.Context(), backup))(t); result != (cluster.RestoreResult{ExistingCount: 2}) {
		t.Errorf("result = %+v, expected two existing records", result)
	}
	for _, key := range []cluster.MatchKey{broadcast, started} {
		if actual := f.findMatch(key).StartsAt; !actual.Equal(startsAt) {
			t.Errorf("StartsAt of %s = %v, expected %v", key, actual, startsAt)
		}
	}
}

func TestRestoreKeepsAScheduledStartThatWasCleared(t *testing.T) {
	t.Parallel()
	f, schedule := newFixture(t, largeQuota), newSchedule("final")
	match := store.Match{MatchRecord: schedule, RevivedEpoch: 1} // its encoder has returned after an interruption
	match.Incarnation, match.State, match.Epoch = schedule.Key().NewBroadcastKey(time.Now()), protocol.MatchLive, 1
	match.Archives = holderIDs
	testenv.Must(f.Store.PutMatch(t.Context(), match))(t)
	rebuilt := newSchedule("rebuilt")
	keys := []cluster.MatchKey{match.Key(), rebuilt.Key().NewBroadcastKey(time.Now())}
	for _, key := range keys {
		f.saveEpoch(key, 1, cluster.ReplicaSet{Archives: holderIDs})
	}
	f.requireImport("final live", "rebuilt live")
	testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{rebuilt}))(t) // a backup from after the clearing

	schedule.StartsAt, rebuilt.StartsAt = firstTime, firstTime
	f.restoreMatches(schedule, rebuilt)
	for _, key := range keys {
		if actual := f.findMatch(key).StartsAt; !actual.IsZero() {
			t.Errorf("StartsAt of %s = %v, expected none", key, actual)
		}
	}
}

func TestCopyOfAnotherGrantIsNeitherMergedNorDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key := f.saveMatch("final")
	f.requireImport("final live")
	other := record.Descriptor{ReplicaSet: cluster.ReplicaSet{Archives: []string{"a3", "a4", "a5"}}, Nonce: 99}
	f.addRecords([]string{"a3"}, record.NewEpoch(key, 1, &other), record.NewMarker(record.TypeFrame, key, protocol.FrameID{Epoch: 1, Sequence: 2}))
	f.requireImport("final live")
	if holders := f.findMatch(key).ListHolders(); !slices.Equal(holders, holderIDs) {
		t.Errorf("holders = %v, expected %v", holders, holderIDs)
	}
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.findMatch(key)))
	if f.requireImport("final deleted"); f.summaries["a3"][key].Deleted {
		t.Error("the deletion reached the other recording")
	}
}

func TestRestoreRefusesAnEpochThatNoNodeCanAccountFor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	match := newSchedule("final")
	match.State, match.Epoch, match.Archives = protocol.MatchEnded, 1_800_000_000, holderIDs
	_, err := f.RestoreMatches(t.Context(), []cluster.MatchRecord{match})
	testenv.RequireCode(t, err, protocol.CodeBadRequest)
	f.requireImport()
}

// With one tombstone, the loss of etcd and the crash of that node would bring the match back.
func TestDeletionIsConfirmedOnlyWithTwoTombstones(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key := f.saveMatch("final")
	f.requireImport("final live")
	f.setDownNodes("a1", "a2", "a3")
	testenv.RequireCode(t, f.DeleteMatch(t.Context(), f.findMatch(key)), protocol.CodeUnavailable)
	f.setDownNodes("a1", "a2") // a3 can take a tombstone, but a relay could still replay the match from these two
	testenv.RequireCode(t, f.DeleteMatch(t.Context(), f.findMatch(key)), protocol.CodeUnavailable)
	f.setDownNodes("a2")
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.findMatch(key)))
	testenv.RequireNoError(t, f.Store.DeleteMatch(t.Context(), f.findMatch(key)))
	f.setDownNodes("a0")
	f.requireImport()
}

// Another coordinator has restored a backup, and this one has not listed its nodes yet.
func TestStoredNodesCountAsUncomparedAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.requireImport()
	testenv.RequireNoError(t, f.RegisterNodes(t.Context(), []string{"a4", "a5"}, nil))
	testenv.RequireCode(t, testenv.Must(f.LookUpMatch(t.Context(), "final"))(t).Doubt, protocol.CodeUnavailable)
}

// Without its ledger, a disk that was emptied while etcd lacked the record would prove the absence of frames.
func TestRestoredRecordOfAnEarlierReleaseGetsTheLegacyLedger(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	for id, downIDs := range map[string][]string{"with-replica": {"a0", "a1"}, "without-replica": holderIDs} {
		f.setDownNodes()
		match := cluster.MatchRecord{State: protocol.MatchLive}
		match.Match, match.Incarnation, match.Epoch, match.Archives = id, f.saveMatch(id), 1, holderIDs
		f.setDownNodes(downIDs...)
		for range 2 {
			f.restoreMatches(match)
			if stored := f.findMatch(match.Key()); !stored.HasOnlyLegacyLedger() || !slices.Equal(stored.Ledgers.ListNodes(), holderIDs) {
				t.Errorf("ledgers of %s = %+v, expected the legacy ledger of %v", id, stored.Ledgers, holderIDs)
			}
		}
	}
}

func TestInterruptionIsImportedUnlessTheEncoderHasReturned(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	endedAt := firstTime.Add(time.Hour)
	for id, test := range map[string]struct {
		epoch, revivedEpoch uint32
		revokedEnd          time.Time
		backupKey           cluster.MatchKey
		isInterrupted       bool
	}{
		"old-disk":             {epoch: 1, isInterrupted: true},
		"backup":               {epoch: 1, revivedEpoch: 1, backupKey: "backup", isInterrupted: true},
		"returned":             {epoch: 1, revivedEpoch: 1, revokedEnd: endedAt},
		"returned-on-3c65ee8":  {epoch: 1, revivedEpoch: 1},
		"second-interruption":  {epoch: 1, revivedEpoch: 1, revokedEnd: firstTime, isInterrupted: true},
		"epoch-without-frames": {epoch: 2},
	} {
		key, set := f.saveMatch(id), cluster.ReplicaSet{Archives: holderIDs}
		f.addRecords(holderIDs, record.NewEpoch(key, test.epoch, &record.Descriptor{ReplicaSet: set, Nonce: test.epoch}),
			record.NewManifest(key, record.Manifest{ReplicaSet: set, EndedAt: endedAt, LastFrame: protocol.FrameID{Epoch: 1, Sequence: 1}}))
		match := store.Match{RevivedEpoch: test.revivedEpoch, RevokedEnd: test.revokedEnd, BackupKey: test.backupKey}
		match.Assignment, match.State = cluster.Assignment{Match: id, Incarnation: key, Epoch: test.epoch, ReplicaSet: set}, protocol.MatchLive
		testenv.Must(f.Store.PutMatch(t.Context(), match))(t)
		testenv.RequireNoError(t, f.ImportMatches(t.Context()))
		if match = f.findMatch(key); match.Abandoned != test.isInterrupted || match.EndedAt.Equal(endedAt) != test.isInterrupted {
			t.Errorf("%s: record = %+v, expected interrupted = %t", id, match, test.isInterrupted)
		}
	}
}

func TestRestoredScheduleOfADeletedRecordingIsListedAsDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	schedule := newSchedule("final")
	f.addRecords(holderIDs, record.Record{Type: record.TypeTombstone, Match: schedule.Key()})
	for range 2 {
		if result := testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{schedule}))(t); result != (cluster.RestoreResult{DeletedCount: 1}) {
			t.Errorf("result = %+v, expected one deleted match", result)
		}
		f.requireImport("final deleted")
	}
}

func TestRestoredRecordLearnsOfAReplacementAfterItsBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	match := cluster.MatchRecord{State: protocol.MatchLive}
	match.Match, match.Incarnation, match.Epoch, match.Archives = "final", f.saveMatch("final"), 1, holderIDs
	match.Origins = []string{"o0"}
	replaced := cluster.ReplicaSet{Archives: []string{"a0", "a1", "a3"}, RetiringArchives: []string{"a2"}, Version: 1}
	f.addRecords([]string{"a0"}, record.NewManifest(match.Key(), record.Manifest{ReplicaSet: replaced}))
	f.setDownNodes("a0", "a3")
	f.restoreMatches(match)
	f.setDownNodes("a3")
	f.requireImport("final live")
	if set := f.findMatch(match.Key()).ReplicaSet; !slices.Equal(set.Archives, replaced.Archives) || len(set.Ledgers.ListNodes()) != 4 {
		t.Errorf("replica set = %+v, expected the archives %v and a ledger of all four nodes", set, replaced.Archives)
	}
}

// The manifest has the time of an interruption, which is no sign that a coordinator has recorded the End.
func TestImportLeavesAForcedEndToItsRequest(t *testing.T) {
	checkEndIsNotImported(t, store.Match{Ending: true})
}

func TestImportLeavesTheEndOfAResumedEncoderToItsOrigin(t *testing.T) {
	checkEndIsNotImported(t, store.Match{RevokedEnd: firstTime})
}

func checkEndIsNotImported(t *testing.T, match store.Match) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key, set := f.saveMatch("final"), cluster.ReplicaSet{Archives: holderIDs}
	f.addRecords(holderIDs[:1], record.NewMarker(record.TypeEnd, key, protocol.FrameID{Epoch: 2}),
		record.NewManifest(key, record.Manifest{ReplicaSet: set, EndedAt: firstTime, LastFrame: protocol.FrameID{Epoch: 1, Sequence: 1}}))
	match.Assignment, match.State = cluster.Assignment{Match: "final", Incarnation: key, Epoch: 2, ReplicaSet: set}, protocol.MatchLive
	testenv.Must(f.Store.PutMatch(t.Context(), match))(t)
	f.requireImport("final live")
}

func TestRebuildGivesTheIDToTheLatestBroadcast(t *testing.T) {
	t.Parallel()
	const broadcastCount = 12
	f, schedule := newFixture(t, largeQuota), newSchedule("final")
	var key cluster.MatchKey
	for index := range broadcastCount {
		key = schedule.Key().NewBroadcastKey(time.Now().Add(time.Duration(index-broadcastCount) * time.Minute))
		f.saveEpoch(key, 1, cluster.ReplicaSet{Archives: holderIDs})
	}
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	if id := f.findMatch(key).Match; id != "final" {
		t.Errorf("the latest broadcast has the ID %q, expected final", id)
	}
}
