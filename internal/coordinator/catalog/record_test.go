package catalog

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// startMatch writes the first epoch of match, which may be a stored schedule, and saves one frame of it.
func (f *fixture) startMatch(match store.Match) store.Match {
	match.Incarnation, match.Epoch, match.Nonce = match.Key().NewBroadcastKey(firstTime), 1, 1
	match.State, match.StartedAt, match.Origins, match.Archives = protocol.MatchLive, firstTime, []string{"o0"}, holderIDs
	var members []cluster.Member
	for _, node := range holderIDs {
		members = append(members, cluster.Member{Node: node, Process: "process", Disk: "disk"})
	}
	match.Ledgers = match.Ledgers.Append(1, 1, members)
	match = f.putMatch(match)
	f.saveEpoch(match.Key(), 1, match.ReplicaSet)
	return match
}

// interruptMatch also decides the frame of startMatch.
func (f *fixture) interruptMatch(match store.Match, endedAt time.Time) store.Match {
	match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, endedAt
	match = f.putMatch(match)
	match.ApplyDecision(cluster.Decision{
		Through: match.Ledgers.Open[0].LedgerID, Floor: protocol.FrameID{Epoch: 1, Sequence: 9},
		Epochs: []cluster.DecidedEpoch{{Epoch: 1, Frames: cluster.NewRangeSet(1, 1)}},
	})
	return f.putMatch(match)
}

// rollBack gives the fixture an etcd that has only match.
func (f *fixture) rollBack(match store.Match) store.Match {
	f.startEtcd(largeQuota)
	match.Revision, match.RecordVersion = 0, match.RecordVersion-1
	return testenv.Must(f.Store.PutMatch(f.t.Context(), match))(f.t)
}

func newStoredSchedule(id, title string) store.Match {
	match := store.Match{MatchRecord: newSchedule(id)}
	match.Title, match.StartsAt, match.Origins = title, firstTime, []string{"o0"}
	return match
}

func TestRebuildRecoversWholeRecordsAndSchedules(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	scheduled := f.putMatch(newStoredSchedule("scheduled", "first title"))
	scheduled.Title = "second title"
	scheduled = f.putMatch(scheduled)
	played := f.interruptMatch(f.startMatch(f.putMatch(newStoredSchedule("played", "title"))), firstTime.Add(time.Hour))
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.putMatch(newStoredSchedule("cancelled", ""))))
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.startMatch(f.putMatch(newStoredSchedule("deleted", "")))))
	f.flushCopies() // DeleteMatch waits for only two nodes
	f.startEtcd(largeQuota)
	f.setDownNodes("a1")
	f.requireImport("played ended", "scheduled scheduled")
	for _, expected := range []cluster.MatchRecord{scheduled.MatchRecord, played.MatchRecord} {
		expected.RecordVersion++
		if actual := f.findMatch(expected.Key()).MatchRecord; !isEqual(&actual, &expected) {
			t.Errorf("record = %+v, expected %+v", actual, expected)
		}
	}
}

// The archive nodes have the schedule from a coordinator, and its broadcast only from an origin.
func TestRebuiltBroadcastGetsTheTitleAndStartTimeOfItsSchedule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	schedule := f.putMatch(newStoredSchedule("final", "Grand final"))
	key := schedule.Key().NewBroadcastKey(time.Now())
	f.saveEpoch(key, 1, cluster.ReplicaSet{Archives: holderIDs})
	for range 2 { // the second rebuild has only the copies that the first has left
		f.startEtcd(largeQuota)
		f.requireImport("final live")
		if match := f.findMatch(key); match.Title != schedule.Title || !match.StartsAt.Equal(schedule.StartsAt) {
			t.Fatalf("title = %q and starts_at = %v, expected those of the schedule", match.Title, match.StartsAt)
		}
	}
}

func TestScheduleThatARollbackHasLostChangesReturnsToItsLatestState(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	snapshot := f.putMatch(newStoredSchedule("final", "first"))
	changed := snapshot
	changed.Title = "second"
	f.putMatch(changed)
	f.rollBack(snapshot)
	if f.requireImport("final scheduled"); f.findMatch(snapshot.Key()).Title != "second" {
		t.Errorf("record = %+v, expected the second title", f.findMatch(snapshot.Key()))
	}
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.findMatch(snapshot.Key())))
	f.rollBack(snapshot)
	f.requireImport("final deleted")
}

