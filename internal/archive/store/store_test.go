package store

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"testing"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	testSegmentBytes = 64 << 10
	testReserveBytes = 8 << 20
)

var discardLogger = slog.New(slog.DiscardHandler)

type testStore struct {
	*Store
	t         *testing.T
	disk      *archivetest.Disk
	closeOnce func() error
}

func newOptions(disk *archivetest.Disk) Options {
	return Options{
		Node: "self", Directory: archivetest.Directory, FileSystem: disk, IdentifyFile: disk.IdentifyFile, Logger: discardLogger,
		SegmentBytes: testSegmentBytes, ReserveBytes: testReserveBytes,
		readErrorTimeout: -1, // the first read error proves a loss
	}
}

func openStore(t *testing.T, disk *archivetest.Disk) *testStore {
	t.Helper()
	return openStoreWithOptions(t, newOptions(disk))
}

func openStoreWithOptions(t *testing.T, options Options, reported ...cluster.LogEnd) *testStore {
	t.Helper()
	s := openStartingStore(t, options)
	testenv.RequireNoError(t, s.FinishStart(reported))
	return s
}

func openStartingStore(t *testing.T, options Options) *testStore {
	t.Helper()
	opened, disk := testenv.Must(Open(options))(t), options.FileSystem.(*archivetest.Disk)
	s := &testStore{Store: opened, t: t, disk: disk, closeOnce: sync.OnceValue(opened.Close)}
	t.Cleanup(func() { testenv.RequireNoError(t, s.closeOnce()) })
	return s
}

func (s *testStore) restart() *testStore {
	testenv.RequireNoError(s.t, s.closeOnce())
	return openStore(s.t, s.disk)
}

// cutPower returns a further store. reported holds the ends of the log that the coordinators remember.
func (s *testStore) cutPower(reported ...cluster.LogEnd) *testStore {
	return openStoreWithOptions(s.t, newOptions(s.disk.CloneAfterPowerLoss(nil)), reported...)
}

func newFrameRecord(match cluster.MatchKey, sequence uint32) record.Record {
	return record.Record{Type: record.TypeFrame, Match: match, Frame: archivetest.NewFrame(match, 1, sequence)}
}

// newVotingSource returns a source as it is after a start of the first epoch of each record's match, whose ledger
// names this process. It stores no start, so that the segments hold only what a test submits.
func (s *testStore) newVotingSource(records ...record.Record) *Source {
	source, member := s.NewSource(), s.GetMember()
	for _, submitted := range records {
		ledgers := cluster.LedgerSet{}.Append(1, 0, []cluster.Member{member})
		source.starts[epochKey{submitted.Match, 1}] = &epochStart{ledgers: ledgers, isVoter: !s.IsStarting(), usedAt: clock.Now()}
	}
	return source
}

func (s *testStore) submitRecords(records ...record.Record) (err error) {
	source, results := s.newVotingSource(records...), make(chan error, len(records))
	for index := range records {
		if err := source.Submit(s.t.Context(), &records[index], func(err error) { results <- err }); err != nil {
			return err
		}
	}
	for range records {
		err = errors.Join(err, <-results)
	}
	return err
}

// saveFrames interleaves the frames of matches, in several commits.
func (s *testStore) saveFrames(first, last uint32, matches ...cluster.MatchKey) {
	s.t.Helper()
	var records []record.Record
	for sequence := first; sequence <= last; sequence++ {
		for _, match := range matches {
			records = append(records, newFrameRecord(match, sequence))
		}
		if sequence%40 == 0 || sequence == last {
			testenv.RequireNoError(s.t, s.submitRecords(records...))
			records = nil
		}
	}
}

// countReadable verifies the frames from first on, until one is not held.
func (s *testStore) countReadable(match cluster.MatchKey, first uint32) (count uint32) {
	s.t.Helper()
	err := s.ReadFrames(s.t.Context(), match, 1, record.RangeSet{{First: first, Last: ^uint32(0)}}, func(encoded []byte) error {
		parsed, err := record.Parse(encoded)
		if expected := newFrameRecord(match, first+count); !reflect.DeepEqual(parsed, expected) {
			s.t.Errorf("read %+v of %s; expected %+v with its payload", parsed.FrameHeader, parsed.Match, expected.FrameHeader)
		}
		count++
		return err
	})
	if !errors.Is(err, ErrNotHeld) {
		s.t.Errorf("ReadFrames returned %v; expected ErrNotHeld", err)
	}
	return count
}

