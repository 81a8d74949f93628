package overload

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/internal/node/stall"
	"tuvalo.example/spectator/internal/node/utilization"
)

// Kinds of Work.
const (
	Writes = iota
	Reads
	Bytes
	ReplayBytes
	Handshakes
	Requests
	workKindCount
)

// Work counts operations by their kind.
type Work [workKindCount]uint64

// relativeCosts are in seconds, on a fast machine's loopback device. They only divide the measured
// time among the kinds. A handshake includes the rest of its connection's start, such as the token and slow start.
var relativeCosts = [workKindCount]float64{
	Writes: 20e-6, Reads: 5e-6, Bytes: 0.4e-9, ReplayBytes: 1.2e-9, Handshakes: 1000e-6, Requests: 120e-6,
}

const (
	// CPUInterval is the time between two calls of UpdateCPU.
	CPUInterval = 250 * time.Millisecond
	// cpuSampleWeight gives the averages a time constant of about a second.
	cpuSampleWeight = 0.2
	// A session on a full node makes this many system calls per second. Its frames then wait up to 125 ms.
	fullLoadWriteRate = 8
	fullLoadReadRate  = 4
	// After a failover, a node spends latency first: a session gets failoverWriteRate writes per second.
	// Viewers would take a longer wait for silence, and leave.
	failoverWriteRate = 5
	// unmeasuredCostFactor is that of a mixed audience on the internet: 1,200 viewers of 2.5 Mbit/s per core.
	unmeasuredCostFactor = 2.75
	// A measurement counts in full from trustedShare of the available cores. Below that, it is increasingly
	// made of wake-ups that a full node does not have.
	trustedShare = 0.5
	// Time beyond maxCostRatio times the unmeasured cost is not that of the counted work, as on an idle node.
	maxCostRatio = 2
	// A mixed audience that is playing receives at least usualSentShare of what it reserves, because weak links vary.
	usualSentShare = 0.9
	// From busyUtilization on, a write for each frame would leave the core no idle time. A node is busy
	// from then until it falls below relaxedUtilization.
	busyUtilization, relaxedUtilization = 0.5, 0.4
	// delaySampleCount makes the run queue's delay a median over one second, which a burst does not raise.
	delaySampleCount = int(time.Second / UpdateInterval)
)

// CPUSample is what a node has done and spent during Elapsed.
type CPUSample struct {
	Elapsed time.Duration
	// CoreCount replaces Limits.CoreCount, unless it is 0. LostShare of it was withheld by the host.
	CoreCount, LostShare float64
	// BusyShare is the share of CoreCount that was in use, and InterruptShare is interrupts' part of that.
	BusyShare, InterruptShare float64
	Work                      Work
}

// cpuModel predicts the cores that subscribers need once their frames are batched as far as latency allows.
// Busy time alone cannot serve: it nears 100% well below the capacity, and stays there while writes grow.
type cpuModel struct {
	// costFactor is the ratio of this machine's and this audience's costs to the relative ones.
	costFactor float64
	// fullCost is the relative cost, per available core, at which the node was last full behind a queue. A machine's speed
	// varies from second to second, and a node that admitted in each fast one would be overloaded in the others.
	fullCost learnedLimit
	delay    *utilization.DelayFilter
	stall    stall.Detector
	isBusy   bool

	// These are recent averages. The costs are in cores: actualCost is the relative cost of the work that
	// was done, and batchedCost that of the same work without the writes that batching would save.
	busyShare, interruptShare, actualCost, batchedCost float64
	sentRate, reservedRate                             float64
}

func newCPUModel() cpuModel {
	return cpuModel{costFactor: unmeasuredCostFactor, delay: utilization.NewDelayFilter(delaySampleCount)}
}

func getRelativeCost(load demand, writeRate float64) float64 {
	sessionCost := writeRate*relativeCosts[Writes] + fullLoadReadRate*relativeCosts[Reads]
	return float64(load.sessionCount)*sessionCost + float64(load.byteRate)*relativeCosts[Bytes]
}

func (m *cpuModel) getCoreCount(load demand) float64 {
	return m.costFactor * getRelativeCost(load, fullLoadWriteRate)
}

