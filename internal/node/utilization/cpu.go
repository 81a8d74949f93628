package utilization

import (
	"time"

	"tuvalo.example/spectator/internal/node/stall"
)

// Nominal CPU costs in seconds, measured over TLS on loopback. See journal/node-utilization.md.
const (
	writeCost     = 10e-6
	readCost      = 4e-6
	byteCost      = 0.4e-9
	handshakeCost = 600e-6

	// A session on a full node makes this many system calls per second. At 30 frames
	// per second, fewer writes would delay frames by more than 100 ms.
	fullLoadWriteRate = 11
	fullLoadReadRate  = 4
)

const (
	// CPUSampleInterval is the time between two calls of CPUModel.Update.
	CPUSampleInterval = 250 * time.Millisecond
	// cpuSampleWeight gives the averages a time constant of about a second.
	cpuSampleWeight = 0.25
	// A measurement counts in full from trustedShare of the cores. Below that, it is
	// increasingly made of wake-ups that a full node does not have.
	trustedShare = 0.5
	// minNominalShare is the least work over which unexplained CPU time is spread.
	minNominalShare = 0.05
	// joinSettleTime after the last join, the averages no longer show the cost of joining.
	joinSettleTime = 1500 * time.Millisecond
)

// Work counts what a node has done since it started.
type Work struct {
	ReadCount, WriteCount, ByteCount, HandshakeCount uint64
	// BackgroundTime is that of replays, which yield to sessions and so are not part of their cost.
	BackgroundTime time.Duration
	// BusyTime is the wall time spent running sessions, which exceeds the CPU time if others take the cores.
	BusyTime time.Duration
}

// CPUModel predicts the share of the cores that a set of sessions needs with frames batched as
// far as latency allows. Busy time cannot serve: it nears 100% at 60% of the capacity, and stays
// there while writes grow. One goroutine calls Update, and any may call GetUtilization.
type CPUModel struct {
	coreCount float64
	// costFactor is the ratio of this machine's and network's costs to the nominal ones.
	costFactor atomicFloat
	// demandLimit is the nominal share at which the node was last full. Costs vary from second
	// to second, and a node that admitted in each cheap second would be overloaded in the others.
	demandLimit LearnedLimit

	stall     stall.Detector
	lastTimes CPUTimes
	lastWork  Work
	// The recent work took spentShare of the cores. It would have taken measuredShare at full
	// batching, and nominalShare also at nominal costs.
	spentShare, measuredShare, nominalShare float64
	hadRoomAt                               time.Duration
}

// NewCPUModel returns a model with nominal costs. start is the reading before any work.
func NewCPUModel(coreCount int, start CPUTimes) *CPUModel {
	m := &CPUModel{coreCount: float64(coreCount), lastTimes: start}
	m.costFactor.store(1)
	return m
}

// GetUtilization returns the share for sessionCount sessions that receive byteRate bytes per second in total.
func (m *CPUModel) GetUtilization(sessionCount, byteRate int64) float64 {
	demand := m.getDemand(sessionCount, byteRate)
	return max(demand*m.costFactor.load(), min(GetRatio(demand, m.demandLimit.Get()), 1))
}

// getDemand is GetUtilization at nominal costs.
func (m *CPUModel) getDemand(sessionCount, byteRate int64) float64 {
	count := float64(sessionCount)
	return getNominalSeconds(count*fullLoadWriteRate, count*fullLoadReadRate, float64(byteRate)) / m.coreCount
}

func getNominalSeconds(writeCount, readCount, byteCount float64) float64 {
	return writeCount*writeCost + readCount*readCost + byteCount*byteCost
}

// Update compares the time spent since the last call with the work done for the sessions.
func (m *CPUModel) Update(times CPUTimes, work Work, sessionCount, byteRate int64) {
	lastTimes, last := m.lastTimes, m.lastWork
	m.lastTimes, m.lastWork = times, work
	// A stall appears in the BusyTime of this interval or of the next.
	if m.stall.Observe(times.ReadAt, lastTimes.ReadAt+CPUSampleInterval); m.stall.ExtendDeadline(lastTimes.ReadAt) > lastTimes.ReadAt {
		return
	}
	elapsed, busyTime := (times.ReadAt - lastTimes.ReadAt).Seconds(), work.BusyTime-last.BusyTime
	available := elapsed * m.coreCount
	spent := min(max(times.GetSpentSince(lastTimes), busyTime).Seconds(), available)
	writeCount := float64(work.WriteCount - last.WriteCount)
	batchedCount := min(writeCount, float64(sessionCount)*fullLoadWriteRate*elapsed)
	nominal := getNominalSeconds(batchedCount, float64(work.ReadCount-last.ReadCount), float64(work.ByteCount-last.ByteCount))
	// The sessions' own time shows the machine's speed, and shrinks with batching. The rest,
	// such as the kernel's work for acknowledgements, does not. Only its handshakes will end.
	sessionSeconds := min(busyTime.Seconds(), spent) * (1 - times.getInterruptShareSince(lastTimes))
	slowdown := GetRatio(sessionSeconds, nominal+(writeCount-batchedCount)*writeCost)
	backgroundSeconds := (work.BackgroundTime - last.BackgroundTime).Seconds()
	otherSeconds := max(spent-sessionSeconds-backgroundSeconds-slowdown*handshakeCost*float64(work.HandshakeCount-last.HandshakeCount), 0)
	m.spentShare += cpuSampleWeight * (GetRatio(spent, available) - m.spentShare)
	m.measuredShare += cpuSampleWeight * (GetRatio(slowdown*nominal+otherSeconds, available) - m.measuredShare)
	m.nominalShare += cpuSampleWeight * (GetRatio(nominal, available) - m.nominalShare)
	unexplainedShare := (m.measuredShare - m.nominalShare) * min(m.spentShare/trustedShare, 1)
	m.costFactor.store(1 + unexplainedShare/max(m.nominalShare, minNominalShare))
	if demand := m.getDemand(sessionCount, byteRate); demand*m.costFactor.load() < 1 {
		m.hadRoomAt = times.ReadAt
	} else if times.ReadAt-m.hadRoomAt >= joinSettleTime {
		m.demandLimit.Set(times.ReadAt, demand)
	}
	m.demandLimit.Advance(times.ReadAt)
}
