package fanout

import (
	"math"
	"sync/atomic"
	"time"
)

// Nominal CPU costs in seconds, measured over TLS on loopback. Only their ratios
// matter once the model is calibrated. See journal/admission.md.
const (
	writeCost     = 10e-6
	readCost      = 4e-6
	byteCost      = 0.4e-9
	handshakeCost = 500e-6

	// A session on a full node makes this many system calls per second. At 30 frames
	// per second, fewer writes would delay frames by more than 100 ms.
	fullLoadWriteRate = 11
	fullLoadReadRate  = 4
)

const (
	calibrationInterval = 250 * time.Millisecond
	// calibrationWeight is the weight of one interval on a saturated node. It gives a
	// time constant of 2 s, which spans a keyframe interval and a reconnection storm.
	calibrationWeight = 0.125
	// minCalibrationLoad is the busy fraction below which wake-ups and background
	// work dominate the CPU time, so that it says nothing about a full node.
	minCalibrationLoad = 0.3
	// maxCostFactorStep bounds one interval's sample relative to the current factor.
	maxCostFactorStep = 3
)

// workTotals counts what the engine has done since it started.
type workTotals struct {
	readCount, writeCount, byteCount, handshakeCount uint64
	busyTime                                         time.Duration
}

func (t workTotals) getNominalSeconds() float64 {
	return float64(t.writeCount)*writeCost + float64(t.readCount)*readCost +
		float64(t.byteCount)*byteCost + float64(t.handshakeCount)*handshakeCost
}

// cpuModel predicts the CPU load of a set of sessions with frames coalesced as far
// as latency allows. Measured CPU use cannot serve: it nears 100% at half of the
// capacity, and stays there while writes grow.
type cpuModel struct {
	coreCount float64
	// costFactor holds the float64 ratio of this machine's costs to the nominal ones.
	costFactor atomic.Uint64

	// The previous arguments of calibrate, owned by its caller.
	lastTime, lastCPUTime time.Duration
	lastTotals            workTotals
}

func (m *cpuModel) init(coreCount int) {
	m.coreCount = float64(coreCount)
	m.costFactor.Store(math.Float64bits(1))
}

func (m *cpuModel) getCostFactor() float64 { return math.Float64frombits(m.costFactor.Load()) }

// predictUtilization returns the fraction of the cores that sessionCount sessions
// need to receive byteRate bytes per second in total.
func (m *cpuModel) predictUtilization(sessionCount, byteRate int64) float64 {
	nominal := float64(sessionCount)*(fullLoadWriteRate*writeCost+fullLoadReadRate*readCost) + float64(byteRate)*byteCost
	return nominal * m.getCostFactor() / m.coreCount
}

// calibrate compares the time spent since the last call with the work done.
// cpuTime is the whole process's, so ingest and garbage collection count.
func (m *cpuModel) calibrate(now, cpuTime time.Duration, totals workTotals) {
	elapsed := now - m.lastTime
	// Wall time exceeds CPU time if other processes take the cores.
	spent := max(cpuTime-m.lastCPUTime, totals.busyTime-m.lastTotals.busyTime).Seconds()
	load := (totals.busyTime - m.lastTotals.busyTime).Seconds() / (elapsed.Seconds() * m.coreCount)
	nominal := totals.getNominalSeconds() - m.lastTotals.getNominalSeconds()
	m.lastTime, m.lastCPUTime, m.lastTotals = now, cpuTime, totals
	// After a suspension, the time appears in this interval or in the next one's load.
	suspended := elapsed > 2*calibrationInterval || load > 2
	if suspended || load < minCalibrationLoad || nominal <= 0 {
		return
	}
	factor := m.getCostFactor()
	factor += calibrationWeight * min(load, 1) * (min(spent/nominal, maxCostFactorStep*factor) - factor)
	m.costFactor.Store(math.Float64bits(factor))
}

func (e *Engine) sumWork() (totals workTotals) {
	for _, w := range e.workspaces {
		totals.readCount += w.readCount.Load()
		totals.writeCount += w.writeCount.Load()
		totals.byteCount += w.byteCount.Load()
		totals.busyTime += time.Duration(w.busyTime.Load())
	}
	totals.handshakeCount = e.counters.keyExchanges.Load()
	return totals
}