// getFailoverShare returns the share of the available cores that load needs at failoverWriteRate.
func (c *Controller) getFailoverShare(load demand) float64 {
	return utilization.GetRatio(c.cpu.costFactor*getRelativeCost(load, failoverWriteRate), c.supply.getAvailableCoreCount())
}

// UpdateCPU must be called every CPUInterval.
func (c *Controller) UpdateCPU(now time.Duration, sample CPUSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, start := &c.cpu, now-sample.Elapsed
	if sample.CoreCount > 0 { // the averages must keep their meaning in cores
		scale := c.supply.coreCount / sample.CoreCount
		m.busyShare, m.interruptShare = scale*m.busyShare, scale*m.interruptShare
	}
	c.supply.addSample(cmp.Or(sample.CoreCount, c.supply.coreCount), sample.LostShare)
	defer c.updateMigration(now)
	// A pause of the process appears as busy time in this interval or in the next.
	m.stall.Observe(now, start+CPUInterval)
	if m.stall.ExtendDeadline(start) > start {
		return
	}
	load, coreCount := c.sumSubscribers(), c.supply.getAvailableCoreCount()
	if c.isCPUQueued() && m.getCoreCount(load.addViewer(c.getViewerDemand(0))) > coreCount {
		fullCost := utilization.GetRatio(getRelativeCost(load, fullLoadWriteRate), coreCount)
		m.fullCost = learnedLimit{value: fullCost, learnedAt: now, doublingTime: queueDoublingTime}
	}
	m.addSample(sample, load)
	m.updateCostFactor(c.supply.coreCount, 1-c.supply.lost.Share)
	// A larger change than headroom is no such variation.
	m.costFactor = min(max(m.costFactor, utilization.GetRatio(1, m.fullCost.get(now))), headroom*m.costFactor)
	share := utilization.GetRatio(m.getCoreCount(load), coreCount)
	// Viewers that wait for a match reserve the CPU, but leave it idle.
	m.isBusy = share >= relaxedUtilization && (m.isBusy || min(share, m.busyShare/(1-c.supply.lost.Share)) >= busyUtilization)
}

func (m *cpuModel) addSample(sample CPUSample, load demand) {
	getRate := func(count uint64) float64 { return float64(count) / sample.Elapsed.Seconds() }
	updateAverage := func(average *float64, value float64) { *average += cpuSampleWeight * (value - *average) }
	var cost float64
	for kind, count := range sample.Work {
		cost += getRate(count) * relativeCosts[kind]
	}
	surplusWriteRate := max(getRate(sample.Work[Writes])-float64(load.sessionCount)*fullLoadWriteRate, 0)
	updateAverage(&m.actualCost, cost)
	updateAverage(&m.batchedCost, cost-surplusWriteRate*relativeCosts[Writes])
	updateAverage(&m.busyShare, sample.BusyShare)
	updateAverage(&m.interruptShare, sample.BusyShare*sample.InterruptShare)
	updateAverage(&m.sentRate, getRate(sample.Work[Bytes]))
	updateAverage(&m.reservedRate, float64(load.byteRate))
}

func (m *cpuModel) updateCostFactor(coreCount, availableShare float64) {
	// Interrupts handle packets, whose number batching hardly changes.
	factor := coreCount * (utilization.GetRatio(m.busyShare-m.interruptShare, m.actualCost) +
		utilization.GetRatio(m.interruptShare, m.batchedCost))
	// Viewers that wait for a match, or watch a still picture, do not show what their video will cost.
	flowingShare := min(utilization.GetRatio(m.sentRate, usualSentShare*m.reservedRate), 1)
	if m.reservedRate >= 1 {
		factor = max(factor, interpolate(unmeasuredCostFactor, factor, flowingShare))
	}
	explainedShare := min(m.busyShare, maxCostRatio*unmeasuredCostFactor*utilization.GetRatio(m.batchedCost, coreCount))
	m.costFactor = interpolate(unmeasuredCostFactor, factor, min(explainedShare/availableShare/trustedShare, 1))
}

func interpolate(from, to, share float64) float64 { return from + share*(to-from) }
