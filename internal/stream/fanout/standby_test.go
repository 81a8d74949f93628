package fanout

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var standbyRequest = protocol.Subscribe{Paused: true, Standby: true}

func TestStandbySubscribesOnlyAtResume(t *testing.T) {
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		c := f.subscribe(Viewers, standbyRequest)
		f.appendFrame(protocol.Keyframe, 1000)
		c.cursor = f.cursor
		f.appendFrame(protocol.T0, 1000)
		c.exchangePing()
		stats := f.engine.Controller.GetStatus()
		requireEqual(t, "standbys, viewers and subscribers", [3]int{stats.StandbyCount, stats.ViewerCount, f.stream.SubscriberCount()}, [3]int{1, 0, 0})

		c.sendMessage(&protocol.Resume{Cursor: c.cursor})
		if _, ok := c.readMessage().(*protocol.Heartbeat); !ok {
			t.Error("the first answer to Resume is not a Heartbeat")
		}
		c.expectFrames(2, 2)
		f.appendFrame(protocol.T0, 1000)
		c.expectFrames(3, 3)
		stats = f.engine.Controller.GetStatus()
		requireEqual(t, "standbys, viewers and subscribers", [3]int{stats.StandbyCount, stats.ViewerCount, f.stream.SubscriberCount()}, [3]int{0, 1, 1})
	})
}

func TestPromisedStandbyIsClosedUnaskedOnceANewViewerNeedsItsRoom(t *testing.T) {
	runVariants(t, Config{MaxViewers: 2}, func(_ *testing.T, f *fixture) {
		request, other := standbyRequest, standbyRequest
		request.Relay, other.Relay = "relay-1", "relay-2"
		oldest, newest := f.subscribe(Viewers, request), f.subscribe(Viewers, request)
		f.sendSubscribe(Viewers, request).expectError(protocol.CodeOverloaded, "max_viewers")
		idle := f.subscribe(Viewers, other)
		f.subscribe(Viewers, protocol.Subscribe{})
		newest.expectError(protocol.CodeOverloaded, "no longer has capacity")
		idle.exchangePing()
		oldest.sendMessage(&protocol.Resume{})
		oldest.waitForState(protocol.StateHealthy)
		idle.expectError(protocol.CodeOverloaded, "no longer has capacity")
	})
}

func TestRevokedStandbyStaysOpenForAResumeThatIsOnItsWay(t *testing.T) {
	f := newFixture(t, Config{}, false)
	m, now := f.newManualSession(), clock.Now()
	m.phase, m.phaseTime, m.standby = phaseStandby, now, &standby{subscribe: &standbyRequest}
	f.engine.Controller.ShedOverdue(&m.reservation)
	m.run(now, m.workspace, 0)
	testenv.RequireNoError(t, m.handleStandbyMessage(now+revocationDelay/2, protocol.Append(nil, &protocol.Ping{})))
	m.run(now+revocationDelay-1, m.workspace, 0)
	requireEqual(t, "phase", m.phase, phaseStandby)
	requireEqual(t, "wake time", m.getWakeTime(), now+revocationDelay)
	m.run(now+revocationDelay, m.workspace, 0)
	requireEqual(t, "phase", m.phase, phaseClosing)
}

func TestDrainClosesStandbys(t *testing.T) {
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		idle := f.subscribe(Viewers, standbyRequest)
		f.engine.Drain()
		idle.expectError(protocol.CodeUnavailable, "stopping")
	})
}

func TestStandbyInputIsChecked(t *testing.T) {
	f := newFixture(t, Config{}, false)
	f.sendSubscribe(Viewers, protocol.Subscribe{Paused: true, Standby: true, Token: "expired"}).expectError(protocol.CodeUnauthorized, "expired")
	c := f.subscribe(Viewers, standbyRequest)
	c.sendMessage(&protocol.Ack{})
	c.expectError(protocol.CodeBadRequest, "Ping or Resume")
	c = f.subscribe(Viewers, protocol.Subscribe{Paused: true, Standby: true, Match: "missing"})
	c.sendMessage(&protocol.Resume{})
	c.expectError(protocol.CodeUnknownMatch, "missing")
}

func TestReportOfAStandbyIsForbidden(t *testing.T) {
	c := newFixture(t, Config{}, false).subscribe(Viewers, standbyRequest)
	c.sendMessage(&protocol.Report{})
	c.expectError(protocol.CodeForbidden, "only a relay")
}

