package wire

import (
	"math/rand/v2"
	"time"
)

// This file implements "Changing origin" of protocol/README.md.

const (
	backoffPingInterval = 200 * time.Millisecond
	// backoffFailureTime replaces the silence and starvation timeouts during a backoff.
	backoffFailureTime = 700 * time.Millisecond
)

type backoff struct {
	limit time.Duration
	end   time.Time
}

func (b *backoff) start(now time.Time) {
	b.limit = min(2*b.limit, 8*time.Second)
	if now.Sub(b.end) >= 2*time.Second {
		b.limit = time.Second
	}
	b.end = now.Add(b.limit/2 + rand.N(b.limit/2))
}

func (b *backoff) isActive(now time.Time) bool { return now.Before(b.end) }

// pongHistory describes a connection's answers to the Pings since the latest move.
type pongHistory struct {
	leastRoundTrip time.Duration // Of the whole connection.
	timelyCount    int           // Consecutive timely Pongs, up to the last one.
	wasResponsive  bool          // timelyCount has reached 2.
	lastArrival    time.Time
}

func (h *pongHistory) addPong(sent, arrived time.Time) {
	roundTrip := arrived.Sub(sent)
	h.leastRoundTrip, h.lastArrival = min(h.leastRoundTrip, roundTrip), arrived
	h.timelyCount++
	if roundTrip > h.leastRoundTrip+100*time.Millisecond {
		h.timelyCount = 0
	}
	h.wasResponsive = h.wasResponsive || h.timelyCount >= 2
}

func (h *pongHistory) isResponsive(now time.Time) bool {
	return h.timelyCount >= 2 && now.Sub(h.lastArrival) < 400*time.Millisecond
}

func (p *publisher) selectOrigin(now time.Time) {
	for index, standby := range p.origins {
		isAwaitingFirst := index > 0 && p.lastMove.IsZero() && now.Sub(p.history.Granted) < silenceTimeout
		if standby == p.active || !standby.isUsable(now) || isAwaitingFirst {
			continue
		}
		if reason := p.findMoveReason(standby, now); reason != "" {
			p.activateOrigin(standby, reason, now)
			return
		}
	}
}

// findMoveReason returns why the publisher must move to standby, or "" if it must stay.
func (p *publisher) findMoveReason(standby *origin, now time.Time) string {
	active := p.active
	if active == nil {
		return "no connection"
	}
	silence, rootLag := now.Sub(active.lastReceivedAt)-active.pongs.leastRoundTrip, p.getRootLag(standby, now)
	switch {
	case active.state == stateDraining:
		return "draining"
	case p.backoff.isActive(now):
		hasFailed := silence > backoffFailureTime || rootLag > backoffFailureTime && rootLag < now.Sub(p.lastMove)
		if hasFailed && active.pongs.wasResponsive && standby.pongs.isResponsive(now) {
			return "failure during backoff"
		}
	case silence > silenceTimeout:
		return "silence"
	case active.state == stateStarved && standby.state == stateHealthy && now.Sub(standby.lastStarved) >= 3*time.Second &&
		(standby.status.HasRoots || !active.status.HasRoots):
		return "no archive"
	case rootLag > 200*time.Millisecond:
		return "starved roots"
	}
	return ""
}

// getRootLag returns the age of the first kept frame that the starved roots of standby lack, or 0 if there is none.
func (p *publisher) getRootLag(standby *origin, now time.Time) time.Duration {
	index := p.findFirstKeptIndex(now)
	if newest := standby.status.RootsNewest; newest.Epoch == p.grant.Epoch {
		index = max(index, int(newest.Sequence))
	}
	if !standby.status.RootsStarved || index >= len(p.history.Frames) {
		return 0
	}
	return now.Sub(p.history.Frames[index].Time)
}
