package store

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func (s *testStore) submitTo(source *Source, submitted record.Record) error {
	result := make(chan error, 1)
	testenv.RequireNoError(s.t, source.Submit(s.t.Context(), &submitted, func(err error) { result <- err }))
	return <-result
}

func newStartRecord(match cluster.MatchRecord) record.Record {
	return record.NewEpoch(match.Key(), match.Epoch, &record.Descriptor{ReplicaSet: match.ReplicaSet, Nonce: match.Nonce})
}

func newEndRecord(last uint32) record.Record {
	return record.NewMarker(record.TypeEnd, "a", protocol.FrameID{Epoch: 1, Sequence: last})
}

// appendLedger returns match with a further ledger, in which the process votes.
func (s *testStore) appendLedger(match cluster.MatchRecord) cluster.MatchRecord {
	match.Ledgers = match.Ledgers.Append(match.Epoch, 0, []cluster.Member{s.GetMember()})
	match.RecordVersion++
	return match
}

// startMatch returns the record of the live match "a", and a source that has started it.
func (s *testStore) startMatch() (cluster.MatchRecord, *Source) {
	match, source := cluster.MatchRecord{State: protocol.MatchLive}, s.NewSource()
	match.Match, match.Epoch, match.Archives = "a", 1, []string{"self"}
	match = s.appendLedger(match)
	testenv.RequireNoError(s.t, s.submitTo(source, newStartRecord(match)))
	return match, source
}

func (s *testStore) mergeMatch(match cluster.MatchRecord) {
	testenv.RequireNoError(s.t, s.MergeMatches(s.t.Context(), []cluster.MatchRecord{match}))
}

func TestLaterLedgerEndsTheVotesInAnEarlierOneAndIsReported(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	first, source := s.startMatch()
	var reported []cluster.LedgerSet
	source.OnLedgers = func(_ cluster.MatchKey, ledgers cluster.LedgerSet) { reported = append(reported, ledgers) }
	testenv.RequireNoError(t, s.submitTo(source, newFrameRecord("a", 1)))
	second := s.appendLedger(first)
	testenv.RequireNoError(t, s.submitTo(s.NewSource(), newStartRecord(second))) // another origin passes it on
	for _, refused := range []record.Record{newFrameRecord("a", 1), newFrameRecord("a", 2), newEndRecord(1)} {
		requireErrorIs(t, s.submitTo(source, refused), ErrNotVoter)
	}
	requireEqual(t, "reported ledgers", reported, []cluster.LedgerSet{second.Ledgers})
	requireErrorIs(t, s.submitTo(source, newStartRecord(first)), ErrNotVoter)
	s.requireFrames("a", 1)

	testenv.RequireNoError(t, s.submitTo(source, newStartRecord(second)))
	testenv.RequireNoError(t, s.submitTo(source, newFrameRecord("a", 2)))
	restarted := s.cutPower()
	requireErrorIs(t, restarted.submitTo(restarted.NewSource(), newStartRecord(second)), ErrNotVoter)
	requireEqual(t, "ledgers of a rebuilt index", testenv.Must(restarted.rebuildIndex().GetSummary("a"))(t).Ledgers, second.Ledgers)
}

func TestAnswerThatShowsAFenceHasEveryFrameWithAVote(t *testing.T) {
	for name, isDiskHung := range map[string]bool{"on_disk": false, "in_memory": true} {
		s := openStore(t, archivetest.NewDisk())
		match, source := s.startMatch()
		var pending sync.WaitGroup
		var lastVote uint32
		s.disk.SyncMutex.Lock() // the frames are admitted before the fence, and indexed around it
		for sequence := uint32(1); sequence <= 50; sequence++ {
			pending.Add(1)
			testenv.RequireNoError(t, source.Submit(t.Context(), new(newFrameRecord("a", sequence)), func(err error) {
				if err == nil {
					lastVote = sequence
				}
				pending.Done()
			}))
		}
		release := sync.OnceFunc(s.disk.SyncMutex.Unlock)
		if isDiskHung {
			s.waitForStalledCommit()
		} else {
			release()
		}
		_ = s.MergeMatches(t.Context(), []cluster.MatchRecord{s.appendLedger(match)}) // it fails in memory
		answer := testenv.Must(s.GetReplica("a"))(t).Summary
		release()
		pending.Wait()
		if len(answer.Ledgers.Open) != 2 || lastVote > answer.GetLastFrame().Sequence {
			t.Errorf("%s: frame %d has a vote, but the answer is %+v", name, lastVote, answer)
		}
	}
}

