package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

// A window below one chunk yields only samples of single chunks, in which an underestimated round trip appears as a low rate.
func TestDistantResumerRecoversFromAnOutdatedRate(t *testing.T) {
	t.Parallel()
	stream := recordStream(streamOptions{seed: 1, duration: 40 * time.Second, bitrateKbps: 1200})
	for roundTrip := 400 * millisecond; roundTrip <= 600*millisecond; roundTrip += 50 * millisecond {
		viewer := conditions{link: link.NewConstant(50_000, roundTrip, time.Second), disconnections: []interval{{12 * time.Second, 14 * time.Second}}}
		viewer.link.Steps = append([]link.Step{{Duration: 13 * time.Second, RateKbps: 100}}, viewer.link.Steps...)
		useIdleDriver(&viewer)
		if violation := findRecoveryViolation(stream, &viewer, simulateViewer(stream, viewer)); violation != "" {
			t.Errorf("round trip %v: %s", roundTrip, violation)
		}
	}
}

// The first samples of such a link count most of its round trip as transfer time.
func TestDistantJoinersOfABusyRelayLoseNoFrame(t *testing.T) {
	t.Parallel()
	options := streamOptions{duration: 10 * time.Second, bitrateKbps: 1200, keyframeRatio: 4}
	joiners := audience{options, 12, 25, func(g generator, stream *recordedStream) conditions {
		viewer := g.drawViewer(stream, 3, 50)
		viewer.link.RTT, viewer.driverTick = g.drawMillis(370, 400), 100*millisecond
		return viewer
	}}
	if count := joiners.countViolations(t, findFastViewerViolation); count > 0 {
		t.Errorf("%d viewers had a violation; expected 0", count)
	}
}

// The sample of a single frame cannot correct a rate that is too low because the round trip is.
func TestChildRelayRecoversOnALongerRoute(t *testing.T) {
	t.Parallel()
	children := audience{streamOptions{duration: 40 * time.Second, bitrateKbps: 670}, 8, 25, func(g generator, _ *recordedStream) conditions {
		steps := []link.Step{{Duration: 3 * time.Second, RateKbps: 3000}, {Duration: g.drawMillis(2000, 4000), RateKbps: g.drawLogUniform(60, 400)}}
		return conditions{
			seed: g.Uint64(), options: Options{Relay: true}, driverTick: 100 * millisecond, jitter: 10 * millisecond,
			link:       link.Profile{RTT: g.drawMillis(250, 400), Queue: time.Second, Steps: append(steps, link.Step{Duration: time.Hour, RateKbps: 3000})},
			extraDelay: g.drawMillis(150, 300), extraDelayTime: g.drawMillis(2000, 5000), tcp: &tcplink.Config{},
		}
	}}
	if count := children.countViolations(t, findRecoveryViolation); count > 0 {
		t.Errorf("%d relays did not recover; expected 0", count)
	}
}
