package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// network is a fluid model of an uplink whose viewers all watch one match, with a keyframe every 2 s.
type network struct {
	*Controller
	now     time.Duration
	viewers []*Reservation
	// capacity is in viewers. A policer has no queue, so its backlog waits in the sockets.
	capacity  float64
	isPolicer bool
	// foreignDelay is that of a queue that only the probes meet, and verdict, unless Prompt, that of all viewers.
	foreignDelay time.Duration
	verdict      Verdict
	// randomLossShare, unless 0, is the part of its stream that each viewer's TCP passes under random loss.
	randomLossShare float64
	// isSmooth replaces the match by many whose keyframes do not coincide.
	isSmooth bool
	// stall is that of each Sample.
	stall time.Duration

	backlog float64 // in bytes
	// Connections remember a policer's losses until lossyUntil.
	lossyUntil time.Duration
	counters   UplinkCounters
	pending    []Probe
	shedCount  int
}

func newNetwork(capacity float64, viewerCount int) *network {
	n := &network{Controller: New(Limits{}), capacity: capacity}
	n.viewers = admitViewers(n.Controller, NewViewer, viewerCount)
	return n
}

// advance offers a new viewer every joinInterval, or none if that is 0.
func (n *network) advance(duration, joinInterval time.Duration) {
	for end := n.now + duration; n.now < end; {
		n.now += UpdateInterval
		if joinInterval > 0 && n.now%joinInterval == 0 {
			n.viewers = append(n.viewers, admitViewers(n.Controller, NewViewer, 1)...)
		}
		n.transmit()
		for ; len(n.pending) > 0 && n.pending[0].At+n.pending[0].Delay < n.now; n.pending = n.pending[1:] {
			n.AddProbe(n.pending[0], n.counters)
		}
		n.Update(n.now, Sample{Stall: n.stall, Uplink: n.counters})
		if revokedCount := countRevoked(n.viewers); revokedCount > 0 {
			n.shedCount += revokedCount
			n.viewers = slices.DeleteFunc(n.viewers, (*Reservation).IsRevoked)
		}
	}
}

func (n *network) transmit() {
	written := float64(len(n.viewers)) * DefaultByteRate * UpdateInterval.Seconds() * 0.88
	if n.isSmooth {
		written /= 0.88
	} else if n.now%(2*time.Second) == 0 {
		written += float64(len(n.viewers)) * DefaultByteRate * 0.24
	}
	passed := min(n.backlog+written, n.capacity*DefaultByteRate*UpdateInterval.Seconds())
	n.backlog += written - passed
	delay, verdict := time.Duration(n.backlog/n.capacity/DefaultByteRate*float64(time.Second)), n.verdict
	if delay > maxExcessDelay {
		verdict = Delayed
	}
	if n.isPolicer {
		written, delay = passed, 0
		if verdict == Delayed {
			verdict, n.lossyUntil = Policed, n.now+lossTimeConstant
		}
	}
	if n.now < n.lossyUntil {
		n.counters.UnqueuedLossCount += int64(len(n.viewers))
	}
	if n.randomLossShare > 0 {
		written, verdict = written*n.randomLossShare, Policed
	}
	n.counters.At, n.counters.SentBytes = n.now, n.counters.SentBytes+int64(written)
	n.counters.Verdicts[verdict] += int64(len(n.viewers))
	n.pending = append(n.pending, Probe{UplinkCounters: n.counters, Delay: delay + n.foreignDelay})
}

func (n *network) getEstimate() float64 { return n.GetStatus().UplinkRate / DefaultByteRate }

func TestKeyframesRevealTheCapacityAndASteadyFullLinkShedsNobody(t *testing.T) {
	n := newNetwork(160, 100)
	n.advance(3*time.Second, 0)
	requireBetween(t, "estimate in viewers", n.getEstimate(), 145, 170)
	n.advance(5*time.Minute, UpdateInterval)
	requireBetween(t, "viewers", len(n.viewers), 125, 142)
	requireBetween(t, "shed viewers", n.shedCount, 0, 0)
}

func TestKeyframesRevealTheCapacityBeforeTheLinkIsFull(t *testing.T) {
	for _, viewerCount := range []int{68, 80, 128} {
		n := newNetwork(160, viewerCount)
		n.advance(2500*time.Millisecond, 0) // the first keyframe is at 2 s
		requireBetween(t, fmt.Sprint("estimate with ", viewerCount, " viewers"), n.getEstimate(), 152, 168)
	}
}

func TestSuddenLimitIsMeasuredWithinFivePercent(t *testing.T) {
	n := newNetwork(16_000, 320)
	n.advance(5*time.Second, 0)
	n.capacity = 160
	n.advance(time.Second, 0)
	requireBetween(t, "estimate in viewers", n.getEstimate(), 152, 168)
}