func TestWarmUpPaddingIsLimited(t *testing.T) {
	c := newFixture(t, Config{}, true).subscribe(Viewers, standbyRequest)
	totalBytes := 0
	for _, step := range []struct{ requested, expected int }{{-1, 0}, {40_000, 40_000}, {1 << 40, protocol.MaxWarmUpBytes}, {1 << 40, protocol.MaxWarmUpBytes}} {
		c.sendMessage(&protocol.WarmUp{ByteCount: step.requested})
		c.sendMessage(&protocol.Ping{})
		for isPong := false; !isPong; {
			if _, isPong = c.readMessage().(*protocol.Pong); !isPong {
				totalBytes += len(paddingMessage)
			}
		}
		requireEqual(t, "padding bytes", totalBytes, step.expected)
	}
}

func TestStandbyLearnsAtItsPingThatTheMatchIsStarved(t *testing.T) {
	f := newFixture(t, Config{}, false)
	c := f.subscribe(Viewers, standbyRequest)
	for _, state := range []protocol.SourceState{protocol.StateStarved, protocol.StateHealthy} {
		f.stream.SetState(state)
		c.sendMessage(&protocol.Ping{})
		requireEqual(t, "state before the Pong", readUntil[*protocol.Heartbeat](c).State, state)
		readUntil[*protocol.Pong](c)
	}
}

func TestCongestedNodeStartsAMatchOnlyForAViewerWithoutAnotherSource(t *testing.T) {
	f := newFixture(t, Config{}, false)
	f.engine.Controller.UpdateDownlink(0, slices.Repeat([]overload.Source{{QueueDelay: time.Second, Lag: time.Second}}, 8))
	c := f.subscribe(Viewers, protocol.Subscribe{Paused: true, Standby: true, Match: "missing"})
	c.sendMessage(&protocol.Ping{})
	requireEqual(t, "state before the Pong", readUntil[*protocol.Heartbeat](c).State, protocol.StateStarved)
	f.sendSubscribe(Viewers, protocol.Subscribe{Paused: true, Match: "missing"}).
		expectError(protocol.CodeOverloaded, "downlink")
	f.sendSubscribe(Relays, protocol.Subscribe{Match: "missing"}).expectError(protocol.CodeOverloaded, "downlink")
	f.sendSubscribe(Viewers, protocol.Subscribe{Match: "missing"}).expectError(protocol.CodeUnknownMatch, "missing")
	f.subscribe(Viewers, protocol.Subscribe{Paused: true})
}

func TestNodeWithoutAnyT1StartsNoMatch(t *testing.T) {
	f := newFixture(t, Config{}, false)
	for range 100 {
		f.engine.Controller.UpdateDownlink(0, slices.Repeat([]overload.Source{{QueueDelay: time.Second, Lag: time.Minute}}, 8))
	}
	waitForValue(t, "utilization", 1, func() float64 { return f.engine.status.Load().Utilizations[overload.Downlink] })
	f.sendSubscribe(Viewers, protocol.Subscribe{Match: "missing"}).expectError(protocol.CodeOverloaded, "downlink")
	f.subscribe(Viewers, protocol.Subscribe{})
}

func TestAnnouncedPeerReachesCurrentAndJoiningViewers(t *testing.T) {
	f := newFixture(t, Config{}, false)
	current := f.subscribe(Viewers, protocol.Subscribe{})
	f.engine.AnnouncePeer()
	readUntil[*protocol.PeerAvailable](current)
	readUntil[*protocol.PeerAvailable](f.subscribe(Viewers, protocol.Subscribe{}))
	f.engine.AnnouncePeer()
	readUntil[*protocol.PeerAvailable](current)
}

func TestCrowdDelaysOnlyTheStandbysOfNearViewers(t *testing.T) {
	requireEqual(t, "delay of a distant viewer", drawStandbyDelay(time.Second, distantRoundTrip+1), 0)
	for handshakeDelay, longest := range map[time.Duration]time.Duration{minCrowdDelay: 3 * time.Second, time.Minute: maxStandbyDelay} {
		if delay := drawStandbyDelay(handshakeDelay, distantRoundTrip); delay < longest/4 || delay > longest {
			t.Errorf("at a handshake delay of %v, the delay is %v; expected %v to %v", handshakeDelay, delay, longest/4, longest)
		}
	}
}
