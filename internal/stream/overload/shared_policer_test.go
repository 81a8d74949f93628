package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// policedAudience puts the phones of an audience behind one policer, which its fast viewers bypass.
type policedAudience struct {
	*audience
	// capacity is in viewers. The bucket holds 1 s of it, and bucketLevel is in viewer-seconds.
	capacity, bucketLevel float64
	// Every bypassInterval-th viewer bypasses the policer, or none if that is 0.
	bypassInterval, admittedCount int
	// The first retransmissionTime of lossyTime passes only half of capacity as new bytes.
	lossyTime, retransmissionTime time.Duration
}

func newPolicedAudience(capacity float64, viewerCount, bypassInterval int) *policedAudience {
	p := &policedAudience{audience: newAudience(rand.New(rand.NewPCG(1, 0)), 0, 0), capacity: capacity, bypassInterval: bypassInterval}
	for range viewerCount {
		p.offerViewer()
	}
	p.advanceWithJoins(4*time.Second, 0)
	return p
}

func (p *policedAudience) offerViewer() {
	if p.admitViewer(p.bypassInterval == 0 || p.admittedCount%p.bypassInterval > 0) {
		p.admittedCount++
	}
}

func (p *policedAudience) countPolicedViewers() int { return len(p.viewers) - p.countFastViewers() }

// advanceWithJoins offers a new viewer every joinInterval, or none if that is 0.
func (p *policedAudience) advanceWithJoins(duration, joinInterval time.Duration) {
	for end := p.counters.At + duration; p.counters.At < end; {
		if joinInterval > 0 && p.counters.At%joinInterval == 0 {
			p.offerViewer()
		}
		policedCount, passedShare := float64(p.countPolicedViewers()), 1.0
		if p.bucketLevel = min(p.bucketLevel+(p.capacity-policedCount)*UpdateInterval.Seconds(), p.capacity); p.bucketLevel < 0 {
			p.bucketLevel, passedShare = 0, p.capacity/policedCount
			if p.lossyTime += UpdateInterval; p.lossyTime <= p.retransmissionTime {
				passedShare /= 2
			}
		}
		p.advance(UpdateInterval, passedShare)
	}
}

func requireNoneRevoked(t *testing.T, viewers []*linkedViewer) {
	t.Helper()
	if index := slices.IndexFunc(viewers, (*linkedViewer).IsRevoked); index >= 0 {
		t.Fatalf("viewer %d of the first %d was revoked", index, len(viewers))
	}
}

func TestSlowViewersNeverCostAFastViewerWithRandomLossItsConnection(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		fastCount, phoneCount := 1<<random.IntN(7), 8+random.IntN(100)
		a := newAudience(random, fastCount, phoneCount)
		a.fastLossRatio = 0.001 + 0.009*random.Float64()
		a.advance(3*time.Second, 1)
		a.advance(5*time.Second, 0.1+0.8*random.Float64())
		requireBetween(t, fmt.Sprint("fast viewers with seed ", seed), a.countFastViewers(), fastCount, fastCount)
		if status := a.GetStatus(); 3*fastCount >= phoneCount && (status.UplinkRate > 0 || status.State != Open) {
			t.Fatalf("seed %d: with %d fast viewers and %d phones, status = %+v; expected no limit", seed, fastCount, phoneCount, status)
		}
	}
}

func TestViewersOnAnotherRouteDoNotHideAPolicerThatACrowdFills(t *testing.T) {
	for _, joinInterval := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		p := newPolicedAudience(22, 12, 6)
		earlier := slices.Clone(p.viewers)
		p.advanceWithJoins(2*time.Minute, joinInterval)
		requireBetween(t, fmt.Sprint("policed viewers with a join every ", joinInterval), p.countPolicedViewers(), 15, 22)
		requireNoneRevoked(t, earlier)
	}
}

func TestPolicerThatACrowdHasFilledIsNotProbed(t *testing.T) {
	p := newPolicedAudience(22, 16, 0)
	p.advanceWithJoins(time.Minute, 200*time.Millisecond)
	requireBetween(t, "overloads", int(p.GetStatus().OverloadCount), 1, 1)
	requireBetween(t, "viewers", len(p.viewers), 16, 22)
}

func TestLowFirstMeasurementOfAPolicerShedsNoViewerThatItHasCarried(t *testing.T) {
	p := newPolicedAudience(22, 16, 0)
	earlier := slices.Clone(p.viewers)
	p.retransmissionTime = 2 * lossWindow
	p.advanceWithJoins(10*time.Second, 200*time.Millisecond)
	requireBetween(t, "overloads", int(p.GetStatus().OverloadCount), 1, 1)
	requireNoneRevoked(t, earlier)
}

func TestTrialOfAPolicerEndsAtItsFirstLossyWindow(t *testing.T) {
	p := newPolicedAudience(1000, 100, 0)
	p.capacity = 60
	p.advanceWithJoins(5*time.Second, 0)
	earlier := slices.Clone(p.viewers)
	p.lossyTime = 0
	p.advanceWithJoins(time.Minute, UpdateInterval)
	requireBetween(t, "time with losses", p.lossyTime, UpdateInterval, 2*lossWindow)
	requireNoneRevoked(t, earlier)
}

func TestSparedViewerOfTheSurplusIsShedOnceItsConnectionShowsTheLimit(t *testing.T) {
	n := newNetwork(10_000, 100)
	n.advance(2500*time.Millisecond, 0)
	newest := n.viewers[99]
	newest.SetHealth(OnTime)
	n.capacity, n.isPolicer = 60, true
	n.advance(time.Second, 0)
	requireBetween(t, "shed viewers", n.shedCount, 45, 55)
	if newest.IsRevoked() {
		t.Fatal("a viewer with the health OnTime was revoked")
	}
	newest.SetHealth(OnTimeWithLoss)
	if n.advance(UpdateInterval, 0); !newest.IsRevoked() {
		t.Fatal("a viewer of the surplus with the health OnTimeWithLoss was not revoked")
	}
}
