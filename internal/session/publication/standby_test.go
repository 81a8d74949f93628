package publication

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/protocol"
)

func TestReplacingALossyStandbyDoesNotRepeatAMove(t *testing.T) {
	f := startPublishing(t)
	status := protocol.OriginStatus{HasRoots: true, RootsIdle: true}
	f.active.Send(&status)
	f.standby.Send(&status)
	f.writeFrames(20)
	f.active.Send(&protocol.OriginStatus{HasRoots: true, RootsIdle: true, HasLostPacket: true})
	if !f.active.Closed {
		t.Fatal("the connection that was left is still open after its packet loss")
	}
	f.FindOpen("a").Accept(protocol.StateHealthy).Send(&status)
	if f.writeFrames(100); !slices.Equal(f.activatedNodes, []string{"a", "b"}) {
		t.Errorf("activated %v; expected each origin once", f.activatedNodes)
	}
}
