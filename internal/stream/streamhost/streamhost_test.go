package streamhost

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

type fakeMatch struct {
	Load cluster.MatchLoad
}

func (*fakeMatch) IsInUse() bool                { return false }
func (m *fakeMatch) GetLoad() cluster.MatchLoad { return m.Load }
func (*fakeMatch) Close()                       {}

func TestScheduleSharesItsMatchWithOneBroadcast(t *testing.T) {
	const schedule = cluster.MatchKey("final@1-A")
	first, second := schedule.NewBroadcastKey(time.Now()), schedule.NewBroadcastKey(time.Now())
	for _, keys := range [][]cluster.MatchKey{{schedule, first}, {first, schedule}} {
		host := Host[*fakeMatch]{
			entries:     map[cluster.MatchKey]*entry[*fakeMatch]{},
			createMatch: func(cluster.MatchKey) *fakeMatch { return new(fakeMatch) },
		}
		shared := host.AcquireMatch(keys[0])
		if host.AcquireMatch(keys[1]) != shared {
			t.Errorf("%s and %s have different matches", keys[0], keys[1])
		}
		other := host.AcquireMatch(second)
		if other == shared || host.AcquireMatch(first) != shared {
			t.Errorf("after %v, the two broadcasts do not have one match each", keys)
		}
		if host.DiscardMatch(shared); host.AcquireMatch(second) != other {
			t.Errorf("after %v, the second broadcast lost its match with the first", keys)
		}
	}
}
