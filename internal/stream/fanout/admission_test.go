package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func (f *fixture) waitForState(expected overload.State) {
	f.t.Helper()
	waitForValue(f.t, "state", expected, func() overload.State { return f.engine.Controller.GetStatus().State })
}

// limitUplink makes the controller measure a lasting queue at byteRate, up to now.
func (f *fixture) limitUplink(byteRate int64) {
	counters := overload.UplinkCounters{At: clock.Now()}
	f.engine.Controller.AddProbe(overload.Probe{UplinkCounters: counters}, counters)
	counters.At, counters.SentBytes, counters.Verdicts[overload.Delayed] = counters.At+1, byteRate, 1000
	f.engine.Controller.AddProbe(overload.Probe{UplinkCounters: counters, Delay: time.Second}, counters)
}

func TestFullNodeRefusesViewersButNotRelays(t *testing.T) {
	runVariants(t, Config{MaxViewers: 1}, func(t *testing.T, f *fixture) {
		first := f.subscribe(Viewers, protocol.Subscribe{})
		f.sendSubscribe(Viewers, protocol.Subscribe{}).expectError(protocol.CodeOverloaded, "max_viewers")
		f.subscribe(Relays, protocol.Subscribe{})
		requireEqual(t, "Utilization", f.engine.Controller.GetStatus().Utilizations[overload.Viewers], 1)
		testenv.RequireNoError(t, first.Close())
		f.waitForCloses(closedByPeer, 1)
		f.subscribe(Viewers, protocol.Subscribe{})
	})
}

func TestLongPauseReleasesTheReservationAndResumeNeedsANewOne(t *testing.T) {
	f := newFixture(t, Config{MaxEgressMbps: 2}, false)
	m := f.newManualSession()
	now := clock.Now()
	m.enterPhase(now, phasePaused)
	f.sendSubscribe(Viewers, protocol.Subscribe{}).expectError(protocol.CodeOverloaded, "egress")
	m.run(now+reservationTimeout, m.workspace, 0)
	other := f.subscribe(Viewers, protocol.Subscribe{})
	if err := m.resumeDelivery(now+reservationTimeout, protocol.Cursor{}); err == nil || protocol.AsError(err).Code != protocol.CodeOverloaded {
		t.Fatalf("resumeDelivery on a full node returned %v; expected %s", err, protocol.CodeOverloaded)
	}
	testenv.RequireNoError(t, other.Close())
	f.waitForCloses(closedByPeer, 1)
	testenv.RequireNoError(t, m.resumeDelivery(now+reservationTimeout, protocol.Cursor{}))
}

func TestStillPictureReservesTheConfiguredBitrate(t *testing.T) {
	f := newFixture(t, Config{}, false)
	for frameSize, expectedKbps := range map[int]int64{500: 2500, 21_000: 5000} {
		for index := range 1000 {
			f.appendFrame(getFrameKind(index, 60), frameSize)
		}
		requireEqual(t, "reservation in units of 100 kbit/s", f.stream.getByteRate()*8/100_000, expectedKbps/100)
	}
}

func TestShedViewerIsToldWhileEarlierOnesAndRelaysStay(t *testing.T) {
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		earlier, newest, child := f.subscribe(Viewers, protocol.Subscribe{}), f.subscribe(Viewers, protocol.Subscribe{}), f.subscribe(Relays, protocol.Subscribe{})
		f.limitUplink(overload.DefaultByteRate * 11 / 4)
		newest.expectError(protocol.CodeOverloaded, "overloaded")
		f.waitForCloses(closedShed, 1)
		f.appendFrame(protocol.Keyframe, 500)
		earlier.expectFrames(1, 1)
		child.expectFrames(1, 1)
	})
}

func TestViewerThatTheNodeSlowedIsNotStruggling(t *testing.T) {
	f := newFixture(t, Config{}, false)
	m := f.newManualSession()
	f.appendFrame(protocol.Keyframe, 500)
	now := clock.Now()
	m.run(now, m.workspace, 0)
	// An engine without a monitor keeps the status that the test sets.
	m.engine = NewVirtual("relay-0", clock.Now).Engine
	defer func() { m.engine = f.engine }()
	for expectedCount, hasDelayedViewers := range []bool{true, false} {
		m.engine.status.Store(&overload.Status{State: overload.Full, HasDelayedViewers: hasDelayedViewers})
		m.nextStatusTime = 0
		m.pollStatus(now+scheduler.StallTimeout/2, f.stream.ring.Snapshot())
		requireEqual(t, "struggling viewers", f.stream.Audience().StrugglingCount, expectedCount)
	}
}
