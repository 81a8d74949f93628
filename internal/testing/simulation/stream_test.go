package simulation

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

// stream is a node's real fan-out engine and stream. Its methods add only logs and defects.
type stream struct {
	*process
	*fanout.Stream
	engine *fanout.VirtualEngine
	// childSockets are the connections of child relays, closed ones included.
	childSockets []*socket
}

func newStream(owner *process, hooks fanout.StreamHooks) *stream {
	engine := fanout.NewVirtual(owner.id, owner.readClock)
	return &stream{process: owner, Stream: engine.NewStream(owner.world.match, hooks), engine: engine}
}

func (s *stream) Append(frame *protocol.Frame) bool {
	switch s.world.defect {
	case defectRestampFrames:
		frame.CaptureTime = s.readClock()
	case defectTruncatePayloads:
		frame.Payload = frame.Payload[:max(1, len(frame.Payload)-1)]
	case defectLoseT1Frames:
		if frame.Kind == protocol.T1 && frame.Sequence%100 == 0 {
			return true
		}
	default:
	}
	return s.Stream.Append(frame)
}

func (s *stream) SetState(state protocol.SourceState) {
	s.Stream.SetState(state)
	s.world.totals[fmt.Sprint("changes to ", state)]++
	s.world.logEvent("%s is %v", s.id, state)
}

func (*stream) ClearInterruption() {}

func (s *stream) End(protocol.End) {
	s.world.reportViolation(violationProtocol, "%s ended a match that no encoder ended", s.id)
}

func (s *stream) Audience() protocol.Audience {
	audience := s.Stream.Audience()
	if s.world.defect == defectCountOnlyStruggling {
		audience.ViewerCount = audience.StrugglingCount
	}
	return audience
}

// addSubscriber gives the engine a connection whose first message is subscribe.
func (s *stream) addSubscriber(connection *socket, subscribe []byte, admit func(*protocol.Subscribe)) {
	listener := &fanout.ListenerConfig{Kind: fanout.Relays, Admit: func(request *protocol.Subscribe, _ *protocol.Accept) (*fanout.Stream, error) {
		if admit(request); s.world.defect == defectIgnoreCursor {
			request.Cursor = protocol.Cursor{}
		}
		return s.Stream, nil
	}}
	if connection.peer.owner.role == roleRelay {
		s.childSockets = append(s.childSockets, connection)
	} else if s.world.defect != defectIgnoreReferences {
		listener.Kind, listener.Authorize = fanout.Viewers, func(*protocol.Subscribe) (revocation.SubjectHash, error) { return "", nil }
	}
	var early *protocol.Subscribe
	wire := encodeClientFrame(subscribe)
	if connection.joinTicket != nil {
		early, wire = parseMessage(subscribe).(*protocol.Subscribe), nil
		listener.IssueTicket = func(*protocol.Subscribe) (protocol.Ticket, error) { return *connection.joinTicket, nil }
	}
	receive := s.engine.Accept(serverSocket{connection}, listener, connection.acceptedAt, early, wire)
	connection.onMessage = func(data []byte) { receive(encodeClientFrame(data)) }
	connection.onClose = func() { receive(nil) }
}

func (s *stream) hasDescendant(id string, maxDepth int) bool {
	return maxDepth > 0 && slices.ContainsFunc(s.childSockets, func(child *socket) bool {
		childID := child.peer.owner.id
		return !child.closed && (childID == id || s.world.relays[childID].stream.hasDescendant(id, maxDepth-1))
	})
}

func encodeClientFrame(message []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrameInPlaceWith(ws.NewBinaryFrame(message), [4]byte{}))
}

// serverSocket implements fanout.VirtualSocket.
type serverSocket struct{ *socket }

func (s serverSocket) Transmit(wire []byte) {
	decoder := wsframe.NewDecoder(ws.StateClientSide, protocol.MaxMessageSize)
	decoder.AddInput(bytes.Clone(wire))
	for opCode, message, err := decoder.DecodeFrame(); err == nil; opCode, message, err = decoder.DecodeFrame() {
		if opCode == ws.OpBinary {
			s.checkMessage(message)
			s.sendBytes(message)
		}
	}
}

func (s serverSocket) checkMessage(data []byte) {
	w := s.owner.world
	switch protocol.GetType(data) {
	case protocol.TypeChunk:
		if chunk, err := protocol.ParseChunk(data); err == nil && chunk.IsLast() && s.peer.owner.role == roleViewer {
			w.checkFrameAge(s.owner.id+" sent", chunk.FrameID)
		}
	case protocol.TypeError:
		if refusal := parseMessage(data).(*protocol.Error); refusal.Code != protocol.CodeUnavailable {
			w.reportViolation(violationProtocol, "%s refused %s: %v", s.owner.id, s.peer.owner.id, refusal)
		}
	default:
	}
}

func (s serverSocket) GetTransportState() (state scheduler.TransportState) {
	state.MinRoundTrip = s.owner.world.getRoundTrip(s.owner, s.peer.owner)
	if s.tcp == nil {
		state.WindowBytes = math.MaxInt32 // links between the nodes of one site have no slow start
		return state
	}
	packetCount, retransmittedCount := s.tcp.CountPackets()
	state.PacketCount, state.LossCount = uint32(packetCount), uint32(retransmittedCount)
	state.PendingBytes, state.HeldBytes = s.tcp.CountUnacknowledgedBytes()
	state.WindowBytes, state.RoundTrip = s.tcp.GetWindowBytes(), s.tcp.GetRoundTrip()
	state.UnsentBytes = int(s.tcp.writtenBytes - s.tcp.CountTransmittedBytes())
	return state
}

func (s serverSocket) ControlTransport(control scheduler.TransportControl) {
	if s.tcp == nil {
		return
	}
	s.tcp.SetMaxPacingRate(control.MaxPacingRate, control.BurstTime)
	if control.ShouldRestart {
		s.tcp.SetAlgorithm(s.owner.world.now, tcplink.BBR)
	}
}

func (s serverSocket) Reset() {
	if !s.closed {
		s.owner.world.logEvent("%s resets its connection to %s", s.owner.id, s.peer.owner.id)
	}
	s.closeSocket()
}
