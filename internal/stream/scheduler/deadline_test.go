package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

func TestOnlyAPredictableFrameOmitsItsDeadline(t *testing.T) {
	const streamRate = 300_000
	for name, test := range map[string]struct {
		adjust   func(*fixture)
		expected bool
	}{
		"a slow link with a deep queue": {func(*fixture) {}, false},
		"state probing":                 {func(f *fixture) { f.state = stateProbing }, true},
		"a tenth of the stream's rate":  {func(f *fixture) { f.link.AssumeRate(0.1 * streamRate) }, true},
		"twice the stream's rate":       {func(f *fixture) { f.link.AssumeRate(2 * streamRate) }, true},
		"a queue of 100 ms":             {func(f *fixture) { f.transport.peakQueueBytes = 0.1 * f.link.Rate }, true},
		"an earlier missing segment":    {func(f *fixture) { f.transport.updateLossRatios(TransportState{HeldBytes: 1}) }, true},
		"no acknowledgement for 1 s":    {func(f *fixture) { f.link.LastArrival -= time.Second }, true},
	} {
		f := newFixture(Options{})
		f.appendFrames("K", 0)
		f.requireDelivery(t, "config 1", "1.1")
		f.appendFrames("0", 0)
		f.state, f.streamRate, f.transport.peakQueueBytes = stateReduced, streamRate, streamRate
		f.link.AssumeRate(0.6 * streamRate)
		test.adjust(f)
		if actual := f.needsDeadline(f.now, f.ring.Snapshot().GetFrame(1)); actual != test.expected {
			t.Errorf("%s: needsDeadline = %v; expected %v", name, actual, test.expected)
		}
	}
}

// drawBusyDriverViewer returns a viewer that obeys Deadline, and whose relay has no spare CPU time.
func (g generator) drawBusyDriverViewer(profile link.Profile) conditions {
	viewer := g.drawStandbyViewer(profile, tcplink.Config{})
	viewer.obeysDeadlines, viewer.isDriverBusy, viewer.reducedDelay = true, true, 150*millisecond
	return viewer
}

// unannouncedDelayAudiences meet a delay that the relay has no sign of when it writes a frame.
var unannouncedDelayAudiences = map[string]audience{
	// The second connection starts in state reduced, and its queue overflows for the first time.
	"resumer_on_a_short_queue": {streamOptions{duration: 11 * time.Second}, 10, 50, func(g generator, _ *recordedStream) conditions {
		viewer := g.drawBusyDriverViewer(link.NewConstant(g.drawRate(700, 1800), g.drawMillis(110, 160), 100*millisecond))
		start := g.drawMillis(6000, 6500)
		viewer.joinTime, viewer.disconnections = 2*time.Second, []interval{{start, start + g.drawMillis(100, 600)}}
		return viewer
	}},
	// The hole leaves the link idle until the keyframe at 10 s, which is captured over 1 s into an outage.
	"outage_of_an_idle_link": {
		streamOptions{duration: 12 * time.Second, keyframeRatio: 5, holes: []interval{{8100 * millisecond, 8300 * millisecond}}}, 4, 25,
		func(g generator, _ *recordedStream) conditions {
			return g.drawBusyDriverViewer(link.Profile{RTT: g.drawMillis(60, 160), Queue: 800 * millisecond, Steps: []link.Step{
				{Duration: g.drawMillis(8800, 9000), RateKbps: g.drawRate(1500, 2000)},
				{Duration: 2500 * millisecond}, {Duration: time.Minute, RateKbps: g.drawRate(600, 1200)},
			}})
		},
	},
}

func TestUnannouncedDelaysMakeNoFrameLate(t *testing.T) {
	t.Parallel()
	for name, viewers := range unannouncedDelayAudiences {
		if count := viewers.countViolations(t, findLateFrame); count > 0 {
			t.Errorf("%s: %d viewers received a late frame; expected 0", name, count)
		}
	}
}

// BenchmarkUnannouncedDelays counts the viewers with a late frame among 10,000.
func BenchmarkUnannouncedDelays(b *testing.B) {
	for name, viewers := range unannouncedDelayAudiences {
		b.Run(name, func(b *testing.B) {
			viewers.streamCount, viewers.viewerCount = 100, 100
			b.ReportMetric(float64(viewers.countViolations(b, findLateFrame)), "late")
		})
	}
}
