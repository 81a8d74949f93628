package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const largeQuota = 1 << 30

func TestConcurrentImportsGiveEachIncarnationOneRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	longestID := strings.Repeat("x", 128)
	var keys []cluster.MatchKey
	for index := range nodeapi.MaxBatchSize {
		keys = append(keys, f.saveMatch(fmt.Sprint("match-", index%(nodeapi.MaxBatchSize/2))))
	}
	keys = append(keys, f.saveMatch(longestID), f.saveMatch(longestID))
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			if err := New(f.Config).ImportMatches(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	for index, match := range testenv.Must(f.Store.FindMatches(t.Context(), keys...))(t) {
		isOlder := index < nodeapi.MaxBatchSize/2 || index == nodeapi.MaxBatchSize
		testenv.RequireNoError(t, protocol.ValidateMatchID(match.Match))
		if match.Key() != keys[index] || match.IsRenamed() != isOlder || (match.State == protocol.MatchLive) == isOlder {
			t.Fatalf("record of %s = %+v; expected only the newer incarnation to be live under its ID", keys[index], match)
		}
	}
	if all, _, err := f.Store.ScanMatches(t.Context(), "", scanPageSize); len(all) != len(keys) {
		t.Errorf("record count = %d (%v), expected %d", len(all), err, len(keys))
	}
}

func TestDeletedMatchDoesNotReturnFromANodeThatMissedItsDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key := f.saveMatch("a")
	f.requireImport("a live")
	f.setDownNodes("a0", "a1", "a2", "a3")
	testenv.RequireCode(t, f.DeleteMatch(t.Context(), f.findMatch(key)), protocol.CodeUnavailable)
	f.setDownNodes("a0")
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.findMatch(key)))

	testenv.RequireNoError(t, f.Store.DeleteMatch(t.Context(), f.findMatch(key))) // etcd loses its data
	f.setDownNodes("a2")
	f.requireImport()
	if replicas := testenv.Must(f.ListReplicas(t.Context(), "a0", []cluster.MatchKey{key}))(t); !replicas[0].Summary.Deleted {
		t.Error("a0 still holds the frames")
	}
}

func TestOnlyOldDeletedRecordsWithAllTombstonesAreForgotten(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	keys := []cluster.MatchKey{f.saveMatch("c"), f.saveMatch("a"), f.saveMatch("b")}
	f.requireImport("a live", "b live", "c live")
	f.setDownNodes("a0")
	for _, key := range keys {
		testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.findMatch(key)))
	}
	f.requireImport("a deleted", "b deleted", "c deleted")
	f.setDownNodes()
	f.requireImport("b deleted")
	f.saveMatch("a")
	f.requireImport("a live", "b deleted")
}

func TestRestoreKeepsWhatHappenedAfterTheBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	continued, deleted, lost := f.saveMatch("continued"), f.saveMatch("deleted"), f.saveMatch("lost")
	f.requireImport("continued live", "deleted live", "lost live")
	var backup []cluster.MatchRecord
	for _, match := range testenv.Must(f.Store.FindMatches(t.Context(), continued, deleted, lost))(t) {
		backup = append(backup, match.MatchRecord)
		testenv.RequireNoError(t, f.Store.DeleteMatch(t.Context(), match))
	}
	moved, last := cluster.ReplicaSet{Archives: []string{"a3", "a1", "a2"}, Version: 5}, protocol.FrameID{Epoch: 2, Sequence: 1}
	f.saveEpoch(continued, 2, moved)
	f.addRecords(moved.Archives, record.NewMarker(record.TypeEnd, continued, last),
		record.NewManifest(continued, record.Manifest{ReplicaSet: moved, EndedAt: firstTime.Add(time.Minute), LastFrame: last}))
	for _, node := range holderIDs {
		f.addRecords([]string{node}, record.Record{Type: record.TypeTombstone, Match: deleted})
		delete(f.summaries[node], lost)
	}

	for _, expected := range []cluster.RestoreResult{
		{RestoredCount: 2, DeletedCount: 1}, {ExistingCount: 2, DeletedCount: 1},
	} {
		result := testenv.Must(f.RestoreMatches(t.Context(), backup))(t)
		if result != expected {
			t.Fatalf("result = %+v, expected %+v", result, expected)
		}
		if match := f.findMatch(continued); match.Epoch != 2 || match.LastSequence != 1 || !slices.Equal(match.Archives, moved.Archives) ||
			!match.StartedAt.Equal(firstTime) || match.EndedAt.Sub(firstTime) != time.Minute {
			t.Fatalf("record = %+v, expected the epoch, nodes and times that the archive holds", match)
		}
	}
	f.requireImport("continued ended", "lost live")

	// An old etcd disk has the deleted match's record without a restore.
	testenv.Must(f.Store.PutMatch(t.Context(), store.Match{MatchRecord: backup[1]}))(t)
	f.requireImport("continued ended", "deleted deleted", "lost live")

	backup[0].State = protocol.MatchDeleted
	_, err := f.RestoreMatches(t.Context(), backup)
	testenv.RequireCode(t, err, protocol.CodeBadRequest)
}

