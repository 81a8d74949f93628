package fanout

import (
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
)

// journal/decisions/stalling-site.md has the measurements behind these values.
const (
	// By these times after AnnouncePeer, the viewers' standbys are at the peer. A busy relay's viewers dial later.
	rebalanceDelay, busyRebalanceDelay = 12 * time.Second, 40 * time.Second
	// Each round selects another rebalanceDivisor-th of the viewers, so half of them move at most.
	rebalanceDivisor, rebalanceRoundCount = 10, 5
	// rebalanceInterval lets the peer's reported utilization follow a round.
	rebalanceInterval = 2 * time.Second
	// A selected viewer that has not moved after rebalanceTimeout stays. One whose standby is starved has dialed no other relay by then.
	rebalanceTimeout = 800 * time.Millisecond
	// A round needs minRebalanceUtilization, and minImbalance more than the peer has.
	minRebalanceUtilization, minImbalance = 0.15, 0.05
	// A link below minRebalanceRateRatio times the stream catches up too slowly if the peer fails during the move.
	minRebalanceRateRatio = 2.5
)

// rebalancing moves viewers from a relay that was alone in its site to the peer that has joined it. New
// viewers alone would take minutes to even their loads, and the relay would have no reserve for a slow host.
type rebalancing struct {
	round atomic.Pointer[rebalanceRound]

	mutex               sync.Mutex
	nextRoundTime       time.Duration
	remainingRoundCount uint64
}

// rebalanceRound selects the sessions whose ID leaves remainder when divided by rebalanceDivisor. It is immutable.
type rebalanceRound struct {
	remainder uint64
	end       time.Duration
}

func (e *Engine) planRebalancing() {
	r, status, delay := &e.rebalancing, e.status.Load(), rebalanceDelay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if status.IsBusy {
		delay = busyRebalanceDelay
	}
	if r.nextRoundTime, r.remainingRoundCount = e.readClock()+delay, 0; status.GetUtilization() >= minRebalanceUtilization {
		r.remainingRoundCount = rebalanceRoundCount
	}
}

// Rebalance starts a round of a planned rebalancing if one is due. A relay must call it several times per second.
func (e *Engine) Rebalance(getPeerUtilization func() float64) {
	r, now := &e.rebalancing, e.readClock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.remainingRoundCount == 0 || now < r.nextRoundTime {
		return
	}
	own, peer := e.status.Load().GetUtilization(), getPeerUtilization()
	if min(own, 1) < max(minRebalanceUtilization, peer+minImbalance) {
		r.remainingRoundCount = 0
		return
	}
	e.logger.Info("asking a tenth of the viewers to move to the site's new relay", "utilization", own, "peer_utilization", peer)
	r.nextRoundTime, r.remainingRoundCount = now+rebalanceInterval, r.remainingRoundCount-1
	r.round.Store(&rebalanceRound{remainder: r.remainingRoundCount, end: now + rebalanceTimeout})
}

// followRebalancing spares the viewers whom a move could cost a frame: those that cannot resume, and those on a narrow or a long link.
func (s *session) followRebalancing(now time.Duration, linkKbps int) {
	round := s.engine.rebalancing.round.Load()
	if round == nil || now >= round.end || s.id%rebalanceDivisor != round.remainder || s.class != classLive {
		return
	}
	if !s.acceptsRebalancing || float64(linkKbps)*ring.BytesPerKilobit < minRebalanceRateRatio*float64(s.stream.getByteRate()) {
		return
	}
	if state, err := s.socket.Control.ReadTransportState(now); err == nil && state.MinRoundTrip <= distantRoundTrip {
		s.moveRequestEnd = round.end
	}
}
