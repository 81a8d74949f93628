package topology

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// balanceCase describes a small cluster whose viewers join in one connection.
type balanceCase struct {
	relayCount, matchCount, viewersPerRelay int
	joinPeriod                              time.Duration
	// lastCostRatio is the cost of a viewer on the last relay, relative to the others.
	lastCostRatio float64
	// noise is the standard deviation of a reported utilization, relative to the true one.
	noise float64
}

type balanceRelay struct {
	placer *Placer
	// viewerCost is the true one. standbyCounts is by the index of the standby's relay.
	viewerCost, reportError float64
	viewerCount             int
	standbyCounts           map[int]int
	matches                 map[string]bool
	report                  RelayReport
}

// runJoins returns the relays once all viewers have joined.
func (c balanceCase) runJoins(seed uint64) []*balanceRelay {
	const stepsPerSecond, finalUtilization = 20, 0.55
	random, relays, indexes := rand.New(rand.NewPCG(seed, 0)), make([]*balanceRelay, c.relayCount), map[string]int{}
	for index := range relays {
		relays[index] = &balanceRelay{
			placer: NewPlacer(random.Uint64()), viewerCost: finalUtilization / float64(c.viewersPerRelay),
			standbyCounts: map[int]int{}, matches: map[string]bool{},
			report: RelayReport{ID: formatRelayID(index), Host: formatRelayID(index), Usable: true},
		}
		indexes[formatRelayID(index)] = index
	}
	relays[c.relayCount-1].viewerCost *= c.lastCostRatio
	viewerCounts, reportedCounts, phases := map[string]int{}, map[string]int{}, random.Perm(stepsPerSecond)
	stepCount := int(c.joinPeriod.Seconds() * stepsPerSecond)
	for step := range stepCount {
		var reports []RelayReport
		for index, relay := range relays {
			if step%stepsPerSecond == phases[index%stepsPerSecond] {
				relay.reportError = 0.6*relay.reportError + 0.8*c.noise*random.NormFloat64()
				utilization := float64(relay.viewerCount) * relay.viewerCost * (1 + relay.reportError)
				relay.report.Load = cluster.Load{Utilization: utilization, ViewerCount: relay.viewerCount}
			}
			relay.report.Load.CoreCount = c.viewersPerRelay/1500 + 1
			reports = append(reports, relay.report)
		}
		if step%stepsPerSecond == 0 {
			for _, relay := range relays {
				relay.placer.Update(time.Duration(step)*time.Second/stepsPerSecond, NewRelaySet(reports, relay.placer.RelaySet), EveryRelay)
			}
			maps.Copy(reportedCounts, viewerCounts)
		}
		total := c.relayCount * c.viewersPerRelay
		for range total*(step+1)/stepCount - total*step/stepCount {
			rank := int(math.Pow(float64(c.matchCount+1), random.Float64())) // roughly Zipf
			match, asked := fmt.Sprint("match-", seed, "-", rank), relays[random.IntN(c.relayCount)]
			request := Request{Match: match, ViewerCount: reportedCounts[match]}
			if asked.matches[match] {
				request.PreferredRelay = asked.report.ID
			}
			ids := asked.placer.Place(request).RelayIDs
			first := relays[indexes[ids[0]]]
			first.viewerCount++
			first.standbyCounts[indexes[ids[1]]]++
			first.matches[match] = true
			viewerCounts[match]++
		}
	}
	return relays
}

// measureImbalance returns the highest true utilization over the even one, after the failure of relay failedIndex, if that exists.
func measureImbalance(relays []*balanceRelay, failedIndex int) float64 {
	var viewerCount, capacity, highest float64
	for index, relay := range relays {
		if viewerCount += float64(relay.viewerCount); index == failedIndex {
			continue
		}
		count := relay.viewerCount
		if failedIndex >= 0 {
			count += relays[failedIndex].standbyCounts[index]
		}
		capacity, highest = capacity+1/relay.viewerCost, max(highest, float64(count)*relay.viewerCost)
	}
	return highest / (viewerCount / capacity)
}

// The first case is that of scenarios/main_job.yaml. Each figure is a median over the seeds.
func TestLoadIsEvenBeforeAndAfterTheLossOfAnyRelay(t *testing.T) {
	const seedCount = 15
	for _, test := range []struct {
		balanceCase
		maxImbalance, maxSubscriptionsPerMatch float64
	}{
		{balanceCase{4, 20, 1000, 18 * time.Second, 1, 0.06}, 1.045, 3},
		{balanceCase{4, 20, 1000, 18 * time.Second, 1.25, 0.06}, 1.055, 3},
		{balanceCase{4, 500, 1000, 18 * time.Second, 1, 0.06}, 1.04, 1},
	} {
		var before, after, subscriptionCounts []float64
		for seed := range uint64(seedCount) {
			relays := test.runJoins(seed)
			var worst, subscriptionCount float64
			for index, relay := range relays {
				worst, subscriptionCount = max(worst, measureImbalance(relays, index)), subscriptionCount+float64(len(relay.matches))
			}
			before, after = append(before, measureImbalance(relays, -1)), append(after, worst)
			subscriptionCounts = append(subscriptionCounts, subscriptionCount/float64(test.matchCount))
		}
		getMedian := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[seedCount/2] }
		if max(getMedian(before), getMedian(after)) > test.maxImbalance || getMedian(subscriptionCounts) > test.maxSubscriptionsPerMatch {
			t.Errorf("%+v: the imbalance is %.3f before the loss and %.3f after it, with %.2f subscriptions per match",
				test, getMedian(before), getMedian(after), getMedian(subscriptionCounts))
		}
	}
}

func TestOnlySmallChangesOfARelayWithRoomAreSmoothed(t *testing.T) {
	for name, test := range map[string]struct{ previous, reported, expected float64 }{
		"noise":        {0.5, 0.55, 0.51},
		"halved quota": {0.4, 0.8, 0.8},
		"nearly full":  {0.85, 0.92, 0.92},
	} {
		var relays *RelaySet
		for _, utilization := range []float64{test.previous, test.reported, test.reported} { // a coordinator repeats a report
			relays = NewRelaySet([]RelayReport{{Usable: true, Load: cluster.Load{Utilization: utilization, ViewerCount: 1000}}}, relays)
		}
		if actual := relays.sites[0].relays[0].utilization; math.Abs(actual-test.expected) > 1e-9 {
			t.Errorf("%s: utilization %v, expected %v", name, actual, test.expected)
		}
	}
}
