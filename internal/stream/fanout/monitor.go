package fanout

import (
	"runtime"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/stream/overload"
)

// quotaInterval is the time between two readings of the CPU quota.
const quotaInterval = time.Second

// cpuCounters are totals at the time readAt.
type cpuCounters struct {
	times utilization.CPUTimes
	work  overload.Work
	// loopTime is the wall time for which the loops have run sessions.
	readAt, loopTime time.Duration
}

// runMonitor gives the controller its measurements.
func (e *Engine) runMonitor(readCoreCount func() float64) {
	var meter utilization.StallMeter
	counters, coreCount := e.readCPUCounters(&meter), readCoreCount()
	for interval := overload.UpdateInterval; ; {
		stall, err := meter.Sleep(e.ctx, interval)
		if err != nil {
			return
		}
		now := clock.Now()
		if earlier := counters; now-earlier.readAt >= overload.CPUInterval {
			if now/quotaInterval != earlier.readAt/quotaInterval {
				coreCount = readCoreCount()
			}
			e.pool.setActiveCount(runtime.GOMAXPROCS(0))
			counters = e.readCPUCounters(&meter)
			sample := counters.getSampleSince(&earlier, coreCount, float64(e.pool.activeCount.Load()))
			e.Controller.UpdateCPU(now, sample)
			e.expireFrames()
			e.selectBurstingStream()
			e.ringShare, _ = e.getRingShare()
		}
		status := e.updateController(now, stall)
		if interval = overload.CPUInterval; status.ViewerCount+status.ReplayCount+status.RelayCount > 0 {
			interval = overload.UpdateInterval
		}
		if status.ViewerCount+status.ReplayCount > 0 {
			wait.Notify(e.probeDue)
		}
	}
}

func (e *Engine) readCPUCounters(meter *utilization.StallMeter) cpuCounters {
	counters := cpuCounters{times: meter.ReadCPUTimes(), readAt: clock.Now()}
	counters.work, counters.loopTime = e.sumWork()
	return counters
}

// getSampleSince takes the quota as coreCount. The loopCount loops may use it in bursts, so stalls
// cost the node only what the rest of their time cannot replace.
func (c *cpuCounters) getSampleSince(earlier *cpuCounters, coreCount, loopCount float64) overload.CPUSample {
	sample := overload.CPUSample{Elapsed: c.readAt - earlier.readAt, CoreCount: min(coreCount, loopCount)}
	for kind := range c.work {
		sample.Work[kind] = c.work[kind] - earlier.work[kind]
	}
	sample.BusyShare, sample.InterruptShare = c.times.GetSharesSince(earlier.times, sample.Elapsed, sample.CoreCount)
	withheldShare, stolenShare := c.times.GetWithheldSharesSince(earlier.times, sample.Elapsed)
	sample.LostShare = max(min(1-loopCount*(1-withheldShare)/sample.CoreCount, 1-sample.BusyShare), 0)
	// The loops' time exceeds the CPU time if other processes take the cores.
	loopShare := utilization.GetRatio(c.loopTime-earlier.loopTime, sample.Elapsed) / loopCount
	sample.BusyShare = max(sample.BusyShare, min(loopShare-stolenShare, 1-sample.LostShare))
	return sample
}

// updateController publishes the controller's verdict to the sessions and the replays.
func (e *Engine) updateController(now, stall time.Duration) *overload.Status {
	e.Controller.Update(now, overload.Sample{
		RunQueueDelay: e.getQueueDelay(), Stall: stall, UnsentBytes: e.unsentBytes.Load(), Uplink: e.readUplinkCounters(now),
		RingShare: e.ringShare,
	})
	status := new(e.Controller.GetStatus())
	previous := e.status.Swap(status)
	if status.RevocationCount > previous.RevocationCount {
		e.standbyStream.notifyWatchers(statusChanged)
	}
	if status.OverloadCount > previous.OverloadCount {
		e.logger.Warn("a resource is overloaded; shedding the newest viewers", "resource", status.Lacking.String(),
			"remaining_viewer_count", status.ViewerCount, "uplink_mbps", int(status.UplinkRate/bytesPerMegabit))
	}
	if status.MoveRequestCount > previous.MoveRequestCount && !previous.IsMovingViewers {
		e.logger.Warn("the host grants too little CPU time; asking the newest viewers to move",
			"available_core_count", status.AvailableCoreCount, "viewer_count", status.ViewerCount)
	}
	e.Listeners.HTTP.SetRate(status.ReplayRate)
	return status
}

// sumWork also returns the wall time for which all loops have run sessions.
func (e *Engine) sumWork() (work overload.Work, loopTime time.Duration) {
	statistics := e.Listeners.GetStatistics()
	work[overload.Handshakes], work[overload.ReplayBytes] = statistics.KeyExchangeCount, statistics.GrantedBytes
	work[overload.Requests] = statistics.RequestCount
	for _, w := range e.workspaces {
		work[overload.Reads] += w.readCount.Load()
		work[overload.Writes] += w.writeCount.Load()
		work[overload.Bytes] += w.byteCount.Load()
		loopTime += time.Duration(w.busyTime.Load())
	}
	return work, loopTime
}

func (e *Engine) readUplinkCounters(now time.Duration) overload.UplinkCounters {
	counters := overload.UplinkCounters{At: now, SentBytes: int64(e.Listeners.GetStatistics().SentBytes)}
	for _, w := range e.workspaces {
		counters.SentBytes += w.uplinkBytes.Load()
		counters.UnqueuedLossCount += w.unqueuedLossCount.Load()
		counters.WitnessCount += w.witnessCount.Load()
		for verdict := range counters.Verdicts {
			counters.Verdicts[verdict] += w.verdictCounts[verdict].Load()
		}
	}
	return counters
}

func (e *Engine) getQueueDelay() (longest time.Duration) {
	for _, w := range e.workspaces {
		longest = max(longest, time.Duration(w.queueDelay.Load()))
	}
	return longest
}
