package overload

import (
	"testing"
	"time"
)

// resumeViewers admits count viewers within four seconds, and returns how many were refused.
func (m *machine) resumeViewers(count int) (refusedCount int) {
	const stepCount = 16
	for range stepCount {
		admitted := admitViewers(m.Controller, ResumingViewer, count/stepCount)
		m.viewers, refusedCount = append(m.viewers, admitted...), refusedCount+count/stepCount-len(admitted)
		m.advance(CPUInterval, 0, 0)
	}
	return refusedCount
}

// This is one of four relays that are 90% full.
func TestNearlyFullNodeTakesTheResumingViewersThatItCanServe(t *testing.T) {
	m := machines["loopback"]
	m.Controller = New(Limits{CoreCount: 1})
	m.advance(30*time.Second, 200, m.getCapacity(time.Second/fullLoadWriteRate)*9/10)
	requireBetween(t, "viewers after the failover", len(m.viewers)*4/3, 0, m.getCapacity(250*time.Millisecond))
	requireBetween(t, "refused viewers", m.resumeViewers(len(m.viewers)/3), 0, 0)
	requireBetween(t, "shed viewers", m.shedCount, 0, 0)
}

func TestCPUKeepsEveryStandbyAndRefusesOnlyTheSurplusAtItsResume(t *testing.T) {
	runOnMachines(t, func(t *testing.T, m *machine) {
		capacity := m.getCapacity(time.Second / fullLoadWriteRate)
		m.advance(30*time.Second, 200, capacity*8/10)
		standbys := make([]Reservation, len(m.viewers))
		for index := range standbys {
			if err := m.ReserveStandby(&standbys[index], "a", 0); err != nil {
				t.Fatalf("standby %d of %d: %v", index, len(standbys), err)
			}
		}
		m.advance(5*time.Second, 0, 0)
		requireBetween(t, "standbys", m.GetStatus().StandbyCount, len(standbys), len(standbys))
		requireBetween(t, "standbys that are reported to fit", m.CountStandbys()["a"], capacity*3/10, capacity*6/10)
		viewerCount := len(m.viewers)
		for index := range standbys {
			if m.Admit(&standbys[index], ResumingViewer, 0) == nil {
				viewerCount++
			}
		}
		requireBetween(t, "viewers after the failover", viewerCount, m.getCapacity(250*time.Millisecond), capacity*3/2)
		if status := m.GetStatus(); status.HasCPUHeadroom() || m.ReserveStandby(new(Reservation), "b", 0) == nil {
			t.Fatalf("status = %+v; expected no headroom, and no new standby", status)
		}
	})
}

func TestSecondStandbysYieldToFirstOnesAndAreRevokedFirst(t *testing.T) {
	c := New(Limits{ViewerCount: 10})
	optional := admitUntilRefused(func(r *Reservation) error {
		r.IsOptional = true
		return c.ReserveStandby(r, "a", 0)
	})
	requireBetween(t, "second standbys", len(optional), 10, 10)
	first := make([]*Reservation, 6)
	for index := range first {
		first[index] = new(Reservation)
		if err := c.ReserveStandby(first[index], "a", 0); err != nil {
			t.Fatal(err)
		}
	}
	requireBetween(t, "revoked second standbys", countRevoked(optional), 6, 6)
	admitViewers(c, NewViewer, 5)
	requireBetween(t, "revoked second standbys", countRevoked(optional), 10, 10)
	requireBetween(t, "revoked first standbys", countRevoked(first), 1, 1)
}
