package overload

import (
	"math"
	"slices"
	"testing"
	"time"
)

// machine is a queueing model of one core. Each pass over the viewers writes all that they lack.
type machine struct {
	*Controller
	now     time.Duration
	viewers []*Reservation
	// The costs are in seconds. The last two are per viewer and second, and interruptCost is in interrupts.
	writeCost, handshakeCost, videoCost, interruptCost float64
	// isWaiting replaces the video by heartbeats.
	isWaiting               bool
	passTime, overdueTime   time.Duration
	refusedCount, shedCount int
}

var machines = map[string]machine{
	"loopback": {writeCost: 18e-6, handshakeCost: 600e-6, videoCost: 170e-6},
	"internet": {writeCost: 14e-6, handshakeCost: 800e-6, videoCost: 210e-6, interruptCost: 280e-6},
	"slow":     {writeCost: 30e-6, handshakeCost: 1500e-6, videoCost: 450e-6, interruptCost: 600e-6},
}

func runOnMachines(t *testing.T, test func(*testing.T, *machine)) {
	for name, m := range machines {
		m.Controller = New(Limits{CoreCount: 1})
		t.Run(name, func(t *testing.T) { test(t, &m) })
	}
}

// getCapacity returns the viewers at which a pass takes passTime.
func (m *machine) getCapacity(passTime time.Duration) int {
	return int(1 / (m.writeCost/passTime.Seconds() + m.videoCost + m.interruptCost))
}

// advance offers joinRate new viewers per second until there are targetCount.
func (m *machine) advance(duration time.Duration, joinRate, targetCount int) {
	for end := m.now + duration; m.now < end; {
		// As in package admission, handshakes pause for 8 ms at a delay of 150 ms.
		handshakeTime := m.handshakeCost + 0.008*math.Pow(m.passTime.Seconds()/0.15, 3)
		joinCount := max(min(joinRate/4, int(CPUInterval.Seconds()/handshakeTime), targetCount-len(m.viewers)), 0)
		admitted := admitViewers(m.Controller, NewViewer, joinCount)
		m.viewers, m.refusedCount = append(m.viewers, admitted...), m.refusedCount+joinCount-len(admitted)
		sample := m.runInterval(len(admitted))
		for range CPUInterval / UpdateInterval {
			m.Update(m.now, Sample{RunQueueDelay: m.passTime})
		}
		m.now += CPUInterval
		m.shedOverdueViewers()
		m.UpdateCPU(m.now, sample)
		m.shedCount += countRevoked(m.viewers)
		m.viewers = slices.DeleteFunc(m.viewers, (*Reservation).IsRevoked)
	}
}

// shedOverdueViewers models the run queue of package fanout, which serves the earliest viewers every 300 ms.
func (m *machine) shedOverdueViewers() {
	servedCount := m.getCapacity(300 * time.Millisecond)
	m.overdueTime += CPUInterval
	if m.isWaiting || len(m.viewers) <= servedCount {
		m.overdueTime = 0
	} else if m.overdueTime > time.Second {
		for _, r := range m.viewers[servedCount:] {
			m.ShedOverdue(r)
		}
	}
}

func (m *machine) runInterval(handshakeCount int) CPUSample {
	const minWriteRate = 1.5 // a write holds at most two thirds of a second
	count, maxWriteRate, videoShare := float64(max(len(m.viewers), 1)), 30.0, 1.0
	if m.isWaiting {
		maxWriteRate, videoShare = 10, 0
	}
	available := max(1-4*float64(handshakeCount)*m.handshakeCost, 0.1) / count
	writeRate := min(max((available-videoShare*(m.videoCost+m.interruptCost))/m.writeCost, minWriteRate), maxWriteRate)
	needed := writeRate*m.writeCost + videoShare*(m.videoCost+m.interruptCost)
	speed := min(available/needed, 1)
	if m.passTime = 0; writeRate < maxWriteRate {
		m.passTime = time.Duration(float64(time.Second) / writeRate / speed)
	}
	busyShare := 1 - count*(available-speed*needed)
	return CPUSample{
		Elapsed: CPUInterval, BusyShare: busyShare, InterruptShare: count * speed * videoShare * m.interruptCost / busyShare,
		Work: Work{
			Writes: uint64(count * speed * writeRate / 4), Reads: uint64(count * videoShare * min(writeRate, 4) / 4),
			Bytes: uint64(count * speed * videoShare * DefaultByteRate / 4), Handshakes: uint64(handshakeCount),
		},
	}
}