func (s *testStore) listFrames(match cluster.MatchKey) record.RangeSet {
	summary := testenv.Must(s.GetSummary(match))(s.t)
	return summary.GetEpoch(1).Frames
}

// requireFrames checks that match has exactly the frames from 1 to last, except missing.
func (s *testStore) requireFrames(match cluster.MatchKey, last uint32, missing ...uint32) {
	s.t.Helper()
	expected := record.RangeSet{{First: 1, Last: last}}
	for _, sequence := range missing {
		expected = expected.Subtract(record.RangeSet{{First: sequence, Last: sequence}})
	}
	requireEqual(s.t, "frames of "+string(match), s.listFrames(match), expected)
	for _, sequences := range expected {
		requireEqual(s.t, "readable frames of "+string(match), s.countReadable(match, sequences.First), sequences.Last-sequences.First+1)
	}
}

func requireEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s: %+v; expected %+v", name, actual, expected)
	}
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v; expected %v", err, expected)
	}
}

func (s *testStore) deleteMatch(match cluster.MatchKey) {
	s.t.Helper()
	testenv.RequireNoError(s.t, s.Merge(s.t.Context(), record.Record{Type: record.TypeTombstone, Match: match}))
	testenv.RequireNoError(s.t, s.Reclaim(s.t.Context()))
}

func (s *testStore) rebuildIndex() *testStore {
	testenv.RequireNoError(s.t, errors.Join(s.closeOnce(), s.disk.RemoveAll(archivetest.Directory+"/index")))
	return openStore(s.t, s.disk)
}

func TestFramesAndKeyframesSurviveEveryKindOfRestart(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(301, 600, "a", "ab")
	s.saveFrames(1, 320, "a", "ab") // out of order, with duplicates
	requireEqual(t, "copies of a duplicate", s.disk.CountCopies(t, newFrameRecord("a", 310).Payload), 1)
	keepRunning := func(s *testStore) *testStore { return s }
	cutPower := func(s *testStore) *testStore { return s.cutPower() }
	for _, reopen := range []func(*testStore) *testStore{keepRunning, cutPower, (*testStore).restart, (*testStore).rebuildIndex} {
		s = reopen(s)
		s.requireFrames("a", 600)
		s.requireFrames("ab", 600)
		for sequence, expected := range map[uint32]uint32{1: 1, 10: 1, 11: 11, 295: 291, 9999: 591} {
			timestamp := protocol.ToMicroseconds(newFrameRecord("a", sequence).Timestamp)
			requireEqual(t, "keyframe", testenv.Must(s.FindKeyframe("a", 1, timestamp))(t), expected)
		}
		requireEqual(t, "keyframe count", len(testenv.Must(s.ListKeyframes("a", 1, 0, 100))(t)), 60)
		page := testenv.Must(s.ListKeyframes("a", 1, 28_000_001, 2))(t)
		for index := range page {
			page[index].IndexedAt = 0
		}
		requireEqual(t, "keyframes", fmt.Sprint(page), "[{291 29000000 0} {301 30000000 0}]")
	}
}

func TestMemoryAndRestartCoverOnlyTheLastSegments(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3000, "a")
	s.mutex.RLock()
	recordCount := s.active.recordCount + s.frozen.recordCount
	s.mutex.RUnlock()
	if recordCount > 700 {
		t.Fatalf("%d records are indexed in memory; two segments hold fewer than 700", recordCount)
	}
	// A restart that scanned the first segment would find this damage.
	s.disk.FlipBit(t, newFrameRecord("a", 5).Payload, 0)
	requireEqual(t, "frames", s.restart().listFrames("a"), record.RangeSet{{First: 1, Last: 3000}})
}

func TestSealOrLaterEpochRefusesVotesButNotRepair(t *testing.T) {
	for _, seal := range []record.Record{
		record.NewSeal("a", 1, 0, 0), record.NewEpoch("a", 2, &record.Descriptor{}),
		record.NewLedgers("a", cluster.LedgerSet{}.Append(2, 0, nil)),
		record.NewMatch(&cluster.MatchRecord{Assignment: cluster.Assignment{Match: "a", Epoch: 2}}),
	} {
		s := openStore(t, archivetest.NewDisk())
		s.saveFrames(1, 5, "a")
		testenv.RequireNoError(t, s.Merge(t.Context(), seal))
		s = s.cutPower()
		requireErrorIs(t, s.submitRecords(newFrameRecord("a", 6)), ErrFenced)
		testenv.RequireNoError(t, s.Merge(t.Context(), newFrameRecord("a", 6)))
		requireErrorIs(t, s.submitRecords(newFrameRecord("a", 6)), ErrFenced)
		s.requireFrames("a", 6)
	}
}