func TestSuddenLimitShedsTheNewestWithinASecondAndIsForgottenLater(t *testing.T) {
	for _, isPolicer := range []bool{false, true} {
		n := newNetwork(10_000, 100)
		n.advance(2500*time.Millisecond, 0)
		earliest := slices.Clone(n.viewers[:45])
		n.capacity, n.isPolicer = 60, isPolicer
		n.advance(time.Second, 0)
		requireBetween(t, "viewers", len(n.viewers), 45, 52)
		status := n.GetStatus()
		if status.State != Overloaded || !status.HasDelayedViewers || len(admitViewers(n.Controller, ResumingViewer, 10)) > 1 {
			t.Fatalf("status = %+v; expected Overloaded, HasDelayedViewers, and no admission into the queue", status)
		}
		n.advance(20*time.Second, 0)
		requireBetween(t, "revoked of the earliest viewers", countRevoked(earliest), 0, 0)
		n.capacity = 10_000
		n.advance(lifetimeRatio*policerDoublingTime, 0)
		requireBetween(t, "estimate", n.getEstimate(), 0, 0)
	}
}

func TestQueuesThatAreNotOnTheUplinkSetNoLimit(t *testing.T) {
	for name, change := range map[string]func(*network){
		"on a path that viewers do not use": func(n *network) { n.foreignDelay = 200 * time.Millisecond },
		"on all viewers' own links":         func(n *network) { n.verdict = Delayed },
		"on the lossy links of a few viewers": func(n *network) {
			n.capacity, n.isPolicer = 4, true
			n.Release(n.viewers[0])
		},
	} {
		n := newNetwork(10_000, minAffectedCount)
		n.advance(time.Second, 0)
		change(n)
		n.advance(30*time.Second, 0)
		if status := n.GetStatus(); status.UplinkRate != 0 || status.State != Open || n.shedCount > 0 {
			t.Errorf("with a queue %s, status = %+v", name, status)
		}
	}
}

func TestOnlyLossWithoutAQueueOnAFastLinkIsPolicing(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for name, test := range map[string]struct {
		change   func(previous, next *ConnectionSample)
		expected Verdict
	}{
		"policer":            {func(_, _ *ConnectionSample) {}, Policed},
		"no backlog":         {func(_, next *ConnectionSample) { next.PendingTime = roundTrip }, Lossy},
		"no backlog or loss": {func(_, next *ConnectionSample) { next.PendingTime, next.LossCount = 0, 0 }, Prompt},
		"joiner":             {func(_, next *ConnectionSample) { next.IsStarting = true }, Starting},
		"own queue":          {func(_, next *ConnectionSample) { next.RoundTrip += queueDelay }, Delayed},
		"drained queue":      {func(previous, _ *ConnectionSample) { previous.RoundTrip += queueDelay }, Delayed},
		"random loss":        {func(_, next *ConnectionSample) { next.LossCount = 3 }, Delayed},
		"slow link":          {func(_, next *ConnectionSample) { next.HasBeenFast = false }, Delayed},
		"dead peer":          {func(_, next *ConnectionSample) { next.DeliveredCount = 100 }, Delayed},
	} {
		previous := ConnectionSample{RoundTrip: roundTrip, MinRoundTrip: roundTrip, DeliveredCount: 100}
		next := previous
		next.At, next.PendingTime, next.HasBeenFast = time.Second, time.Second, true
		next.DeliveredCount, next.LossCount = 200, 10
		test.change(&previous, &next)
		var connection Connection
		connection.AddSample(previous)
		if verdict := connection.AddSample(next); verdict != test.expected {
			t.Errorf("%s: verdict = %d; expected %d", name, verdict, test.expected)
		}
	}
}

func TestLossesAfterEachKeyframeSetNoLimit(t *testing.T) {
	n := newNetwork(10_000, 100)
	n.advance(2*time.Second, 0)
	for range 15 {
		n.verdict = Policed
		n.advance(600*time.Millisecond, 0)
		n.verdict = Prompt
		n.advance(1400*time.Millisecond, 0)
	}
	requireBetween(t, "estimate", n.getEstimate(), 0, 0)
}

func TestBriefQueuesKeepALimitFromExpiring(t *testing.T) {
	n := newNetwork(160, 100)
	n.advance(3*time.Second, 0)
	for _, r := range n.viewers[30:] {
		n.Release(r)
	}
	n.viewers = n.viewers[:30]
	n.advance(time.Minute, 0)
	requireBetween(t, "estimate in viewers", n.getEstimate(), 145, 210)
}

func TestLimitThatRandomLossCausedEndsWithIt(t *testing.T) {
	for _, viewerCount := range []int{20, 1000} {
		n := newNetwork(100_000, viewerCount)
		n.advance(2500*time.Millisecond, 0)
		n.randomLossShare = 0.15
		n.advance(4600*time.Millisecond, 0)
		requireBetween(t, "estimate during the loss", n.getEstimate(), 0.1, 0.3*float64(viewerCount))
		n.randomLossShare = 0
		n.advance(5*time.Second, 0)
		requireBetween(t, "estimate after the loss", n.getEstimate(), 0, 0)
		requireBetween(t, "new viewers", len(admitViewers(n.Controller, NewViewer, viewerCount)), viewerCount, viewerCount)
	}
}