func TestNodeThatMissedTheStartOfAScheduleDoesNotRestoreIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	schedule := f.putMatch(newStoredSchedule("final", ""))
	key := schedule.Key().FormatScheduleKey()
	copied := f.getSummary(f.listScheduleNodes(schedule.Key())[0], key)
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.startMatch(schedule)))
	for node := range f.summaries { // the coordinator crashed before it sent the tombstones
		testenv.RequireNoError(t, f.withNode(node, func(held map[cluster.MatchKey]record.Summary) { held[key] = copied }))
	}
	f.startEtcd(largeQuota)
	if f.requireImport(); !f.getSummary("a0", key).Deleted {
		t.Error("the copy of the schedule was not retired")
	}
}

func TestWriteAfterARollbackReplacesACopyOfTheSameVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	snapshot := f.putMatch(newStoredSchedule("final", "first"))
	lost := snapshot
	lost.Title = "lost"
	f.putMatch(lost)
	current := f.rollBack(snapshot)
	current.Title = "current"
	f.putMatch(current)
	f.requireImport("final scheduled")
	f.startEtcd(largeQuota)
	if f.requireImport("final scheduled"); f.findMatch(snapshot.Key()).Title != "current" {
		t.Errorf("record = %+v, expected the title of the last write", f.findMatch(snapshot.Key()))
	}
}

func TestRepeatedInterruptionKeepsTheTimeOfTheDecidedOne(t *testing.T) {
	t.Parallel()
	f, endedAt := newFixture(t, largeQuota), firstTime.Add(time.Hour)
	snapshot := f.startMatch(newStoredSchedule("final", ""))
	f.interruptMatch(snapshot, endedAt)
	match := f.rollBack(snapshot)
	f.setDownNodes(holderIDs...)
	match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
	for range 5 { // its version overtakes that of the copies
		match = f.putMatch(match)
	}
	f.setDownNodes()
	f.requireImport("final ended")
	if match = f.findMatch(match.Key()); !match.EndedAt.Equal(endedAt) || !match.EndMark.IsImported {
		t.Errorf("record = %+v, expected the imported end %v", match, endedAt)
	}
}

func TestRebuiltRecordIsUnavailableUntilTwoHoldersHaveAnswered(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	deleted := f.startMatch(newStoredSchedule("deleted", ""))
	f.startMatch(newStoredSchedule("kept", ""))
	f.setDownNodes("a2", "a3")
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), deleted))

	f.startEtcd(largeQuota)
	f.setDownNodes("a0", "a1")
	f.requireImport("deleted unconfirmed", "kept unconfirmed")
	_, err := f.LookUpMatch(t.Context(), "deleted")
	testenv.RequireCode(t, err, protocol.CodeUnavailable)
	testenv.RequireErrorContains(t, err, "a0, a1")
	if live := f.Store.ListLiveMatches(); len(live) > 0 {
		t.Errorf("%d matches are listed as live", len(live))
	}
	f.setDownNodes("a1", "a2") // the earlier answer of a2 still counts
	f.requireImport("deleted deleted", "kept live")
}

func TestRemovalOfAHolderConfirmsARebuiltRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.saveMatch("final")
	f.setDownNodes("a0", "a1")
	f.requireImport("final unconfirmed")
	removed := store.Node{Node: cluster.Node{ID: "a0", Role: cluster.RoleArchive}, Removed: true}
	testenv.RequireNoError(t, f.Store.PutNode(t.Context(), removed))
	if lookup := testenv.Must(f.LookUpMatch(t.Context(), "final"))(t); lookup.State != protocol.MatchLive {
		t.Errorf("record = %+v, expected a live one", lookup.Match)
	}
}

