package overload

import (
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
)

// journal/decisions/stalling-relay.md has the measurements behind these values.
const (
	// A node with a diminished CPU asks viewers to move down to migrationTarget, which leaves time to catch up after a stall.
	migrationTarget = 0.8
	// One batch has a migrationBatchDivisor-th of the viewers at most.
	migrationBatchDivisor = 4
	// If most of a batch is still here after migrationTimeout, other relays have no capacity. Each request
	// then causes only handshakes, so none is made for migrationBackoff.
	migrationTimeout = 1500 * time.Millisecond
	migrationBackoff = 10 * time.Second
)

// migration asks the newest viewers to move to other relays before they have to be shed. A viewer stays until
// another relay has accepted it, so the request costs no frame, and an estimate suffices for it.
type migration struct {
	// asked holds the viewers that have a request. The latest batchSize of them got it at askedAt.
	asked               []*Reservation
	batchSize           int
	askedAt, backoffEnd time.Duration
}

// ShouldMove reports whether the holder should ask its viewer to move to another relay.
func (r *Reservation) ShouldMove() bool { return r.shouldMove.Load() }

func (c *Controller) updateMigration(now time.Duration) {
	m := &c.migration
	remainingCount := 0
	for _, r := range m.asked[len(m.asked)-m.batchSize:] {
		if r.account != nil {
			remainingCount++
		}
	}
	hasTimedOut := now-m.askedAt >= migrationTimeout
	if 2*remainingCount > m.batchSize {
		if hasTimedOut {
			m.withdrawRequests()
			m.backoffEnd = now + migrationBackoff
		}
		return
	}
	if hasTimedOut {
		m.withdrawRequests()
	}
	if now >= m.backoffEnd && c.supply.isDiminished() {
		c.askNewestViewers(now)
	}
}

// askNewestViewers starts a batch, if the viewers that have no request exceed migrationTarget.
func (c *Controller) askNewestViewers(now time.Duration) {
	m, load, earlierCount := &c.migration, c.sumSubscribers(), len(c.migration.asked)
	maxCount := earlierCount + c.viewers.members.Len()/migrationBatchDivisor + 1
	for element := c.viewers.members.Back(); element != nil && len(m.asked) < maxCount; element = element.Prev() {
		if utilization.GetRatio(c.cpu.getCoreCount(load), c.supply.getAvailableCoreCount()) <= migrationTarget {
			break
		}
		r := element.Value.(*Reservation)
		if load = load.add(r.demand, -1); r.demand.byteRate > 0 && !r.shouldMove.Swap(true) {
			m.asked = append(m.asked, r)
		}
	}
	if len(m.asked) > earlierCount {
		m.batchSize, m.askedAt = len(m.asked)-earlierCount, now
		c.moveRequestCount += uint64(m.batchSize)
	}
}

func (m *migration) withdrawRequests() {
	for _, r := range m.asked {
		r.shouldMove.Store(false)
	}
	m.asked, m.batchSize = nil, 0
}
