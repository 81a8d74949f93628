package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

// drawNewViewer returns a viewer on TCP that joins once and may fail over once.
func (g generator) drawNewViewer(profile link.Profile, burstBytes int) conditions {
	viewer := conditions{
		seed: g.Uint64(), joinTime: g.drawMillis(2000, 4000), link: profile,
		tcp: &tcplink.Config{BurstBytes: burstBytes, OffloadBytes: offloadBytes},
	}
	useIdleDriver(&viewer)
	if start := viewer.joinTime + g.drawMillis(500, 12_000); start < 9*time.Second {
		viewer.disconnections = []interval{{start, start + g.drawMillis(50, 1200)}}
	}
	return viewer
}

// drawBucketViewer returns a viewer like those of scenarios/token_buckets.yaml.
func (g generator) drawBucketViewer(*recordedStream) conditions {
	queue := time.Duration(g.drawLogUniform(30, 2000)) * millisecond
	return g.drawNewViewer(link.NewConstant(g.drawLogUniform(700, 2200), g.drawMillis(20, 160), queue), drawOneOf(g, 32_000, 64_000, 128_000))
}

// drawShortQueueViewer returns a viewer like those of scenarios/short_queues.yaml.
func (g generator) drawShortQueueViewer(*recordedStream) conditions {
	profile := link.Profile{RTT: g.drawMillis(100, 260), Queue: g.drawMillis(50, 300), Phase: g.drawMillis(0, 10_000), Steps: []link.Step{
		{Duration: 5 * time.Second, RateKbps: g.drawLogUniform(1900, 4000)}, {Duration: 5 * time.Second, RateKbps: g.drawLogUniform(900, 2600)},
	}}
	return g.drawNewViewer(profile, 0)
}

var newViewerKinds = map[string]func(generator, *recordedStream) conditions{
	"token_bucket": generator.drawBucketViewer, "short_queue": generator.drawShortQueueViewer,
}

func TestNewConnectionsToWeakLinksGetNoLateFrame(t *testing.T) {
	t.Parallel()
	for name, drawViewer := range newViewerKinds {
		viewers := audience{streamOptions{duration: 12 * time.Second}, 4, 75, drawViewer}
		if count := viewers.countViolations(t, findLateFrame); count > 0 {
			t.Errorf("%s: %d viewers received a late frame; expected 0", name, count)
		}
	}
}

// drawStandbyViewer returns a joiner on TCP whose client has a standby.
func (g generator) drawStandbyViewer(profile link.Profile, config tcplink.Config) conditions {
	config.OffloadBytes = offloadBytes
	viewer := conditions{
		seed: g.Uint64(), joinTime: g.drawMillis(2000, 4000), link: profile, tcp: &config, hasStandby: true,
	}
	useIdleDriver(&viewer)
	return viewer
}

// drawWeakResumer returns a weak viewer that fails over so soon after its join that it may claim a fast link.
func (g generator) drawWeakResumer(*recordedStream) conditions {
	queue := time.Duration(g.drawLogUniform(25, 2500)) * millisecond
	profile := link.NewConstant(g.drawLogUniform(500, 2400), g.drawMillis(20, 260), queue)
	viewer := g.drawStandbyViewer(profile, tcplink.Config{BurstBytes: drawOneOf(g, 0, 24_000, 96_000, 256_000)})
	start := viewer.joinTime + g.drawMillis(500, 4000)
	viewer.disconnections = []interval{{start, start + profile.RTT + g.drawMillis(0, 500)}}
	viewer.obeysDeadlines = true
	return viewer
}

// standbyAudiences have the links of scenarios/, and the largest buckets of audit/scenarios/.
var standbyAudiences = map[string]struct {
	findViolation func(*recordedStream, *conditions, *outcome) string
	drawViewer    func(generator, *recordedStream) conditions
}{
	"weak_resumer": {findLateFrame, generator.drawWeakResumer},
	"deep_bucket": {findLateFrame, func(g generator, _ *recordedStream) conditions {
		profile := link.NewConstant(g.drawLogUniform(600, 2400), g.drawMillis(20, 200), g.drawMillis(500, 2500))
		return g.drawStandbyViewer(profile, tcplink.Config{BurstBytes: drawOneOf(g, 128_000, 256_000)})
	}},
	"varying_short_queue": {findLateFrame, func(g generator, _ *recordedStream) conditions {
		profile := link.Profile{RTT: g.drawMillis(180, 260), Queue: g.drawMillis(50, 150), Steps: []link.Step{
			{Duration: 5 * time.Second, RateKbps: g.drawLogUniform(2500, 4000)},
			{Duration: 5 * time.Second, RateKbps: g.drawLogUniform(900, 1500)},
		}}
		profile.Phase = g.drawMillis(0, 10_000)
		return g.drawStandbyViewer(profile, tcplink.Config{})
	}},
	"distant_short_queue": {findFastViewerViolation, func(g generator, _ *recordedStream) conditions {
		profile := link.NewConstant(g.drawLogUniform(3760, 4500), g.drawMillis(180, 260), g.drawMillis(40, 110))
		return g.drawStandbyViewer(profile, tcplink.Config{})
	}},
	"distant_shortest_queue": {findFastViewerViolation, func(g generator, _ *recordedStream) conditions {
		profile := link.NewConstant(g.drawLogUniform(3760, 4200), g.drawMillis(220, 280), g.drawMillis(30, 50))
		return g.drawStandbyViewer(profile, tcplink.Config{})
	}},
	"distant_lossy": {findFastViewerViolation, func(g generator, _ *recordedStream) conditions {
		profile := link.NewConstant(g.drawLogUniform(8000, 20_000), g.drawMillis(100, 200), 100*millisecond)
		return g.drawStandbyViewer(profile, tcplink.Config{LossPercent: 2})
	}},
}

func TestJoinersWithAStandbyHaveNoViolation(t *testing.T) {
	t.Parallel()
	for name, test := range standbyAudiences {
		joiners := audience{streamOptions{duration: 14 * time.Second}, 8, 40, test.drawViewer}
		if count := joiners.countViolations(t, test.findViolation); count > 0 {
			t.Errorf("%s: %d viewers had a violation; expected 0", name, count)
		}
	}
}

// BenchmarkJoinersWithAStandby counts the viewers with a violation among 10,000.
func BenchmarkJoinersWithAStandby(b *testing.B) {
	for name, test := range standbyAudiences {
		b.Run(name, func(b *testing.B) {
			joiners := audience{streamOptions{duration: 14 * time.Second}, 100, 100, test.drawViewer}
			b.ReportMetric(float64(joiners.countViolations(b, test.findViolation)), "violations")
		})
	}
}

// BenchmarkNewConnections counts the viewers with a late frame among 10,000.
func BenchmarkNewConnections(b *testing.B) {
	for name, drawViewer := range newViewerKinds {
		b.Run(name, func(b *testing.B) {
			viewers := audience{streamOptions{duration: 12 * time.Second}, 100, 100, drawViewer}
			b.ReportMetric(float64(viewers.countViolations(b, findLateFrame)), "late")
		})
	}
}
