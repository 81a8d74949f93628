package subscription

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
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
	// faultLag applies to relays. A viewer's lag is nearly always its own link's (journal/decisions/standby.md).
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
	// isSecond marks a standby that was dialed beside another.
	isSecond bool
	// isVoluntary marks a spare that replaces even a connection without a fault.
	isVoluntary bool
	// isResumed marks a spare whose Subscribe had the cursor. Its frames follow its Accept.
	isResumed bool
	// isOutdated marks a standby whose Subscribe names the previous relay.
	isOutdated  bool
	needsWarmUp bool
	probe       paddingProbe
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
	// followsSilence is true if the previous fault was faultSilence. The current connection had then received faultOffset bytes.
	followsSilence bool
	faultOffset    uint64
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
		s.followsSilence = s.fault == faultSilence
		s.fault, s.faultAt = next, now
		if c != nil {
			s.faultOffset = c.receivedBytes
		}
	}
}

// isCatchingUp reports whether a starved relay has resumed from a pause, and delivers faster than the stream. Its report
// of StateHealthy waits behind that backlog, and the next relay's frames would too.
func (s *Session) isCatchingUp() bool {
	c := s.current
	return s.config.Timing.IsViewer && s.followsSilence && c.state == protocol.StateStarved && s.bitrateKbps > 0 &&
		getDuration(int(c.receivedBytes-s.faultOffset), s.bitrateKbps) > c.lastReceivedAt-s.faultAt
}

// resolveSpares promotes the first spare that is better than the current connection, or else
// probes or closes each.
func (s *Session) resolveSpares(now time.Duration) {
	if index := slices.IndexFunc(s.spares, s.shouldPromote); index == 0 || index > 0 && now >= s.getPreferenceEnd() {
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
	case spare.isResumed && s.fault < faultSilence, // the cursor may have advanced
		!isNeeded && (!spare.isStandby || spare != s.spares[0] && !spare.isSecond),
		!isNeeded && spare.isOutdated && s.current.lastReceivedAt > s.faultAt:
		s.closeConnection(spare)
	case !spare.accepted:
	case isNeeded && s.isProbeDue(now, spare), now >= spare.pingedAt+keepaliveInterval:
		s.sendPing(now, spare)
		spare.answerDeadline = min(spare.answerDeadline, now+keepaliveInterval)
	case !isNeeded && spare.needsWarmUp:
		s.warmUpStandby(now, spare)
	}
}

// isProbeDue reports whether to ping spare during a fault. A standby reports its state only when it is pinged, and
// a child of the faulty relay is starved until it has another parent. The interval grows, because all relays may be.
func (s *Session) isProbeDue(now time.Duration, spare *connection) bool {
	isStarved := spare.isStandby && spare.state >= protocol.StateStarved && spare.lastReceivedAt >= spare.pingedAt
	return spare.pingedAt < s.faultAt ||
		isStarved && now >= spare.pingedAt+max(minProbeInterval, (spare.pingedAt-s.faultAt)/2)
}

// shouldPromote reports whether spare is better than the current connection.
// Only an answer since the fault began shows that the subscriber's own link works.
func (s *Session) shouldPromote(spare *connection) bool {
	if !spare.accepted {
		return false
	}
	hasAnswered, isHealthy := spare.lastReceivedAt >= s.faultAt, spare.state == protocol.StateHealthy
	if spare.isOutdated { // the answer to an earlier Ping precedes the new relay's first message in the link's queue
		hasAnswered = spare.lastReceivedAt-spare.roundTrip >= s.faultAt.Truncate(time.Microsecond)
	}
	switch s.fault {
	case faultDisconnected:
		return true
	case faultSilence:
		return hasAnswered
	case faultState:
		return isHealthy && hasAnswered && !s.isCatchingUp()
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
	if len(s.spares) > 0 { // a Ping to the remaining standby costs nothing, and a later one would cost frames
		spare.silenceDeadline = now + spare.clock.MinRTT() + probeMargin
	}
	if !spare.isResumed {
		s.sendOn(spare, &protocol.Resume{Cursor: s.getResumeCursor(), LinkKbps: s.getResumeKbps()})
	}
	s.announceConnection(now, spare)
	if spare.config != nil {
		s.handler.HandleControl(now, spare.config)
	}
	s.updateFault(now)
}

// makeCurrent gives the server answerTimeout to send its next message. It closes the other
// spares. Only a second standby stays until that message, because the new relay may have failed with the previous one.
func (s *Session) makeCurrent(now time.Duration, c *connection, answerTimeout time.Duration) {
	s.removeSpare(c)
	for _, spare := range slices.Clone(s.spares) {
		if spare.isOutdated = spare.isSecond && spare.accepted; !spare.isOutdated {
			s.closeConnection(spare)
		}
	}
	s.secondStandbyBackoff = backoff{}
	s.current, s.fault, s.faultAt, s.standbyBackoff = c, faultNone, now, backoff{dueAt: transport.Never}
	c.isStandby, c.lastReceivedAt, c.silenceDeadline = false, now, now+answerTimeout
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
