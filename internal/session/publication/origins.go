package publication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/clocksync"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	// heartbeatInterval is how often an origin that gets no frames hears the newest frame's identifier.
	heartbeatInterval = 200 * time.Millisecond
	firstPingInterval = 200 * time.Millisecond
	maxPingInterval   = 5 * time.Second
	// activeSilenceTimeout is the silence, beyond one round trip, that moves the frames to a standby.
	activeSilenceTimeout = 300 * time.Millisecond
	// standbySilenceTimeout is the silence after which a standby is not worth moving to.
	standbySilenceTimeout = protocol.StandbyHeartbeatInterval + activeSilenceTimeout
	// connectionTimeout is the silence after which a connection is dialed again.
	connectionTimeout = 4 * time.Second
	// preferenceTimeout is how long the first frames wait for a preferred origin that is still connecting.
	preferenceTimeout = 300 * time.Millisecond
	initialBackoff    = 100 * time.Millisecond
	maxBackoff        = 500 * time.Millisecond
	// overloadBackoffFactor keeps the TLS handshakes of a refused encoder cheaper than its frames would be.
	overloadBackoffFactor = 8
	// rootLagLimit is the age of a frame that no starved root has, at which the active origin counts as cut off.
	rootLagLimit = 200 * time.Millisecond
	// Each move resends the buffer, so moves between two overloaded origins would
	// feed the overload. The least time between two moves therefore doubles from
	// initialMoveBackoff, until stablePeriod passes beyond it without a move.
	initialMoveBackoff = time.Second
	maxMoveBackoff     = 8 * time.Second
	stablePeriod       = 2 * time.Second
	// backoffOutageTimeout is the silence or root lag that causes a move during the
	// backoff, if canBypassBackoff. It leaves viewers over half of protocol.MaxFrameAge.
	backoffOutageTimeout = 700 * time.Millisecond
	// An origin answers a Ping after it has read all earlier frames. It has no backlog
	// once minTimelyPongCount consecutive Pongs take at most maxPongDelay beyond the least round trip.
	minTimelyPongCount = 2
	maxPongDelay       = 100 * time.Millisecond
	// recoveryPeriod is how long a standby that was starved must be healthy to replace a
	// starved origin. After an archive outage both recover, but not at the same instant.
	recoveryPeriod = 3 * time.Second
)

// originLink is the session's relation to one origin.
type originLink struct {
	endpoint     protocol.Endpoint
	failureCount int
	dialAt       time.Duration // of the next connection, or of the open one
	lastError    error
	recoveredAt  time.Duration // recoveryPeriod after it was last starved
	originConnection
}

// originConnection is the part of an originLink that a disconnection resets.
type originConnection struct {
	connected    bool // dialing or open
	id           transport.ConnectionID
	accepted     bool
	state        protocol.SourceState
	status       protocol.OriginStatus
	clock        clocksync.Estimator
	heardAt      time.Duration
	heartbeatAt  time.Duration
	pingAt       time.Duration
	pingInterval time.Duration
	// timelyPongCount counts the latest consecutive Pongs within maxPongDelay, and
	// timelyPongAt is when the last arrived. Each move resets the count.
	timelyPongCount int
	timelyPongAt    time.Duration
	// hasCaughtUp is true if the count has reached minTimelyPongCount since then.
	hasCaughtUp bool
}

// LastError returns why the connection to some origin last failed, or nil.
func (s *Session) LastError() error {
	for _, link := range s.origins {
		if link.lastError != nil {
			return fmt.Errorf("%s: %w", link.endpoint.Node, link.lastError)
		}
	}
	return nil
}

func (s *Session) findLink(id transport.ConnectionID) *originLink {
	for _, link := range s.origins {
		if link.connected && link.id == id {
			return link
		}
	}
	return nil
}

// HandleOpen implements transport.Machine.
func (s *Session) HandleOpen(now time.Duration, id transport.ConnectionID) {
	if link := s.findLink(id); link != nil {
		s.send(link, &protocol.Publish{
			Match: s.config.Grant.Match, Token: s.config.Token, Grant: s.config.Grant.Signed,
			Config: s.config.Stream, ClientTime: protocol.ToMicroseconds(now), Starting: !s.hasActivated,
		})
	}
}