func TestNobodyIsRefusedWhileFramesWaitLessThan100Milliseconds(t *testing.T) {
	for _, joinRate := range []int{40, 400} {
		runOnMachines(t, func(t *testing.T, m *machine) {
			m.advance(90*time.Second, joinRate, m.getCapacity(100*time.Millisecond))
			requireBetween(t, "viewers", len(m.viewers), m.getCapacity(100*time.Millisecond), 1<<20)
			if joinRate == 40 {
				requireBetween(t, "refusals", m.refusedCount, 0, 0)
			}
		})
	}
}

func TestRushEndsBeforeViewersFindTheNodeSilent(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		m.advance(30*time.Second, 300, 1<<20)
		requireBetween(t, "time of a pass", m.passTime, 100*time.Millisecond, 250*time.Millisecond)
		requireBetween(t, "shed viewers", m.shedCount, 0, 0)
	})
}

func TestJoinsEndNearTheTrueCapacity(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		capacity := m.getCapacity(time.Second / fullLoadWriteRate)
		m.advance(time.Minute, capacity/4, 1<<20)
		requireBetween(t, "viewers", len(m.viewers), capacity*9/10, capacity*11/10)
	})
}

func TestUtilizationIsNearlyProportionalToTheViewers(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		capacity := m.getCapacity(time.Second / fullLoadWriteRate)
		for _, share := range []float64{0.4, 0.6, 0.8, 0.95} {
			m.advance(20*time.Second, 200, int(share*float64(capacity)))
			requireBetween(t, "utilization", m.GetStatus().Utilizations[CPU], 0.85*share, 1.15*share)
		}
	})
}

func TestWaitingViewersAreChargedForTheirVideo(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		m.isWaiting = true
		m.advance(30*time.Second, 200, 1<<20)
		waitingCount := len(m.viewers)
		requireBetween(t, "waiting viewers", waitingCount, 1000, 1400)
		m.isWaiting = false
		m.advance(2*time.Second, 0, 0)
		requireBetween(t, "time of a pass 2 s after the start", m.passTime, 0, lastingDelay)
		m.advance(10*time.Second, 0, 0)
		requireBetween(t, "viewers", len(m.viewers), min(waitingCount, m.getCapacity(queueDelay)*9/10), waitingCount)
	})
}

func TestSlowerMachineShedsOnlyItsNewestViewersAndOpensAgain(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		m.advance(30*time.Second, 200, m.getCapacity(queueDelay))
		earliest := slices.Clone(m.viewers[:len(m.viewers)/3])
		m.writeCost, m.videoCost, m.interruptCost = 2*m.writeCost, 2*m.videoCost, 2*m.interruptCost
		m.advance(3*time.Second, 0, 0)
		requireBetween(t, "time of a pass", m.passTime, 0, lastingDelay)
		requireBetween(t, "revoked of the earliest viewers", countRevoked(earliest), 0, 0)
		if status := m.GetStatus(); status.OverloadCount != 1 || status.State != Overloaded {
			t.Fatalf("status = %+v; expected one recent overload", status)
		}
		m.writeCost, m.videoCost, m.interruptCost = m.writeCost/2, m.videoCost/2, m.interruptCost/2
		m.advance(6*time.Second, 0, 0)
		if status := m.GetStatus(); status.State != Open {
			t.Fatalf("status = %+v; expected Open", status)
		}
	})
}