func TestDecisionAnswersForTheFramesAtOrBelowItsFloor(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	match, source := s.startMatch()
	testenv.RequireNoError(t, s.submitTo(source, newFrameRecord("a", 1)))
	first := match.Ledgers.GetLast().LedgerID
	match.Ledgers.Floor.Sequence = 10
	match = s.appendLedger(match)
	testenv.RequireNoError(t, s.submitTo(source, newStartRecord(match)))
	requireErrorIs(t, s.submitTo(source, newFrameRecord("a", 10)), ErrNotVoter)
	testenv.RequireNoError(t, s.submitTo(source, newFrameRecord("a", 11)))

	decision := cluster.Decision{Through: first, Floor: match.Ledgers.Floor, Epochs: []cluster.DecidedEpoch{{Epoch: 1, Frames: cluster.NewRangeSet(1, 2)}}}
	match.ApplyDecision(decision)
	s.mergeMatch(match)
	requireErrorIs(t, s.submitTo(source, newFrameRecord("a", 2)), ErrDecided)
	requireErrorIs(t, s.submitTo(source, newFrameRecord("a", 3)), ErrFinalGap)
	testenv.RequireNoError(t, s.submitTo(source, newFrameRecord("a", 12)))

	decision.Through, decision.Floor = match.Ledgers.GetLast().LedgerID, cluster.FinalFloor
	match.State, match.LastSequence = protocol.MatchEnded, 12
	match.ApplyDecision(decision)
	s.mergeMatch(match)
	requireErrorIs(t, s.submitTo(source, newEndRecord(12)), ErrDecided)
	requireErrorIs(t, s.submitTo(source, newEndRecord(13)), ErrFenced)
	requireErrorIs(t, s.submitTo(source, newConflictingRecord("a", 1)), ErrFrameConflict)
}

func TestOnlyAFreshFrameInALaterLedgerIsAResumption(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	match, source := s.startMatch()
	first := match.Ledgers.GetLast().LedgerID
	match = s.appendLedger(match)
	start, second := newStartRecord(match), match.Ledgers.GetLast().LedgerID
	start.Reference = 3
	getResumption := func() nodeapi.Resumption { return testenv.Must(s.GetReplica("a"))(t).Resumed }
	testenv.RequireNoError(t, s.submitTo(source, start))
	for sequence, expected := range []nodeapi.Resumption{{}, {}, {Ledger: second, Sequence: 3}, {Ledger: second, Sequence: 3}} {
		testenv.RequireNoError(t, s.submitTo(source, newFrameRecord("a", uint32(sequence+1))))
		requireEqual(t, "resumption", getResumption(), expected)
	}
	for index, through := range []cluster.LedgerID{first, second} {
		match = s.appendLedger(match)
		match.ApplyDecision(cluster.Decision{Through: through})
		s.mergeMatch(match)
		requireEqual(t, "has forgotten the resumption", getResumption() == nodeapi.Resumption{}, index == 1)
	}
}

func TestConnectionForgetsTheStartsOfIdleMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, archivetest.NewDisk())
		match, source := s.startMatch()
		time.Sleep(2 * startLifetime)
		other := match
		other.Match = "other"
		testenv.RequireNoError(t, s.submitTo(source, newStartRecord(other)))
		requireErrorIs(t, s.submitTo(source, newFrameRecord("a", 1)), ErrNotVoter)
		testenv.RequireNoError(t, s.submitTo(source, newStartRecord(match)))
		testenv.RequireNoError(t, s.submitTo(source, newFrameRecord("a", 1)))
	})
}

// The sync of the frame hangs, so that an answer shows the fence without it.
func TestFrameThatAClosingLedgerOvertakesIsALateCopy(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	match, source := s.startMatch()
	result := make(chan error, 1)
	s.disk.SyncMutex.Lock()
	testenv.RequireNoError(t, source.Submit(t.Context(), new(newFrameRecord("a", 1)), func(err error) { result <- err }))
	s.waitForStalledCommit()
	match.Ledgers = match.Ledgers.Append(1, 0, []cluster.Member{{Node: "self"}})
	_ = s.MergeMatches(t.Context(), []cluster.MatchRecord{match}) // it fails in memory
	s.disk.SyncMutex.Unlock()
	requireErrorIs(t, <-result, ErrNotVoter)
	answer := testenv.Must(s.GetReplica("a"))(t)
	requireEqual(t, "HasLateCopies", answer.HasLateCopies, answer.Summary.GetLastFrame().Sequence == 1)
}

func (s *testStore) waitForStalledCommit() {
	testenv.WaitUntil(s.t, time.Minute, func() error {
		if s.CheckProgress() == nil {
			return errors.New("the commit does not count as stalled yet")
		}
		return nil
	})
}
