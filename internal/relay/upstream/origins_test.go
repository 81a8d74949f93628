package upstream

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

func TestRootSubscribesToAnAddedOriginWhileFramesArrive(t *testing.T) {
	view := &cluster.View{Nodes: map[string]cluster.Node{"relay-0": {ID: "relay-0", Role: cluster.RoleRelay, Live: true}}}
	for _, id := range []string{"dead", "active", "added"} {
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleOrigin, Live: id != "dead"}
	}
	f := &fixture{Network: transporttest.Network{T: t, Now: time.Minute}}
	f.upstream = New(f.Now, "relay-0", 1, f, f)
	f.Machine = f.upstream
	granted := cluster.Assignment{Match: "final", Epoch: 1, Origins: []string{"dead", "active"}}
	if f.upstream.OfferRoute(f.Now, view, granted, "route"); !f.upstream.Maintain(f.Now, view) {
		t.Fatal("the relay does not ask for the replacement of a dead origin")
	}
	record := cluster.MatchRecord{Assignment: granted, State: protocol.MatchLive}
	record.Origins = []string{"dead", "active", "added"}
	f.upstream.HandleLookup(f.Now, &record, "later route")
	f.upstream.OfferRoute(f.Now, view, granted, "route")
	if f.FindOpen("added"); f.upstream.expectsAddedOrigin(f.Now + time.Minute) {
		t.Error("the relay still asks although the match has two available origins")
	}
}

func TestRelayTakesAnAddedOriginFromASubscribersRoute(t *testing.T) {
	view := &cluster.View{Nodes: map[string]cluster.Node{"added": {ID: "added", Role: cluster.RoleOrigin, Live: true}}}
	f := &fixture{Network: transporttest.Network{T: t, Now: time.Minute}}
	f.upstream = New(f.Now, "relay-0", 1, f, f)
	f.Machine = f.upstream
	granted := cluster.Assignment{Match: "final", Epoch: 1, Origins: []string{"first", "second"}}
	f.upstream.OfferRoute(f.Now, view, granted, "route")
	f.upstream.OfferRoute(f.Now, view, cluster.Assignment{Match: "final", Epoch: 1, Origins: []string{"first", "second", "added"}}, "later route")
	f.upstream.OfferRoute(f.Now, view, granted, "route")
	if f.FindOpen("added"); f.upstream.sources.Route != "later route" {
		t.Errorf("route for parents = %q, expected the one with the added origin", f.upstream.sources.Route)
	}
}

func TestRootAsksForAnAddedOriginBeforeTheMembershipShowsTheFailure(t *testing.T) {
	view := &cluster.View{Nodes: map[string]cluster.Node{"relay-0": {ID: "relay-0", Role: cluster.RoleRelay, Live: true}}}
	for _, id := range []string{"failed", "active", "spare"} {
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleOrigin, Live: true}
	}
	f := &fixture{Network: transporttest.Network{T: t, Now: time.Minute}}
	f.upstream = New(f.Now, "relay-0", 1, f, f)
	f.Machine = f.upstream
	f.upstream.OfferRoute(f.Now, view, cluster.Assignment{Match: "final", Epoch: 1, Origins: []string{"failed", "active"}}, "route")
	if f.upstream.Maintain(f.Now, view) {
		t.Error("the relay asks although no origin has failed")
	}
	f.FindOpen("failed").Reset()
	if !f.upstream.Maintain(f.Now, view) || !f.upstream.expectsAddedOrigin(f.Now+minLookupInterval) {
		t.Error("the relay does not ask twice within minLookupInterval of the failure")
	}
	if f.upstream.expectsAddedOrigin(f.Now + earlyReplacementPeriod) {
		t.Error("the relay still asks after earlyReplacementPeriod, although the origin is available")
	}
}
