package snapshot

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

type follower struct {
	version  membership.Version
	snapshot *Snapshot
}

func (f *follower) applyUpdates(log *Log) error {
	for encoded, _ := log.GetUpdate(f.version); encoded != nil; encoded, _ = log.GetUpdate(f.version) {
		update, err := DecodeUpdate(bytes.NewReader(encoded))
		if err != nil {
			return err
		}
		f.version = update.Version
		if f.snapshot, err = update.Apply(f.snapshot); err != nil {
			return err
		}
	}
	return nil
}

func drawSnapshot(t *rapid.T) *Snapshot {
	drawn := &Snapshot{Matches: map[string]Match{}}
	for index := range rapid.IntRange(0, 2).Draw(t, "relayCount") {
		drawn.AddRelay(&membership.Report{NodeStatus: cluster.NodeStatus{
			Node: cluster.Node{ID: fmt.Sprint("relay-", index)}, Load: cluster.Load{ViewerCount: rapid.Int().Draw(t, "viewers")},
		}})
	}
	for _, id := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c"}), 0, 4).Draw(t, "matches") {
		route := rapid.SampledFrom([]string{"first", "second"}).Draw(t, "route")
		drawn.Matches[id] = Match{Route: route, Incarnation: cluster.MatchKey(route), MatchInfo: protocol.MatchInfo{
			Match: id, ViewerCount: rapid.IntRange(0, 50).Draw(t, "viewers"), Stalled: rapid.Bool().Draw(t, "stalled"),
		}}
	}
	return drawn
}

func TestFollowerOfAnyLogReachesItsSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		logs, relay := []*Log{NewLog(1), NewLog(2)}, follower{}
		for range 4 {
			log := rapid.SampledFrom(logs).Draw(t, "log")
			var expected *Snapshot
			for range rapid.IntRange(1, 2).Draw(t, "updateCount") {
				expected = drawSnapshot(t)
				if err := log.Append(expected); err != nil {
					t.Fatal(err)
				}
			}
			err := relay.applyUpdates(log)
			if err != nil || !reflect.DeepEqual(relay.snapshot.Matches, expected.Matches) ||
				!reflect.DeepEqual(relay.snapshot.ListReports(), expected.ListReports()) {
				t.Fatalf("snapshot %+v, error %v; expected %+v", relay.snapshot, err, expected)
			}
		}
	})
}

func TestStatisticsAreRefreshedInTurnAndLargeChangesAtOnce(t *testing.T) {
	const matchCount = 3 * refreshedMatchCount
	log, relay := NewLog(1), follower{}
	publishViewerCount := func(viewerCount int) (refreshedCount int) {
		current := &Snapshot{Matches: map[string]Match{}}
		for index := range matchCount {
			id := fmt.Sprint("match-", index)
			current.Matches[id] = Match{Route: "route", MatchInfo: protocol.MatchInfo{Match: id, ViewerCount: viewerCount}}
		}
		testenv.RequireNoError(t, log.Append(current))
		testenv.RequireNoError(t, relay.applyUpdates(log))
		for _, match := range relay.snapshot.Matches {
			if match.ViewerCount == viewerCount {
				refreshedCount++
			}
		}
		return refreshedCount
	}
	for index, step := range [][2]int{{1000, 300}, {1001, 100}, {1001, 200}, {1001, 300}, {1200, 300}} {
		if count := publishViewerCount(step[0]); count != step[1] {
			t.Errorf("update %d: %d matches have %d viewers, expected %d", index, count, step[0], step[1])
		}
	}
}

func TestLateFollowerGetsAFullUpdateUnlessTheLogHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, first := NewLog(1), membership.Version{Generation: 1, Revision: 1}
		for range retainedUpdateCount + 2 {
			testenv.RequireNoError(t, log.Append(&Snapshot{}))
		}
		if update := testenv.Must(DecodeUpdate(bytes.NewReader(log.WaitForUpdate(t.Context(), first))))(t); !update.IsFull {
			t.Errorf("update %+v is not full", update)
		}
		time.Sleep(MaxUpdateWait)
		if encoded, _ := log.GetUpdate(first); encoded != nil {
			t.Error("a log without recent updates returned one")
		}
	})
}

func FuzzApplyUpdate(f *testing.F) {
	f.Add(encodeUpdate(&Update{Relays: Relays{Members: []Member{{}}, Loads: []Load{{}}}, Matches: []Match{{}}}))
	f.Add(encodeUpdate(&Update{Relays: Relays{Members: []Member{{}}}}))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if update, err := DecodeUpdate(bytes.NewReader(encoded)); err == nil {
			if next, err := update.Apply(nil); err == nil {
				next.ListReports() // must not panic
			}
		}
	})
}
