package subscription

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

func TestWaitingViewerConfirmsEachEndSoonHoweverManyTicketsPreceded(t *testing.T) {
	f := &fixture{Network: transporttest.Network{T: t}}
	f.session = New(Config{Timing: ViewerTiming, Waits: true}, f, f)
	f.Machine = f.session
	for expectedCount := 1; expectedCount <= 10; expectedCount++ {
		f.session.SetTicket(f.Now, protocol.Ticket{Relays: []protocol.Endpoint{{Node: "a"}}})
		f.Advance(100 * time.Millisecond)
		f.FindOpen("a").Accept(protocol.StateHealthy).Send(&protocol.End{})
		for deadline := f.Now + maxEndTicketInterval; f.ticketRequestCount < expectedCount && f.Now < deadline; {
			f.Advance(10 * time.Millisecond)
		}
		if f.ticketRequestCount != expectedCount || len(f.finishErrors) > 0 {
			t.Fatalf("%d ticket requests and the results %v after %d ends; expected one request for each end within %v",
				f.ticketRequestCount, f.finishErrors, expectedCount, maxEndTicketInterval)
		}
	}
}
