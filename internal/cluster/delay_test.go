package cluster

import (
	"reflect"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestKeyCarriesTheDelay(t *testing.T) {
	startedAt := time.UnixMilli(1_800_000_000_000).UTC()
	schedule := NewMatchKey("final", startedAt)
	for _, undelayed := range []MatchKey{schedule, schedule.NewBroadcastKey(startedAt)} {
		key := undelayed.WithDelay(120_000)
		if key.GetDelay() != 2*time.Minute || key.Name() != "final" || !key.CreatedAt().Equal(startedAt) {
			t.Errorf("key %s has delay %v, name %s and start %v", key, key.GetDelay(), key.Name(), key.CreatedAt())
		}
		if undelayed.GetDelay() != 0 || undelayed.WithDelay(0) != undelayed {
			t.Errorf("key %s has delay %v; expected 0", undelayed, undelayed.GetDelay())
		}
	}
	if key := schedule.NewBroadcastKey(startedAt).WithDelay(1000); key.StreamKey() != schedule {
		t.Errorf("key %s has the stream key %s; expected %s", key, key.StreamKey(), schedule)
	}
}

func TestHiddenRecordChangesOnlyAtTheRelease(t *testing.T) {
	live := MatchRecord{State: protocol.MatchLive, Title: "Final"}
	live.Assignment = Assignment{
		Match: "final", Incarnation: NewMatchKey("final", time.Now()).WithDelay(1000), Epoch: 1, Nonce: 7, Origins: []string{"a", "b"},
	}
	endedAt := time.Unix(1_800_000_000, 0)
	for name, change := range map[string]func(*MatchRecord){
		"stalled":    func(m *MatchRecord) { m.Stalled = true },
		"next epoch": func(m *MatchRecord) { m.Epoch, m.Nonce, m.TimestampBase, m.Origins = 2, 8, 5000, []string{"b", "a"} },
		"ended": func(m *MatchRecord) {
			m.State, m.EndedAt, m.LastSequence, m.Duration = protocol.MatchEnded, endedAt, 9, 300
		},
		"ended without time": func(m *MatchRecord) { m.State = protocol.MatchEnded },
		"interrupted":        func(m *MatchRecord) { m.State, m.EndedAt, m.Abandoned = protocol.MatchEnded, endedAt, true },
		"ended after a released interruption": func(m *MatchRecord) {
			m.State, m.EndedAt, m.ReleasedEnd = protocol.MatchEnded, endedAt, endedAt.Add(time.Hour) // a clock was set back
		},
	} {
		changed := live
		change(&changed)
		if hidden := changed.HideUnreleased(); !reflect.DeepEqual(hidden, live.HideUnreleased()) {
			t.Errorf("%s: the hidden record is %+v; expected %+v", name, hidden, live.HideUnreleased())
		}
	}
	released := live
	released.State, released.EndedAt, released.ReleasedEnd = protocol.MatchEnded, endedAt, endedAt
	if hidden := released.HideUnreleased(); !reflect.DeepEqual(hidden, released) {
		t.Errorf("the hidden record of a released end is %+v; expected %+v", hidden, released)
	}
}
