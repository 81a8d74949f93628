package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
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

// follower is a relay without a network.
type follower struct {
	Follower
	snapshot *Snapshot
}

// fetchUpdate returns nil if log has no update.
func (f *follower) fetchUpdate(log *Log) []byte {
	request, err := DecodeRequest(bytes.NewReader(f.EncodeRequest(f.snapshot)))
	if err != nil {
		panic(err)
	}
	encoded, _ := log.GetUpdate(request)
	return encoded
}

func (f *follower) applyUpdate(encoded []byte) error {
	update, err := DecodeUpdate(bytes.NewReader(encoded))
	var next *Snapshot
	if err == nil {
		next, err = update.Apply(f.snapshot)
	}
	if f.RecordResult(err); err == nil {
		f.snapshot = next
	}
	return err
}

func (f *follower) applyUpdates(log *Log) error {
	for encoded := f.fetchUpdate(log); encoded != nil; encoded = f.fetchUpdate(log) {
		if err := f.applyUpdate(encoded); err != nil {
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
			Quality:   rapid.SampledFrom([]*protocol.Quality{nil, {FrameRate: 15}, {FrameRate: 30}}).Draw(t, "quality"),
			StartedAt: time.Unix(1, 2).UTC(),
		}}
	}
	return drawn
}

// requireSnapshot ignores the matches' quality unless comparesQuality.
func requireSnapshot(t *rapid.T, actual, expected *Snapshot, comparesQuality bool) {
	isEqual := func(a, b Match) bool {
		if !comparesQuality {
			a.Quality, b.Quality = nil, nil
		}
		return reflect.DeepEqual(a, b)
	}
	if !maps.EqualFunc(actual.Matches, expected.Matches, isEqual) || !reflect.DeepEqual(actual.ListReports(), expected.ListReports()) {
		t.Fatalf("snapshot %v has %+v and %+v; expected %+v and %+v",
			actual.Version, actual.Relays, actual.Matches, expected.Relays, expected.Matches)
	}
}

// Whatever it receives, a relay has exactly the snapshot from which a coordinator made the version that the relay names.
func TestNoFaultLeavesAFollowerWithAWrongSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		logs, relay, generation := []*Log{NewLog(1), NewLog(2)}, follower{}, uint64(2)
		history, responses := map[membership.Version]*Snapshot{}, [][]byte{}
		drawIndex := func(t *rapid.T) int { return rapid.IntRange(0, len(logs)-1).Draw(t, "log") }
		publishSnapshot := func(log *Log, current *Snapshot) {
			if err := log.Append(current); err != nil {
				t.Fatal(err)
			}
			history[log.published.Version], log.appendedAt = current, time.Now().Add(time.Hour) // never stopped
		}
		fetchUpdate := func(t *rapid.T) {
			encoded := relay.fetchUpdate(logs[relay.Index%len(logs)])
			if encoded != nil {
				responses = append(responses, encoded)
			}
			if encoded == nil || rapid.IntRange(0, 3).Draw(t, "isDelivered") == 0 {
				relay.RecordResult(context.DeadlineExceeded)
			} else if err := relay.applyUpdate(encoded); err != nil {
				t.Fatalf("the answer to a request does not apply: %v", err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				current := drawSnapshot(t)
				for _, log := range rapid.SampledFrom([][]*Log{logs, logs[:1], logs[1:]}).Draw(t, "logs") {
					publishSnapshot(log, current)
				}
			},
			"restart":     func(t *rapid.T) { generation++; logs[drawIndex(t)] = NewLog(generation) },
			"fetch":       fetchUpdate,
			"fetch again": fetchUpdate,
			"repeat": func(t *rapid.T) {
				if len(responses) > 0 {
					_ = relay.applyUpdate(rapid.SampledFrom(responses).Draw(t, "response"))
				}
			},
			"": func(t *rapid.T) {
				if relay.snapshot != nil {
					requireSnapshot(t, relay.snapshot, history[relay.snapshot.Version], false)
				}
			},
		})
		// Another coordinator's quality lasts until the match has had its turn.
		log, last := logs[drawIndex(t)], drawSnapshot(t)
		for range 2 {
			publishSnapshot(log, last)
			if err := relay.applyUpdates(log); err != nil {
				t.Fatal(err)
			}
		}
		requireSnapshot(t, relay.snapshot, last, true)
	})
}

