package subscription

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

// startWatchingInSite returns a session on relay a with a standby at b. Relay c is in another site.
func startWatchingInSite(t *testing.T) *fixture {
	t.Helper()
	f := startWatching(t)
	f.session.SetTicket(f.Now, protocol.Ticket{
		Relays: []protocol.Endpoint{{Node: "a"}, {Node: "b"}, {Node: "c", OtherSite: true}},
	})
	f.acceptLatestAsStandby()
	return f
}

// leaveSilentSite returns a viewer whose site's relays a and b became silent 700 ms ago, and its connection to c.
func leaveSilentSite(t *testing.T) (*fixture, *transporttest.Connection) {
	t.Helper()
	f := startWatchingInSite(t)
	f.first.Silent = true
	f.Advance(700 * time.Millisecond)
	return f, f.FindOpen("c").Accept(protocol.StateHealthy)
}

func TestViewerOfASilentSiteDialsAnotherInTimeForALongRoundTrip(t *testing.T) {
	f, distant := leaveSilentSite(t)
	if subscribe := getSubscribe(distant); subscribe.Paused || distant.Closed || !f.first.Closed {
		t.Errorf("relay c got %+v; closed: c %v, a %v; expected a move from a to c", subscribe, distant.Closed, f.first.Closed)
	}
}

func TestViewerReturnsToItsSiteOnlyWhenARelayThereHasTheMatch(t *testing.T) {
	f, distant := leaveSilentSite(t)
	local := f.waitForDial().Accept(protocol.StateConnecting)
	if subscribe := getSubscribe(local); !subscribe.Paused || subscribe.Standby {
		t.Fatalf("subscribed with %+v; expected a paused subscription that is no standby", subscribe)
	}
	f.Advance(time.Second)
	local.Send(&protocol.Heartbeat{State: protocol.StateStarved})
	if distant.Closed || !local.Closed {
		t.Fatalf("closed: relay c %v, the starved relay %v; expected only the latter", distant.Closed, local.Closed)
	}
	local = f.waitForDial().Accept(protocol.StateHealthy)
	if resumes := transporttest.ListReceived[*protocol.Resume](local); len(resumes) != 1 || !distant.Closed {
		t.Errorf("%d resumes in the site, and relay c closed: %v; expected 1 and true", len(resumes), distant.Closed)
	}
}

func TestStandbyStaysInTheSiteAfterAFailure(t *testing.T) {
	f := startWatchingInSite(t)
	f.FindOpen("b").Reset()
	if node := f.acceptNextStandby().Node; node != "b" {
		t.Errorf("the next standby is at relay %s; expected b", node)
	}
}

func TestViewerAsksForATicketWhenItsOnlyRelayIsStarved(t *testing.T) {
	f := startWatching(t)
	f.session.SetTicket(f.Now, protocol.Ticket{Relays: []protocol.Endpoint{{Node: "a"}}})
	f.FindOpen("b").Reset()
	f.Advance(time.Minute)
	healthyCount := f.ticketRequestCount
	f.first.State = protocol.StateStarved
	f.Advance(500 * time.Millisecond)
	if healthyCount != 0 || f.ticketRequestCount != 1 {
		t.Errorf("%d ticket requests while healthy, then %d; expected 0 and 1", healthyCount, f.ticketRequestCount)
	}
}
