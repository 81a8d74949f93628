package overload

import (
	"slices"
	"testing"
	"time"
)

// host is a core of which viewerCost is needed for each viewer, at the write rate of a full node.
type host struct {
	*Controller
	now                  time.Duration
	viewers              []*Reservation
	coreCount, lostShare float64
	// canMove lets the viewers leave that have been asked to.
	canMove bool
}

const viewerCost = 1.0 / 2000

func newHost(viewerCount int) *host {
	h := &host{Controller: New(Limits{CoreCount: 1}), coreCount: 1, canMove: true}
	for len(h.viewers) < viewerCount {
		h.viewers = append(h.viewers, admitViewers(h.Controller, NewViewer, 100)...)
		h.advance(time.Second)
	}
	h.advance(10 * time.Second)
	return h
}

func (h *host) advance(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		neededShare := float64(len(h.viewers)) * viewerCost / h.coreCount
		busyShare := min(neededShare, 1-h.lostShare)
		count := float64(len(h.viewers)) * busyShare / neededShare * CPUInterval.Seconds()
		h.now += CPUInterval
		h.Update(h.now, Sample{})
		h.UpdateCPU(h.now, CPUSample{
			Elapsed: CPUInterval, CoreCount: h.coreCount, LostShare: h.lostShare, BusyShare: busyShare,
			Work: Work{Writes: uint64(count * fullLoadWriteRate), Reads: uint64(count * fullLoadReadRate), Bytes: uint64(count * DefaultByteRate)},
		})
		h.viewers = slices.DeleteFunc(h.viewers, func(r *Reservation) bool {
			hasMoved := h.canMove && r.ShouldMove()
			if hasMoved {
				h.Release(r)
			}
			return hasMoved
		})
	}
}

func (h *host) countAskedViewers() int {
	return len(slices.DeleteFunc(slices.Clone(h.viewers), func(r *Reservation) bool { return !r.ShouldMove() }))
}

func TestNewestViewersMoveWhenTheCPUDiminishes(t *testing.T) {
	for name, diminish := range map[string]func(*host){
		"stalls": func(h *host) { h.lostShare = 0.6 },
		"quota":  func(h *host) { h.coreCount = 0.4 },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(1400)
			earlier := slices.Clone(h.viewers)
			diminish(h)
			h.advance(2 * time.Second)
			requireBetween(t, "viewers after 2 s, of which 800 fit", len(h.viewers), 500, 800)
			h.advance(10 * time.Second)
			requireBetween(t, "viewers after 12 s", len(h.viewers), 500, 700)
			if !slices.Equal(h.viewers, earlier[:len(h.viewers)]) || countRevoked(earlier) > 0 {
				t.Fatal("the earliest viewers did not stay, or one was shed")
			}
			h.coreCount, h.lostShare = 1, 0
			h.advance(30 * time.Second)
			requireBetween(t, "available cores", h.GetStatus().AvailableCoreCount, 0.99, 1)
		})
	}
}

func TestUtilizationFollowsANewQuotaAtOnce(t *testing.T) {
	for _, coreCount := range []float64{0.8, 1.2} {
		h := newHost(1400)
		h.coreCount, h.canMove = coreCount, false
		h.advance(CPUInterval)
		requireBetween(t, "needed cores", h.GetStatus().Utilizations[CPU]*coreCount, 0.69, 0.71)
	}
}

func TestViewersDoNotReturnBetweenStalls(t *testing.T) {
	h := newHost(1400)
	h.lostShare = 0.6
	h.advance(5 * time.Second)
	h.lostShare = 0
	h.advance(time.Second)
	requireBetween(t, "available cores", h.GetStatus().AvailableCoreCount, 0.35, 0.5)
}

func TestStallTimeFollowsStallsAndWithheldTime(t *testing.T) {
	h := newHost(100)
	h.Update(h.now, Sample{Stall: 300 * time.Millisecond})
	requireBetween(t, "seconds after a stall", h.GetStatus().StallTime.Seconds(), 0.29, 0.31)
	h.advance(10 * time.Second)
	requireBetween(t, "seconds on a steady host", h.GetStatus().StallTime.Seconds(), 0, 0.001)
	h.lostShare = 0.5
	h.advance(5 * time.Second)
	requireBetween(t, "seconds without a late timer", h.GetStatus().StallTime.Seconds(), 0.45, 0.55)
}

