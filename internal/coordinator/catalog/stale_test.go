package catalog

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Retention counts from the end, so a stale one would delete the match early.
func TestInterruptedRecordEndsAgainIfItsEpochHasContinued(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key := f.saveMatch("a")
	f.addRecords(holderIDs, record.NewManifest(key, record.Manifest{
		ReplicaSet: cluster.ReplicaSet{Archives: holderIDs},
		EndedAt:    firstTime, LastFrame: protocol.FrameID{Epoch: 1, Sequence: 1},
	}))
	f.requireImport("a ended")
	f.addRecords(holderIDs, record.NewMarker(record.TypeFrame, key, protocol.FrameID{Epoch: 1, Sequence: 2}))
	stale := f.findMatch(key)
	f.addRecords(holderIDs, record.NewMatch(&stale.MatchRecord)) // as repair does

	importedAfter := time.Now()
	f.requireImport("a ended")
	if actual := f.findMatch(key).EndedAt; actual.Before(importedAfter) {
		t.Errorf("end = %v, expected the time of the import, %v", actual, importedAfter)
	}
}

func TestScheduleThatIsRestoredUnderAnAliasDeletesNoRecording(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	schedule := cluster.MatchRecord{State: protocol.MatchScheduled}
	schedule.Match, schedule.Incarnation = "final", cluster.NewMatchKey("final", firstTime)
	f.saveMatch("final")
	f.requireImport("final live")
	f.saveEpoch(schedule.Key(), 1, cluster.ReplicaSet{Archives: holderIDs})
	f.setDownNodes(holderIDs...)
	testenv.Must(f.RestoreMatches(t.Context(), []cluster.MatchRecord{schedule}))(t)
	f.setDownNodes()
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	f.requireImport("final live", f.findMatch(schedule.Key()).Match+" ended")
}

func TestRecordIsDoubtedWhileTwoNodesCouldContradictIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	match := store.Match{MatchRecord: newSchedule("live")}
	match.Incarnation, match.State, match.Epoch, match.Origins = f.saveMatch("live"), protocol.MatchLive, 1, []string{"o0"}
	match.Archives = holderIDs
	f.putMatch(match)
	for _, step := range []struct {
		downIDs                       []string
		isLiveDoubted, isOtherDoubted bool
	}{
		{[]string{"a1", "a2", "a3"}, true, true},
		{[]string{"a2", "a3"}, false, true},
		{[]string{"a0", "a1", "a3"}, false, false}, // a0 and a1 were compared before
	} {
		f.setDownNodes(step.downIDs...)
		f.requireImport("live live")
		for id, expected := range map[string]bool{"live": step.isLiveDoubted, "other": step.isOtherDoubted} {
			if lookup := testenv.Must(f.LookUpMatch(t.Context(), id))(t); (lookup.Doubt != nil) != expected {
				t.Errorf("without %s, the doubt of %q is %v; expected one: %v",
					step.downIDs, id, lookup.Doubt, expected)
			}
		}
	}
}

func TestLookupAfterARollbackFindsTheDeletionOfAFinishedMatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	finished := f.startMatch(newStoredSchedule("final", ""))
	finished.State, finished.EndedAt = protocol.MatchEnded, firstTime
	finished = f.putMatch(finished)
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), finished))
	f.rollBack(finished)
	if lookup := testenv.Must(f.LookUpMatch(t.Context(), "final"))(t); lookup.State != protocol.MatchDeleted {
		t.Errorf("state = %s with the doubt %v, expected deleted", lookup.State, lookup.Doubt)
	}
}
