package subscription

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	// initialWindow is what a new TCP connection sends in its first round trip.
	initialWindow = 14_600
	// A standby is warmed up while frames are younger than maxWarmUpAge, because its padding delays them.
	maxWarmUpAge = time.Second
	// sharedQueueDelay is the extra round-trip time above which a spare's answer passed
	// through the same queue as the current connection's frames.
	sharedQueueDelay = 100 * time.Millisecond
	// keepaliveInterval lets a viewer notice a dead standby within 10 s.
	keepaliveInterval = 5 * time.Second
)

var errNoAnswer = errors.New("no healthy answer within the timeout")

// fault is why the session wants to replace its current connection, from mild to severe.
type fault uint8

const (
	faultNone fault = iota
	// faultLag applies to relays. A viewer's lag is nearly always its own link's (journal/standby.md).
	faultLag
	// faultState is StateStarved or StateDraining.
	faultState
	faultSilence
	faultDisconnected
)

// spareState is the part of a connection that applies until it becomes current.
type spareState struct {
	// isStandby is true if the server has not subscribed. Any other spare is a paused subscription.
	isStandby bool
	// isVoluntary marks a spare that replaces even a connection without a fault.
	isVoluntary bool
	needsWarmUp bool
	// answerDeadline is transport.Never unless the session waits for the server.
	answerDeadline time.Duration
	config         *protocol.StreamConfig
}

// failover is the part of a Session that replaces the current connection.
type failover struct {
	spares    []*connection
	fault     fault
	faultAt   time.Duration // when fault last changed
	lastError error
}

func (s *Session) findConnection(id transport.ConnectionID) *connection {
	if s.current != nil && s.current.id == id {
		return s.current
	}
	for _, spare := range s.spares {
		if spare.id == id {
			return spare
		}
	}
	return nil
}

func (s *Session) updateFault(now time.Duration) {
	c, next := s.current, faultNone
	if c != nil && !c.silent {
		s.stall.Observe(now, c.silenceDeadline)
		c.silent = now >= s.stall.ExtendDeadline(c.silenceDeadline)
		c.lag.resolvePong(s.cursor.FrameID)
	}
	switch {
	case c == nil:
		next = faultDisconnected
	case c.silent:
		next = faultSilence
	case c.state >= protocol.StateStarved:
		next = faultState
	case !s.config.Timing.IsViewer && c.accepted && c.getLag(now) >= MaxLag:
		next = faultLag
	}
	if next != s.fault {
		s.fault, s.faultAt = next, now
	}
}

func (s *Session) resolveSpares(now time.Duration) {
	var spares [maxSpareCount]*connection
	for _, spare := range spares[:copy(spares[:], s.spares)] {
		if slices.Contains(s.spares, spare) {
			s.resolveSpare(now, spare)
		}
	}
}

// resolveSpare promotes, probes or closes a spare. One that is no longer needed still
// completes its handshake, because Chromium delays new WebSockets after aborted handshakes.
func (s *Session) resolveSpare(now time.Duration, spare *connection) {
	isNeeded := s.fault != faultNone || spare.isVoluntary
	switch {
	case now >= spare.answerDeadline:
		s.failConnection(now, spare, errNoAnswer)
	case !spare.accepted:
	case isNeeded && s.shouldPromote(spare):
		s.promoteSpare(now, spare)
	case spare.state >= protocol.StateStarved && (!isNeeded || !spare.isStandby):
		// If both relays are starved, all may be, and the next dial waits for HedgeDelay.
		s.failConnection(now, spare, fmt.Errorf("server is %v", spare.state))
	case !isNeeded && spare != s.findStandby():
		s.closeConnection(spare)
	case !isNeeded && spare.needsWarmUp && s.current.isFast && now < s.current.captureTime+maxWarmUpAge:
		s.sendWarmUp(spare)
	case isNeeded && spare.pingedAt < s.faultAt, now >= spare.pingedAt+keepaliveInterval:
		s.sendPing(now, spare)
		spare.answerDeadline = min(spare.answerDeadline, now+keepaliveInterval)
	}
}

func (s *Session) findStandby() *connection {
	for _, spare := range s.spares {
		if spare.isStandby && spare.accepted {
			return spare
		}
	}
	return nil
}

// sendWarmUp opens the standby's congestion window to 1.5 times the stream's bitrate.
func (s *Session) sendWarmUp(standby *connection) {
	standby.needsWarmUp = false
	streamKbps := cmp.Or(s.bitrateKbps, s.linkKbps/2) // a stream may have no configured bitrate
	if byteCount := streamKbps*int(s.current.clock.MinRTT().Milliseconds())*3/16 - initialWindow; byteCount > initialWindow {
		s.sendOn(standby, &protocol.WarmUp{ByteCount: byteCount})
	}
}

// shouldPromote reports whether an accepted spare is better than the current connection.
// Only an answer since the fault began shows that the subscriber's own link works.
func (s *Session) shouldPromote(spare *connection) bool {
	hasAnswered, isHealthy := spare.heardAt >= s.faultAt, spare.state == protocol.StateHealthy
	switch s.fault {
	case faultDisconnected:
		return true
	case faultSilence:
		return hasAnswered
	case faultState:
		return isHealthy && hasAnswered
	case faultLag:
		return isHealthy && hasAnswered && spare.roundTrip <= s.current.clock.MinRTT()+sharedQueueDelay
	default:
		return isHealthy
	}
}

func (s *Session) promoteSpare(now time.Duration, spare *connection) {
	if previous := s.current; previous != nil {
		if !spare.isVoluntary {
			s.recordFailure(now, previous.endpoint)
		}
		s.closeConnection(previous)
	}
	s.makeCurrent(now, spare, s.getSilenceTimeout(spare)+spare.clock.MinRTT())
	s.sendOn(spare, &protocol.Resume{Cursor: s.getResumeCursor(), LinkKbps: s.getResumeKbps()})
	s.announceConnection(now, spare)
	if spare.config != nil {
		s.handler.HandleControl(now, spare.config)
	}
	s.updateFault(now)
}

// makeCurrent gives the server answerTimeout to send its next message.
func (s *Session) makeCurrent(now time.Duration, c *connection, answerTimeout time.Duration) {
	s.removeSpare(c)
	s.current, s.fault, s.faultAt, s.standbyBackoff = c, faultNone, now, backoff{}
	c.isStandby, c.heardAt, c.silenceDeadline = false, now, now+answerTimeout
}

func (s *Session) failConnection(now time.Duration, c *connection, err error) {
	s.lastError = fmt.Errorf("%s: %w", c.endpoint.Node, err)
	s.closeConnection(c)
	s.recordFailure(now, c.endpoint)
	s.delayDial(now)
}

func (s *Session) closeConnection(c *connection) {
	s.transport.Close(c.id)
	if s.removeSpare(c); c == s.current {
		s.current = nil
	}
}

func (s *Session) removeSpare(c *connection) {
	s.spares = slices.DeleteFunc(s.spares, func(spare *connection) bool { return spare == c })
}
