package scheduler

import (
	"fmt"
	"math"
	"testing"
	"time"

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
	const maxWait = 550 * millisecond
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

func TestCongestionControlRestartsUnlessTheQueueOverflows(t *testing.T) {
	f := newFixture(Options{})
	f.slowTime = time.Second
	// The counters wrap around.
	state := TransportState{PacketCount: math.MaxUint32 - 100}
	for _, step := range []struct {
		name        string
		elapsed     time.Duration
		unsentBytes int
		lossCount   uint32
		expected    bool
	}{
		{"the first call", 0, 0, 0, true},
		{"a backlog soon after a restart", minRestartInterval - 1, 1, 0, false},
		{"a backlog and random loss", 1, 1, lossMemory * 3 / 100, true},
		{"no backlog", maxRestartInterval - 1, 0, 0, false},
		{"the end of the longest interval", 1, 0, 0, true},
		{"heavy loss", maxRestartInterval, 1, lossMemory / 10, false},
		{"the end of that loss", maxRestartInterval, 1, 0, true},
	} {
		f.now += step.elapsed
		state.UnsentBytes, state.PacketCount, state.LossCount = step.unsentBytes, state.PacketCount+lossMemory, state.LossCount+step.lossCount
		if actual := f.SetTransportState(f.now, state); actual != step.expected {
			t.Errorf("%s: SetTransportState = %v at a loss ratio of %.3f", step.name, actual, f.transport.lossRatio)
		}
	}
}
