package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/tlsrecord"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/listener"
	"tuvalo.example/spectator/internal/stream/socket"
	"tuvalo.example/spectator/protocol"
)

func TestSubscribersReceiveEveryFrameAcrossEpochsAndThenEnd(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		clients := []*testClient{f.subscribe(Viewers, protocol.Subscribe{}), f.subscribe(Relays, protocol.Subscribe{})}
		for epoch := uint32(1); epoch <= 2; epoch++ {
			f.startEpoch(epoch)
			for index, size := range []int{80_000, 1, 87, 88, 1024, 1025, 16_384, 40_000} {
				id := f.appendFrame(getFrameKind(index, 60), size)
				for _, c := range clients {
					requireEqual(t, "frame", c.readFrame().FrameID, id)
				}
			}
		}
		end := protocol.End{Last: f.appendFrame(protocol.T0, 5000)}
		f.stream.SetState(protocol.StateStarved)
		f.stream.End(end)
		for _, c := range clients {
			c.expectFrames(9, 9)
			requireEqual(t, "End", *readUntil[*protocol.End](c), end)
		}

		late := f.sendSubscribe(Viewers, protocol.Subscribe{Cursor: f.cursor})
		requireEqual(t, "state of an ended stream", readUntil[*protocol.Accept](late).State, protocol.StateHealthy)
		requireEqual(t, "End", *readUntil[*protocol.End](late), end)
	})
}

func TestDeliveryStartsAtTheCursorTheKeyframeOrTheOldestFrame(t *testing.T) {
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		f.cursor.Sequence, f.cursor.BaseSequence = 1, 1
		f.appendFrame(protocol.T0, 500)
		cursor := f.cursor
		for _, kind := range []protocol.FrameKind{protocol.T1, protocol.Keyframe, protocol.T1, protocol.T0} {
			f.appendFrame(kind, 500)
		}
		f.subscribe(Viewers, protocol.Subscribe{}).expectFrames(4, 6)
		baseOnly := f.subscribe(Viewers, protocol.Subscribe{BaseLayerOnly: true})
		baseOnly.expectFrames(4, 4)
		baseOnly.expectFrames(6, 6)
		f.subscribe(Viewers, protocol.Subscribe{Cursor: cursor}).expectFrames(3, 6)
		f.subscribe(Relays, protocol.Subscribe{}).expectFrames(2, 6)
	})
}

func TestAudienceTellsJoinersFromResumedViewers(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		f.appendFrame(protocol.Keyframe, 500)
		joiner := f.subscribe(Viewers, protocol.Subscribe{})
		joiner.expectFrames(1, 1)
		resumed := f.subscribe(Viewers, protocol.Subscribe{Cursor: joiner.cursor})
		for _, c := range []*testClient{joiner, joiner, resumed, resumed} {
			c.exchangePing()
		}
		audience := f.stream.Audience()
		requireEqual(t, "viewers and joiners", [2]int{audience.ViewerCount, audience.JoinedCount}, [2]int{2, 1})
	})
}

func TestPausedViewerGetsNoFramesAndIsNotInTheAudience(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		c := f.subscribe(Viewers, protocol.Subscribe{Paused: true})
		for sequence := uint32(1); sequence <= 2; sequence++ {
			f.appendFrame(protocol.Keyframe, 500)
			c.exchangePing()
			c.exchangePing()
			requireEqual(t, "audience", f.stream.Audience(), protocol.Audience{Relay: "relay-0"})
			requireEqual(t, "SubscriberCount", f.stream.SubscriberCount(), 1)

			c.sendMessage(&protocol.Resume{Cursor: c.cursor})
			c.expectFrames(sequence, sequence)
			requireEqual(t, "ViewerCount", f.stream.Audience().ViewerCount, 1)
			c.sendMessage(&protocol.Pause{})
			c.exchangePing()
		}
	})
}

func TestHeartbeatsAndPongsCarryStateAndNewestFrame(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		newest := protocol.FrameID{Epoch: 1, Sequence: 7}
		f.stream.AnnounceNewest(newest)
		f.stream.AnnounceNewest(protocol.FrameID{Epoch: 1, Sequence: 3})
		c := f.sendSubscribe(Viewers, protocol.Subscribe{ClientTime: 42})
		if accept := readUntil[*protocol.Accept](c); accept.Node != "relay-0" || accept.ClientTime != 42 || accept.AckIntervalMillis == 0 {
			t.Fatalf("Accept = %+v; expected node relay-0, client time 42 and an acknowledgement interval", accept)
		}
		for range 3 {
			requireEqual(t, "Heartbeat", *readUntil[*protocol.Heartbeat](c), protocol.Heartbeat{Newest: newest})
		}
		f.stream.SetState(protocol.StateStarved)
		c.waitForState(protocol.StateStarved)

		before := clock.Now().Truncate(time.Microsecond)
		pong := c.exchangePing()
		if pong.ClientTime != time.Second || pong.Newest != newest || pong.ServerTime < before || pong.ServerTime > clock.Now() {
			t.Fatalf("Pong = %+v; expected client time 1s, newest %v and a server time from %v until now", pong, newest, before)
		}
	})
}