func TestPauseOfTheProcessChangesNoEstimate(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		m.advance(20*time.Second, 200, m.getCapacity(queueDelay)/2)
		before := m.GetStatus().Utilizations[CPU]
		for _, elapsed := range []time.Duration{3 * time.Second, CPUInterval} {
			m.now += elapsed
			m.Update(m.now, Sample{RunQueueDelay: 3 * time.Second})
			m.UpdateCPU(m.now, CPUSample{Elapsed: elapsed, BusyShare: 1, Work: Work{Writes: 100}})
		}
		requireBetween(t, "utilization", m.GetStatus().Utilizations[CPU], before, before)
	})
}

func TestHousekeepingOfAnIdleNodeLeavesItsCapacity(t *testing.T) {
	c := New(Limits{CoreCount: 1})
	for now := CPUInterval; now < time.Minute; now += CPUInterval {
		c.UpdateCPU(now, CPUSample{Elapsed: CPUInterval, BusyShare: 0.1, Work: Work{Writes: 1}})
	}
	requireBetween(t, "replay rate", c.GetStatus().ReplayRate, 1e8, 1e9)
	requireBetween(t, "viewers", len(admitViewers(c, NewViewer, 10_000)), 800, 1400)
}

func TestFullNodeDoesNotAdmitInEachFastSecond(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		m.advance(30*time.Second, 300, 1<<20)
		fullCount := len(m.viewers)
		for range 5 {
			for _, ratio := range []float64{0.85, 1 / 0.85} {
				m.writeCost, m.videoCost, m.interruptCost = ratio*m.writeCost, ratio*m.videoCost, ratio*m.interruptCost
				m.advance(2*time.Second, 300, 1<<20)
			}
		}
		requireBetween(t, "viewers", len(m.viewers), fullCount, fullCount*11/10)
		requireBetween(t, "shed viewers", m.shedCount, 0, 0)
	})
}

func TestNodeIsBusyFromHalfOfItsCapacityButNotForWaitingViewers(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		capacity := m.getCapacity(time.Second / fullLoadWriteRate)
		for _, step := range []struct {
			share  float64
			isBusy bool
		}{{0.3, false}, {0.65, true}, {0.47, true}, {0.3, false}} {
			count := int(step.share * float64(capacity))
			for ; len(m.viewers) > count; m.viewers = m.viewers[1:] {
				m.Release(m.viewers[0])
			}
			if m.advance(30*time.Second, 40, count); m.GetStatus().IsBusy != step.isBusy {
				t.Errorf("at %v of the capacity, status = %+v", step.share, m.GetStatus())
			}
		}
		m.isWaiting = true
		if m.advance(30*time.Second, 40, 900); m.GetStatus().IsBusy {
			t.Errorf("with waiting viewers, status = %+v", m.GetStatus())
		}
	})
}

func TestUnusedReservationsOfAPlayingAudienceCostAFastMachineNoCapacity(t *testing.T) {
	const viewerCount, busyShare, sentShare = 1000, 0.5, 0.92
	c := New(Limits{CoreCount: 1})
	admitViewers(c, NewViewer, viewerCount)
	for now := CPUInterval; now < time.Minute; now += CPUInterval {
		c.UpdateCPU(now, CPUSample{Elapsed: CPUInterval, BusyShare: busyShare, Work: Work{
			Writes: viewerCount * fullLoadWriteRate / 4, Reads: viewerCount * fullLoadReadRate / 4,
			Bytes: viewerCount * DefaultByteRate * sentShare / 4,
		}})
	}
	requireBetween(t, "utilization", c.GetStatus().Utilizations[CPU], busyShare, 1.04*busyShare)
}

// The costs are those of journal/decisions/relay-levers.md. An error here revokes the standbys that a failover needs.
func TestJoinsDoNotInflateTheCostOfViewers(t *testing.T) {
	m := machine{writeCost: 13e-6, handshakeCost: 1900e-6, videoCost: 170e-6, interruptCost: 220e-6}
	m.Controller = New(Limits{CoreCount: 1})
	m.advance(7*time.Second, 200, 1<<20)
	duringJoins := m.GetStatus().Utilizations[CPU]
	m.advance(time.Minute, 0, 0)
	requireBetween(t, "utilization during the joins, over that after them", duringJoins/m.GetStatus().Utilizations[CPU], 0.9, 1.15)
}
