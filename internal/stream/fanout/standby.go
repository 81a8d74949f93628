package fanout

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/protocol"
)

// standbyTimeout without a Ping closes a standby. Viewers send one every 5 s.
const standbyTimeout = 30 * time.Second

// revocationDelay keeps a standby open after its standby reservation was revoked. A failover revokes the standby reservations at the margin while
// their Resume messages are on their way, and those viewers may still fit.
const revocationDelay = time.Second

// peerAnnouncementDuration extends AnnouncePeer to viewers that connect with a ticket from just before it.
const peerAnnouncementDuration = 10 * time.Second

const (
	// While handshakes wait for minCrowdDelay or more, a new viewer's standby waits for up to standbyDelayRatio times as long.
	minCrowdDelay     = 50 * time.Millisecond
	standbyDelayRatio = 60
	maxStandbyDelay   = 36 * time.Second
	// Beyond distantRoundTrip, a failover without a standby loses frames.
	distantRoundTrip = 150 * time.Millisecond
)

var errReservationRevoked = protocol.Errorf(protocol.CodeOverloaded, "this node no longer has capacity; try another")

// paddingMessage is a WebSocket message of about three TCP segments.
var paddingMessage = wsframe.AppendFrame(nil, ws.OpBinary, fmt.Appendf(nil, "%c%-3995s", protocol.TypePadding, "{}"))

// standby is what a session in phaseStandby keeps for its Resume. Until then the session
// has no scheduler, its reservation is for a failover, and its stream is the engine's standbyStream.
type standby struct {
	subscribe          *protocol.Subscribe
	listener           *ListenerConfig
	handshakeRoundTrip time.Duration
	paddingBytes       int
	// isExpiring is true once the session has seen that its standby reservation is revoked. No Ping then extends its timeout.
	isExpiring bool
}

// getStandbyDelay returns that of protocol.Accept. Standbys are half of a crowd's handshakes, and the other relays have the same crowd.
func (s *session) getStandbyDelay() time.Duration {
	handshakeDelay := s.engine.Listeners.GetHandshakeDelay()
	if s.kind != Viewers || s.phase != phasePlaying || handshakeDelay < minCrowdDelay {
		return 0
	}
	state, _ := s.socket.Control.ReadTransportState(s.engine.readClock()) // after an error, so does the write of Accept fail
	return drawStandbyDelay(handshakeDelay, state.MinRoundTrip)
}

func drawStandbyDelay(handshakeDelay, roundTrip time.Duration) time.Duration {
	if roundTrip > distantRoundTrip {
		return 0
	}
	delay := min(standbyDelayRatio*handshakeDelay, maxStandbyDelay)
	return delay - rand.N(delay*3/4)
}

// startStandby is the counterpart of subscribe for an authorized standby.
func (s *session) startStandby(now time.Duration, request *standby) error {
	byteRate := s.engine.findStream(request.subscribe.Match).getByteRate()
	s.reservation.IsOptional = request.subscribe.SecondStandby
	if err := s.engine.Controller.ReserveStandby(&s.reservation, request.subscribe.Relay, byteRate); err != nil {
		return err
	}
	request.subscribe.Token = "" // the largest field
	s.standby, s.stream = request, s.engine.standbyStream
	s.engine.tasks.Add(1)
	s.stream.subscriberCount.Add(1)
	s.phase, s.phaseTime, s.class = phaseStandby, now, classJoining
	return nil
}

// maintainStandby is the counterpart of produceOutput.
func (s *session) maintainStandby(now time.Duration) {
	if !s.standby.isExpiring && s.reservation.IsRevoked() {
		s.standby.isExpiring, s.phaseTime = true, now+revocationDelay-standbyTimeout
	}
	switch e := s.engine; {
	case e.isDraining() || e.isClosed():
		s.closeWithError(now, closedUnavailable, protocol.Errorf(protocol.CodeUnavailable, "node %s is stopping", e.nodeID))
	case s.standby.isExpiring && now >= s.phaseTime+standbyTimeout:
		s.closeWithError(now, closedUnavailable, errReservationRevoked)
	case now >= s.phaseTime+standbyTimeout:
		s.closeWithError(now, closedStalled, protocol.Errorf(protocol.CodeUnavailable, "the standby sent no Ping for %v", standbyTimeout))
	}
}

func (s *session) handleStandbyMessage(now time.Duration, data []byte) error {
	message, err := protocol.Parse(data)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *protocol.Ping:
		if !s.standby.isExpiring {
			s.phaseTime = now
		}
		s.reportMatchState()
		s.answerPing(message)
		return nil
	case *protocol.WarmUp:
		s.writePadding(message.ByteCount)
		return nil
	case *protocol.Resume:
		return s.activateStandby(now, message)
	case *protocol.Report:
		return errReportForbidden
	}
	return protocol.Errorf(protocol.CodeBadRequest, "a standby may send WarmUp, Ping or Resume, not a message of type %d", data[0])
}

// reportMatchState keeps the viewer from moving to a relay where its match is starved or would be
// one too many, or that is beyond full. The viewer closes its current connection before it sends Resume.
func (s *session) reportMatchState() {
	state, stream := protocol.StateHealthy, s.engine.findStream(s.standby.subscribe.Match)
	if stream == nil && !s.engine.HasCapacityForMatch() || !s.engine.status.Load().HasCPUHeadroom() ||
		stream != nil && stream.status.Load().state == protocol.StateStarved {
		state = protocol.StateStarved
	}
	if rates := stream.getRates(); rates.Moving > 0 {
		s.engine.Controller.SetRates(&s.reservation, rates)
	}
	if state != s.sentState {
		s.writeHeartbeat(state)
	}
}

// writePadding raises the connection's total padding to about byteCount.
func (s *session) writePadding(byteCount int) {
	for ; s.standby.paddingBytes+len(paddingMessage) <= min(byteCount, protocol.MaxWarmUpBytes); s.standby.paddingBytes += len(paddingMessage) {
		s.socket.WritePlaintext(paddingMessage)
	}
}

// activateStandby subscribes, and tells the viewer the state of the match.
func (s *session) activateStandby(now time.Duration, resume *protocol.Resume) error {
	request, subscribe := s.standby, s.standby.subscribe
	subscribe.Cursor, subscribe.LinkKbps, subscribe.Paused, subscribe.Standby = resume.Cursor, resume.LinkKbps, false, false
	if err := s.subscribe(now, request.listener, subscribe, new(protocol.Accept), request.handshakeRoundTrip); err != nil {
		return err
	}
	s.standby = nil
	s.engine.standbyStream.subscriberCount.Add(-1)
	s.engine.tasks.Done()
	s.writeHeartbeat(s.sentState)
	return nil
}

// AnnouncePeer sends PeerAvailable once to every viewer that plays within peerAnnouncementDuration, and plans a rebalancing.
func (e *Engine) AnnouncePeer() {
	e.planRebalancing()
	e.peerAnnouncementEnd.Store(int64(e.readClock() + peerAnnouncementDuration))
}

func (s *session) writePeerAnnouncement(now time.Duration) {
	if end := time.Duration(s.engine.peerAnnouncementEnd.Load()); s.kind == Viewers && now < end && end != s.peerAnnouncementEnd {
		s.peerAnnouncementEnd = end
		s.writeMessage(new(protocol.PeerAvailable))
	}
}
