package publication

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

// originModel answers pings in order. After each Activate it is silent for resendDuration.
type originModel struct {
	*transporttest.Connection
	resendDuration time.Duration
	silentUntil    time.Duration
	pongDelay      time.Duration
	readCount      int
}

func (o *originModel) readMessages(now time.Duration) {
	for o.Silent = now < o.silentUntil; now >= o.silentUntil && o.readCount < len(o.Received); o.readCount++ {
		switch message := o.Received[o.readCount].(type) {
		case *protocol.Activate:
			o.silentUntil = now + o.resendDuration
		case *protocol.Ping:
			if now < message.ClientTime+o.pongDelay {
				return
			}
			o.Send(&protocol.Pong{ClientTime: message.ClientTime, ServerTime: now})
		}
	}
}

func (f *fixture) runOrigins(duration time.Duration, origins ...*originModel) {
	for end := f.Now + duration; f.Now < end; f.Advance(10 * time.Millisecond) {
		if f.Now%frameInterval == 0 {
			frame := protocol.Frame{FrameHeader: protocol.FrameHeader{Timestamp: f.Now, CaptureTime: f.Now}, Payload: []byte{1}}
			testenv.Must(f.session.WriteFrame(f.Now, frame))(f.T)
		}
		for _, origin := range origins {
			origin.readMessages(f.Now)
		}
	}
}

func TestEachOfFrequentFaultsCausesAMoveWithinASecond(t *testing.T) {
	f := startPublishing(t)
	origins := []*originModel{{Connection: f.active}, {Connection: f.standby}}
	for faultIndex := range 10 {
		origins[0].silentUntil = f.Now + 1500*time.Millisecond
		if f.runOrigins(time.Second, origins...); len(f.activatedNodes) != faultIndex+2 {
			t.Fatalf("activated %v by fault %d", f.activatedNodes, faultIndex)
		}
		f.runOrigins(time.Second, origins...)
		slices.Reverse(origins)
	}
}

func TestOverloadedOriginsDoNotBypassTheBackoff(t *testing.T) {
	// The shortest backoffs are 0.5, 1 and 2 s, and then 4 s.
	const maxMoveCount = 18
	for name, model := range map[string]originModel{
		"a resend blocks the origin": {resendDuration: 900 * time.Millisecond},
		"every Pong is delayed":      {pongDelay: 2 * maxPongDelay},
	} {
		f := startPublishing(t)
		first, second := model, model
		first.Connection, second.Connection = f.active, f.standby
		for _, origin := range f.Connections {
			origin.Send(&protocol.OriginStatus{HasRoots: true, RootsStarved: true})
		}
		f.runOrigins(time.Minute, &first, &second)
		t.Logf("%s: %d moves in a minute", name, len(f.activatedNodes)-1)
		if len(f.activatedNodes)-1 > maxMoveCount {
			t.Errorf("%s: expected at most %d moves", name, maxMoveCount)
		}
	}
}

func TestRunningMatchBacksOffFromAFullOrigin(t *testing.T) {
	f := startPublishing(t)
	f.standby.Send(&protocol.Error{Code: protocol.CodeOverloaded})
	if f.Advance(initialBackoff*overloadBackoffFactor/2 - time.Millisecond); len(f.Connections) != 2 {
		t.Fatalf("dialed %d connections; expected 2", len(f.Connections))
	}
	f.Advance(time.Second)
	for origin, expected := range map[*transporttest.Connection]bool{f.standby: true, f.FindOpen("b").Accept(protocol.StateHealthy): false} {
		if publish := transporttest.ListReceived[*protocol.Publish](origin)[0]; publish.Starting != expected {
			t.Errorf("starting = %v; expected %v", publish.Starting, expected)
		}
	}
}
