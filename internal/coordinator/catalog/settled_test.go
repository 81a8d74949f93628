package catalog

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// saveSettledMatches stores count finished matches in etcd and on holderIDs.
func (f *fixture) saveSettledMatches(count int) (keys []cluster.MatchKey) {
	var writers errgroup.Group
	writers.SetLimit(writeConcurrency)
	for index := range count {
		match, records := inventorytest.NewSettledMatch(fmt.Sprint("match-", index), firstTime, 1, holderIDs...)
		f.addRecords(holderIDs, records...)
		keys = append(keys, match.Key())
		writers.Go(func() error {
			_, err := f.Store.PutMatch(f.t.Context(), store.Match{MatchRecord: match})
			return err
		})
	}
	testenv.RequireNoError(f.t, writers.Wait())
	f.flushCopies()
	return keys
}

func (f *fixture) listRepairKeys(node string) (keys []cluster.MatchKey) {
	for after := ""; ; {
		records, next, err := f.ListRepairs(f.t.Context(), node, after)
		testenv.RequireNoError(f.t, err)
		for _, match := range records {
			keys = append(keys, match.Key())
		}
		if after = next; after == "" {
			return slices.Sorted(slices.Values(keys))
		}
	}
}

func TestOnlyCopiesThatDifferAreReadOrRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	keys := f.saveSettledMatches(maxRepairPageSize + 100)
	if testenv.RequireNoError(t, f.ImportMatches(t.Context())); f.readCount != 0 || f.listRepairKeys("a0") != nil {
		t.Fatalf("without a difference, %d copies were read, and a0 must repair %v", f.readCount, f.listRepairKeys("a0"))
	}

	delete(f.summaries["a0"], keys[1])
	f.summaries["a0"][keys[2]].Epochs[0].Frames = nil
	kept := f.findMatch(keys[3]).MatchRecord // a write that etcd has lost
	kept.KeepVersion = 1
	f.addRecords([]string{"a1"}, record.NewMatch(&kept))
	deleted := f.findMatch(keys[4])
	deleted.MarkDeleted(firstTime)
	f.putMatch(deleted)
	if actual, expected := f.listRepairKeys("a0"), []cluster.MatchKey{keys[1], keys[2], keys[4]}; !slices.Equal(actual, expected) {
		t.Errorf("a0 must repair %v; expected %v", actual, expected)
	}
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	if match := f.findMatch(keys[3]); !match.IsKept() || !f.getSummary("a2", keys[4]).Deleted || f.readCount > 20 {
		t.Errorf("after %d reads, the record is %+v and the deleted copy %+v", f.readCount, match, f.getSummary("a2", keys[4]))
	}

	clear(f.summaries["a0"])
	if actual := f.listRepairKeys("a0"); !slices.Equal(actual, slices.Sorted(slices.Values(slices.Delete(keys, 4, 5)))) {
		t.Errorf("an empty node must repair %d matches; expected %d", len(actual), len(keys)-1)
	}
}

func TestDeletionThatEtcdHasLostIsFoundOnAnyNode(t *testing.T) {
	t.Parallel()
	for tombstoneNode, downIDs := range map[string][]string{"a1": nil, "a3": {"a1", "a2"}} {
		f := newFixture(t, largeQuota)
		keys := f.saveSettledMatches(2)
		testenv.RequireNoError(t, f.StoreTombstones(t.Context(), tombstoneNode, keys[:1]))
		f.setDownNodes(downIDs...)
		testenv.RequireNoError(t, f.ImportMatches(t.Context()))
		if states := []protocol.MatchState{f.findMatch(keys[0]).State, f.findMatch(keys[1]).State}; fmt.Sprint(states) != "[deleted ended]" {
			t.Errorf("with a tombstone on %s, the states are %v; expected deleted and ended", tombstoneNode, states)
		}
	}
}

func TestTombstonesOfSeveralPagesGetThreeCopies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	var keys []cluster.MatchKey
	for index := range 5 * nodeapi.MaxBatchSize / 2 {
		keys = append(keys, cluster.NewMatchKey(fmt.Sprint(index), firstTime))
	}
	testenv.RequireNoError(t, f.StoreTombstones(t.Context(), "a3", keys))
	testenv.RequireNoError(t, f.StoreTombstones(t.Context(), "a2", keys[:nodeapi.MaxBatchSize+1]))
	f.saveEpoch(keys[0], 1, cluster.ReplicaSet{Archives: []string{"a0"}}) // it may be another broadcast
	testenv.RequireNoError(t, f.replicateTombstones(t.Context()))
	for _, key := range keys {
		nodes := slices.DeleteFunc([]string{"a0", "a1", "a2", "a3"}, func(node string) bool { return !f.summaries[node][key].Deleted })
		if len(nodes) != nodeapi.ReplicaCount || key == keys[0] && nodes[0] == "a0" {
			t.Fatalf("the tombstone of %s is on %v", key, nodes)
		}
	}
}
