package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newSettledCopy(index int) (cluster.MatchRecord, []record.Record) {
	return inventorytest.NewSettledMatch(fmt.Sprint("match-", index), time.Unix(1, 0).UTC(), 3, "self", "b", "c")
}

// requireInventory compares the store's answers with those that follow from reading every summary.
func (s *testStore) requireInventory(expected *nodeapi.ShardDigests) nodeapi.ComparisonPage {
	s.t.Helper()
	summaries, tombstones := map[cluster.MatchKey]record.Summary{}, []cluster.MatchKey(nil)
	testenv.RequireNoError(s.t, s.visitMatches(func(key cluster.MatchKey) (err error) {
		if summaries[key], err = s.GetSummary(key); summaries[key].Deleted {
			tombstones = append(tombstones, key)
		}
		return err
	}))
	query := nodeapi.NewComparisonQuery(0, expected)
	pages := []nodeapi.ComparisonPage{testenv.Must(s.CompareCopies(query))(s.t), testenv.Must(inventorytest.CompareCopies("self", summaries, query))(s.t)}
	for _, page := range pages {
		slices.SortFunc(page.Copies, func(first, second nodeapi.CopyState) int { return cmp.Compare(first.Match, second.Match) })
	}
	if listed := testenv.Must(s.ListTombstones("", len(summaries)+1))(s.t); !reflect.DeepEqual(pages[0], pages[1]) || !slices.Equal(listed, tombstones) {
		s.t.Fatalf("page = %+v, expected %+v; tombstones = %v, expected %v", pages[0], pages[1], listed, tombstones)
	}
	var own nodeapi.ShardDigests
	for key, summary := range summaries {
		if summary.Record != nil {
			own[key.GetShard()] += summary.Record.ComputeFingerprint()
		}
	}
	for _, digests := range []*nodeapi.ShardDigests{expected, &own} {
		page := testenv.Must(s.CompareCopies(nodeapi.NewTotalQuery(0, digests)))(s.t)
		if page.NeedsDigests != (*digests != own) || !page.NeedsDigests && len(page.Copies) != len(s.listPendingMatches()) {
			s.t.Fatalf("the answer to a total is %+v; the digests are equal: %t", page, *digests == own)
		}
	}
	return pages[0]
}

func TestInventoryFollowsEveryChangeAcrossCheckpointsAndPowerLosses(t *testing.T) {
	t.Parallel()
	const matchCount = 40
	random, s := rand.New(rand.NewPCG(1, 2)), openStore(t, archivetest.NewDisk())
	var expected nodeapi.ShardDigests
	for index := range matchCount {
		match, _ := newSettledCopy(index)
		expected[match.Key().GetShard()] += match.ComputeFingerprint()
	}
	for range 150 {
		match, records := newSettledCopy(random.IntN(matchCount))
		switch random.IntN(12) {
		case 0:
			s = s.cutPower()
		case 1, 2:
			testenv.RequireNoError(t, s.awaitCheckpoint(t.Context()))
		case 3:
			records = []record.Record{{Type: record.TypeTombstone, Match: match.Key()}}
		case 4:
			match.RecordVersion++
			records = []record.Record{record.NewMatch(&match)}
		case 5, 6, 7:
			missing := random.IntN(len(records))
			records = slices.Delete(records, missing, missing+1)
		}
		testenv.RequireNoError(t, s.Merge(t.Context(), records...))
		if random.IntN(3) == 0 {
			s.requireInventory(&expected)
			s.requireInventory(&nodeapi.ShardDigests{})
		}
	}
}

