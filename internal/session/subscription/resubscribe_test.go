package subscription

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestRepeatedResubscriptionsReturnToTheRelayWithoutABackoff(t *testing.T) {
	f := startWatching(t)
	current := f.first
	for index := range 20 {
		f.session.Resubscribe(f.Now)
		if !current.Closed {
			t.Fatalf("resubscription %d kept the connection", index)
		}
		current = f.FindOpen("a").Accept(protocol.StateHealthy)
		f.Advance(500 * time.Millisecond)
	}
}
