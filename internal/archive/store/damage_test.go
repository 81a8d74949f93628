package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// openFullSegment returns a store whose first segment holds markers and then 1,000 frames of match "a".
func openFullSegment(t *testing.T, markers ...record.Record) *testStore {
	options := newOptions(archivetest.NewDisk())
	options.SegmentBytes = 0
	s := openStoreWithOptions(t, options)
	testenv.RequireNoError(t, s.Merge(t.Context(), markers...))
	s.saveFrames(1, 1000, "a")
	return s
}

// listFramesInBlock returns the frames whose records overlap a block of the first segment.
func (s *testStore) listFramesInBlock(block int64) (sequences []uint32) {
	for sequence := uint32(1); sequence <= 1000; sequence++ {
		found := testenv.Must(s.locateBlock("a", newFrameRecord("a", sequence).FrameID))(s.t)[sequence%blockFrameCount]
		if int64(found.offset)/diskBlockSize <= block && block <= int64(found.offset+found.size-1)/diskBlockSize {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

// storeDecision does what a sweep does for the node's only match "a", whose final decision has that epoch.
func (s *testStore) storeDecision(epoch cluster.DecidedEpoch) {
	match := cluster.MatchRecord{State: protocol.MatchEnded}
	match.Match, match.Epoch, match.Archives = "a", 1, []string{"self"}
	match.ApplyDecision(cluster.Decision{Through: cluster.LedgerID{Epoch: 1, Number: 2}, Floor: cluster.FinalFloor, Epochs: []cluster.DecidedEpoch{epoch}})
	s.mergeMatch(match)
	s.MarkRecordsComplete()
}

var wholeEpoch = cluster.DecidedEpoch{Epoch: 1, Frames: cluster.NewRangeSet(1, 1000)}

func (s *testStore) scrubAndReclaim() (hasFirstSegment bool) {
	s.t.Helper()
	testenv.RequireNoError(s.t, errors.Join(s.Scrub(s.t.Context(), rate.Inf), s.Reclaim(s.t.Context())))
	return slices.Contains(testenv.Must(s.segments.listIDs())(s.t), 1)
}

func TestUnreadableBlockCostsOnlyItsOwnRecords(t *testing.T) {
	for name, findDamage := range map[string]func(*testStore) *testStore{
		"scrub":   func(s *testStore) *testStore { s.scrubAndReclaim(); return s },
		"rebuild": (*testStore).rebuildIndex,
	} {
		for _, block := range []int64{0, 6, 40} { // block 0 holds the header
			t.Run(fmt.Sprint(name, block), func(t *testing.T) {
				t.Parallel()
				s := openFullSegment(t)
				unreadable := s.listFramesInBlock(block)
				s.disk.SetUnreadable(firstSegmentPath, block)
				findDamage(s).requireFrames("a", 1000, unreadable...)
			})
		}
	}
}

func TestDamagedSegmentStaysUntilPeersHaveSuppliedItsFrames(t *testing.T) {
	t.Parallel()
	s := openFullSegment(t, record.Record{Type: record.TypeTombstone, Match: "deleted"}, record.NewEpoch("a", 1, &record.Descriptor{Nonce: 7}))
	expected := testenv.Must(s.GetSummary("a"))(t)
	s.disk.SetUnreadable(firstSegmentPath, 0)
	requireEqual(t, "segment exists", s.scrubAndReclaim(), true)
	s.storeDecision(wholeEpoch)
	decided := testenv.Must(s.GetSummary("a"))(t)
	expected.Record, expected.Ledgers = decided.Record, decided.Ledgers
	s = s.restart()
	storedBytes := s.GetUsage().Stored

	// No peer has frame 1.
	s.MarkRecordsComplete()
	requireEqual(t, "segment exists", s.scrubAndReclaim(), true)
	requireEqual(t, "stored bytes after another scrub", s.GetUsage().Stored, storedBytes)

	testenv.RequireNoError(t, s.Merge(t.Context(), newFrameRecord("a", 1)))
	requireEqual(t, "segment exists", s.scrubAndReclaim(), false)
	s = s.rebuildIndex() // the markers of the unreadable block must be in a segment again
	expected.Epochs[0].Undeniable = record.RangeSet{{First: 1, Last: 1}}
	requireEqual(t, "summary", testenv.Must(s.GetSummary("a"))(t), expected)
	requireEqual(t, "deleted match", testenv.Must(s.GetSummary("deleted"))(t), record.Summary{Deleted: true})
}

func TestSegmentThatWasDamagedBeforeIndexingStaysUntilReconciled(t *testing.T) {
	t.Parallel()
	s := openFullSegment(t)
	unreadable := s.listFramesInBlock(40)
	s.disk.SetUnreadable(firstSegmentPath, 40)
	s = s.rebuildIndex()
	requireEqual(t, "segment exists", s.scrubAndReclaim(), true)
	s.storeDecision(wholeEpoch)
	requireEqual(t, "segment exists", s.scrubAndReclaim(), true)
	s.mergeFrames("a", unreadable[0], unreadable[len(unreadable)-1])
	requireEqual(t, "segment exists", s.scrubAndReclaim(), false)
}

func TestFramesReturnAfterATemporaryReadError(t *testing.T) {
	t.Parallel()
	s := openFullSegment(t)
	unreadable := s.listFramesInBlock(40)
	s.disk.SetUnreadable(firstSegmentPath, 40)
	s.scrubAndReclaim()
	s.requireFrames("a", 1000, unreadable...)
	s.disk.SetUnreadable(firstSegmentPath)
	s = s.restart()
	requireEqual(t, "segment exists", s.scrubAndReclaim(), false)
	s.requireFrames("a", 1000)
}

func TestEmbeddedRecordIsNotRecoveredWithoutAHeader(t *testing.T) {
	t.Parallel()
	tombstone, carrier := record.Record{Type: record.TypeTombstone, Match: "a"}, newFrameRecord("b", 1)
	carrier.Payload = bytes.Repeat(tombstone.Append(make([]byte, separatorSize)), 500)
	s := openFullSegment(t, carrier)
	s.disk.SetUnreadable(firstSegmentPath, 0)
	s.rebuildIndex().requireFrames("a", 1000)
}
