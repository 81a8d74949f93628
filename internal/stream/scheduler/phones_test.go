package scheduler

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/optimum"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func (g generator) drawRate(low, high float64) float64 { return low + (high-low)*g.Float64() }

func drawSteadyLink(lowKbps, highKbps float64) func(generator) link.Profile {
	return func(g generator) link.Profile {
		return link.NewConstant(g.drawRate(lowKbps, highKbps), g.drawMillis(100, 160), 300*millisecond)
	}
}

func (g generator) drawOutageLink() link.Profile {
	return link.Profile{RTT: g.drawMillis(60, 160), Queue: 800 * millisecond, Phase: g.drawMillis(0, 17_500), Steps: []link.Step{
		{Duration: 6 * time.Second, RateKbps: g.drawRate(1500, 3500)}, {Duration: 4 * time.Second, RateKbps: g.drawRate(600, 1400)},
		{Duration: 2500 * millisecond}, {Duration: 5 * time.Second, RateKbps: g.drawRate(900, 2400)},
	}}
}

type phoneLink struct {
	name         string
	drawLink     func(generator) link.Profile
	reducedDelay time.Duration
	isDriverBusy bool
}

// phoneLinks are those of main_job.yaml, slow_phones.yaml and the playback benchmark.
var phoneLinks = []phoneLink{
	{name: "broadband", drawLink: func(g generator) link.Profile {
		return link.NewConstant(g.drawRate(50_000, 150_000), g.drawMillis(10, 50), 50*millisecond)
	}},
	{name: "outages", drawLink: generator.drawOutageLink},
	{name: "outages_busy_driver", drawLink: generator.drawOutageLink, isDriverBusy: true},
	{name: "outages_late_driver", drawLink: generator.drawOutageLink, reducedDelay: 80 * millisecond, isDriverBusy: true},
	{name: "rate_2000", drawLink: drawSteadyLink(1850, 2100)},
	{name: "rate_1300", drawLink: drawSteadyLink(1250, 1450)},
	{name: "rate_800", drawLink: drawSteadyLink(700, 900)},
	{name: "rate_500", drawLink: drawSteadyLink(450, 550)},
	{name: "slowdown", drawLink: func(g generator) link.Profile {
		return link.Profile{RTT: g.drawMillis(40, 100), Queue: 3 * time.Second, Steps: []link.Step{
			{Duration: g.drawMillis(12_000, 14_000), RateKbps: 8000}, {Duration: 12 * time.Second, RateKbps: 250}, {Duration: time.Minute, RateKbps: 8000},
		}}
	}},
}

// simulatePhoneLink runs ten viewers for each of streamCount streams. They use TCP, and behave like the real clients.
func simulatePhoneLink(t testing.TB, phone phoneLink, streamCount uint64) (group groupResult) {
	const viewerCount = 10
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+streamCount; seed++ {
		workers.Go(func() error {
			stream, g := recordStream(streamOptions{seed: seed, duration: 40 * time.Second}), generator{rand.New(rand.NewPCG(seed, 8))}
			for range viewerCount {
				viewer := g.drawStandbyViewer(phone.drawLink(g), tcplink.Config{})
				viewer.obeysDeadlines, viewer.reducedDelay, viewer.isDriverBusy = true, phone.reducedDelay, phone.isDriverBusy
				result, measured := simulateViewer(stream, viewer), stream.listMeasuredFrames(10*time.Second)
				if result.err != nil {
					return fmt.Errorf("seed %d: %w", seed, result.err)
				}
				optimal := optimum.Solve(&viewer.link, measured)
				mutex.Lock()
				group.addViewer(stream, &viewer, result, measured[0].CapturedAt)
				group.optimal.BaseFrames += optimal.BaseFrames
				group.optimal.AllFrames += optimal.AllFrames
				mutex.Unlock()
			}
			return nil
		})
	}
	testenv.RequireNoError(t, workers.Wait())
	return group
}

// BenchmarkPhones prints the results of 200 viewers on each of phoneLinks. First frames omit the handshake.
func BenchmarkPhones(b *testing.B) {
	columns := []string{
		"first_frame_p50_ms", "first_frame_p99_ms", "base_efficiency", "frame_efficiency", "gap_ratio", "freeze_p50_ms",
		"frame_age_p50_ms", "stale_arrival_ratio", "late", "reconnect_count", "audio_missed_ratio", "acks/s", "writes/s",
	}
	fmt.Printf("\n| link | %s |\n", strings.Join(columns, " | "))
	for _, phone := range phoneLinks {
		group := simulatePhoneLink(b, phone, 20)
		metrics := group.computeMetrics()
		fmt.Printf("| %s |", phone.name)
		for _, column := range columns {
			fmt.Printf(" %.4g |", metrics[column])
		}
		fmt.Println()
	}
}

// simulatePhones returns the metrics of 60 viewers on one of phoneLinks.
func simulatePhones(t *testing.T, name string) map[string]float64 {
	index := slices.IndexFunc(phoneLinks, func(candidate phoneLink) bool { return candidate.name == name })
	group := simulatePhoneLink(t, phoneLinks[index], 6)
	if group.lateCount > 0 {
		t.Errorf("%d frames were late; expected 0", group.lateCount)
	}
	return group.computeMetrics()
}

func TestSlowJoinersKeepACachedKeyframeThatFits(t *testing.T) {
	t.Parallel()
	if actual := simulatePhones(t, "rate_1300")["first_frame_p50_ms"]; actual > 1300 {
		t.Errorf("the median first frame took %v ms; expected at most 1300", actual)
	}
}

func TestNarrowLinksKeepTheirKeyframes(t *testing.T) {
	t.Parallel()
	if actual := simulatePhones(t, "rate_500")["base_efficiency"]; actual < 0.75 {
		t.Errorf("the base efficiency is %.2f; expected at least 0.75", actual)
	}
}

func TestPhonesOfALateDriverKeepTheirFrames(t *testing.T) {
	t.Parallel()
	if actual := simulatePhones(t, "outages_late_driver")["frame_efficiency"]; actual < 0.785 {
		t.Errorf("the frame efficiency is %.3f; expected at least 0.785", actual)
	}
}

func TestPhonesOfABusyDriverKeepTheirFramesWithFewerAcks(t *testing.T) {
	t.Parallel()
	idle, busy := simulatePhones(t, "outages"), simulatePhones(t, "outages_busy_driver")
	for name, maxRatio := range map[string]float64{"acks/s": 0.75, "writes/s": 0.85} {
		if busy[name] > maxRatio*idle[name] {
			t.Errorf("%s is %.1f with a busy driver; expected at most %v of %.1f", name, busy[name], maxRatio, idle[name])
		}
	}
	if actual, expected := busy["frame_efficiency"], idle["frame_efficiency"]-0.005; actual < expected {
		t.Errorf("the frame efficiency is %.3f with a busy driver; expected at least %.3f", actual, expected)
	}
}
