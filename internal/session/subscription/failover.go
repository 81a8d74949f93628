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
	// A standby's padding delays the frames. It is requested only if they stay younger than maxWarmUpAge.
	maxWarmUpAge = 1300 * time.Millisecond
	// sharedQueueDelay is the extra round-trip time above which a spare's answer passed
	// through the same queue as the current connection's frames.
	sharedQueueDelay = 100 * time.Millisecond
	// keepaliveInterval lets a viewer notice a dead standby within 10 s.
	keepaliveInterval = 5 * time.Second
	// minProbeInterval separates the Pings to a starved standby during a fault.
	minProbeInterval = 100 * time.Millisecond
)

var (
	errNoAnswer     = errors.New("no healthy answer within the timeout")
	errFrameExpired = errors.New("the next frame did not arrive before its deadline")
)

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
	// isStandby is true for a viewer's spare, unless it is voluntary or opened during a fault.
	// Any other spare is a paused subscription.
	isStandby bool
	// isVoluntary marks a spare that replaces even a connection without a fault.
	isVoluntary bool
	needsWarmUp bool
	// isSubscribed is true if the handshake carries the Subscribe, and awaitsTicket until its JoinAnswer if it asks for one.
	isSubscribed, awaitsTicket bool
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

// enforceDeadline closes the current connection before it completes a late frame. A relay that is not
// silent has no fault then, so a viewer without a standby dials it again.
func (s *Session) enforceDeadline(now time.Duration) {
	c := s.current
	if c == nil || now < c.frameDeadline {
		return
	}
	s.failConnection(now, c, errFrameExpired)
	if !c.silent && !slices.ContainsFunc(s.spares, func(spare *connection) bool { return spare.accepted }) {
		s.dial(now, c.endpoint)
	}
}

func (s *Session) updateFault(now time.Duration) {
	c, next := s.current, faultNone
	if c != nil && !c.silent {
		s.stall.Observe(now, c.silenceDeadline)
		c.silent = now >= s.stall.ExtendDeadline(c.silenceDeadline)
		c.lag.resolvePong(s.cursor.GetNewest())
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

// resolveSpares promotes the first spare that is better than the current connection, or else
// probes or closes each.
func (s *Session) resolveSpares(now time.Duration) {
	if index := slices.IndexFunc(s.spares, s.shouldPromote); index >= 0 {
		s.promoteSpare(now, s.spares[index])
	}
	for _, spare := range slices.Backward(s.spares) { // maintainSpare may remove its spare
		s.maintainSpare(now, spare)
	}
}

func (s *Session) maintainSpare(now time.Duration, spare *connection) {
	isNeeded := s.fault != faultNone || spare.isVoluntary
	switch {
	case now >= spare.answerDeadline:
		s.failConnection(now, spare, errNoAnswer)
	case spare.state >= protocol.StateStarved && (!isNeeded || !spare.isStandby):
		// If both relays are starved, all may be, and the next dial waits for HedgeDelay.
		s.failConnection(now, spare, fmt.Errorf("server is %v", spare.state))
	case !isNeeded && (!spare.isStandby || spare != s.spares[0]):
		s.closeConnection(spare)
	case !spare.accepted:
	case !isNeeded && spare.needsWarmUp && s.canWarmUp(now):
		spare.needsWarmUp = false
		s.sendOn(spare, &protocol.WarmUp{ByteCount: s.getWarmUpSize()})
	case isNeeded && s.isProbeDue(now, spare), now >= spare.pingedAt+keepaliveInterval:
		s.sendPing(now, spare)
		spare.answerDeadline = min(spare.answerDeadline, now+keepaliveInterval)
	}
}

// isProbeDue reports whether to ping spare during a fault. A standby reports its state only when it is pinged, and
// a child of the faulty relay is starved until it has another parent. The interval grows, because all relays may be.
func (s *Session) isProbeDue(now time.Duration, spare *connection) bool {
	isStarved := spare.isStandby && spare.state >= protocol.StateStarved && spare.heardAt >= spare.pingedAt
	return spare.pingedAt < s.faultAt ||
		isStarved && now >= spare.pingedAt+max(minProbeInterval, (spare.pingedAt-s.faultAt)/2)
}

// getWarmUpSize returns the padding that opens a standby's congestion window to 1.5 times the stream's bitrate.
func (s *Session) getWarmUpSize() int {
	streamKbps := cmp.Or(s.bitrateKbps, s.linkKbps/2) // a stream may have no configured bitrate
	return streamKbps*int(s.current.clock.MinRTT().Milliseconds())*3/16 - initialWindow
}

// canWarmUp reports whether padding is useful, and whether the link is fast and has time for it.
func (s *Session) canWarmUp(now time.Duration) bool {
	byteCount, linkKbps := s.getWarmUpSize(), s.linkKbps
	if linkKbps == 0 && s.current.clock.MinRTT() > protocol.EarlyWarmUpRoundTrip {
		linkKbps = s.playback.keyframeKbps
	}
	return s.current.level == protocol.LevelFull && byteCount > initialWindow && linkKbps > s.bitrateKbps &&
		now-s.current.captureTime+getDuration(byteCount, linkKbps) < maxWarmUpAge
}

// shouldPromote reports whether spare is better than the current connection.
// Only an answer since the fault began shows that the subscriber's own link works.
func (s *Session) shouldPromote(spare *connection) bool {
	if !spare.accepted {
		return false
	}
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
		return isHealthy && spare.isVoluntary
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

// makeCurrent gives the server answerTimeout to send its next message. It closes the other
// spares, so no standby names the previous relay.
func (s *Session) makeCurrent(now time.Duration, c *connection, answerTimeout time.Duration) {
	s.removeSpare(c)
	s.closeSpares()
	s.current, s.fault, s.faultAt, s.standbyBackoff = c, faultNone, now, backoff{dueAt: transport.Never}
	c.isStandby, c.heardAt, c.silenceDeadline = false, now, now+answerTimeout
}

func (s *Session) failConnection(now time.Duration, c *connection, err error) {
	if s.closeConnection(c); c.awaitsTicket {
		s.tickets.dueAt = min(s.tickets.dueAt, now) // the request over HTTP finds the cause
		return
	}
	s.lastError = fmt.Errorf("%s: %w", c.endpoint.Node, err)
	s.recordFailure(now, c.endpoint)
	s.delayDial(now)
	if c.isStandby && !c.accepted {
		s.recordFailedStandbyDial(now)
	}
}

func (s *Session) closeConnection(c *connection) {
	s.transport.Close(c.id)
	s.removeSpare(c)
	if c == s.current {
		s.current = nil
	}
}

func (s *Session) closeSpares() {
	for len(s.spares) > 0 {
		s.closeConnection(s.spares[0])
	}
}

func (s *Session) removeSpare(c *connection) {
	s.spares = slices.DeleteFunc(s.spares, func(spare *connection) bool { return spare == c })
}
