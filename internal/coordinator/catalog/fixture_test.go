package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const scanPageSize = 5000

var (
	holderIDs = []string{"a0", "a1", "a2"}
	firstTime = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
)

// fixture is a catalog on a real etcd. Its archive nodes are summaries in memory.
type fixture struct {
	*Catalog
	t          testing.TB
	matchCount int

	nodeMutex  sync.Mutex
	summaries  map[string]map[cluster.MatchKey]record.Summary // by node
	sortedKeys map[string][]cluster.MatchKey                  // by node, at the first page of its inventory
	downIDs    []string
	readCount  int // of the copies that ListReplicas has returned
}

func newFixture(t testing.TB, quotaBytes int64) *fixture {
	f := &fixture{t: t, summaries: map[string]map[cluster.MatchKey]record.Summary{"a0": {}, "a1": {}, "a2": {}, "a3": {}}}
	f.sortedKeys = map[string][]cluster.MatchKey{}
	f.startEtcd(quotaBytes)
	return f
}

// startEtcd gives the fixture an empty etcd and a new catalog.
func (f *fixture) startEtcd(quotaBytes int64) {
	matchStore, _ := storetest.Start(f.t, quotaBytes, func(config *store.Config) {
		config.OnWrite = func(match store.Match, previousSchedule cluster.MatchKey) { f.CopyRecord(match, previousSchedule) }
	})
	f.Catalog = New(Config{
		Store: matchStore, Nodes: f, ListArchives: f.listReports, GetRank: func() int { return 0 },
		DeletedRecordLimit: 1, Logger: slog.New(slog.DiscardHandler),
	})
}

// flushCopies sends the queued records to the nodes that are up.
func (f *fixture) flushCopies() {
	var requests sync.WaitGroup
	f.startCopies(f.t.Context(), &requests)
	requests.Wait()
}

// putMatch writes match as a coordinator does, and copies it to its nodes.
func (f *fixture) putMatch(match store.Match) store.Match {
	defer f.flushCopies()
	return testenv.Must(f.Store.PutMatch(f.t.Context(), match))(f.t)
}

func (f *fixture) restoreMatches(records ...cluster.MatchRecord) cluster.RestoreResult {
	return testenv.Must(f.RestoreMatches(f.t.Context(), records))(f.t)
}

func (f *fixture) listReports() (reports []membership.Report) {
	f.nodeMutex.Lock()
	defer f.nodeMutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(f.summaries)) {
		var report membership.Report
		report.ID, report.Live = id, !slices.Contains(f.downIDs, id)
		reports = append(reports, report)
	}
	return reports
}

func (f *fixture) setDownNodes(ids ...string) {
	f.nodeMutex.Lock()
	defer f.nodeMutex.Unlock()
	f.downIDs = ids
}

func (f *fixture) withNode(id string, action func(map[cluster.MatchKey]record.Summary)) error {
	f.nodeMutex.Lock()
	defer f.nodeMutex.Unlock()
	if slices.Contains(f.downIDs, id) {
		return errors.New(id + " is down")
	}
	action(f.summaries[id])
	return nil
}

func (f *fixture) ListInventory(_ context.Context, node string, query nodeapi.InventoryQuery) (page nodeapi.InventoryPage, err error) {
	err = f.withNode(node, func(held map[cluster.MatchKey]record.Summary) {
		if query.After == "" {
			f.sortedKeys[node] = slices.Sorted(maps.Keys(held))
		}
		start, _ := slices.BinarySearch(f.sortedKeys[node], query.After)
		for _, key := range f.sortedKeys[node][start:] {
			if summary := held[key]; key > query.After && strings.HasPrefix(string(key), query.Prefix) && (!summary.Deleted || !query.OmitDeleted) {
				page.Entries = append(page.Entries, nodeapi.InventoryEntry{Match: key, Replica: nodeapi.Replica{Node: node, Summary: summary.Clone()}})
			}
			if len(page.Entries) == nodeapi.MaxBatchSize {
				page.Next = key
				return
			}
		}
	})
	return page, err
}

func (f *fixture) CompareCopies(_ context.Context, node string, query nodeapi.ComparisonQuery) (page nodeapi.ComparisonPage, err error) {
	err = f.withNode(node, func(held map[cluster.MatchKey]record.Summary) {
		page = testenv.Must(inventorytest.CompareCopies(node, held, query))(f.t)
	})
	return page, err
}

