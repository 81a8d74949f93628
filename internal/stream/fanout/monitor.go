package fanout

import (
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxQueueDelay is the wait for a loop that leaves a margin to the silence at which viewers fail over.
	maxQueueDelay = 200 * time.Millisecond
	// The loops have a lasting queue if viewers wait for sheddingQueueDelay in half of
	// queueSampleCount samples. A shorter wait loses no frame, whereas shedding may.
	sheddingQueueDelay = protocol.MaxFrameAge / 4
	queueSampleCount   = int(protocol.MaxFrameAge / utilization.ProbeInterval)
	// overloadMemory is how long viewers still look slow after the node has slowed them.
	overloadMemory = 2 * protocol.MaxFrameAge
)

// runMonitor feeds the models of the node's resources, and sheds what they cannot carry.
func (e *Engine) runMonitor() {
	var prober utilization.Prober
	defer prober.Close()
	c := e.capacity
	for cpuSampledAt, interval := clock.Now(), utilization.CPUSampleInterval; wait.Sleep(e.ctx, interval) == nil; {
		now := clock.Now()
		if peers := e.probePeers.Swap(nil); peers != nil {
			prober.SetPeers(*peers)
		}
		if interval = utilization.CPUSampleInterval; c.sessionCounts[Viewers].Load() > 0 {
			interval = utilization.ProbeInterval
			prober.Send(e.beginUplinkSample(now))
		}
		prober.Collect(now, c.uplink.AddSample)
		e.census.queueDelay.Store(int64(prober.GetQueueDelay(now)))
		c.uplink.Advance(now)
		c.queueDelay.AddSample(e.getQueueDelay())
		if now-cpuSampledAt >= utilization.CPUSampleInterval {
			sessionCount, byteRate := c.ledger.GetTotals()
			c.cpu.Update(utilization.ReadCPUTimes(len(e.workspaces)), e.sumWork(), sessionCount, byteRate)
			cpuSampledAt = now
		}
		e.shedExcess(now)
		e.background.updateRates(now)
	}
}

func (e *Engine) shedExcess(now time.Duration) {
	index, share := e.capacity.FindOverloaded()
	if share == 0 {
		if !e.wasOverloaded(now) {
			e.capacity.recovering.Store(nil)
		}
		return
	}
	e.capacity.recovering.Store(new(index))
	wasOverloaded, shedCount := e.wasOverloaded(now), e.capacity.ledger.RevokeNewest(share)
	if e.overloadedUntil.Store(int64(now + overloadMemory)); !wasOverloaded {
		e.counters.saturations.Add(1)
		e.logger.Warn("a resource is overloaded; shedding the newest viewers", "resource", e.capacity.Meter[index].Name,
			"viewer_count", shedCount, "uplink_mbps", int(e.capacity.getUplinkRate()/bytesPerMegabit))
	}
}

func (e *Engine) wasOverloaded(now time.Duration) bool { return int64(now) < e.overloadedUntil.Load() }

func (e *Engine) sumWork() (work utilization.Work) {
	for _, w := range e.workspaces {
		work.ReadCount += w.readCount.Load()
		work.WriteCount += w.writeCount.Load()
		work.ByteCount += w.byteCount.Load()
		work.BusyTime += time.Duration(w.busyTime.Load())
	}
	work.HandshakeCount = e.counters.keyExchanges.Load()
	work.BackgroundTime = time.Duration(e.background.sendTime.Load() + e.background.otherTime.Load())
	return work
}

func (e *Engine) getQueueDelay() (longest time.Duration) {
	for _, w := range e.workspaces {
		longest = max(longest, time.Duration(w.queueDelay.Load()))
	}
	return longest
}

// shed ends the session. A viewer that has been watching resumes elsewhere, as after a crash,
// so a reset spares it the wait for its queued frames, and the uplink their bytes.
func (s *session) shed(now time.Duration) {
	if s.measureSendQueue(now); s.sendQueue.unsentBytes > 0 && now-s.phaseTime >= protocol.MaxFrameAge {
		s.closeSocket(closedShed)
	}
	if s.phase != phaseClosed {
		s.closeWithError(now, closedShed, protocol.Errorf(protocol.CodeOverloaded, "node %s is overloaded; try another", s.engine.nodeID))
	}
}