func TestOnlyACompleteCopyWithNothingLaterLeavesTheQueue(t *testing.T) {
	t.Parallel()
	s := openStore(t, archivetest.NewDisk())
	addFrame := func(match *cluster.MatchRecord, records []record.Record) []record.Record {
		return append(records, record.NewMarker(record.TypeFrame, match.Key(), protocol.FrameID{Epoch: 1, Sequence: 9}))
	}
	interrupt := func(match *cluster.MatchRecord, records []record.Record) []record.Record {
		match.Abandoned, match.Decision.Floor = true, protocol.FrameID{Epoch: 1}
		match.Ledgers = cluster.LedgerSet{DecidedThrough: match.Decision.Through}.Append(1, 0, []cluster.Member{{Node: "self"}})
		return append(records[:len(records)-2], record.NewMatch(match))
	}
	for index, test := range []struct {
		name      string
		change    func(*cluster.MatchRecord, []record.Record) []record.Record
		isPending bool
	}{
		{"unsaved frame", addFrame, false},
		{"interrupted", interrupt, false},
		{"no start", func(_ *cluster.MatchRecord, records []record.Record) []record.Record { return records[1:] }, true},
		{"absent frame", func(_ *cluster.MatchRecord, records []record.Record) []record.Record {
			return slices.Delete(records, 2, 3)
		}, true},
		{"no End", func(_ *cluster.MatchRecord, records []record.Record) []record.Record {
			return slices.Delete(records, 4, 5)
		}, true},
		{"other content beside an unsaved frame", func(match *cluster.MatchRecord, records []record.Record) []record.Record {
			records[2].Payload = []byte("other")
			return addFrame(match, records)
		}, true},
		{"undecided frame", func(match *cluster.MatchRecord, records []record.Record) []record.Record {
			return addFrame(match, interrupt(match, records))
		}, true},
		{"later ledger", func(match *cluster.MatchRecord, records []record.Record) []record.Record {
			records = interrupt(match, records)
			return append(records, record.NewLedgers(match.Key(), match.Ledgers.Append(1, 0, []cluster.Member{{Node: "self", Process: "1"}})))
		}, true},
		{"retired", func(match *cluster.MatchRecord, _ []record.Record) []record.Record {
			match.Archives, match.RetiredArchives = []string{"a", "b", "c"}, []string{"self"}
			return []record.Record{record.NewMatch(match)}
		}, false},
	} {
		match, records := newSettledCopy(index)
		testenv.RequireNoError(t, s.Merge(t.Context(), test.change(&match, records)...))
		if actual := slices.Contains(s.listPendingMatches(), match.Key()); actual != test.isPending {
			t.Errorf("%s: pending = %t, expected %t", test.name, actual, test.isPending)
		}
	}
}

func TestStartResumesTheInventoryOfAnEarlierIndex(t *testing.T) {
	t.Parallel()
	options := newOptions(archivetest.NewDisk())
	options.inventoryBatchSize = 7
	s := openStoreWithOptions(t, options)
	var expected nodeapi.ShardDigests
	for index := range 30 {
		match, records := newSettledCopy(index)
		expected[match.Key().GetShard()] += match.ComputeFingerprint()
		if index%10 == 0 {
			records = append(records[1:], record.Record{Type: record.TypeTombstone, Match: match.Key()})
		}
		testenv.RequireNoError(t, s.Merge(t.Context(), records[index%2:]...))
	}
	before := s.requireInventory(&expected)
	for _, batchCount := range []int{0, 2} {
		testenv.RequireNoError(t, s.closeOnce())
		opening := &Store{options: s.options, active: newTable(), frozen: newTable()}
		opening.index = testenv.Must(openIndex(s.disk, options.Directory, discardLogger, opening.waitForSpace))(t)
		testenv.RequireNoError(t, opening.index.loadCheckpoint(testenv.Must(opening.listSegmentPage(0, math.MaxInt))(t)))
		testenv.RequireNoError(t, opening.index.commitChanges(func(batch *pebble.Batch) (err error) {
			for _, prefix := range []byte{prefixTombstone, prefixShardSum, prefixPending, prefixCopy, prefixInventory} {
				err = errors.Join(err, batch.DeleteRange([]byte{prefix}, []byte{prefix + 1}, nil))
			}
			return err
		}))
		for progress := (inventoryProgress{Version: inventoryVersion}); batchCount > 0; batchCount-- {
			testenv.RequireNoError(t, opening.extendInventory(&progress))
		}
		options.FileSystem = s.disk.CloneAfterPowerLoss(nil)
		testenv.RequireNoError(t, opening.closeFiles())
		if s = openStoreWithOptions(t, options); !reflect.DeepEqual(s.requireInventory(&expected), before) {
			t.Errorf("the inventory differs from %+v", before)
		}
	}
}