func TestChangeOfCoordinatorSendsOnlyTheMatchesThatDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const matchCount = 100
		logs, relay := []*Log{NewLog(1), NewLog(2)}, follower{}
		for offset, log := range logs {
			current := &Snapshot{Matches: map[string]Match{}}
			for index := range matchCount {
				info := protocol.MatchInfo{Match: fmt.Sprint(offset + index), ViewerCount: offset, StartedAt: time.Now()}
				current.Matches[info.Match] = Match{Route: "route", MatchInfo: info}
			}
			testenv.RequireNoError(t, log.Append(current))
		}
		testenv.RequireNoError(t, relay.applyUpdates(logs[0]))
		relay.RecordResult(context.DeadlineExceeded)
		if update := testenv.Must(DecodeUpdate(bytes.NewReader(relay.fetchUpdate(logs[1]))))(t); len(update.Matches) != 1 {
			t.Errorf("the update has %d matches, expected only the added one", len(update.Matches))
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
		log, first := NewLog(1), Request{Version: membership.Version{Generation: 1, Revision: 1}}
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
	f.Add(encodeUpdate(&Update{IsFull: true, Relays: Relays{Members: []Member{{}}, Loads: []Load{{}}}, Matches: []Match{{}}}))
	f.Add(encodeUpdate(&Update{IsFull: true, Relays: Relays{Members: []Member{{}}}}))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if update, err := DecodeUpdate(bytes.NewReader(encoded)); err == nil {
			if next, err := update.Apply(nil); err == nil {
				next.ListReports() // must not panic
			}
		}
	})
}

func FuzzAnswerRequest(f *testing.F) {
	log := NewLog(1)
	testenv.RequireNoError(f, log.Append(&Snapshot{Matches: map[string]Match{"a": {MatchInfo: protocol.MatchInfo{Match: "a"}}}}))
	f.Add((&Follower{failureCount: 1}).EncodeRequest(log.published))
	f.Add([]byte(`{"generation":1,"revision":0}` + "\n12345678"))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if request, err := DecodeRequest(bytes.NewReader(encoded)); err == nil {
			log.published.computeFullUpdate(request.Digests) // must not panic
			log.GetUpdate(request)
		}
	})
}

func TestOnlyTheLargestOfManyCountChangesAreSentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, relay := NewLog(1), follower{}
		for round, expectedCount := range []int{2 * maxCountChangeCount, maxCountChangeCount, maxCountChangeCount + refreshedMatchCount} {
			current := &Snapshot{Matches: map[string]Match{}}
			for index := range 2 * maxCountChangeCount {
				info := protocol.MatchInfo{Match: fmt.Sprint(index), ViewerCount: min(round, 1) * (minViewerChange + index)}
				current.Matches[info.Match] = Match{Route: "route", MatchInfo: info}
			}
			testenv.RequireNoError(t, log.Append(current))
			encoded, largestID := relay.fetchUpdate(log), fmt.Sprint(2*maxCountChangeCount-1)
			testenv.RequireNoError(t, relay.applyUpdate(encoded))
			matchCount := len(testenv.Must(DecodeUpdate(bytes.NewReader(encoded)))(t).Matches)
			if largest := relay.snapshot.Matches[largestID]; matchCount != expectedCount || largest != current.Matches[largestID] {
				t.Errorf("update %d has %d matches, expected %d; the largest match is %+v", round, matchCount, expectedCount, largest)
			}
		}
	})
}

func TestNewRelaysWaitForTheirTurnWhileOthersGetUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := NewLog(1)
		testenv.RequireNoError(t, errors.Join(log.Append(&Snapshot{}), log.Append(&Snapshot{})))
		for range 2 * completeByteRate / completeBurst {
			log.completeLimiter.ReserveN(time.Now(), completeBurst)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		following := Request{Version: membership.Version{Generation: 1, Revision: 1}}
		if log.WaitForUpdate(ctx, Request{}) != nil || log.WaitForUpdate(ctx, following) == nil {
			t.Error("expected an update only for the relay that has a snapshot")
		}
		if log.WaitForUpdate(t.Context(), Request{}) == nil {
			t.Error("the new relay has got no turn")
		}
	})
}
