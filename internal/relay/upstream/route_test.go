package upstream

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

func TestRelayKeepsItsParentWhenRanksShift(t *testing.T) {
	view := &cluster.View{Nodes: map[string]cluster.Node{}}
	for index := range 200 {
		id := fmt.Sprint("relay-", index)
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true}
	}
	findFirstParent := func(view *cluster.View) string {
		return topology.FindSources(view, "final", "relay-0", topology.Position{}).Parents[0].ID
	}
	parent, shifted := findFirstParent(view), &cluster.View{Nodes: maps.Clone(view.Nodes)}
	for index := 1; findFirstParent(shifted) == parent; index++ {
		if id := fmt.Sprint("relay-", index); id != parent {
			delete(shifted.Nodes, id)
		}
	}
	f := &fixture{Network: transporttest.Network{T: t, Now: time.Second}}
	f.upstream = New(f.Now, "relay-0", 1, f, f)
	f.Machine = f.upstream
	f.upstream.OfferRoute(f.Now, view, cluster.Assignment{Match: "final", Epoch: 1}, "route")
	f.FindOpen(parent).Accept(protocol.StateHealthy)
	f.upstream.Maintain(f.Now, shifted)
	f.answerPings(2 * rebalanceInterval)
	if len(f.Connections) != 1 {
		t.Errorf("%d connections were opened; expected only that to %s", len(f.Connections), parent)
	}
}

func TestNewRootKeepsItsParentWhileItConnectsToTheOrigins(t *testing.T) {
	f := newFixture(t, protocol.Endpoint{Node: "a"})
	parent := f.FindOpen("a").Accept(protocol.StateHealthy)
	f.answerPings(time.Second)
	f.upstream.SetSources(f.Now, Sources{Origins: []protocol.Endpoint{{Node: "active"}}})
	if parent.Closed {
		t.Fatal("the parent was closed before an origin had answered")
	}
	origin := f.FindOpen("active").Accept(protocol.StateHealthy)
	f.answerPings(originReleaseDelay + tickInterval)
	if !parent.Closed || origin.Closed {
		t.Errorf("parent closed: %t, origin closed: %t; expected only the parent", parent.Closed, origin.Closed)
	}
}

func TestEntryJoinsTheTreeWhenAnOriginHasNoFeed(t *testing.T) {
	view := &cluster.View{Nodes: map[string]cluster.Node{"origin": {ID: "origin", Role: cluster.RoleOrigin, Live: true}}}
	for index := range 200 {
		id := fmt.Sprint("relay-", index)
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleRelay, Site: fmt.Sprint("site-", index/2), Live: true}
	}
	f := &fixture{Network: transporttest.Network{T: t, Now: time.Second}}
	f.upstream = New(f.Now, "relay-0", 1, f, f)
	f.Machine = f.upstream
	f.upstream.OfferRoute(f.Now, view, cluster.Assignment{Match: "final", Epoch: 1, Origins: []string{"origin"}}, "route")
	origin := f.FindOpen("origin").Open()
	if limit := transporttest.ListReceived[*protocol.Subscribe](origin)[0].FeedLimit; limit != 8 {
		t.Errorf("the entry subscribed with a feed limit of %d; expected 8", limit)
	}
	origin.Send(&protocol.Error{Code: protocol.CodeOverloaded})
	parent := topology.FindSources(view, "final", "relay-0", topology.Position{WasRefused: true}).Parents[0].ID
	f.FindOpen(parent).Accept(protocol.StateHealthy)
	f.upstream.Maintain(f.Now, view)
	f.answerPings(2 * rebalanceInterval)
	if len(f.Connections) != 2 {
		t.Errorf("%d connections were opened; expected one to the origin and one to %s", len(f.Connections), parent)
	}
}

func TestInteriorRelayUsesTheOriginsOnlyIfNoParentAnswers(t *testing.T) {
	f := newFixture(t, protocol.Endpoint{Node: "a"})
	sources := f.upstream.sources
	sources.IsInterior = true
	f.upstream.SetSources(f.Now, sources)
	parent := f.FindOpen("a").Accept(protocol.StateStarved)
	f.answerPings(time.Second)
	if len(f.Connections) != 1 {
		t.Fatalf("%d connections were opened; expected only that to the starved parent", len(f.Connections))
	}
	parent.Silent = true
	f.answerPings(500 * time.Millisecond)
	f.FindOpen("active")
}

// Its parent may be a root that the origins refuse for as long as this relay has a root's feed.
func TestFormerRootWithAStarvedParentSubscribesAgainUnderItsFeedLimit(t *testing.T) {
	f := newFixture(t)
	origin := f.FindOpen("active").Accept(protocol.StateHealthy)
	f.upstream.SetSources(f.Now, Sources{Parents: []protocol.Endpoint{{Node: "a"}}, Origins: []protocol.Endpoint{{Node: "active"}}, FeedLimit: 14})
	f.FindOpen("a").Accept(protocol.StateStarved)
	if f.answerPings(rebalanceInterval + tickInterval); !origin.Closed {
		t.Fatal("the relay still has the subscription of a root")
	}
	if limit := transporttest.ListReceived[*protocol.Subscribe](f.FindOpen("active").Open())[0].FeedLimit; limit != 14 {
		t.Errorf("the relay subscribed with a feed limit of %d; expected 14", limit)
	}
}
