package scheduler

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

// addFailover lets viewer detect a silent relay and send Resume on a standby connection.
func (g generator) addFailover(viewer *conditions) {
	const detectionTime = 330 * millisecond
	start := g.drawMillis(8000, 12_000)
	viewer.disconnections = []interval{{start, start + detectionTime + viewer.link.RTT/2}}
}

func TestFastViewersOnTCPLoseNoFrameInAFailover(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		rateRatio, lossPercent float64
		maxRoundTripMillis     int
	}{{1.5, 0, 250}, {3, 0, 300}, {1.5, 1, 100}} {
		viewers := audience{streamOptions{duration: 16 * time.Second}, 4, 15, func(g generator, stream *recordedStream) conditions {
			viewer := conditions{
				seed: g.Uint64(), joinTime: g.drawMillis(0, 2000), tcp: &tcplink.Config{LossPercent: test.lossPercent},
				link: link.NewConstant(test.rateRatio*float64(stream.bitrateKbps), g.drawMillis(test.maxRoundTripMillis/2, test.maxRoundTripMillis), 300*millisecond),
			}
			useIdleDriver(&viewer)
			g.addFailover(&viewer)
			return viewer
		}}
		if count := viewers.countViolations(t, findFastViewerViolation); count > 0 {
			t.Errorf("%+v: %d viewers had a violation; expected 0", test, count)
		}
	}
}

func TestNearbyFastJoinersHardlyWaitForAKeyframe(t *testing.T) {
	const maxWait = 700 * millisecond
	t.Parallel()
	joiners := audience{streamOptions{duration: 5 * time.Second}, 4, 100, func(g generator, _ *recordedStream) conditions {
		viewer := conditions{joinTime: g.drawMillis(2000, 4000), link: link.NewConstant(50_000, g.drawMillis(10, 50), 50*millisecond)}
		useIdleDriver(&viewer)
		return viewer
	}}
	count := joiners.countViolations(t, func(stream *recordedStream, viewer *conditions, result *outcome) string {
		if wait := result.receipts[0].arrivalTime - viewer.joinTime + handshakeTripCount*viewer.link.RTT/2; wait > maxWait {
			return fmt.Sprintf("the first frame took %v", wait)
		}
		return findFastViewerViolation(stream, viewer, result)
	})
	if count > 0 {
		t.Errorf("%d viewers waited over %v or missed frames; expected 0", count, maxWait)
	}
}

func TestOnlyAnOverflowLimitsThePacingRate(t *testing.T) {
	f := newFixture(Options{})
	// The counters wrap around.
	state := TransportState{PacketCount: math.MaxUint32 - 100, HeldBytes: 1}
	f.SetTransportState(f.now, state)
	for _, step := range []struct {
		name              string
		elapsed, slowTime time.Duration
		lossPercent       uint32
		isLimited         bool
	}{
		{"random loss", time.Second, time.Second, 10, false},
		{"an overflow", time.Second, time.Second, 40, true},
		{"a link that stays slow", overflowMemory - 1, time.Second, 0, true},
		{"a link that keeps up", overflowMemory - 1, 0, 0, true},
		{"the end of overflowMemory", 1, 0, 0, false},
	} {
		f.now, f.slowTime = f.now+step.elapsed, step.slowTime
		state.PacketCount, state.LossCount = state.PacketCount+100, state.LossCount+step.lossPercent
		if byteRate := f.SetTransportState(f.now, state).MaxPacingRate; byteRate > 0 != step.isLimited {
			t.Errorf("%s: MaxPacingRate = %.0f; expected a limit: %v", step.name, byteRate, step.isLimited)
		}
	}
}

func TestOnlyASlowLinkGetsBurstsAndTheyFitItsQueue(t *testing.T) {
	const minRoundTrip = 100 * millisecond
	f := newFixture(Options{})
	state := TransportState{HeldBytes: 1, MinRoundTrip: minRoundTrip}
	for _, step := range []struct {
		name                 string
		linkState            linkState
		lossPercent          uint32
		queueDelay, expected time.Duration
	}{
		{"random loss", stateReduced, 2, 200 * millisecond, 0},
		{"an overflow of a link that may be fast", stateProbing, 40, 200 * millisecond, 0},
		{"a queue of 200 ms", stateReduced, 40, 200 * millisecond, maxPacedBurstTime},
		{"a queue of 100 ms", stateReduced, 40, 100 * millisecond, 20 * millisecond},
		{"a stall without an overflow", stateReduced, 0, time.Second, 20 * millisecond},
		{"a policer", stateReduced, 40, 0, 0},
	} {
		f.state, state.RoundTrip = step.linkState, minRoundTrip+step.queueDelay
		state.PacketCount, state.LossCount = state.PacketCount+100, state.LossCount+step.lossPercent
		if burstTime := f.SetTransportState(f.now, state).BurstTime; burstTime != step.expected {
			t.Errorf("%s: BurstTime = %v; expected %v", step.name, burstTime, step.expected)
		}
	}
}

