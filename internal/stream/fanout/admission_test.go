package fanout

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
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

func TestFullNodeResetsConnectionsThatItCannotAffordToAnswer(t *testing.T) {
	f := newFixture(t, Config{MaxViewers: 1}, true)
	acceptedEarlier := f.connect(Viewers)
	f.subscribe(Viewers, protocol.Subscribe{})
	f.engine.gate.refusalLimiter.SetBurst(0)
	if err := acceptedEarlier.Conn.(*tls.Conn).Handshake(); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the handshake returned %v; expected a reset", err)
	}
	// The reset can arrive before Dial returns.
	if connection, err := net.Dial("tcp", f.addresses[Viewers]); err == nil {
		defer connection.Close()
	}
	waitForValue(t, "refusals", 2, f.engine.admission.refusals[resourceViewers].Load)
	requireEqual(t, "key exchanges", f.engine.counters.keyExchanges.Load(), 1)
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
func admitUntilRefused(t *testing.T, a *admission, expected resource) (admittedCount int) {
	t.Helper()
	for ; ; admittedCount++ {
		if err := a.admitSession(Viewers, &protocol.Subscribe{}, defaultByteRate); err != nil {
			requireEqual(t, "the error "+err.Error()+" names the resource", strings.Contains(err.Error(), expected.String()), true)
			return admittedCount
		}
	}
}

func TestBurstIsAdmittedUpToEachLimit(t *testing.T) {
	requireEqual(t, "viewers in 1 Gbit/s", admitUntilRefused(t, newAdmission(Config{MaxEgressMbps: 1000}, 8, 1<<20), resourceEgress), 400)
	a := newAdmission(Config{}, 8, 1000)
	requireEqual(t, "viewers in 1,000 descriptors", admitUntilRefused(t, a, resourceDescriptors), 850)
	requireEqual(t, "spare descriptors", a.countSpareDescriptors(0), 100)
	testenv.RequireNoError(t, a.admitSession(Relays, &protocol.Subscribe{}, defaultByteRate))
}

func TestOnlyResumingViewersUseTheCPUHeadroom(t *testing.T) {
	a := newAdmission(Config{}, 2, 1<<20)
	admitUntilRefused(t, a, resourceCPU)
	testenv.RequireNoError(t, a.admitSession(Viewers, &protocol.Subscribe{Paused: true}, defaultByteRate))
	resuming := &protocol.Subscribe{Cursor: protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1, Sequence: 1}}}
	for a.admitSession(Viewers, resuming, defaultByteRate) == nil {
		continue
	}
	if utilization := a.getHighestUtilization(); math.Abs(utilization-resumingCPULimit) > 0.001 {
		t.Fatalf("resuming viewers were refused at utilization %.3f; expected %v", utilization, resumingCPULimit)
	}
}

// simulateLoad calibrates m on a machine whose costs are costFactor times the nominal ones.
func simulateLoad(m *cpuModel, duration time.Duration, busyFraction, costFactor float64) {
	for range duration / calibrationInterval {
		busyTime := time.Duration(busyFraction * m.coreCount * float64(calibrationInterval))
		totals := m.lastTotals
		totals.busyTime += busyTime
		totals.writeCount += uint64(busyTime.Seconds() / costFactor / writeCost)
		m.calibrate(m.lastTime+calibrationInterval, m.lastCPUTime+busyTime, totals)
	}
}

func TestCPULimitFollowsTheMachine(t *testing.T) {
	nominal, slow := newAdmission(Config{}, 2, 1<<20), newAdmission(Config{}, 2, 1<<20)
	simulateLoad(&nominal.cpu, time.Minute, 1, 1)
	simulateLoad(&slow.cpu, time.Minute, 1, 5)
	ratio := float64(admitUntilRefused(t, nominal, resourceCPU)) / float64(admitUntilRefused(t, slow, resourceCPU))
	if math.Abs(ratio-5) > 0.1 {
		t.Fatalf("a machine five times as fast admits %.2f times the viewers", ratio)
	}
}

func TestIdleTimeAndSuspensionDoNotChangeTheCPULimit(t *testing.T) {
	var m cpuModel
	m.init(2)
	simulateLoad(&m, time.Minute, 0.05, 10)
	totals := m.lastTotals
	totals.busyTime, totals.writeCount = totals.busyTime+10*time.Second, totals.writeCount+1
	m.calibrate(m.lastTime+5*time.Second, m.lastCPUTime, totals)
	requireEqual(t, "cost factor", m.getCostFactor(), 1)
}
