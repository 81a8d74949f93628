package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// drawJitteryViewer returns a broadband viewer of an overloaded host.
func (g generator) drawJitteryViewer() conditions {
	return conditions{
		seed: g.Uint64(), joinTime: g.drawMillis(0, 2000), link: link.NewConstant(8000, g.drawMillis(10, 50), 50*millisecond),
		jitter: g.drawMillis(30, 80), uplinkJitter: g.drawMillis(30, 80), driverTick: 35 * millisecond,
	}
}

// drawPauses returns count pauses after start.
func (g generator) drawPauses(start time.Duration, count, maxGapMillis, maxMillis int) (pauses []interval) {
	for range count {
		start += g.drawMillis(0, maxGapMillis)
		end := start + g.drawMillis(0, maxMillis)
		pauses, start = append(pauses, interval{start, end}), end
	}
	return pauses
}

// TestDelaysRarelyCauseViolations counts fast viewers that miss a frame and weak
// ones that receive one late. A longer route can look like a slow link (T2), so its limit exceeds 0.
func TestDelaysRarelyCauseViolations(t *testing.T) {
	testenv.RequireLongTests(t)
	const streamCount, viewerCount = 8, 100
	t.Parallel()
	for _, test := range []struct {
		name                  string
		bitrateKbps, maxCount int
		drawViewer            func(generator) conditions
	}{
		{"pauses during a join", 250, 0, func(g generator) conditions {
			viewer := g.drawJitteryViewer()
			viewer.readPauses = g.drawPauses(viewer.joinTime, 2, 250, 250)
			return viewer
		}},
		{"repeated pauses", 250, 0, func(g generator) conditions {
			viewer := g.drawJitteryViewer()
			viewer.readPauses = g.drawPauses(g.drawMillis(4000, 6000), 4, 150, 500)
			return viewer
		}},
		{"longer route", 250, 1, func(g generator) conditions {
			viewer := g.drawJitteryViewer()
			viewer.extraDelay, viewer.extraDelayTime = g.drawMillis(0, 250), g.drawMillis(0, 5000)
			return viewer
		}},
		{"slow start", 2500, 0, func(g generator) conditions {
			viewer := conditions{seed: g.Uint64(), joinTime: g.drawMillis(2000, 4000), tcp: &tcplink.Config{}}
			viewer.link = link.NewConstant(g.drawLogUniform(5000, 12_000), g.drawMillis(150, 350), 200*millisecond)
			useIdleDriver(&viewer)
			return viewer
		}},
		{"lower rate and handshakes after an outage", 250, 0, func(g generator) conditions {
			viewer := g.drawNarrowPhone(false)
			viewer.link.Steps[1].RateKbps, viewer.link.Steps[3].RateKbps = g.drawLogUniform(120, 140), g.drawLogUniform(90, 100)
			viewer.jitter, viewer.uplinkJitter, viewer.driverTick = g.drawMillis(15, 40), g.drawMillis(15, 40), 35*millisecond
			viewer.readPauses, viewer.recoveryBytes, viewer.obeysDeadlines = nil, 6000, true
			return viewer
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			count := 0
			for seed := range uint64(streamCount) {
				stream := recordStream(streamOptions{seed: seed, duration: 16 * time.Second, bitrateKbps: test.bitrateKbps})
				g := generator{rand.New(rand.NewPCG(seed, 3))}
				for range viewerCount {
					viewer := test.drawViewer(g)
					result := simulateViewer(stream, viewer)
					if result.err != nil {
						t.Fatal(result.err)
					}
					fast := viewer.link.MinRateKbps() >= fastRateRatio*float64(test.bitrateKbps)
					if result.countLate(&viewer) > 0 || fast && result.countMissed(stream, &viewer) > 0 {
						count++
						printTrace(stream, viewer, test.name)
					}
				}
			}
			if count > test.maxCount {
				t.Errorf("%d of %d viewers had a violation; expected at most %d", count, streamCount*viewerCount, test.maxCount)
			}
		})
	}
}

func TestResumeFromAnOldCursorDeliversNoStaleFrame(t *testing.T) {
	t.Parallel()
	stream := recordStream(streamOptions{seed: 1, duration: 12 * time.Second})
	g := generator{rand.New(rand.NewPCG(1, 4))}
	for range 400 {
		start := g.drawMillis(5000, 9000)
		end := start + g.drawMillis(400, 1000)
		viewer := conditions{
			seed: g.Uint64(), link: link.NewConstant(g.drawLogUniform(750, 1900), 2*millisecond, 200*millisecond),
			disconnections: []interval{{start, end}},
		}
		for _, frame := range simulateViewer(stream, viewer).receipts {
			if frame.getAge() > protocol.MaxFrameAge {
				t.Errorf("frame %d arrived at age %v; viewer %+v", frame.Sequence, frame.getAge(), viewer)
			}
		}
	}
}