// HandleMessage implements transport.Machine.
func (s *Session) HandleMessage(now time.Duration, id transport.ConnectionID, data []byte) {
	link := s.findLink(id)
	if link == nil {
		return
	}
	s.discountOwnPause(now)
	link.heardAt = now
	message, err := protocol.Parse(data)
	switch message := message.(type) {
	case nil:
		s.disconnect(now, link, err)
	case *protocol.Accept:
		link.accepted, link.state, link.failureCount, link.heartbeatAt = true, message.State, 0, now
		link.clock.AddSample(message.ClientTime.Duration(), message.ServerTime.Duration(), now)
	case *protocol.Heartbeat:
		link.state = message.State
	case *protocol.Pong:
		link.clock.AddSample(message.ClientTime, message.ServerTime, now)
		if message.ClientTime > s.movedAt {
			link.recordPongDelay(now, now-message.ClientTime-link.clock.MinRTT())
		}
	case *protocol.OriginStatus:
		link.status = *message
	case *protocol.Saved:
		// An origin that was left may still acknowledge frames, but only the active one declares a gap.
		if link == s.active || message.First <= s.savedThrough+1 {
			s.recordSaved(*message)
		}
	case *protocol.Error:
		s.receiveError(now, link, message)
	default:
		if link == s.active {
			s.receiveCommand(now, message)
		}
	}
	s.Tick(now)
}

func (c *originConnection) recordPongDelay(now, delay time.Duration) {
	if delay > maxPongDelay {
		c.timelyPongCount = 0
		return
	}
	c.timelyPongCount, c.timelyPongAt = c.timelyPongCount+1, now
	c.hasCaughtUp = c.hasCaughtUp || c.timelyPongCount >= minTimelyPongCount
}

func (s *Session) receiveError(now time.Duration, link *originLink, refusal *protocol.Error) {
	s.disconnect(now, link, refusal)
	if refusal.Code == protocol.CodeUnauthorized {
		s.handler.RequestToken()
	} else if !refusal.IsRetryable() || refusal.Code == protocol.CodeRateLimited {
		s.finish(refusal) // the same stream would exceed the rate at any origin
	}
}

// HandleClose implements transport.Machine.
func (s *Session) HandleClose(now time.Duration, id transport.ConnectionID, err error) {
	if link := s.findLink(id); link != nil {
		s.disconnect(now, link, err)
		s.Tick(now)
	}
}

func (s *Session) disconnect(now time.Duration, link *originLink, err error) {
	s.transport.Close(link.id)
	link.originConnection, link.lastError = originConnection{}, err
	initial, limit := initialBackoff, maxBackoff
	if err != nil && protocol.AsError(err).Code == protocol.CodeOverloaded {
		initial, limit = overloadBackoffFactor*initial, overloadBackoffFactor*limit
	}
	link.dialAt = now + transport.GetBackoff(s.random, initial, limit, link.failureCount)
	link.failureCount++
	if link == s.active {
		s.active = nil
	}
}

// Tick implements transport.Machine.
func (s *Session) Tick(now time.Duration) {
	if s.finished {
		return
	}
	s.discountOwnPause(now)
	for _, link := range s.origins {
		s.maintainLink(now, link)
	}
	if next := s.chooseOrigin(now); next != nil {
		s.activate(now, next)
	}
	if s.active != nil && s.active.status.SaveError != s.saveError {
		s.saveError = s.active.status.SaveError
		s.handler.HandleSaveError(s.saveError)
	}
	if s.keyframes.Poll(now) {
		s.handler.HandleKeyframeRequest()
	}
}

// discountOwnPause restarts the silence timers if a heartbeat is overdue, because
// this process was then not running and the origins' messages are still unread.
func (s *Session) discountOwnPause(now time.Duration) {
	for _, link := range s.origins {
		if link.accepted && now > link.heartbeatAt+protocol.HeartbeatInterval {
			link.heardAt = now
		}
	}
}

// Deadline implements transport.Machine. Frames and heartbeats provide the calls
// that the remaining timers need.
func (s *Session) Deadline() time.Duration {
	deadline := transport.Never
	for _, link := range s.origins {
		switch {
		case link.accepted:
			deadline = min(deadline, link.heartbeatAt)
		case link.connected:
			deadline = min(deadline, link.heardAt+connectionTimeout)
		default:
			deadline = min(deadline, link.dialAt)
		}
	}
	return deadline
}

