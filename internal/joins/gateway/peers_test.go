package gateway

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
)

func TestPeerUtilizationIsThatOfAUsableRelayInTheSite(t *testing.T) {
	self := cluster.Node{ID: "self", Site: "east"}
	members := []snapshot.Member{{Node: self}, {Node: cluster.Node{ID: "peer", Site: "east"}}, {Node: cluster.Node{ID: "other", Site: "west"}}}
	for peer, expected := range map[snapshot.Load]float64{{UtilizationPermille: 250}: 0.25, {Unusable: true}: 1, {Suspect: true}: 1} {
		g, loaded := &Gateway{runtime: &node.Runtime{Self: self}}, snapshot.Load{UtilizationPermille: 800}
		g.latest.Store(&receivedSnapshot{currentAt: clock.Now(), Snapshot: &snapshot.Snapshot{
			Relays: snapshot.Relays{Members: members, Loads: []snapshot.Load{loaded, peer, loaded}},
		}})
		if actual := g.GetPeerUtilization(); actual != expected {
			t.Errorf("with a peer of %+v, GetPeerUtilization is %v; expected %v", peer, actual, expected)
		}
	}
}
