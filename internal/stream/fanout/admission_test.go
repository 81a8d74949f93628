package fanout

import (
	"crypto/tls"
	"errors"
	"math"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestFullNodeRefusesViewersButNotRelays(t *testing.T) {
	runVariants(t, Config{MaxViewers: 1}, func(t *testing.T, f *fixture) {
		first := f.subscribe(Viewers, protocol.Subscribe{})
		f.sendSubscribe(Viewers, protocol.Subscribe{}).expectError(protocol.CodeOverloaded, "max_viewers")
		f.subscribe(Relays, protocol.Subscribe{})
		requireEqual(t, "Utilization", f.engine.Stats().Utilization, 1)
		testenv.RequireNoError(t, first.Close())
		f.waitForCloses(closedByPeer, 1)
		f.subscribe(Viewers, protocol.Subscribe{})
	})
}

func TestFullNodeResetsViewersThatItCannotAffordToAnswer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the budget grows with the cores
	f := newFixture(t, Config{MaxViewers: 1}, true)
	acceptedEarlier := make([]*testClient, 100)
	for index := range acceptedEarlier {
		acceptedEarlier[index] = f.connect(Viewers)
	}
	f.subscribe(Viewers, protocol.Subscribe{})
	f.sendSubscribe(Viewers, protocol.Subscribe{}).expectError(protocol.CodeOverloaded, "max_viewers")
	var handshakes sync.WaitGroup
	var resetCount atomic.Uint64
	for _, c := range acceptedEarlier {
		handshakes.Go(func() {
			if errors.Is(c.Conn.(*tls.Conn).Handshake(), syscall.ECONNRESET) {
				resetCount.Add(1)
			}
		})
	}
	f.subscribe(Relays, protocol.Subscribe{})
	handshakes.Wait()
	requireEqual(t, "some viewers were reset", resetCount.Load() > 0, true)
	requireEqual(t, "refusals", f.engine.capacity.refusals[resourceViewers].Load(), 1+resetCount.Load())
}

func TestLongPauseReleasesTheReservationAndResumeNeedsANewOne(t *testing.T) {
	f := newFixture(t, Config{MaxEgressMbps: 2}, false)
	m := f.newManualSession()
	now := clock.Now()
	m.enterPhase(now, phasePaused)
	f.sendSubscribe(Viewers, protocol.Subscribe{}).expectError(protocol.CodeOverloaded, "egress")
	m.run(now+reservationTimeout, m.socket.workspace, 0)
	other := f.subscribe(Viewers, protocol.Subscribe{})
	if err := m.resumeDelivery(now, protocol.Cursor{}); err == nil || protocol.AsError(err).Code != protocol.CodeOverloaded {
		t.Fatalf("resumeDelivery on a full node returned %v; expected %s", err, protocol.CodeOverloaded)
	}
	testenv.RequireNoError(t, other.Close())
	f.waitForCloses(closedByPeer, 1)
	testenv.RequireNoError(t, m.resumeDelivery(now, protocol.Cursor{}))
}

// admitUntilRefused returns how many more viewers fit, and checks which resource ends it.
func admitUntilRefused(t *testing.T, c *capacity, expected int) (admittedCount int) {
	t.Helper()
	for ; ; admittedCount++ {
		if err := c.admitSession(Viewers, &protocol.Subscribe{}, new(utilization.Reservation), defaultByteRate); err != nil {
			requireEqual(t, "the error "+err.Error()+" names the resource", strings.Contains(err.Error(), c.Meter[expected].Name), true)
			return admittedCount
		}
	}
}

func TestBurstIsAdmittedUpToEachLimit(t *testing.T) {
	requireEqual(t, "viewers in 1 Gbit/s", admitUntilRefused(t, newCapacity(Config{MaxEgressMbps: 1000}, 8, 1<<20), resourceEgress), 400)
	c := newCapacity(Config{}, 8, 1000)
	requireEqual(t, "viewers in 1,000 descriptors", admitUntilRefused(t, c, resourceDescriptors), 850)
	requireEqual(t, "spare descriptors", c.countSpareDescriptors(0), 100)
	testenv.RequireNoError(t, c.admitSession(Relays, &protocol.Subscribe{}, new(utilization.Reservation), defaultByteRate))
}

func TestOnlyResumingViewersUseTheCPUHeadroom(t *testing.T) {
	c := newCapacity(Config{}, 2, 1<<20)
	admitUntilRefused(t, c, resourceCPU)
	testenv.RequireNoError(t, c.admitSession(Viewers, &protocol.Subscribe{Paused: true}, new(utilization.Reservation), defaultByteRate))
	resuming := &protocol.Subscribe{Cursor: protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1, Sequence: 1}}}
	for c.admitSession(Viewers, resuming, new(utilization.Reservation), defaultByteRate) == nil {
		continue
	}
	if utilization := c.GetUtilization(); math.Abs(utilization-burstCPULimit) > 0.001 {
		t.Fatalf("resuming viewers were refused at utilization %.3f; expected %v", utilization, burstCPULimit)
	}
}

func TestStillPictureReservesTheConfiguredBitrate(t *testing.T) {
	f := newFixture(t, Config{}, false)
	for frameSize, expectedKbps := range map[int]int64{500: 2500, 21_000: 5000} {
		for index := range 1000 {
			f.appendFrame(getFrameKind(index, 60), frameSize)
		}
		requireEqual(t, "reservation in units of 100 kbit/s", f.engine.capacity.estimateByteRate(f.stream)*8/100_000, expectedKbps/100)
	}
}

func TestShedViewerIsToldWhileEarlierOnesAndRelaysStay(t *testing.T) {
	runVariants(t, Config{}, func(_ *testing.T, f *fixture) {
		earlier, newest, child := f.subscribe(Viewers, protocol.Subscribe{}), f.subscribe(Viewers, protocol.Subscribe{}), f.subscribe(Relays, protocol.Subscribe{})
		f.engine.capacity.ledger.RevokeNewest(0.1)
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
	m.run(now, m.socket.workspace, 0)
	overloadEnd := now + scheduler.StallTimeout - 2*statusInterval
	f.engine.overloadedUntil.Store(int64(overloadEnd))
	for expectedCount, pollTime := range []time.Duration{overloadEnd - statusInterval, overloadEnd} {
		m.run(pollTime, m.socket.workspace, 0)
		requireEqual(t, "struggling viewers", f.stream.Audience().StrugglingCount, expectedCount)
	}
}

func TestOverloadedNodeRefusesNewViewersUntilItsQueueHasDrained(t *testing.T) {
	e := testenv.Must(NewVirtual("relay-0", clock.Now))(t)
	network := e.capacity.Meter[resourceNetwork]
	e.capacity.Meter[resourceNetwork] = utilization.Resource{
		FailoverLimit: 1, GetUtilization: func() float64 { return 2 }, HasLastingQueue: func() bool { return true },
	}
	e.shedExcess(0)
	e.capacity.Meter[resourceNetwork] = network
	e.shedExcess(overloadMemory - 1)
	testenv.RequireErrorContains(t, e.capacity.checkCapacity(newViewer), "network")
	testenv.RequireNoError(t, e.capacity.checkCapacity(resumingViewer))
	e.shedExcess(overloadMemory)
	testenv.RequireNoError(t, e.capacity.checkCapacity(newViewer))
}
