//go:build knownbugs

package upstream

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

// At the peak, an epoch had up to 11 origins. The encoder has left all but the last two, which the others report as StateConnecting.
func TestKnownBugHG163RootStaysSubscribedToEveryOriginThatTheEpochHasHad(t *testing.T) {
	const originCount, duration = 11, 2 * rebalanceInterval
	view := &cluster.View{Nodes: map[string]cluster.Node{"relay": {ID: "relay", Role: cluster.RoleRelay, Live: true}}}
	assignment := cluster.Assignment{Match: "final", Epoch: 1}
	for index := range originCount {
		id := fmt.Sprint("origin-", index)
		view.Nodes[id], assignment.Origins = cluster.Node{ID: id, Role: cluster.RoleOrigin, Live: true}, append(assignment.Origins, id)
	}
	f := &fixture{Network: transporttest.Network{T: t, Now: time.Minute}}
	f.upstream = New(f.Now, "relay", 1, f, f)
	f.Machine = f.upstream
	f.upstream.OfferRoute(f.Now, view, assignment, "route")
	activeID, standbyID := assignment.Origins[originCount-1], assignment.Origins[originCount-2]
	for _, c := range f.Connections {
		if c.Node == activeID || c.Node == standbyID {
			c.Accept(protocol.StateHealthy)
		} else {
			c.Accept(protocol.StateConnecting)
		}
	}
	for range duration / frameInterval {
		f.FindOpen(activeID).Send(f.captureFrame())
		f.upstream.Maintain(f.Now, view)
	}
	f.expectStates(protocol.StateHealthy)
	openCount := 0
	for _, c := range f.Connections {
		if !c.Closed {
			openCount++
		}
	}
	var failures []string
	if openCount > cluster.OriginCount {
		failures = append(failures, fmt.Sprintf("the root subscribes to %d origins after %v of frames from one; expected %d", openCount, duration, cluster.OriginCount))
	}
	knownbug.Bug{ID: "HG163", Symptom: "^the root subscribes to"}.ExpectFailures(t, failures)
}
