//go:build knownbugs

package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// moveAskedViewers moves each viewer that h has asked to, if target accepts its standby, reports that as healthy and admits it.
func (h *host) moveAskedViewers(target *host) (movedCount int) {
	h.viewers = slices.DeleteFunc(h.viewers, func(r *Reservation) bool {
		standby := new(Reservation)
		if !r.ShouldMove() || target.ReserveStandby(standby, "peer", DefaultByteRate) != nil {
			return false
		}
		if !target.GetStatus().HasCPUHeadroom() || target.Admit(standby, ResumingViewer, DefaultByteRate) != nil {
			target.Release(standby)
			return false
		}
		h.Release(r)
		target.viewers, movedCount = append(target.viewers, standby), movedCount+1
		return true
	})
	return movedCount
}

// Both relays of a site run on one machine. They have the same load and lose the same CPU time, so no move helps.
func TestKnownBugBP134RelaysThatBothLackCPUTimeExchangeViewers(t *testing.T) {
	const viewerCount, duration = 1000, 30 * time.Second
	first, second := newHost(viewerCount), newHost(viewerCount)
	for _, h := range []*host{first, second} {
		h.lostShare, h.canMove = 0.45, false
	}
	movedCount := 0
	for range duration / CPUInterval {
		first.advance(CPUInterval)
		second.advance(CPUInterval)
		movedCount += first.moveAskedViewers(second) + second.moveAskedViewers(first)
	}
	var failures []string
	if movedCount > 0 {
		failures = append(failures, fmt.Sprintf("%d moves in %v between equally loaded relays, which now have %d and %d viewers",
			movedCount, duration, len(first.viewers), len(second.viewers)))
	}
	knownbug.Bug{ID: "BP134", Symptom: "between equally loaded relays"}.ExpectFailures(t, failures)
}