func (f *fixture) ListTombstones(_ context.Context, node string, after cluster.MatchKey) (keys []cluster.MatchKey, err error) {
	err = f.withNode(node, func(held map[cluster.MatchKey]record.Summary) {
		keys = slices.DeleteFunc(slices.Sorted(maps.Keys(held)), func(key cluster.MatchKey) bool { return key <= after || !held[key].Deleted })
	})
	return keys[:min(len(keys), nodeapi.MaxBatchSize)], err
}

func (f *fixture) ListReplicas(_ context.Context, node string, keys []cluster.MatchKey) (replicas []nodeapi.Replica, err error) {
	err = f.withNode(node, func(held map[cluster.MatchKey]record.Summary) {
		f.readCount += len(keys)
		for _, key := range keys {
			replicas = append(replicas, nodeapi.Replica{Node: node, Summary: new(held[key]).Clone()})
		}
	})
	return replicas, err
}

func (f *fixture) StoreRecords(_ context.Context, node string, records []cluster.MatchRecord) (replicas []nodeapi.Replica, err error) {
	err = f.withNode(node, func(held map[cluster.MatchKey]record.Summary) {
		for _, match := range records {
			summary := held[match.Key()]
			if summary.Record != nil {
				match = cluster.MergeRecords(*summary.Record, match)
			}
			if !summary.Deleted {
				summary.Record = &match
				summary.Ledgers, _ = summary.Ledgers.Merge(match.Ledgers)
			}
			held[match.Key()], replicas = summary, append(replicas, nodeapi.Replica{Node: node, Summary: summary})
		}
	})
	return replicas, err
}

func (f *fixture) StoreTombstones(_ context.Context, node string, keys []cluster.MatchKey) error {
	return f.withNode(node, func(held map[cluster.MatchKey]record.Summary) {
		for _, key := range keys {
			held[key] = record.Summary{Deleted: true}
		}
	})
}

func (f *fixture) addRecords(nodes []string, records ...record.Record) {
	for _, node := range nodes {
		testenv.RequireNoError(f.t, f.withNode(node, func(held map[cluster.MatchKey]record.Summary) {
			for _, added := range records {
				summary := held[added.Match]
				summary.Add(&added)
				held[added.Match] = summary
			}
		}))
	}
}

// saveMatch stores a live match on holderIDs only, as a release without ledgers did. Each match is an hour newer than the previous one.
func (f *fixture) saveMatch(id string) cluster.MatchKey {
	key := cluster.NewMatchKey(id, firstTime.Add(time.Duration(f.matchCount)*time.Hour))
	f.matchCount++
	f.saveEpoch(key, 1, cluster.ReplicaSet{Archives: holderIDs})
	return key
}

func (f *fixture) saveEpoch(key cluster.MatchKey, epoch uint32, set cluster.ReplicaSet) {
	f.addRecords(set.Archives, record.NewEpoch(key, epoch, &record.Descriptor{ReplicaSet: set, Origins: []string{"o0"}, Nonce: epoch}),
		record.NewMarker(record.TypeFrame, key, protocol.FrameID{Epoch: epoch, Sequence: 1}))
}

func (f *fixture) getSummary(node string, key cluster.MatchKey) record.Summary {
	return testenv.Must(f.ListReplicas(f.t.Context(), node, []cluster.MatchKey{key}))(f.t)[0].Summary
}

func (f *fixture) findMatch(key cluster.MatchKey) store.Match {
	return testenv.Must(f.Store.FindMatches(f.t.Context(), key))(f.t)[0]
}

// requireImport runs a reconciliation, and compares "ID STATE" of every record.
func (f *fixture) requireImport(expected ...string) {
	f.t.Helper()
	testenv.RequireNoError(f.t, f.ImportMatches(f.t.Context()))
	matches, _, err := f.Store.ScanMatches(f.t.Context(), "", scanPageSize)
	testenv.RequireNoError(f.t, err)
	var actual []string
	for _, match := range matches {
		if !match.IsConfirmed() {
			match.State = "unconfirmed"
		}
		actual = append(actual, fmt.Sprint(match.Match, " ", match.State))
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("records = %q, expected %q", actual, expected)
	}
	count := f.ImportedCount()
	f.flushCopies()
	if testenv.RequireNoError(f.t, f.ImportMatches(f.t.Context())); f.ImportedCount() != count {
		f.t.Fatalf("a second reconciliation wrote %d records", f.ImportedCount()-count)
	}
}
