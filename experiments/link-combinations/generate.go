package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

const (
	combinationCount = 20
	// Each match also has a majority of fast viewers on simulated links, which holds its bitrate.
	viewerCount, majorityCount = 10, 12
)

// step is one interval of a link's schedule. Rates are relative to the match's bitrate.
type step struct{ minSeconds, maxSeconds, minRate, maxRate float64 }

var shapes = []struct {
	name  string
	steps []step
}{
	{"below_base", []step{{9, 9, 0.25, 0.55}}},
	{"above_base", []step{{9, 9, 0.7, 1.1}}},
	{"varying", []step{{1, 6, 1, 2}, {1, 3, 0.2, 0.5}, {2, 6, 0.5, 1}, {0.5, 2, 0.1, 0.3}}},
	{"outages", []step{{4, 9, 0.6, 2}, {0.5, 3, 0, 0}, {3, 8, 0.3, 1}}},
	{"fast", []step{{2, 8, 1.7, 4}, {2, 8, 3, 10}}},
}

// combination is one match and the kernel links of its measured viewers.
type combination struct {
	name, description string
	// The remaining fields are entries of a scenario's lists.
	match, link, viewers string
}

// generator draws the parameters of combinations.
type generator struct{ *rand.Rand }

// drawBetween returns a log-uniformly distributed value.
func (g generator) drawBetween(low, high float64) float64 {
	if low == high {
		return low
	}
	return low * math.Pow(high/low, g.Float64())
}

func (g generator) drawSchedule(steps []step, bitrateKbps float64) string {
	var entries []string
	for _, step := range steps {
		seconds, rateKbps := g.drawBetween(step.minSeconds, step.maxSeconds), bitrateKbps*g.drawBetween(step.minRate, step.maxRate)
		entries = append(entries, fmt.Sprintf("{duration: %.1fs, rate_kbps: [%.0f, %.0f]}", seconds, 0.9*rateKbps, 1.1*rateKbps))
	}
	return strings.Join(entries, ", ")
}

// drawCombination gives every shape the same number of combinations, half of them with packet loss.
func (g generator) drawCombination(index int) combination {
	shape, lossPercent := shapes[index%len(shapes)], float64(index%2)*g.drawBetween(0.3, 3)
	name := fmt.Sprintf("%s_%d", shape.name, index/len(shapes))
	bitrateKbps, gopSeconds := g.drawBetween(600, 6000), g.drawBetween(1, 5)
	keyframeRatio, sizeCV := g.drawBetween(4, 16), g.drawBetween(0.1, 0.6)
	rttMs, queueMs := g.drawBetween(25, 250), g.drawBetween(60, 2000)
	const groupFormat = "  - {name: %s, count: %d, matches: %s, link: %s, join_spread: 2s, %s}\n"
	return combination{
		name: name,
		description: fmt.Sprintf("%.0f kbit/s, GOP %.1f s, keyframe %.0fx, CV %.2f; RTT %.0f ms, queue %.0f ms, loss %.1f%%",
			bitrateKbps, gopSeconds, keyframeRatio, sizeCV, rttMs, queueMs, lossPercent),
		match: fmt.Sprintf("  - {name: %s, bitrate_kbps: %.0f, keyframe_interval: %.1fs, keyframe_size_ratio: %.0f, frame_size_cv: %.2f, start_spread: 1s}\n",
			name, bitrateKbps, gopSeconds, keyframeRatio, sizeCV),
		link: fmt.Sprintf("  %s: {rtt_ms: [%.0f, %.0f], queue_ms: %.0f, schedule: [%s]}\n",
			name, 0.8*rttMs, 1.2*rttMs, queueMs, g.drawSchedule(shape.steps, bitrateKbps)),
		viewers: fmt.Sprintf(groupFormat, name+"_majority", majorityCount, name, "broadband", "join_at: 1s") +
			fmt.Sprintf(groupFormat, name, viewerCount, name, name, fmt.Sprintf("join_at: 3s, kernel_link: true, loss_percent: %.1f", lossPercent)),
	}
}

// generateScenario returns one scenario that runs all combinations at once.
func generateScenario(seed uint32, duration time.Duration) (source string, combinations []combination) {
	random := generator{rand.New(rand.NewPCG(uint64(seed), 0))}
	var matches, links, viewers strings.Builder
	for index := range combinationCount {
		drawn := random.drawCombination(index)
		combinations = append(combinations, drawn)
		matches.WriteString(drawn.match)
		links.WriteString(drawn.link)
		viewers.WriteString(drawn.viewers)
	}
	return fmt.Sprintf(`name: link_combinations
seed: %d
duration: %v
warmup: 10s
tls: true
cluster: {coordinators: 1, origins: 1, relays: 2, archives: 0, relay_cores: 2}
matches:
%slinks:
  broadband: {rate_kbps: 100000, rtt_ms: 20, queue_ms: 50}
%sviewers:
%s`, seed, duration, &matches, &links, &viewers), combinations
}
