package publication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/clocksync"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	// heartbeatInterval is how often an origin that gets no frames receives the newest frame's identifier.
	heartbeatInterval = 200 * time.Millisecond
	firstPingInterval = 200 * time.Millisecond
	maxPingInterval   = 5 * time.Second
	// connectionTimeout without progress makes the session dial again.
	connectionTimeout = 4 * time.Second
	// outageTimeout, plus a round trip, replaces it while frames wait. All that the connection holds
	// has then expired, and a new one recovers sooner than TCP's retransmission backoff.
	outageTimeout = protocol.MaxFrameAge
	// Each failure adds timeoutIncrement, in case the path has become longer.
	timeoutIncrement = 100 * time.Millisecond
	initialBackoff   = 100 * time.Millisecond
	maxBackoff       = 500 * time.Millisecond
	// overloadBackoffFactor keeps the TLS handshakes of a refused encoder cheaper than its frames would be.
	overloadBackoffFactor = 8
	// lookupInterval separates two requests for the origins' addresses.
	lookupInterval = 5 * time.Second
)

var errTimeout = errors.New("no response")

// originLink is the session's relation to one origin.
type originLink struct {
	transport    transport.Transport
	endpoint     protocol.Endpoint
	failureCount int
	dialAt       time.Duration // of the next connection, or of the open one
	lastError    error
	roundTrip    time.Duration // of the last Accept, or connectionTimeout before the first
	recoveredAt  time.Duration // recoveryPeriod after it was last starved
	wasSlow      bool          // as the active origin, since saving last caught up
	// penalizedUntil is slowPathPenalty after the session left the origin for its slow path.
	penalizedUntil time.Duration
	scratch        []byte
	originConnection
}

// originConnection is the part of an originLink that a disconnection resets.
type originConnection struct {
	connected                bool // dialing or open
	id                       transport.ConnectionID
	accepted, takesPadding   bool
	state                    protocol.SourceState
	status                   protocol.OriginStatus
	statusAt, lastReceivedAt time.Duration
	leftAt                   time.Duration         // when it last ceased to be active
	successorStatus          protocol.OriginStatus // at leftAt
	clock                    clocksync.Estimator

	heartbeatAt, pingedAt, pingInterval time.Duration
	// answeredAt is when the latest Ping that has its Pong was sent.
	answeredAt time.Duration

	acceptsBackfill bool
	receipt         protocol.Receipt
	activationCount uint32
	sentBytes       uint64
	// progressAt is when the origin last acknowledged bytes, or had none to acknowledge.
	progressAt time.Duration
}

func (l *originLink) openConnection(now time.Duration) {
	l.connected, l.id, l.dialAt, l.lastReceivedAt = true, l.transport.Dial(l.endpoint), now, now
}

func (l *originLink) closeConnection() {
	l.transport.Close(l.id)
	l.originConnection = originConnection{}
}

func (l *originLink) send(message protocol.Message) {
	l.scratch = protocol.Append(l.scratch[:0], message)
	l.transport.Send(l.id, l.scratch)
}

func (l *originLink) sendPing(now time.Duration) {
	l.pingedAt, l.pingInterval = now, min(max(2*l.pingInterval, firstPingInterval), maxPingInterval)
	l.send(&protocol.Ping{ClientTime: now})
}

// sendVideo sends a Chunk or a Backfill.
func (l *originLink) sendVideo(now time.Duration, message protocol.Message) {
	if !l.awaitsReceipt() {
		l.progressAt = now
	}
	l.send(message)
	l.sentBytes, l.heartbeatAt = l.sentBytes+uint64(len(l.scratch)), now+heartbeatInterval
}

func (l *originLink) awaitsReceipt() bool {
	return l.acceptsBackfill && l.receipt.ByteCount < l.sentBytes
}

// LastError returns why the connection to some origin is down, or nil.
func (s *Session) LastError() error {
	for _, link := range s.origins {
		if link.lastError != nil {
			return fmt.Errorf("%s: %w", link.endpoint.Node, link.lastError)
		}
	}
	return nil
}

// SetOrigins replaces the addresses of the origins, for later connections. If list is that of the session's
// grant, the session also connects to added origins, and gives up unreachable ones that were replaced.
func (s *Session) SetOrigins(now time.Duration, list protocol.OriginList) {
	isOwnList := list.GrantID != "" && list.GrantID == s.config.Grant.ID && !s.finished
	for _, origin := range list.Origins {
		if index := slices.IndexFunc(s.origins, func(link *originLink) bool { return link.endpoint.Node == origin.Node }); index >= 0 {
			s.origins[index].endpoint = origin
		} else if isOwnList {
			s.addOrigin(origin)
		}
	}
	s.origins = slices.DeleteFunc(s.origins, func(link *originLink) bool {
		isReplaced := isOwnList && len(list.Origins) > 1 && !link.accepted && !slices.Contains(list.Origins, link.endpoint)
		if isReplaced && link.connected {
			link.closeConnection()
		}
		return isReplaced
	})
	s.Tick(now)
}

func (s *Session) addOrigin(endpoint protocol.Endpoint) {
	s.origins = append(s.origins, &originLink{transport: s.transport, endpoint: endpoint, roundTrip: connectionTimeout})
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
		link.lastReceivedAt = now
		link.send(&protocol.Publish{
			Match: s.config.Grant.Match, Token: s.config.Token, Grant: s.config.Grant.Signed,
			Config: s.config.Stream, ClientTime: protocol.ToMicroseconds(now), Starting: s.sender == nil, Backfill: true,
		})
	}
}

