package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// linkedViewer is a viewer of an unlimited uplink.
type linkedViewer struct {
	Reservation
	connection Connection
	isPhone    bool
}

// audience gives a controller the samples of each viewer's own link, as package fanout does.
type audience struct {
	*Controller
	viewers  []*linkedViewer
	counters UplinkCounters
	// Each packet to a fast viewer is lost with the probability fastLossRatio, which delays its connection.
	fastLossRatio float64
	random        *rand.Rand
}

func newAudience(random *rand.Rand, fastCount, phoneCount int) *audience {
	a := &audience{Controller: New(Limits{}), random: random}
	for _, index := range random.Perm(fastCount + phoneCount) {
		a.admitViewer(index < phoneCount)
	}
	return a
}

func (a *audience) admitViewer(isPhone bool) (isAdmitted bool) {
	viewer := &linkedViewer{isPhone: isPhone}
	if isAdmitted = a.Admit(&viewer.Reservation, NewViewer, DefaultByteRate) == nil; isAdmitted {
		a.viewers = append(a.viewers, viewer)
	}
	return isAdmitted
}

func (a *audience) countFastViewers() (fastCount int) {
	for _, viewer := range a.viewers {
		if !viewer.isPhone {
			fastCount++
		}
	}
	return fastCount
}

// advance lets each phone's link pass passedShare of the stream, and drop the rest without a queue.
func (a *audience) advance(duration time.Duration, passedShare float64) {
	const packetCount, roundTrip = 20, 30 * time.Millisecond
	for end := a.counters.At + duration; a.counters.At < end; {
		a.counters.At += UpdateInterval
		for _, viewer := range a.viewers {
			sample, share := viewer.connection.Latest, 1.0
			sample.At, sample.RoundTrip, sample.MinRoundTrip = a.counters.At, roundTrip, roundTrip
			sample.PendingTime, sample.HasBeenFast = 0, true
			if viewer.isPhone && passedShare < 1 {
				sample.PendingTime, share = time.Second, passedShare
			} else if !viewer.isPhone && a.fastLossRatio > 0 && a.random.Float64() < packetCount*a.fastLossRatio {
				sample.PendingTime = 4 * roundTrip
				sample.LossCount++
			}
			sample.DeliveredCount += uint32(packetCount * share)
			sample.LossCount += packetCount - uint32(packetCount*share)
			a.counters.SentBytes += int64(share * DefaultByteRate * UpdateInterval.Seconds())
			a.counters.Verdicts[viewer.connection.AddSample(sample)]++
			if viewer.connection.HasUnqueuedLoss() {
				a.counters.UnqueuedLossCount++
			}
			if viewer.connection.IsWitness() {
				a.counters.WitnessCount++
			}
			viewer.SetHealth(viewer.connection.GetHealth())
		}
		a.Update(a.counters.At, Sample{Uplink: a.counters})
		a.viewers = slices.DeleteFunc(a.viewers, (*linkedViewer).IsRevoked)
	}
}

// TestSlowViewersNeverCostAFastViewerItsConnection also requires that the node then opens again.
func TestSlowViewersNeverCostAFastViewerItsConnection(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		fastCount, phoneCount := 1<<random.IntN(7), 8+random.IntN(100)
		a := newAudience(random, fastCount, phoneCount)
		a.advance(3*time.Second, 1)
		for range 3 {
			a.advance(time.Duration(200+random.IntN(5000))*time.Millisecond, 0.1+0.8*random.Float64())
			a.advance(time.Duration(random.IntN(3000))*time.Millisecond, 1)
		}
		requireBetween(t, fmt.Sprint("fast viewers with seed ", seed), a.countFastViewers(), fastCount, fastCount)
		if status := a.GetStatus(); 8*fastCount >= phoneCount && (status.UplinkRate > 0 || status.State != Open || status.OverloadCount > 0) {
			t.Fatalf("seed %d: with %d fast viewers and %d phones, status = %+v; expected no limit", seed, fastCount, phoneCount, status)
		}
		for deadline := a.counters.At + time.Minute; len(a.viewers) < 200 && a.counters.At < deadline; {
			if !a.admitViewer(false) {
				a.advance(time.Second, 1)
			}
		}
		requireBetween(t, fmt.Sprint("viewers after a minute with seed ", seed), len(a.viewers), 200, 200)
	}
}

func TestLossyMajorityBesideLosslessViewersStopsNoAdmission(t *testing.T) {
	a := newAudience(rand.New(rand.NewPCG(1, 0)), 20, 30)
	a.advance(2*time.Second, 1)
	for range 50 {
		a.advance(200*time.Millisecond, 0.9)
		if !a.admitViewer(len(a.viewers)%5 < 3) {
			t.Fatalf("a viewer was refused beside %d others", len(a.viewers))
		}
	}
}

func TestLimitFromABriefSlowdownOfAllViewersIsProbedAndRemoved(t *testing.T) {
	n := newNetwork(10_000, 100)
	n.advance(2500*time.Millisecond, 0)
	n.capacity, n.isPolicer = 60, true
	n.advance(time.Second, 0)
	requireBetween(t, "estimate", n.getEstimate(), 55, 66)
	n.capacity = 10_000
	n.advance(30*time.Second, UpdateInterval)
	requireBetween(t, "estimate after 30 s", n.getEstimate(), 0, 0)
}

func TestPolicerIsProbedOnlyOnceAndAtNoCostToEarlierViewers(t *testing.T) {
	n := newNetwork(10_000, 100)
	n.advance(2500*time.Millisecond, 0)
	n.capacity, n.isPolicer, n.isSmooth = 60, true, true
	n.advance(5*time.Second, 0)
	earlier := slices.Clone(n.viewers[:45])
	n.advance(2*time.Minute, UpdateInterval)
	requireBetween(t, "overloads", int(n.GetStatus().OverloadCount), 2, 2)
	requireBetween(t, "revoked of the earlier viewers", countRevoked(earlier), 0, 0)
	requireBetween(t, "viewers", len(n.viewers), 45, 60)
}
