package upstream

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

// rootFixture is a root whose lookups return record, unless its State is empty.
type rootFixture struct {
	fixture
	view        *cluster.View
	record      cluster.MatchRecord
	lookupCount int
}

func newRootFixture(t *testing.T, state protocol.MatchState, epoch uint32, isLiveByOrigin map[string]bool) *rootFixture {
	f := &rootFixture{view: &cluster.View{Nodes: map[string]cluster.Node{}}, record: cluster.MatchRecord{State: state}}
	for id, isLive := range isLiveByOrigin {
		f.view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleOrigin, Live: isLive}
	}
	f.record.Assignment = cluster.Assignment{Match: "final", Epoch: epoch, Origins: []string{"a", "b"}}
	f.Network = transporttest.Network{T: t, Now: time.Second}
	f.upstream = New(f.Now, "relay", 1, f, f)
	f.Machine = f.upstream
	f.addSubscriber(f.record.Assignment)
	return f
}

func (f *rootFixture) addSubscriber(route cluster.Assignment) {
	f.upstream.OfferRoute(f.Now, f.view, route, "route")
}

func (f *rootFixture) runFor(duration time.Duration) {
	const maintenanceInterval = 250 * time.Millisecond
	for end := f.Now + duration; f.Now < end; f.answerPings(maintenanceInterval) {
		if f.upstream.Maintain(f.Now, f.view) && f.record.State != "" {
			f.lookupCount++
			f.upstream.HandleLookup(f.Now, &f.record, "route")
		}
	}
}

func TestNewSubscriberGetsAnInterruptionOnlyAfterALookup(t *testing.T) {
	f := newRootFixture(t, protocol.MatchEnded, 1, nil)
	f.record.Abandoned = true
	for range 2 {
		if f.runFor(2 * time.Second); !f.isInterrupted {
			t.Fatal("the lookup did not interrupt the stream")
		}
		if f.addSubscriber(f.record.Assignment); f.isInterrupted {
			t.Fatal("the subscriber gets an interruption that may be over")
		}
	}
	f.runFor(2 * time.Second)
	f.record.State, f.record.Abandoned = protocol.MatchLive, false
	if f.runFor(2 * time.Second); f.isInterrupted {
		t.Error("the stream of a live match is interrupted")
	}
}

func TestRootWithoutOriginsIsHealthyOnlyWhileLookupsSayScheduled(t *testing.T) {
	for _, origins := range []map[string]bool{nil, {"a": false, "b": false}} {
		f := newRootFixture(t, "", 0, origins)
		for _, state := range []protocol.MatchState{"", protocol.MatchScheduled, ""} {
			f.record.State = state
			f.runFor(10 * time.Second)
		}
		f.expectStates(protocol.StateStarved, protocol.StateHealthy, protocol.StateStarved)
	}
}

func TestSilentMatchIsHealthyWithOneOriginDown(t *testing.T) {
	for epoch, state := range []protocol.MatchState{protocol.MatchScheduled, protocol.MatchLive} {
		// A scheduled match does not have to wait for the view.
		f := newRootFixture(t, state, uint32(epoch), map[string]bool{"a": true, "b": state == protocol.MatchScheduled})
		f.FindOpen("a").Accept(protocol.StateConnecting)
		f.runFor(10 * time.Second)
		f.expectStates(protocol.StateHealthy)
	}
}

func TestRootOfAScheduledMatchLooksItUpTwiceASecond(t *testing.T) {
	f := newRootFixture(t, protocol.MatchScheduled, 0, nil)
	if f.runFor(20 * time.Second); f.lookupCount != 40 {
		t.Errorf("%d lookups in 20 s; expected 40", f.lookupCount)
	}
}

func TestLookupLowersTheScheduledBitrate(t *testing.T) {
	f := newRootFixture(t, protocol.MatchScheduled, 0, nil)
	oldRoute := f.record.Assignment
	oldRoute.ScheduledKbps, f.record.ScheduledKbps = 25_000, 2500
	f.addSubscriber(oldRoute)
	f.addSubscriber(f.record.Assignment)
	before := f.upstream.Status().ScheduledKbps
	if f.runFor(time.Second); before != 25_000 || f.upstream.Status().ScheduledKbps != 2500 {
		t.Errorf("ScheduledKbps is %d before the lookup and %d after it; expected 25000 and 2500", before, f.upstream.Status().ScheduledKbps)
	}
}
