package store

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func newConflictingRecord(match cluster.MatchKey, sequence uint32) record.Record {
	conflicting := newFrameRecord(match, sequence)
	conflicting.Payload[0]++
	return conflicting
}

func TestFrameThatDiffersFromTheStoredOneGetsNoVote(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 20, "m")
	for range 2 {
		requireErrorIs(t, s.submitRecords(newFrameRecord("m", 7), newConflictingRecord("m", 8), newFrameRecord("m", 21)), ErrFrameConflict)
		s.saveFrames(1, 20, "m")
		s.requireFrames("m", 20)
		s = s.restart()
	}
}

func TestFrameThatAnotherOriginReceivedLaterGetsAVote(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	first, second := newFrameRecord("m", 1), newFrameRecord("m", 1)
	first.ReceivedAt, second.ReceivedAt = 1, 2
	testenv.RequireNoError(t, s.submitRecords(first))
	testenv.RequireNoError(t, s.submitRecords(second))
}

// Consecutive submissions mostly share a batch, and so precede its indexing.
func TestOnlyTheFirstOfTwoConcurrentFramesGetsAVote(t *testing.T) {
	const frameCount = 20
	s := openStore(t, archivetest.NewDisk())
	results := make(chan error, 3*frameCount)
	for sequence := uint32(1); sequence <= frameCount; sequence++ {
		for _, submitted := range []record.Record{newFrameRecord("m", sequence), newConflictingRecord("m", sequence), newFrameRecord("m", sequence)} {
			testenv.RequireNoError(t, s.newVotingSource(submitted).Submit(t.Context(), &submitted, func(err error) { results <- err }))
		}
	}
	for range frameCount {
		testenv.RequireNoError(t, <-results)
		requireErrorIs(t, <-results, ErrFrameConflict)
		testenv.RequireNoError(t, <-results)
	}
	s.requireFrames("m", frameCount)
}
