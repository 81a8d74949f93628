package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

// distantSocket has a round trip beyond distantRoundTrip.
type distantSocket struct{ countingSocket }

func (s *distantSocket) GetTransportState() scheduler.TransportState {
	state := s.countingSocket.GetTransportState()
	state.MinRoundTrip = distantRoundTrip + time.Millisecond
	return state
}

// rebalanceCase has an engine with 20 viewers and the reservations of loadCount others, whose peer appears at time 0.
type rebalanceCase struct {
	loadCount int
	isDistant bool
	// cannotResume omits accepts_rebalancing, as clients of 0.5.0 do.
	cannotResume bool
	// bitrateKbps is that of a stream without frames, so no link has shown a rate.
	bitrateKbps int
	// getPeerUtilization takes the number of viewers that have been asked to move.
	getPeerUtilization func(askedCount int) float64
	expectedCount      int
}

// countAskedViewers returns how many viewers were told that the relay is draining. None of them leaves.
func (c rebalanceCase) countAskedViewers(t *testing.T) int {
	var now time.Duration
	engine := NewVirtual("relay-0", func() time.Duration { return now })
	for range c.loadCount {
		_ = engine.Controller.Admit(new(overload.Reservation), overload.ChildRelay, overload.DefaultByteRate)
	}
	stream := engine.NewStream(testMatch, StreamHooks{OnKeyframeRequest: func(protocol.FrameID, bool) {}})
	stream.SetConfig(protocol.StreamConfig{Epoch: 1, BitrateKbps: c.bitrateKbps})
	stream.SetState(protocol.StateHealthy)
	config := &ListenerConfig{
		Kind: Viewers, Authorize: checkTestToken,
		Admit: func(*protocol.Subscribe, *protocol.Accept) (*Stream, error) { return stream, nil },
	}
	for range 2 * rebalanceDivisor {
		var socket VirtualSocket = new(countingSocket)
		if c.isDistant {
			socket = new(distantSocket)
		}
		engine.Accept(socket, config, now, nil, encodeClientMessage(&protocol.Subscribe{Match: testMatch, AcceptsRebalancing: !c.cannotResume}))
	}
	engine.RunSessions()
	engine.AnnouncePeer()
	askedTimes := map[uint64]time.Duration{}
	for ; now < time.Minute; now += 10 * time.Millisecond {
		engine.Rebalance(func() float64 { return c.getPeerUtilization(len(askedTimes)) })
		engine.RunSessions()
		for _, slot := range engine.loop.table.slots {
			s := slot.session
			if s.sentState != protocol.StateDraining {
				continue
			} else if askedTimes[s.id] == 0 {
				askedTimes[s.id] = now
			}
			if now < rebalanceDelay || now-askedTimes[s.id] > time.Second {
				t.Fatalf("session %d has a request from %v to %v; expected it after %v, and for 1 s at most", s.id, askedTimes[s.id], now, rebalanceDelay)
			}
		}
	}
	return len(askedTimes)
}

func TestLoadedRelaySharesItsViewersWithANewPeer(t *testing.T) {
	getIdle := func(int) float64 { return 0 }
	for name, c := range map[string]rebalanceCase{
		"idle peer":       {loadCount: 500, getPeerUtilization: getIdle, expectedCount: 10},
		"small peer":      {loadCount: 500, getPeerUtilization: func(count int) float64 { return float64(count) / 10 }, expectedCount: 4},
		"full peer":       {loadCount: 500, getPeerUtilization: func(int) float64 { return 1 }},
		"light load":      {loadCount: 100, getPeerUtilization: getIdle},
		"unproven links":  {loadCount: 500, getPeerUtilization: getIdle, bitrateKbps: 100},
		"no resumption":   {loadCount: 500, getPeerUtilization: getIdle, cannotResume: true},
		"distant viewers": {loadCount: 500, getPeerUtilization: getIdle, isDistant: true},
	} {
		t.Run(name, func(t *testing.T) { requireEqual(t, "viewers asked to move", c.countAskedViewers(t), c.expectedCount) })
	}
}