func TestShortQueueRestartsOnlyASenderLimitedViewerThatMayBeFast(t *testing.T) {
	for name, test := range map[string]struct {
		linkState     linkState
		transport     TransportState
		shouldRestart bool
	}{
		"full":            {stateFull, TransportState{UnsentBytes: 8000}, true},
		"probing":         {stateProbing, TransportState{UnsentBytes: 8000}, true},
		"reduced":         {stateReduced, TransportState{UnsentBytes: 8000}, false},
		"no unsent bytes": {stateFull, TransportState{}, false},
		"missing segment": {stateFull, TransportState{UnsentBytes: 8000, HeldBytes: 1}, false},
		"full queue":      {stateFull, TransportState{UnsentBytes: 8000, RoundTrip: estimator.RoundTripTolerance}, false},
	} {
		f := newFixture(Options{})
		f.state, f.slowTime = test.linkState, 300*millisecond
		overflow := TransportState{PacketCount: 100, LossCount: 40, HeldBytes: 1}
		f.SetTransportState(f.now, overflow)
		test.transport.PacketCount, test.transport.LossCount = 2*overflow.PacketCount, overflow.LossCount
		control := f.SetTransportState(f.now+minRestartInterval, test.transport)
		if !control.HasShortQueue || control.ShouldRestart != test.shouldRestart {
			t.Errorf("%s: control = %+v; expected HasShortQueue and ShouldRestart = %v", name, control, test.shouldRestart)
		}
	}
}

func TestSlowLinkWithoutLossIsRarelyPolledOrRestarted(t *testing.T) {
	const duration = 40 * time.Second
	viewer := conditions{link: link.NewConstant(1200, 100*millisecond, time.Second), tcp: &tcplink.Config{}}
	useIdleDriver(&viewer)
	result := simulateViewer(recordStream(streamOptions{duration: duration}), viewer)
	if result.transportStateCount > 5*int(duration.Seconds()) || result.restartCount > 10 {
		t.Errorf("%d polls and %d restarts in %v; expected at most 5 polls a second and 10 restarts",
			result.transportStateCount, result.restartCount, duration)
	}
}

func TestOnlyANearAmpleLinkAcknowledgesRarely(t *testing.T) {
	stream := recordStream(streamOptions{duration: 10 * time.Second})
	for _, test := range []struct {
		rateKbps            float64
		roundTrip, expected time.Duration
	}{
		{100_000, 30 * millisecond, ampleAckInterval},
		{100_000, 100 * millisecond, fullAckInterval},
		{5000, 30 * millisecond, fullAckInterval},
	} {
		result := simulateViewer(stream, conditions{link: link.NewConstant(test.rateKbps, test.roundTrip, time.Second)})
		if actual := time.Duration(result.status.Delivery.AckIntervalMillis) * millisecond; actual != test.expected {
			t.Errorf("%+v: the acknowledgement interval is %v", test, actual)
		}
	}
}

func TestCongestionControlRestartsAtItsIntervals(t *testing.T) {
	f := newFixture(Options{})
	f.slowTime = time.Second
	// The counters wrap around.
	state := TransportState{PacketCount: math.MaxUint32 - 100}
	for _, step := range []struct {
		name        string
		elapsed     time.Duration
		unsentBytes int
		lossPercent uint32
		expected    bool
	}{
		{"the first call", 0, 0, 0, true},
		{"a backlog soon after a restart", minRestartInterval - 1, 1, 0, false},
		{"a backlog and random loss", 1, 1, 3, true},
		{"no backlog", maxRestartInterval - 1, 0, 0, false},
		{"the end of the longest interval", 1, 0, 0, true},
	} {
		f.now += step.elapsed
		state.UnsentBytes, state.PacketCount, state.LossCount = step.unsentBytes, state.PacketCount+100, state.LossCount+step.lossPercent
		if actual := f.SetTransportState(f.now, state).ShouldRestart; actual != step.expected {
			t.Errorf("%s: ShouldRestart = %v; expected %v", step.name, actual, step.expected)
		}
	}
}

// drawNearbyJoiners returns viewers that join when the cached keyframe is just young enough to be sent.
func drawNearbyJoiners(streamCount int, lossPercent float64, lastJoinMillis int) audience {
	return audience{streamOptions{duration: 5 * time.Second}, streamCount, 150, func(g generator, _ *recordedStream) conditions {
		profile := link.NewConstant(g.drawLogUniform(15_000, 40_000), g.drawMillis(10, 30), 150*millisecond)
		viewer := g.drawStandbyViewer(profile, tcplink.Config{LossPercent: lossPercent})
		viewer.joinTime, viewer.obeysDeadlines = g.drawMillis(3400, lastJoinMillis), true
		return viewer
	}}
}

func TestPacketLossCostsNearbyJoinersNoFrame(t *testing.T) {
	t.Parallel()
	if count := drawNearbyJoiners(40, 1, 3750).countViolations(t, findFastViewerViolation); count > 0 {
		t.Errorf("%d viewers had a violation; expected 0", count)
	}
}

// About 1 of these 3,000 viewers misses frames (BP30), and 7 do with the full margin of state probing.
func TestHeavierPacketLossRarelyCostsNearbyJoinersFrames(t *testing.T) {
	const maxCount = 3
	t.Parallel()
	if count := drawNearbyJoiners(20, 2, 3520).countViolations(t, findFastViewerViolation); count > maxCount {
		t.Errorf("%d viewers had a violation; expected at most %d", count, maxCount)
	}
}

// BenchmarkNearbyJoiners counts the viewers that miss frames among 15,000.
func BenchmarkNearbyJoiners(b *testing.B) {
	for _, lossPercent := range []float64{1, 2, 3} {
		b.Run(fmt.Sprint("loss_", lossPercent), func(b *testing.B) {
			b.ReportMetric(float64(drawNearbyJoiners(100, lossPercent, 3520).countViolations(b, findFastViewerViolation)), "violations")
		})
	}
}