func TestMatchIsImportedOnDemandWithItsUnknownHolders(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key, otherKey := f.saveMatch("final"), f.saveMatch("final-2")
	delete(f.summaries, "a0")
	testenv.Must(f.ImportID(t.Context(), "final"))(t)
	if f.findMatch(key).Match != "final" || f.findMatch(otherKey).Revision != 0 {
		t.Errorf("records = %+v and %+v, expected only the first", f.findMatch(key), f.findMatch(otherKey))
	}
	testenv.WaitUntil(t, time.Minute, func() error {
		if node := f.Store.ListNodes()["a0"]; node.Role != cluster.RoleArchive {
			return errors.New("a0 is not listed, so it cannot be removed")
		}
		return nil
	})
}

func TestMissingEndTimeIsNeverTooEarly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	key, last := f.saveMatch("a"), protocol.FrameID{Epoch: 1, Sequence: 2}
	frame := record.NewMarker(record.TypeFrame, key, last)
	frame.Timestamp = time.Minute
	f.addRecords(holderIDs, frame, record.NewMarker(record.TypeEnd, key, last))
	importedAfter := time.Now()
	f.requireImport("a ended")
	if actual := f.findMatch(key).EndedAt; actual.Before(importedAfter) || actual.After(time.Now()) {
		t.Errorf("end = %v, expected the time of the import, %v", actual, importedAfter)
	}
}

func TestMatchIsDeletedWhileEtcdIsFull(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1<<20)
	key := f.saveMatch("a")
	f.requireImport("a live")
	storetest.FillDatabase(t, f.Store)
	testenv.RequireNoError(t, f.DeleteMatch(t.Context(), f.findMatch(key)))
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	if match := f.findMatch(key); match.State == protocol.MatchLive || f.Store.GetLiveMatch("a") != nil {
		t.Errorf("record = %+v, expected a deleted match", match)
	}
}

// BenchmarkImport measures etcd's part of a rebuild, and of a reconciliation that finds no difference.
func BenchmarkImport(b *testing.B) {
	for _, matchCount := range []int{3000, 30_000} {
		b.Run(fmt.Sprint(matchCount), func(b *testing.B) {
			for b.Loop() {
				f := newFixture(b, largeQuota)
				for index := range matchCount {
					key := f.saveMatch(fmt.Sprint("match-", index))
					f.addRecords(holderIDs, record.NewMarker(record.TypeEnd, key, protocol.FrameID{Epoch: 1, Sequence: 1}))
				}
				for _, unit := range []string{"rebuild-s", "comparison-s"} {
					startedAt := time.Now()
					testenv.RequireNoError(b, f.ImportMatches(b.Context()))
					b.ReportMetric(time.Since(startedAt).Seconds(), unit)
				}
			}
		})
	}
}
