package matchindex

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/inventorytest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var nodeIDs = []string{"a", "b", "c", "d"}

// newRandomSource has few distinct IDs and end times, so that they collide.
func newRandomSource(random *rand.Rand) Source {
	var archives []string
	for _, index := range random.Perm(len(nodeIDs))[:3] {
		archives = append(archives, nodeIDs[index])
	}
	match, _ := inventorytest.NewSettledMatch(fmt.Sprint("m", random.IntN(300)), time.Unix(1+random.Int64N(40), 0), 1, archives...)
	source := Source{MatchRecord: &match, IsConfirmed: true, EndUptime: time.Duration(match.EndedAt.UnixNano())}
	switch random.IntN(10) {
	case 0:
		match.State = protocol.MatchLive
	case 1:
		match.State = protocol.MatchDeleted
	case 2:
		match.Abandoned, match.Decision = true, cluster.Decision{}
	case 3:
		source.IsConfirmed = false
	case 4:
		match.KeepVersion = 1
	case 5:
		source.IsEndImported, source.EndUptime = true, time.Hour
	case 7:
		match.Incarnation = "renamed-" + match.Incarnation
	case 6:
		match.Incarnation = match.Incarnation.WithDelay(1000)
	}
	return source
}

func newRandomQuery(random *rand.Rand) cluster.ListQuery {
	query := cluster.ListQuery{Limit: 1 + random.IntN(30), IsByEnd: random.IntN(2) == 0}
	states := [][]protocol.MatchState{{protocol.MatchEnded}, {protocol.MatchInterrupted}, {protocol.MatchDeleted}, {protocol.MatchLive, protocol.MatchEnded}}
	if !query.IsByEnd {
		query.States, query.Prefix = states[random.IntN(len(states))], fmt.Sprint("m", random.IntN(300))[:random.IntN(3)]
		return query
	}
	query.States = states[random.IntN(len(states)-1)]
	for _, bound := range []*time.Time{&query.EndedSince, &query.EndedBefore} {
		if random.IntN(2) == 0 {
			*bound = time.Unix(1+random.Int64N(40), 0)
		}
	}
	return query
}

// listExpectedIDs uses neither cursors nor classes.
func listExpectedIDs(sources map[string]Source, query cluster.ListQuery) (ids []string) {
	for id, source := range sources {
		match := source.HideUnreleased()
		hasState := slices.Contains(query.States, match.State) || match.Abandoned && query.States[0] == protocol.MatchInterrupted
		isInRange := !match.EndedAt.Before(query.EndedSince) && (query.EndedBefore.IsZero() || match.EndedAt.Before(query.EndedBefore))
		if source.IsConfirmed && hasState && isInRange && strings.HasPrefix(id, query.Prefix) {
			if ids = append(ids, id); !query.Selects(source.MatchRecord) {
				return []string{"a query that selects " + id}
			}
		}
	}
	if slices.Sort(ids); query.IsByEnd {
		slices.SortStableFunc(ids, func(first, second string) int { return sources[second].EndedAt.Compare(sources[first].EndedAt) })
	}
	return ids
}

func requireLists(t *testing.T, random *rand.Rand, snapshot *Snapshot, sources map[string]Source) {
	for range 50 {
		query := newRandomQuery(random)
		expected, actual := listExpectedIDs(sources, query), []string(nil)
		for isFirst := true; isFirst || query.After != ""; isFirst = false {
			ids, next, err := snapshot.SelectPage(query)
			if testenv.RequireNoError(t, err); next != "" && len(ids) != query.Limit || !isFirst && len(ids) == 0 {
				t.Fatalf("%+v has a page of %d matches with the cursor %q", query, len(ids), next)
			}
			actual, query.After = append(actual, ids...), next
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("%+v lists %v; expected %v", query, actual, expected)
		}
	}
}