func TestPolicerIsRememberedButLimitsNoReplayWithoutSubscribers(t *testing.T) {
	n := newNetwork(10_000, 100)
	n.supply.coreCount = 1000
	n.advance(2500*time.Millisecond, 0)
	n.capacity, n.isPolicer = 60, true
	n.advance(time.Minute, 0)
	requireBetween(t, "estimate", n.getEstimate(), 55, 66)
	requireBetween(t, "replay rate beside viewers", n.GetStatus().ReplayRate/DefaultByteRate, 0, 10)
	for _, r := range n.viewers {
		n.Release(r)
	}
	requireBetween(t, "replay rate without viewers", n.GetStatus().ReplayRate/DefaultByteRate, 10_000, 1e9)
}

func TestKeyframesStopAdmissionBeforeAPolicerIsFull(t *testing.T) {
	for _, isPolicer := range []bool{false, true} {
		n := newNetwork(40, 20)
		n.isPolicer = isPolicer
		n.advance(time.Minute, 400*time.Millisecond)
		requireBetween(t, "shed viewers", n.shedCount, 0, 0)
		requireBetween(t, "viewers", len(n.viewers), 24, 36)
	}
}

func TestOneBurstOfUnqueuedLossesStopsAdmissionOnlyBriefly(t *testing.T) {
	n := newNetwork(10_000, 30)
	n.advance(2*time.Second, 0)
	n.lossyUntil = n.now + time.Second
	n.advance(2*time.Second, 0)
	requireBetween(t, "new viewers after 1 s", len(admitViewers(n.Controller, NewViewer, 100)), 0, 0)
	requireBetween(t, "resuming viewers", len(admitViewers(n.Controller, ResumingViewer, 5)), 5, 5)
	n.advance(2*time.Second, 0)
	requireBetween(t, "new viewers after 3 s", len(admitViewers(n.Controller, NewViewer, 100)), 100, 100)
}

func TestLossNextToAShortQueueIsNotUnqueued(t *testing.T) {
	for excessDelay, expected := range map[time.Duration]bool{0: true, 30 * time.Millisecond: false} {
		var connection Connection
		connection.AddSample(ConnectionSample{RoundTrip: excessDelay, DeliveredCount: 100, LossCount: 20, HasBeenFast: true})
		if connection.HasUnqueuedLoss() != expected {
			t.Errorf("with an excess delay of %v, HasUnqueuedLoss = %v", excessDelay, !expected)
		}
	}
}

func TestLinkThatIdlesDuringAStallIsNotSlower(t *testing.T) {
	const byteRate, delay, stall = 100 * DefaultByteRate, 100 * time.Millisecond, 500 * time.Millisecond
	c := New(Limits{})
	admitViewers(c, NewViewer, 80)
	counters := UplinkCounters{SentBytes: byteRate * int64(delay) / 1e9}
	for step := range 200 {
		var sample Sample
		if step%20 == 19 { // the queue drains, and the backlog then refills it
			sample.Stall = stall
			counters.At, counters.SentBytes = counters.At+stall, counters.SentBytes+byteRate*int64(delay)/1e9
		}
		counters.At, counters.SentBytes = counters.At+UpdateInterval, counters.SentBytes+byteRate*int64(UpdateInterval)/1e9
		counters.Verdicts[Delayed]++
		sample.Uplink = counters
		c.Update(counters.At, sample)
		c.AddProbe(Probe{UplinkCounters: counters, Delay: delay}, counters)
	}
	requireBetween(t, "estimate in viewers", c.GetStatus().UplinkRate/DefaultByteRate, 90, 105)
	requireBetween(t, "viewers", c.GetStatus().ViewerCount, 80, 80)
}

func TestPolicerThatSparesHalfOfTheViewersIsMeasured(t *testing.T) {
	for viewerCount, isMeasured := range map[int64]bool{60: true, 12: false} {
		c := New(Limits{})
		admitViewers(c, NewViewer, int(viewerCount))
		var counters UplinkCounters
		for range 3 {
			counters.At, counters.SentBytes = counters.At+lossWindow, counters.SentBytes+viewerCount*DefaultByteRate/8
			counters.Verdicts[Prompt] += 60
			counters.Verdicts[Starting] += 60
			counters.Verdicts[Policed] += 40
			counters.UnqueuedLossCount += 40
			c.Update(counters.At, Sample{Uplink: counters})
		}
		if status := c.GetStatus(); status.UplinkRate > 0 != isMeasured {
			t.Errorf("with %d viewers, status = %+v", viewerCount, status)
		}
	}
}

func TestCrowdInTheHeadroomIsRefusedAtOnceButResumingViewersStay(t *testing.T) {
	for class, expectedCount := range map[Class]int{NewViewer: 83, ResumingViewer: 97} {
		n := newNetwork(100, 30)
		n.advance(3900*time.Millisecond, 0)
		n.viewers = append(n.viewers, admitViewers(n.Controller, class, 67)...)
		n.advance(probationTime, 0)
		requireBetween(t, "viewers", len(n.viewers), expectedCount-2, expectedCount+2)
		requireBetween(t, "overloads", int(n.GetStatus().OverloadCount), 0, 0)
	}
}
