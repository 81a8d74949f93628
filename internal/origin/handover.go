package origin

import (
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/protocol"
)

// journal/decisions/stalling-hosts.md has the measurements behind these values.
const (
	// A stalling origin asks each encoder for requestDuration in every requestCycle. A standby that regains capacity
	// therefore gets the matches one by one, and can stop them before it is overloaded.
	requestCycle, requestDuration = 4 * time.Second, 500 * time.Millisecond
	// maxSharedLag on all links to the archive means that the origin's own network or CPU has a queue.
	maxSharedLag = 150 * time.Millisecond
	// busyPeriod follows each sign of a queue.
	busyPeriod = 2 * time.Second
)

// handover decides whether the origin gives up matches that still work, or takes such matches from
// others. Only update needs a single caller.
type handover struct {
	isGivingUp, isBusy, hasWeightedShare atomic.Bool
	busyUntil                            time.Duration
}

// update takes the origin's utilization, and the least lag of its links to the archive.
func (h *handover) update(now time.Duration, host utilization.HostStatus, load float64, sharedLag time.Duration) {
	// The capacity beyond a utilization of 1 stays reserved for the matches of an origin that fails.
	if load >= 1 || sharedLag >= maxSharedLag {
		h.busyUntil = now + busyPeriod
	}
	h.isBusy.Store(host.IsStalling || now < h.busyUntil)
	h.isGivingUp.Store(host.IsStalling && 100*host.WithheldShare >= cluster.HandoverPercent)
}

// limitMatches takes the count of the origin's matches, and membership.HeartbeatReply.HandoverLimit.
func (h *handover) limitMatches(activeCount, handoverLimit int) {
	h.hasWeightedShare.Store(handoverLimit > 0 && activeCount >= handoverLimit)
}

// getPreference returns what to tell an encoder. phase is random for each, and below requestCycle.
func (h *handover) getPreference(now, phase time.Duration, isActive bool) protocol.MovePreference {
	if !isActive {
		return protocol.MovePreference{IsBusy: h.isBusy.Load() || h.hasWeightedShare.Load()}
	}
	return protocol.MovePreference{RequestsMove: h.isGivingUp.Load() && (now+phase)%requestCycle < requestDuration}
}