func (s *Session) maintainLink(now time.Duration, link *originLink) {
	if link.connected && now >= link.heardAt+connectionTimeout {
		s.disconnect(now, link, fmt.Errorf("no message for %v", connectionTimeout))
	}
	if !link.connected && now >= link.dialAt {
		link.connected, link.id, link.dialAt, link.heardAt = true, s.transport.Dial(link.endpoint), now, now
	}
	if link.state == protocol.StateStarved {
		link.recoveredAt = now + recoveryPeriod
	}
	if link.accepted && now >= link.heartbeatAt {
		link.heartbeatAt = now + heartbeatInterval
		s.send(link, &protocol.Heartbeat{Newest: s.newest.FrameID})
	}
	if link.accepted && now >= link.pingAt {
		link.pingInterval = min(max(2*link.pingInterval, firstPingInterval), maxPingInterval)
		if now < s.nextMoveAt {
			link.pingInterval = firstPingInterval
		}
		link.pingAt = now + link.pingInterval
		s.send(link, &protocol.Ping{ClientTime: now})
	}
}

// chooseOrigin returns the origin to move to, or nil to stay.
func (s *Session) chooseOrigin(now time.Duration) *originLink {
	for _, link := range s.origins {
		if link.connected && !link.accepted && link.lastError == nil && now < link.dialAt+preferenceTimeout {
			return nil
		}
		if link != s.active && link.accepted && now < link.heardAt+standbySilenceTimeout && s.isBetterThanActive(now, link) {
			return link
		}
	}
	return nil
}

func (s *Session) isBetterThanActive(now time.Duration, standby *originLink) bool {
	active, isBackingOff := s.active, now < s.nextMoveAt
	silenceTimeout, lagLimit := activeSilenceTimeout, rootLagLimit
	if isBackingOff {
		silenceTimeout, lagLimit = backoffOutageTimeout, backoffOutageTimeout
	}
	switch {
	case active == nil || active.state == protocol.StateDraining && standby.state != protocol.StateDraining:
		return true
	case isBackingOff && !s.canBypassBackoff(now, standby):
		return false
	case now >= active.heardAt+silenceTimeout+active.clock.MinRTT():
		return true
	case standby.state == protocol.StateDraining:
		return false
	case standby.status.RootsStarved && s.hasFrameOlderThan(standby.status.RootsNewest, now-lagLimit):
		// If the last move did not bring the roots up to date, another is unlikely to.
		return !isBackingOff || !s.hasFrameOlderThan(standby.status.RootsNewest, s.movedAt)
	case isBackingOff:
		return false
	}
	// Saving matters less than live delivery, so the frames stay with the only origin that relays reach.
	return active.state == protocol.StateStarved && standby.state == protocol.StateHealthy && now >= standby.recoveredAt &&
		(standby.status.HasRoots || !active.status.HasRoots)
}

// canBypassBackoff reports whether neither origin is overloaded by earlier moves: the
// active one read the last resend before it failed, and standby has no backlog now.
func (s *Session) canBypassBackoff(now time.Duration, standby *originLink) bool {
	return s.active.hasCaughtUp && standby.timelyPongCount >= minTimelyPongCount && now < standby.timelyPongAt+2*firstPingInterval
}

// hasFrameOlderThan reports whether a frame after id was captured before limit.
func (s *Session) hasFrameOlderThan(id protocol.FrameID, limit time.Duration) bool {
	index, _ := slices.BinarySearchFunc(s.buffer.frames, id, func(frame protocol.Frame, id protocol.FrameID) int {
		return cmp.Or(frame.Compare(id), -1)
	})
	return index < len(s.buffer.frames) && s.buffer.frames[index].CaptureTime < limit
}

func (s *Session) activate(now time.Duration, link *originLink) {
	if s.active != nil {
		if now >= s.nextMoveAt+stablePeriod {
			s.moveCount = 0
		}
		s.nextMoveAt = now + transport.GetBackoff(s.random, initialMoveBackoff, maxMoveBackoff, s.moveCount)
		s.moveCount++
		s.send(s.active, &protocol.Pause{})
		// The origin that was left must speak again before it can be chosen.
		s.active.heardAt = min(s.active.heardAt, now-standbySilenceTimeout)
	}
	s.active, link.heardAt, s.movedAt, s.hasActivated = link, now, now, true
	for _, origin := range s.origins {
		origin.timelyPongCount, origin.hasCaughtUp, origin.pingAt = 0, false, min(origin.pingAt, now+firstPingInterval)
	}
	s.send(link, &protocol.Activate{SavedThrough: s.savedThrough, TargetKbps: s.targetKbps, HasKeyframeBudget: true})
	for index := range s.buffer.frames {
		s.sendFrame(now, &s.buffer.frames[index])
	}
	if s.ending {
		s.send(link, &protocol.End{Last: s.newest.FrameID})
	}
	s.handler.HandleActivate(link.endpoint)
}
