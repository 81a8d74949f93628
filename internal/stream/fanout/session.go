package fanout

import (
	"net"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

// readiness is what a driver knows about a socket.
type readiness uint8

const (
	// readable means that new input has arrived. A short read consumes all of it.
	readable readiness = 1 << iota
	// mayBeClosed means that the end of the input may follow it, so reads must
	// continue until one returns nothing.
	mayBeClosed
	writable
)

// phase is a session's position in its life cycle.
type phase uint8

const (
	phasePlaying phase = iota
	phasePaused
	// phaseStandby is authorized and has not subscribed. See standby.go.
	phaseStandby
	// phaseClosing waits for the peer to read the last message and close.
	phaseClosing
	// phaseClosed has no socket. The driver must call finish.
	phaseClosed
)

// session is the protocol logic of one subscriber, shared by both drivers. No method
// blocks. The handshake goroutine owns it until driver.addSession, and one goroutine
// of the driver at a time afterwards. It refers to no frame between runs.
type session struct {
	engine *Engine
	// stream is nil until start or startStandby. A run that ends phaseStandby changes it.
	stream *Stream
	kind   Kind
	phase  phase
	// ready accumulates the driver's events until the session has acted on them.
	ready        readiness
	sentState    protocol.SourceState
	sentEndCount uint32
	// caughtUp is true if the last run left no frame to send.
	caughtUp bool
	// outputTruncated is true if the last run stopped at maxWriteSize.
	outputTruncated bool
	class           deliveryClass
	viewing         viewingMeter

	lastOutputTime time.Duration
	nextStatusTime time.Duration
	// nextSendTime is the scheduler's wake time, or Never if it is not consulted.
	nextSendTime time.Duration
	// phaseTime is when the current phase began.
	phaseTime time.Duration
	id        uint64

	socket    socket
	sendQueue sendQueue
	pacer     catchUpPacer
	// Exactly one of subscriber and standby is set.
	subscriber *scheduler.Subscriber
	standby    *standby

	decoder             wsframe.Decoder
	inputLimiter        rate.Limiter
	nextKeyframeRequest time.Duration
	// drops, audience, reservation and uplink are the session's part of the engine's totals.
	drops       scheduler.DropCounts
	audience    audienceShare
	reservation utilization.Reservation
	uplink      uplinkUse
	closeReason closeReason
}

func newSession(engine *Engine, kind Kind, connection net.Conn) *session {
	limits := &limitsByKind[kind]
	return &session{
		engine: engine, kind: kind, socket: socket{Conn: connection},
		decoder:      wsframe.NewDecoder(ws.StateServerSide, limits.maxMessageSize),
		inputLimiter: *rate.NewLimiter(rate.Limit(limits.inputRate), limits.inputBurst),
	}
}

func (s *session) getLimits() *connectionLimits { return &limitsByKind[s.kind] }

func (s *session) getCoalesceDelay() time.Duration {
	if s.kind == Relays {
		return 0
	}
	return s.engine.config.CoalesceDelay
}

func (s *session) adaptsCongestionControl() bool {
	return s.kind == Viewers && s.engine.config.CongestionControl == ""
}

// subscribe admits an authorized session to its match. Unless it returns an error, finish must follow.
func (s *session) subscribe(now time.Duration, listener *ListenerConfig, request *protocol.Subscribe, accept *protocol.Accept, roundTrip time.Duration) error {
	// Checked before Admit too, so that a refused viewer starts no upstream subscription.
	class := classifyAdmission(s.kind, request)
	if err := s.engine.capacity.checkCapacity(class); err != nil {
		return err
	}
	stream, err := listener.Admit(request, accept)
	if err != nil {
		return protocol.AsError(err)
	}
	if class != childRelay {
		s.pacer.restart(class)
	}
	return s.start(now, stream, request, roundTrip)
}

func (s *session) start(now time.Duration, stream *Stream, subscribe *protocol.Subscribe, handshakeRoundTrip time.Duration) error {
	byteRate := s.engine.capacity.estimateByteRate(stream)
	if err := s.engine.capacity.admitSession(s.kind, subscribe, &s.reservation, byteRate); err != nil {
		return err
	}
	s.engine.tasks.Add(1)
	stream.subscriberCount.Add(1)
	s.stream, s.id = stream, s.engine.lastSessionID.Add(1)
	s.subscriber = new(scheduler.Subscriber)
	s.subscriber.Init(now, scheduler.Options{
		Cursor: subscribe.Cursor, Relay: s.kind == Relays, BaseLayerOnly: subscribe.BaseLayerOnly, Drops: &s.drops,
		WriteInterval: s.getCoalesceDelay(), HandshakeRoundTrip: handshakeRoundTrip,
	})
	s.subscriber.SetPreviousRate(subscribe.LinkKbps)
	if subscribe.Paused {
		s.enterPhase(now, phasePaused)
	} else {
		s.enterPhase(now, phasePlaying)
		s.viewing.isJoining = subscribe.Cursor.Epoch == 0
	}
	s.sentState, s.lastOutputTime = s.getSourceState(now, stream.status.Load()), now
	return nil
}

func (s *session) enterPhase(now time.Duration, next phase) {
	s.phase, s.phaseTime, s.nextStatusTime = next, now, now+statusInterval
	s.class = s.classifyDelivery(now, protocol.LevelFull)
	s.updateViewing(now)
	s.setAudienceShare(scheduler.Status{})
}

// run reads the session's input and writes what is due, with at most one system
// call for new output. The driver calls it after a change of the stream, after an
// event of the socket, at getWakeTime, and while hasPendingWork.
func (s *session) run(now time.Duration, w *workspace, events readiness) {
	s.ready |= events
	s.socket.beginRun(w)
	defer s.recordUplinkUse(now, s.socket.writtenBytes)
	s.nextSendTime, s.outputTruncated = scheduler.Never, false
	s.enforceFrameDeadline(now)
	if s.phase <= phasePaused && s.reservation.IsRevoked() {
		s.shed(now)
	}
	if s.phase != phaseClosed && s.socket.isBlocked() && events&writable != 0 {
		s.handleWriteResult(s.socket.flushOutput())
	}
	if s.phase != phaseClosed && s.ready&readable != 0 {
		s.readInput(now)
	}
	switch s.phase {
	case phasePlaying, phasePaused:
		s.produceOutput(now)
	case phaseStandby:
		s.maintainStandby(now)
	default:
	}
	if s.phase != phaseClosed && len(w.output) > 0 {
		s.flushOutput(now)
	}
	if s.phase == phaseClosing && (now >= s.phaseTime+closeTimeout || s.engine.isClosed()) {
		s.closeSocket(s.closeReason)
	}
}

// hasPendingWork reports whether the last run stopped only to let other sessions run.
func (s *session) hasPendingWork() bool { return s.outputTruncated || s.ready&readable != 0 }

// getOutputDelay returns how long frames and timers may wait for a common write. It is 0
// until a viewer has finished joining.
func (s *session) getOutputDelay() time.Duration {
	if s.class == classJoining {
		return 0
	}
	return s.getCoalesceDelay()
}

// getWakeTime returns when the session must run even if nothing happens.
func (s *session) getWakeTime() time.Duration {
	wakeTime := s.sendQueue.getCheckTime()
	if s.phase == phaseClosing {
		return min(wakeTime, s.phaseTime+closeTimeout)
	}
	if s.phase == phaseStandby {
		return s.phaseTime + standbyTimeout
	}
	outputTime := min(s.getHeartbeatTime(), s.nextSendTime, s.nextStatusTime+statusSlack)
	return min(wakeTime, max(outputTime, s.lastOutputTime+s.getOutputDelay()-timerResolution))
}

// beginClose sends lastFrames and gives the peer closeTimeout to read them.
func (s *session) beginClose(now time.Duration, reason closeReason, lastFrames []byte) {
	s.socket.writePlaintext(lastFrames)
	s.closeReason = reason
	s.enterPhase(now, phaseClosing)
}

func (s *session) closeWithError(now time.Duration, reason closeReason, err error) {
	s.engine.logger.Debug("closing subscriber", "match", s.stream.match, "subscriber", s.id, "error", err)
	s.beginClose(now, reason, wsframe.AppendRefusal(nil, protocol.AsError(err)))
}

// closeSocket resets the connection. The first reason given is the one counted.
func (s *session) closeSocket(reason closeReason) {
	if s.phase < phaseClosing {
		s.closeReason = reason
	}
	if s.phase != phaseClosed {
		s.phase = phaseClosed
		_ = s.socket.Close()
		s.setUnsentBytes(0)
	}
}

// finish removes a closed session from the engine's totals.
func (s *session) finish() {
	s.updateViewing(s.engine.readClock())
	s.publishDrops()
	s.setAudienceShare(scheduler.Status{})
	s.setReservedRate(0)
	s.engine.counters.closes[s.closeReason].Add(1)
	if s.standby == nil {
		s.engine.capacity.sessionCounts[s.kind].Add(-1)
	}
	s.stream.subscriberCount.Add(-1)
	s.engine.tasks.Done()
}