func TestLateTombstoneOfABroadcastDeletesItsRestoredSchedule(t *testing.T) {
	t.Parallel()
	f, schedule := newFixture(t, largeQuota), newSchedule("final")
	f.addRecords(holderIDs, record.NewMarker(record.TypeTombstone, schedule.Key().NewBroadcastKey(time.Now()), protocol.FrameID{}))
	f.setDownNodes(holderIDs...)
	f.restoreMatches(schedule)
	f.requireImport("final scheduled")
	f.setDownNodes()
	f.requireImport("final deleted")
}

func TestBackupOfARebuiltRecordStillLacksItsScheduledStart(t *testing.T) {
	t.Parallel()
	f, startsAt := newFixture(t, largeQuota), time.Unix(2_000_000_000, 0)
	key := f.saveMatch("final")
	f.requireImport("final live")
	rebuilt := f.findMatch(key).MatchRecord
	original := rebuilt
	original.StartsAt, original.IsStartsAtUnknown, original.RecordVersion = startsAt, false, 0
	f.startEtcd(largeQuota)
	f.restoreMatches(rebuilt)
	f.restoreMatches(original)
	if actual := f.findMatch(key).StartsAt; !actual.Equal(startsAt) {
		t.Errorf("StartsAt = %v, expected %v", actual, startsAt)
	}
}

func TestNodeBecomesAHolderOnlyForFramesThatTheDecisionAdmits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key := f.interruptMatch(f.startMatch(newStoredSchedule("final", "")), firstTime).Key()
	for _, step := range []struct {
		sequence uint32
		isHolder bool
	}{{1, false}, {5, false}, {10, true}} { // a frame that the holders have, a gap, and a frame above the floor
		f.addRecords([]string{"a3"}, record.NewMarker(record.TypeFrame, key, protocol.FrameID{Epoch: 1, Sequence: step.sequence}))
		f.requireImport("final ended")
		if actual := slices.Contains(f.findMatch(key).RetiringArchives, "a3"); actual != step.isHolder {
			t.Errorf("with frame %d, a3 is a holder: %t; expected %t", step.sequence, actual, step.isHolder)
		}
	}
}

func TestReconciliationCopiesARecordToANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	match := f.startMatch(newStoredSchedule("final", ""))
	f.setDownNodes("a0")
	match = f.interruptMatch(match, firstTime)
	f.setDownNodes()
	f.requireImport("final ended")
	if held := f.getSummary("a0", match.Key()).Record; !isEqual(held, &match.MatchRecord) {
		t.Errorf("a0 holds %+v, expected %+v", held, match.MatchRecord)
	}
}

func TestRetiredScheduleIsNotDeletedWhileItsBroadcastMayBeOnNodesThatAreDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	schedule := f.putMatch(newStoredSchedule("final", ""))
	f.startMatch(schedule)
	testenv.RequireNoError(t, f.StoreTombstones(t.Context(), "a3", []cluster.MatchKey{schedule.Key().FormatScheduleKey()}))
	f.startEtcd(largeQuota)
	f.setDownNodes(holderIDs...)
	f.restoreMatches(schedule.MatchRecord)
	f.requireImport("final scheduled")
	f.setDownNodes()
	f.requireImport("final live")
}

// Since the backup, the match may have been played, continued, kept or released. Its tombstone says none of that.
func TestDeletedMatchThatIsRebuiltFromItsTombstoneStatesNoUnknownFact(t *testing.T) {
	t.Parallel()
	scheduled, interrupted := newSchedule("scheduled"), newSchedule("interrupted")
	interrupted.State, interrupted.Abandoned, interrupted.EndedAt = protocol.MatchEnded, true, firstTime
	interrupted.Epoch, interrupted.Archives, interrupted.KeepVersion = 1, holderIDs, 1
	f := newFixture(t, largeQuota)
	f.restoreMatches(interrupted)
	for _, saved := range []cluster.MatchRecord{scheduled, interrupted} {
		f.addRecords(holderIDs, record.Record{Type: record.TypeTombstone, Match: saved.Key()})
		f.restoreMatches(saved)
		info := new(f.findMatch(saved.Key())).Describe()
		if info.State != protocol.MatchDeleted || !info.Stale || info.Kept || !info.EndedAt.IsZero() {
			t.Errorf("description = %+v, expected a deleted and stale one without kept and ended_at", info)
		}
	}
}
