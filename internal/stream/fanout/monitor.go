package fanout

import (
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/stream/overload"
)

// runMonitor gives the controller its measurements. coreCount is Environment.CoreCount.
func (e *Engine) runMonitor(coreCount float64) {
	times, work, loopTime, readAt := utilization.ReadCPUTimes(), overload.Work{}, time.Duration(0), clock.Now()
	for interval := overload.UpdateInterval; wait.Sleep(e.ctx, interval) == nil; {
		now := clock.Now()
		if elapsed := now - readAt; elapsed >= overload.CPUInterval {
			sample, earlierTimes, earlierWork, earlierLoopTime := overload.CPUSample{Elapsed: elapsed}, times, work, loopTime
			times, readAt = utilization.ReadCPUTimes(), now
			work, loopTime = e.sumWork()
			for kind := range work {
				sample.Work[kind] = work[kind] - earlierWork[kind]
			}
			sample.BusyShare, sample.InterruptShare = times.GetSharesSince(earlierTimes, elapsed, coreCount)
			// The loops' time exceeds the CPU time if others take the cores.
			sample.BusyShare = max(sample.BusyShare, min(utilization.GetRatio(loopTime-earlierLoopTime, elapsed), 1))
			e.Controller.UpdateCPU(now, sample)
			e.expireFrames()
		}
		if status := e.updateController(now); status.ViewerCount+status.ReplayCount == 0 {
			interval = overload.CPUInterval
			continue
		}
		interval = overload.UpdateInterval
		wait.Notify(e.probeDue)
	}
}

// updateController publishes the controller's verdict to the sessions and the replays.
func (e *Engine) updateController(now time.Duration) *overload.Status {
	e.Controller.Update(now, overload.Sample{
		RunQueueDelay: e.getQueueDelay(), UnsentBytes: e.unsentBytes.Load(), Uplink: e.readUplinkCounters(now),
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
	e.Listeners.HTTP.SetRate(status.ReplayRate)
	return status
}

// sumWork also returns the mean wall time for which a loop has run sessions.
func (e *Engine) sumWork() (work overload.Work, loopTime time.Duration) {
	statistics := e.Listeners.GetStatistics()
	work[overload.Handshakes], work[overload.ReplayBytes] = statistics.KeyExchangeCount, statistics.GrantedBytes
	work[overload.Requests] = statistics.RequestCount
	for _, w := range e.workspaces {
		work[overload.Reads] += w.readCount.Load()
		work[overload.Writes] += w.writeCount.Load()
		work[overload.Bytes] += w.byteCount.Load()
		loopTime += time.Duration(w.busyTime.Load() / int64(len(e.workspaces)))
	}
	return work, loopTime
}

func (e *Engine) readUplinkCounters(now time.Duration) overload.UplinkCounters {
	counters := overload.UplinkCounters{At: now, SentBytes: int64(e.Listeners.GetStatistics().SentBytes)}
	for _, w := range e.workspaces {
		counters.SentBytes += w.uplinkBytes.Load()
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