func TestNobodyIsAskedToMoveForOnePauseOrOnAFullNodeOrWithRoomLeft(t *testing.T) {
	paused, full, light := newHost(1800), newHost(1800), newHost(400)
	paused.lostShare, light.lostShare = 1, 0.6
	paused.advance(CPUInterval)
	paused.lostShare = 0
	full.viewers = append(full.viewers, admitViewers(full.Controller, ResumingViewer, 500)...)
	for _, h := range []*host{paused, full, light} {
		h.advance(10 * time.Second)
		requireBetween(t, "requests to move", int(h.GetStatus().MoveRequestCount), 0, 0)
	}
}

func TestRequestsToMoveStopWhileViewersFindNoRoom(t *testing.T) {
	h := newHost(1400)
	h.coreCount, h.canMove = 0.4, false
	h.advance(migrationTimeout)
	requireBetween(t, "asked viewers", h.countAskedViewers(), 1, 1400/migrationBatchDivisor+1)
	for range migrationBackoff / CPUInterval {
		h.advance(CPUInterval)
		requireBetween(t, "asked viewers during the backoff", h.countAskedViewers(), 0, 0)
	}
	h.canMove = true
	h.advance(3 * time.Second)
	requireBetween(t, "viewers", len(h.viewers), 500, 800)
}

func TestDiminishedCPUKeepsOnlyTheStandbysThatFit(t *testing.T) {
	h := newHost(400)
	for range 1000 {
		_ = h.ReserveStandby(new(Reservation), "a", 0)
	}
	requireBetween(t, "standbys", h.GetStatus().StandbyCount, 1000, 1000)
	h.lostShare = 0.6
	h.advance(5 * time.Second)
	requireBetween(t, "standbys", h.GetStatus().StandbyCount, 100, 500)
}

func TestOwnStallsAreNoCongestionOfTheDownlink(t *testing.T) {
	const stall = 400 * time.Millisecond
	for _, hasStalls := range []bool{true, false} {
		c, baseOnlyCount := New(Limits{}), 0
		admitViewers(c, NewViewer, 1)
		sources := slices.Repeat([]Source{{Parent: "a", QueueDelay: stall, Lag: 2 * stall}}, 20)
		for now := time.Duration(0); now < 10*time.Second; now += stall + UpdateInterval {
			var sample Sample
			if hasStalls {
				sample.Stall = stall
			}
			c.Update(now, sample)
			baseOnlyCount = c.UpdateDownlink(now, sources)
		}
		if baseOnlyCount == 0 != hasStalls || c.GetStatus().HasDelayedViewers != hasStalls {
			t.Errorf("with hasStalls = %v, %d matches lose T1, and status = %+v", hasStalls, baseOnlyCount, c.GetStatus())
		}
	}
}

func TestOwnStallsAreNoPolicer(t *testing.T) {
	n := newNetwork(10_000, 100)
	n.advance(2*time.Second, 0)
	n.stall, n.randomLossShare = UpdateInterval/2, 0.5
	n.advance(10*time.Second, 0)
	requireBetween(t, "estimate", n.getEstimate(), 0, 0)
	requireBetween(t, "shed viewers", n.shedCount, 0, 0)
}

func TestWithheldTimeWithoutALateTimerIsNoCongestionOfTheDownlink(t *testing.T) {
	sources := slices.Repeat([]Source{{Parent: "a", QueueDelay: 300 * time.Millisecond, Lag: 500 * time.Millisecond}}, 20)
	for lostShare, expectsRoom := range map[float64]bool{0.1: false, 0.5: true} {
		h := newHost(100)
		h.lostShare = lostShare
		h.advance(5 * time.Second)
		if h.UpdateDownlink(h.now, sources); h.HasCapacityForMatch(len(sources)) != expectsRoom {
			t.Errorf("at a lost share of %v, HasCapacityForMatch is %v; expected %v", lostShare, !expectsRoom, expectsRoom)
		}
	}
}