func TestFragmentsControlFramesAndPipelinedMessages(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		fragmentMessage := func(message protocol.Message) []byte {
			data := protocol.Append(nil, message)
			return slices.Concat(encodeClientFrame(ws.OpBinary, false, data[:3]), encodeClientFrame(ws.OpPing, true, []byte("probe")),
				encodeClientFrame(ws.OpPong, true, nil), encodeClientFrame(ws.OpContinuation, true, data[3:]))
		}
		c := f.openWebSocket(Viewers)
		c.sendBytes(append(fragmentMessage(&protocol.Subscribe{Match: testMatch}), encodeClientMessage(&protocol.Ping{})...))
		requireEqual(t, "pong payload", string(c.readWebSocketFrame(ws.OpPong)), "probe")
		readUntil[*protocol.Accept](c)
		readUntil[*protocol.Pong](c)

		for piece := range slices.Chunk(fragmentMessage(&protocol.Ping{ClientTime: time.Minute}), 5) {
			c.sendBytes(piece)
			time.Sleep(2 * timerResolution)
		}
		requireEqual(t, "pong payload", string(c.readWebSocketFrame(ws.OpPong)), "probe")
		requireEqual(t, "ClientTime", readUntil[*protocol.Pong](c).ClientTime, time.Minute)

		c.sendBytes(encodeClientFrame(ws.OpClose, true, nil))
		c.readWebSocketFrame(ws.OpClose)
		c.expectEndOfInput()
		f.waitForCloses(closedByPeer, 1)
	})
}

func TestCoalesceDelayLosesNoFrame(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{CoalesceDelay: protocol.HeartbeatInterval}, false)
	c := f.subscribe(Viewers, protocol.Subscribe{})
	f.startPublishing(500, 1000)
	c.expectFrames(1, 100) // the delay applies from about frame 60
}

func TestHeartbeatIsDueWithinTheCoalesceDelay(t *testing.T) {
	s := newSession(&Engine{config: Config{CoalesceDelay: maxCoalesceDelay}}, Viewers, &listener.Request{Socket: new(socket.Socket)})
	for class, expected := range map[deliveryClass]time.Duration{classJoining: protocol.HeartbeatInterval, classLive: maxCoalesceDelay, classReduced: protocol.HeartbeatInterval} {
		s.class, s.nextSendTime, s.nextStatusTime = class, time.Hour, time.Hour
		requireEqual(t, "longest silence", s.getWakeTime()+timerResolution, expected)
	}
}

func TestDrainRedirectsSubscribersAndKeepsServingThem(t *testing.T) {
	t.Parallel()
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		viewer, relay := f.subscribe(Viewers, protocol.Subscribe{}), f.subscribe(Relays, protocol.Subscribe{})
		f.engine.Drain()
		relay.waitForState(protocol.StateDraining)
		viewer.waitForState(protocol.StateDraining)
		f.sendSubscribe(Viewers, protocol.Subscribe{}).expectError(protocol.CodeUnavailable, "draining")
		f.appendFrame(protocol.Keyframe, 500)
		viewer.expectFrames(1, 1)
		relay.expectFrames(1, 1)
	})
}

func TestClosingAStreamDisconnectsOnlyItsSubscribers(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		other := f.engine.NewStream("other", f.stream.hooks)
		leaving := f.sendSubscribe(Viewers, protocol.Subscribe{Match: "other", Paused: true})
		requireEqual(t, "initial state", readUntil[*protocol.Accept](leaving).State, protocol.StateConnecting)
		staying := f.subscribe(Viewers, protocol.Subscribe{})
		other.Close()
		leaving.expectError(protocol.CodeUnavailable, "no longer serves match other")
		staying.exchangePing()
		waitForValue(t, "SubscriberCount", 0, other.SubscriberCount)
	})
}

func TestRelayMessagesReachTheHooks(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		c := f.subscribe(Relays, protocol.Subscribe{Paused: true})
		after := protocol.FrameID{Epoch: 1, Sequence: 61}
		// The report exceeds both a viewer's size limit and one read.
		c.sendMessage(&protocol.Report{Audience: make([]protocol.Audience, 250), Idle: true})
		c.sendMessage(&protocol.KeyframeRequest{After: after})
		c.exchangePing()
		requireEqual(t, "calls of the hooks", len(f.reports)+len(f.keyframeRequests), 2)
		requireEqual(t, "audience entries", len((<-f.reports).Audience), 250)
		requireEqual(t, "keyframe request", <-f.keyframeRequests, keyframeRequest{after, true})
	})
}

func TestReportSwitchesT1OffAndOn(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		c := f.subscribe(Relays, protocol.Subscribe{})
		for _, baseLayerOnly := range []bool{true, false} {
			c.sendMessage(&protocol.Report{BaseLayerOnly: baseLayerOnly})
			c.exchangePing()
			for _, kind := range []protocol.FrameKind{protocol.Keyframe, protocol.T1, protocol.T0} {
				if id := f.appendFrame(kind, 500); kind != protocol.T1 || !baseLayerOnly {
					requireEqual(t, "frame", c.readFrame().FrameID, id)
				}
			}
		}
	})
}

func TestDeadlinePrecedesTheLastChunkOnANewConnection(t *testing.T) {
	f := newFixture(t, Config{}, false)
	c := f.subscribe(Viewers, protocol.Subscribe{})
	f.appendFrame(protocol.Keyframe, 500)
	deadline := readUntil[*protocol.Deadline](c)
	chunk := readUntil[*protocol.Chunk](c)
	requireEqual(t, "the chunk is the last", chunk.IsLast(), true)
	requireEqual(t, "the frame's age at its deadline", deadline.Time-chunk.CaptureTime, protocol.MaxFrameAge)
}

func TestOnlyViewersOverTLSUseTheSealer(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		f.subscribe(Relays, protocol.Subscribe{}).exchangePing()
		f.subscribe(Viewers, protocol.Subscribe{}).exchangePing()
		isSealed := f.clientTLS != nil && tlsrecord.CheckSupport() == nil
		requireEqual(t, "sealed connections", f.engine.counters.sealedConnections.Load(), map[bool]uint64{true: 1}[isSealed])
	})
}