func TestDeletionFreesSegmentsAndIsPermanent(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 500, "a", "b", "c")
	before, summary := s.GetUsage(), testenv.Must(s.GetSummary("c"))(t)
	var reader sync.WaitGroup
	reader.Go(func() {
		for range 20 {
			if count := s.countReadable("c", 1); count != 500 {
				t.Errorf("read %d frames during compaction; expected 500", count)
			}
		}
	})
	s.deleteMatch("a")
	s.deleteMatch("b")
	reader.Wait()
	if after := s.GetUsage(); after.Stored > before.Stored/2 {
		t.Fatalf("usage went from %+v to %+v; expected a third", before, after)
	}
	requireEqual(t, "summary and size after compaction", testenv.Must(s.GetSummary("c"))(t), summary)
	requireEqual(t, "copies of a deleted frame", s.disk.CountCopies(t, newFrameRecord("a", 250).Payload), 0)
	s = s.cutPower()
	s.requireFrames("c", 500)

	s.deleteMatch("c")
	s = s.rebuildIndex()
	if usage := s.GetUsage(); usage.Stored > 1000 {
		t.Fatalf("usage is %+v; expected only tombstones", usage)
	}
	requireErrorIs(t, s.submitRecords(newFrameRecord("a", 1)), ErrFenced)
	testenv.RequireNoError(t, errors.Join(s.Merge(t.Context(), newFrameRecord("a", 1)), s.Scrub(t.Context(), rate.Inf)))
	requireEqual(t, "summary", testenv.Must(s.GetSummary("a"))(t), record.Summary{Deleted: true})
}

func TestSecondOpenOfADirectoryFails(t *testing.T) {
	_, err := Open(newOptions(openStore(t, archivetest.NewDisk()).disk))
	testenv.RequireErrorContains(t, err, "another process")
}

func TestListMatchesPagesThroughTheIndexAndTheTables(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(2, 2, "a@2", "a.b", "b")
	s = s.restart()
	s.saveFrames(3, 3, "a", "a@1", "a@2")
	var keys []cluster.MatchKey
	for page := testenv.Must(s.ListMatches("", "", 2))(t); len(page) > 0; page = testenv.Must(s.ListMatches("", keys[len(keys)-1], 2))(t) {
		keys = append(keys, page...)
	}
	requireEqual(t, "keys", keys, []cluster.MatchKey{"a", "a.b", "a@1", "a@2", "b"})
	requireEqual(t, "keys with a prefix", testenv.Must(s.ListMatches("a@", "", 9))(t), keys[2:4])
}

func TestFramesBehindTheStartOfAnotherGrantAreNotStored(t *testing.T) {
	for _, sharesCommit := range []bool{true, false} {
		s := openStore(t, archivetest.NewDisk())
		match := s.appendLedger(cluster.MatchRecord{Assignment: cluster.Assignment{Match: "a", Epoch: 1, Nonce: 1}})
		start, conflictingSource, results := newStartRecord(match), s.NewSource(), make(chan error, 2)
		match.Nonce = 2
		// The committer calls onResult, so it takes no further batch while that blocks.
		isBlocked, resume := make(chan struct{}), make(chan struct{})
		blockCommitter := func(error) {
			close(isBlocked)
			<-resume
		}
		first := start
		if sharesCommit {
			first = newFrameRecord("other", 1)
		}
		testenv.RequireNoError(t, s.NewSource().Submit(t.Context(), &first, blockCommitter))
		if <-isBlocked; sharesCommit {
			testenv.RequireNoError(t, s.NewSource().Submit(t.Context(), &start, func(error) {}))
		}
		for _, refused := range []record.Record{newStartRecord(match), newFrameRecord("a", 1)} {
			testenv.RequireNoError(t, conflictingSource.Submit(t.Context(), &refused, func(err error) { results <- err }))
		}
		close(resume)
		requireErrorIs(t, <-results, ErrFenced)
		requireErrorIs(t, <-results, ErrFenced)
		requireEqual(t, "frames", s.listFrames("a"), nil)
	}
}