// HandleMessage implements transport.Machine.
func (s *Session) HandleMessage(now time.Duration, id transport.ConnectionID, data []byte) {
	link := s.findLink(id)
	if link == nil {
		return
	}
	link.lastReceivedAt = now
	message, err := protocol.Parse(data)
	switch message := message.(type) {
	case nil:
		s.disconnect(now, link, err)
	case *protocol.Accept:
		link.accepted, link.state, link.failureCount, link.lastError, link.heartbeatAt = true, message.State, 0, nil, now
		link.clock.AddSample(message.ClientTime.Duration(), message.ServerTime.Duration(), now)
		link.roundTrip, link.takesPadding = link.clock.MinRTT(), message.TakesPadding
	case *protocol.Heartbeat:
		link.state = message.State
	case *protocol.Pong:
		link.clock.AddSample(message.ClientTime, message.ServerTime, now)
		link.answeredAt = message.ClientTime
	case *protocol.OriginStatus:
		link.status, link.statusAt = *message, now
	case *protocol.Receipt:
		s.receiveReceipt(now, link, *message)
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

func (s *Session) receiveReceipt(now time.Duration, link *originLink, receipt protocol.Receipt) {
	previousByteCount := link.receipt.ByteCount
	if receipt.ByteCount < previousByteCount || receipt.ByteCount > link.sentBytes {
		s.disconnect(now, link, fmt.Errorf("the receipt has byte_count %d; expected %d to %d", receipt.ByteCount, previousByteCount, link.sentBytes))
		return
	}
	if receipt.ActivationCount != link.activationCount {
		receipt.MissingFirst = 0
	}
	if link == s.active && receipt.MissingFirst > 0 {
		s.takenThrough = receipt.MissingFirst - 1
	}
	if link.receipt, link.acceptsBackfill = receipt, true; receipt.ByteCount > previousByteCount {
		if link.progressAt = now; link == s.active {
			s.reachedAt = now
			s.sender.recordProgress(now, previousByteCount)
		}
	}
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
	link.closeConnection()
	link.lastError = err
	initial, limit := initialBackoff, maxBackoff
	if err != nil && protocol.AsError(err).Code == protocol.CodeOverloaded {
		initial, limit = overloadBackoffFactor*initial, overloadBackoffFactor*limit
	}
	link.dialAt = now + transport.GetBackoff(s.random, initial, limit, link.failureCount)
	if link.failureCount++; link.failureCount > 1 {
		s.requestOrigins(now)
	}
	if link == s.active {
		s.active = nil
	}
}

func (s *Session) requestOrigins(now time.Duration) {
	if now >= s.lookupAt {
		s.lookupAt = now + lookupInterval
		s.handler.RequestOrigins()
	}
}

func (s *Session) maintainLink(now time.Duration, link *originLink) {
	if link.connected && now >= s.getExpiryTime(link) {
		s.disconnect(now, link, errTimeout)
		link.dialAt = now // the timeout was the backoff
	}
	if !link.connected && now >= link.dialAt {
		link.openConnection(now)
	}
	if s.isUnreachable(now, link) {
		s.requestOrigins(now)
	}
	if link.state == protocol.StateStarved {
		link.recoveredAt = now + recoveryPeriod
	}
	if link.accepted && now >= link.heartbeatAt {
		// Relays compare their position with this frame, so it must not be one that waits for the uplink.
		link.heartbeatAt = now + heartbeatInterval
		link.send(&protocol.Heartbeat{Newest: protocol.FrameID{Epoch: s.newest.Epoch, Sequence: s.getReceivedSequence()}})
	}
	if link.accepted && now >= s.getPingTime(link) {
		link.sendPing(now)
	}
}

// getExpiryTime returns when the connection of link is given up.
func (s *Session) getExpiryTime(link *originLink) time.Duration {
	since, timeout := link.lastReceivedAt, connectionTimeout
	if link.awaitsReceipt() {
		since = min(since, link.progressAt)
	}
	if s.active == nil || s.active == link {
		timeout = min(timeout, outageTimeout+link.roundTrip+time.Duration(link.failureCount)*timeoutIncrement)
	}
	return s.localStall.ExtendDeadline(since + timeout)
}

// getPingTime returns the time of the next clock sample, or of an earlier probe of a standby.
func (s *Session) getPingTime(link *originLink) time.Duration {
	pingAt := link.pingedAt + link.pingInterval
	if s.active != nil && s.active != link && link.pingedAt < s.getProbeTime() {
		return min(pingAt, s.getProbeTime())
	}
	return pingAt
}

// findDeadline omits the timers for which frames and heartbeats provide enough calls.
func (s *Session) findDeadline() time.Duration {
	deadline := transport.Never
	for _, link := range s.origins {
		switch {
		case link.accepted:
			deadline = min(deadline, s.getExpiryTime(link), link.heartbeatAt, s.getPingTime(link))
		case link.connected:
			deadline = min(deadline, s.getExpiryTime(link))
		default:
			deadline = min(deadline, link.dialAt)
		}
	}
	return deadline
}
