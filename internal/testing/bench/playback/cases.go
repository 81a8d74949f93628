package playback

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
)

const queueTime = 300 * time.Millisecond

// Case is the path from the relays to one viewer.
type Case struct {
	Name string
	Link kernellink.Config
	// CoalesceDelay is the relays' flag of that name.
	CoalesceDelay time.Duration
}

func newLink(rateKbps float64, roundTripMs, jitterMs int) kernellink.Config {
	return kernellink.Config{
		Profile: link.NewConstant(rateKbps, time.Duration(roundTripMs)*time.Millisecond, queueTime),
		Jitter:  time.Duration(jitterMs) * time.Millisecond,
	}
}

// newSlowdown returns a fast link that has rateKbps from second 10 to second 20 of each minute.
func newSlowdown(rateKbps float64) kernellink.Config {
	const fastKbps = 8000
	return kernellink.Config{Profile: link.Profile{RTT: 60 * time.Millisecond, Queue: queueTime, Steps: []link.Step{
		{Duration: 10 * time.Second, RateKbps: fastKbps},
		{Duration: 10 * time.Second, RateKbps: rateKbps},
		{Duration: 40 * time.Second, RateKbps: fastKbps},
	}}}
}

var namedCases = []Case{
	{Name: "clean", Link: newLink(20_000, 20, 0)},
	{Name: "batch_100", Link: newLink(20_000, 20, 0), CoalesceDelay: 100 * time.Millisecond},
	{Name: "batch_200", Link: newLink(20_000, 20, 0), CoalesceDelay: 200 * time.Millisecond},
	{Name: "jitter_300", Link: newLink(8000, 60, 300)},
	{Name: "rate_1500", Link: newLink(1500, 100, 30)},
	{Name: "rate_1150", Link: newLink(1150, 100, 30)},
	{Name: "rate_800", Link: newLink(800, 150, 30)},
	{Name: "rate_500", Link: newLink(500, 150, 30)},
	{Name: "slowdown_1200", Link: newSlowdown(1200)},
	{Name: "slowdown_250", Link: newSlowdown(250)},
}

// FindCases returns the cases with names, or all of them if names is empty.
func FindCases(names []string) ([]Case, error) {
	if len(names) == 0 {
		return namedCases, nil
	}
	var cases []Case
	for _, name := range names {
		index := slices.IndexFunc(namedCases, func(c Case) bool { return c.Name == name })
		if index < 0 {
			var knownNames []string
			for _, c := range namedCases {
				knownNames = append(knownNames, c.Name)
			}
			return nil, fmt.Errorf("case %q must be one of %v", name, knownNames)
		}
		cases = append(cases, namedCases[index])
	}
	return cases, nil
}

// GenerateCases returns count links whose rate varies by up to 40% around a mean of 0.7 to 12 Mbit/s, with a round
// trip of 30 to 200 ms and up to 200 ms of jitter. A quarter of them lose 1% of their packets.
func GenerateCases(count int, seed uint64) []Case {
	random := rand.New(rand.NewPCG(seed, 0))
	drawUniform := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	cases := make([]Case, count)
	for index := range cases {
		rateKbps := math.Exp(drawUniform(math.Log(700), math.Log(12_000)))
		roundTripMs, jitterMs := int(drawUniform(30, 200)), int(drawUniform(0, 200))
		config := newLink(rateKbps, roundTripMs, jitterMs)
		config.Steps = make([]link.Step, 20)
		for step := range config.Steps {
			duration := time.Duration(drawUniform(1, 6) * float64(time.Second))
			config.Steps[step] = link.Step{Duration: duration, RateKbps: rateKbps * drawUniform(0.6, 1.4)}
		}
		if random.IntN(4) == 0 {
			config.LossPercent = 1
		}
		name := fmt.Sprintf("%.0fkbps_rtt%d_jitter%d_loss%.0f", rateKbps, roundTripMs, jitterMs, config.LossPercent)
		cases[index] = Case{Name: name, Link: config}
	}
	return cases
}
