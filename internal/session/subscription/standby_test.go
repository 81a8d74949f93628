package subscription

import (
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

// acceptNextStandby waits for the next dial, and accepts it as a standby.
func (f *fixture) acceptNextStandby() *transporttest.Connection {
	f.T.Helper()
	f.waitForDial()
	return f.acceptLatestAsStandby()
}

func (f *fixture) waitForDial() *transporttest.Connection {
	f.T.Helper()
	for count, end := len(f.Connections), f.Now+2*time.Minute; len(f.Connections) == count; f.Advance(time.Millisecond) {
		if f.Now > end {
			f.T.Fatal("no spare was dialed within 2 minutes")
		}
	}
	return f.Connections[len(f.Connections)-1]
}

func (f *fixture) acceptLatestAsStandby() *transporttest.Connection {
	standby, now := f.Connections[len(f.Connections)-1].Open(), protocol.ToMicroseconds(f.Now)
	standby.Send(&protocol.Accept{ClientTime: now, ServerTime: now, Standby: true})
	return standby
}

func getSubscribe(c *transporttest.Connection) *protocol.Subscribe {
	return transporttest.ListReceived[*protocol.Subscribe](c)[0]
}

func TestStandbyNamesTheCurrentRelay(t *testing.T) {
	f := startWatching(t)
	standby := f.acceptLatestAsStandby()
	if subscribe := getSubscribe(standby); !subscribe.Standby || subscribe.Relay != "a" {
		t.Fatalf("the standby subscribed with %+v; expected relay a", subscribe)
	}
	// Relay b does not answer, so the viewer moves from a to c.
	f.first.State = protocol.StateStarved
	f.Advance(1300 * time.Millisecond)
	f.FindOpen("c").Accept(protocol.StateHealthy)
	if !f.first.Closed || !standby.Closed {
		t.Fatalf("closed: relay a %v, the standby that names it %v; expected both", f.first.Closed, standby.Closed)
	}
	if subscribe := getSubscribe(f.acceptNextStandby()); subscribe.Relay != "c" {
		t.Errorf("the next standby subscribed with %+v; expected relay c", subscribe)
	}
}

func TestRefusedStandbysTryEachCandidateAndBackOff(t *testing.T) {
	f := startWatching(t)
	refusal := &protocol.Error{Code: protocol.CodeOverloaded}
	f.acceptLatestAsStandby().Send(refusal)
	var nodes string
	for f.Now < 10*time.Minute {
		standby := f.acceptNextStandby()
		standby.Send(refusal)
		nodes += standby.Node
	}
	if !strings.HasPrefix(nodes, "cbcb") || len(nodes) > 20 || f.first.Closed || f.ticketRequestCount == 0 {
		t.Errorf("standbys at %q, %d ticket requests, relay a closed: %v; "+
			"expected at most 20 that alternate, and relay a open",
			nodes, f.ticketRequestCount, f.first.Closed)
	}
}
