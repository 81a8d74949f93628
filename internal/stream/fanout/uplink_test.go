package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/protocol"
)

func TestViewerThatKeepsUpIsAWitnessAndIsNotShed(t *testing.T) {
	f := newFixture(t, Config{}, false)
	f.subscribe(Viewers, protocol.Subscribe{})
	m := f.newManualSession()
	withoutFrame := f.subscribe(Viewers, protocol.Subscribe{})
	m.lastFrameAge, m.uplink.hasBeenFast = time.Millisecond, true
	m.recordUplinkUse(clock.Now()+time.Second, m.socket.GetOutputOffset())
	requireEqual(t, "witnesses", m.workspace.witnessCount.Load(), 1)

	f.limitUplink(overload.DefaultByteRate * 3 / 2)
	withoutFrame.expectError(protocol.CodeOverloaded, "overloaded")
	requireEqual(t, "viewers", f.engine.Controller.GetStatus().ViewerCount, 2)
	requireEqual(t, "IsRevoked", m.reservation.IsRevoked(), false)
}
