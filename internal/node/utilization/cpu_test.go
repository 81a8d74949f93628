package utilization

import (
	"math"
	"testing"
	"time"
)

const testByteRate = 2500 * 125

// testMachine is a relay with one core, whose loop batches frames once the core is busy.
type testMachine struct {
	*CPUModel
	// slowdown multiplies every cost, and interruptCost is the kernel's time for each byte.
	slowdown, interruptCost float64
}

func newTestMachine(slowdown, interruptCost float64) *testMachine {
	return &testMachine{NewCPUModel(1, CPUTimes{}), slowdown, interruptCost}
}

func (m *testMachine) getSessionCost(writeRate float64) float64 {
	return m.slowdown*getNominalSeconds(writeRate, fullLoadReadRate, testByteRate) + m.interruptCost*testByteRate
}

func (m *testMachine) serveSessions(sessionCount, handshakeCount int64, duration time.Duration) {
	count, interval := float64(sessionCount), float64(CPUSampleInterval)
	available := 1 - float64(handshakeCount)*m.slowdown*handshakeCost/CPUSampleInterval.Seconds()
	writeRate := max(min((available/count-m.getSessionCost(0))/(m.slowdown*writeCost), 30), 1)
	served := min(count, available/m.getSessionCost(writeRate))
	for range duration / CPUSampleInterval {
		times, work, sessionSeconds := m.lastTimes, m.lastWork, served*CPUSampleInterval.Seconds()
		interrupts := time.Duration(served * m.interruptCost * testByteRate * interval)
		process := time.Duration((served*m.getSessionCost(writeRate)+1-available)*interval) - interrupts
		work.WriteCount += uint64(sessionSeconds * writeRate)
		work.ReadCount += uint64(sessionSeconds * fullLoadReadRate)
		work.ByteCount += uint64(sessionSeconds * testByteRate)
		work.BusyTime += time.Duration((served*m.getSessionCost(writeRate)*interval - float64(interrupts)) * GetRatio(process+interrupts, process))
		work.HandshakeCount += uint64(handshakeCount)
		m.Update(CPUTimes{times.ReadAt + CPUSampleInterval, times.Process + process, times.Tasks + process, times.Interrupts + interrupts}, work, sessionCount, sessionCount*testByteRate)
	}
}

func (m *testMachine) estimateCapacity() float64 { return 1 / m.GetUtilization(1, testByteRate) }

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance*expected) {
		t.Errorf("%s = %.4g, expected %.4g within %v%%", name, actual, expected, 100*tolerance)
	}
}

func TestJoinsEndNearTheTrueCapacity(t *testing.T) {
	for name, m := range map[string]*testMachine{
		"nominal": newTestMachine(1, 0), "fast cores": newTestMachine(0.5, 0), "slow cores": newTestMachine(5, 0),
		"long round trips": newTestMachine(1, 5e-9),
	} {
		capacity := 1 / m.getSessionCost(fullLoadWriteRate)
		var sessionCount int64
		for range time.Minute / CPUSampleInterval {
			previous := sessionCount // the capacity arrives in 4 s
			for sessionCount < previous+int64(capacity/16) && m.GetUtilization(sessionCount, sessionCount*testByteRate) < 1 {
				sessionCount++
			}
			m.serveSessions(sessionCount, sessionCount-previous, CPUSampleInterval)
		}
		requireNear(t, name+": admitted sessions", float64(sessionCount), capacity, 0.1)
	}
}

func TestEstimateRecoversFromASlowPeriodUnderLightLoad(t *testing.T) {
	m := newTestMachine(10, 0)
	expected := m.estimateCapacity()
	if m.serveSessions(200, 0, 10*time.Second); m.estimateCapacity() > expected/5 {
		t.Errorf("capacity on cores of a tenth of the speed = %.0f, expected at most %.0f", m.estimateCapacity(), expected/5)
	}
	m.slowdown = 1
	m.serveSessions(200, 0, 5*time.Second)
	requireNear(t, "capacity 5 s later", m.estimateCapacity(), expected, 0.05)
}

func TestFullNodeUsesNewRoomOnlyGradually(t *testing.T) {
	m := newTestMachine(5, 0)
	m.serveSessions(1000, 0, 5*time.Second)
	m.slowdown = 1
	m.serveSessions(1000, 0, 3*time.Second)
	requireNear(t, "utilization with 5% more sessions after 3 s", m.GetUtilization(1050, 1050*testByteRate), 1, 0)
	m.serveSessions(1000, 0, 30*time.Second)
	requireNear(t, "capacity after 33 s", m.estimateCapacity(), 1/m.getSessionCost(fullLoadWriteRate), 0.01)
}

func TestWakeUpsAndStallsDoNotLowerTheEstimate(t *testing.T) {
	m := newTestMachine(10, 0)
	expected := m.estimateCapacity()
	m.serveSessions(10, 0, time.Minute)
	requireNear(t, "capacity with 5% of the core in use", m.estimateCapacity(), expected, 0.1)
	expected = m.estimateCapacity()
	times, work := m.lastTimes, m.lastWork
	for _, elapsed := range []time.Duration{5 * time.Second, CPUSampleInterval} {
		times.ReadAt, work.BusyTime = times.ReadAt+elapsed, work.BusyTime+5*time.Second
		m.Update(times, work, 10, 10*testByteRate)
	}
	requireNear(t, "capacity after a stall", m.estimateCapacity(), expected, 0)
}

func TestProcessIsChargedItsShareOfInterrupts(t *testing.T) {
	for name, test := range map[string]struct {
		times    CPUTimes
		expected time.Duration
	}{
		"spare cores":              {CPUTimes{Process: 400}, 400},
		"own cores":                {CPUTimes{Process: 400, Tasks: 400, Interrupts: 200}, 600},
		"interrupted while it ran": {CPUTimes{Process: 500, Tasks: 400, Interrupts: 200}, 600},
		"shared cores":             {CPUTimes{Process: 200, Tasks: 800, Interrupts: 200}, 250},
	} {
		if actual := test.times.GetSpentSince(CPUTimes{}); actual != test.expected {
			t.Errorf("%s: spent %v, expected %v", name, actual, test.expected)
		}
	}
}
