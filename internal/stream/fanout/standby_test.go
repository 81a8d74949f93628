package fanout

import (
	"testing"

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
		stats := f.engine.Stats()
		requireEqual(t, "standbys, viewers and subscribers", [3]int{stats.StandbyCount, stats.ViewerCount, f.stream.SubscriberCount()}, [3]int{1, 0, 0})

		c.sendMessage(&protocol.Resume{Cursor: c.cursor})
		if _, ok := c.readMessage().(*protocol.Heartbeat); !ok {
			t.Error("the first answer to Resume is not a Heartbeat")
		}
		c.expectFrames(2, 2)
		f.appendFrame(protocol.T0, 1000)
		c.expectFrames(3, 3)
		stats = f.engine.Stats()
		requireEqual(t, "standbys, viewers and subscribers", [3]int{stats.StandbyCount, stats.ViewerCount, f.stream.SubscriberCount()}, [3]int{0, 1, 1})
	})
}

func TestStandbyIsClosedOnceTheNodeCannotTakeItsViewer(t *testing.T) {
	runVariants(t, Config{MaxViewers: 1}, func(_ *testing.T, f *fixture) {
		pinging, resuming, idle := f.subscribe(Viewers, standbyRequest), f.subscribe(Viewers, standbyRequest), f.subscribe(Viewers, standbyRequest)
		f.subscribe(Viewers, protocol.Subscribe{})
		f.sendSubscribe(Viewers, standbyRequest).expectError(protocol.CodeOverloaded, "max_viewers")
		pinging.sendMessage(&protocol.Ping{})
		pinging.expectError(protocol.CodeOverloaded, "max_viewers")
		resuming.sendMessage(&protocol.Resume{})
		resuming.expectError(protocol.CodeOverloaded, "max_viewers")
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

func TestStandbyLearnsAtItsPingThatItsMatchWouldBeRefused(t *testing.T) {
	c := newFixture(t, Config{}, false).subscribe(Viewers, protocol.Subscribe{Paused: true, Standby: true, Match: "missing"})
	c.sendMessage(&protocol.Ping{})
	requireEqual(t, "state before the Pong", readUntil[*protocol.Heartbeat](c).State, protocol.StateStarved)
}

func TestOnlyABurstOfResumesIsAStorm(t *testing.T) {
	var burst resumeBurst
	now := maxHoldTime
	for range 1000 {
		now += timerResolution
		burst.addResume(now)
	}
	requireEqual(t, "storm after steady resumes", burst.isStorm(now), false)
	for range 1000 {
		burst.addResume(now)
	}
	requireEqual(t, "storm after a burst", burst.isStorm(now), true)
	requireEqual(t, "storm after maxHoldTime", burst.isStorm(now+maxHoldTime), false)
}