func requireQueues(t *testing.T, snapshot *Snapshot, sources map[string]Source) {
	digests, settledCount := map[string]*nodeapi.ShardDigests{"a": {}, "b": {}, "c": {}, "d": {}}, 0
	var unsettled, oldest []string
	for id, source := range sources {
		if source.IsConfirmed && source.IsSettled() {
			settledCount++
			for _, node := range source.Archives {
				digests[node][source.Key().GetShard()] += source.ComputeFingerprint()
			}
		} else if source.State != protocol.MatchDeleted {
			unsettled = append(unsettled, id)
		}
		if source.IsConfirmed && source.State == protocol.MatchEnded && !source.IsKept() && !source.IsEndWithheld() {
			oldest = append(oldest, id)
		}
		if isFound := snapshot.FindKey(source.Key()) != nil; isFound == (source.State == protocol.MatchDeleted) {
			t.Fatalf("FindKey finds the %s match %s: %t", source.State, id, isFound)
		}
	}
	for node, expected := range digests {
		if *snapshot.GetDigests(node) != *expected {
			t.Fatalf("the digests of node %s differ from the sums of its records", node)
		}
	}
	for _, count := range snapshot.CountSettled() {
		settledCount -= count
	}
	actualUnsettled, actualOldest := ListIDs(slices.Collect(snapshot.ListUnsettled(0, cluster.ShardCount))), ListIDs(slices.Collect(snapshot.ListOldest()))
	isInOrder := slices.IsSortedFunc(actualOldest, func(first, second string) int { return sources[first].EndedAt.Compare(sources[second].EndedAt) })
	for _, ids := range [][]string{unsettled, oldest, actualUnsettled, actualOldest} {
		slices.SortFunc(ids, cmp.Compare)
	}
	if settledCount != 0 || !isInOrder || !slices.Equal(actualUnsettled, unsettled) || !slices.Equal(actualOldest, oldest) {
		t.Fatalf("%d settled records are uncounted; unsettled = %v, expected %v; oldest = %v (in order: %t), expected %v",
			settledCount, actualUnsettled, unsettled, actualOldest, isInOrder, oldest)
	}
}

func TestEachSnapshotKeepsShowingTheRecordsOfItsTime(t *testing.T) {
	random, builder, sources := rand.New(rand.NewPCG(1, 2)), NewBuilder(), map[string]Source{}
	for range 200 {
		source := newRandomSource(random)
		sources[source.Match] = source
	}
	for _, source := range sources {
		builder.Add(DecodeEntry([]byte(source.Match), 0, NewEntry(source).Encode()))
	}
	index, history := builder.Build(), map[*Snapshot]map[string]Source{}
	for range 20 {
		history[index.GetSnapshot()] = maps.Clone(sources)
		for range 1 + random.IntN(100) {
			if source := newRandomSource(random); random.IntN(4) == 0 {
				index.Delete(source.Match)
				delete(sources, source.Match)
			} else {
				index.Put(NewEntry(source))
				sources[source.Match] = source
			}
		}
	}
	for snapshot, expected := range history {
		requireLists(t, rand.New(rand.NewPCG(3, uint64(len(expected)))), snapshot, expected)
		requireQueues(t, snapshot, expected)
	}
}

func TestAgeIsTheSmallerOfThoseByWallClockAndUptime(t *testing.T) {
	builder, now := NewBuilder(), time.Unix(1000, 0)
	for id, end := range map[string]struct {
		wallAge, uptimeAge int64 // in seconds
		isImported         bool
	}{
		"old": {200, 150, false}, "slow-clock": {900, 10, false}, "fast-clock": {10, 300, false},
		"imported-long-ago": {300, 120, true}, "imported-now": {400, 1, true}, "new": {1, 1, false},
	} {
		match, _ := inventorytest.NewSettledMatch(id, time.Unix(now.Unix()-end.wallAge, 0), 1, nodeIDs[:3]...)
		builder.Add(NewEntry(Source{MatchRecord: &match, IsConfirmed: true, EndUptime: time.Hour - time.Duration(end.uptimeAge)*time.Second, IsEndImported: end.isImported}))
	}
	ages := map[string]time.Duration{}
	for entry, age := range builder.Build().GetSnapshot().ListOlderThan(100*time.Second, now, time.Hour) {
		ages[entry.ID] = age
	}
	if expected := map[string]time.Duration{"old": 150 * time.Second, "imported-long-ago": 120 * time.Second}; !maps.Equal(ages, expected) {
		t.Errorf("ages = %v, expected %v", ages, expected)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(NewEntry(newRandomSource(rand.New(rand.NewPCG(1, 2)))).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if entry := DecodeEntry([]byte("final"), 1, data); entry != nil {
			index := NewBuilder().Build()
			index.Put(entry)
			if ids, _ := index.GetSnapshot().SelectIDs("", 2); !slices.Equal(ids, []string{"final"}) {
				t.Errorf("IDs = %v, expected only final", ids)
			}
		}
	})
}
