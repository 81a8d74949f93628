package publication

import (
	"bytes"
	"cmp"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/ingest"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/testing/origintest"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const (
	modelFrameRate, modelGOPLength, modelBitrateKbps = 30, 60, 2500
	modelStep                                        = 2 * time.Millisecond
	// viewerDelay is the time from a root to a viewer that is 300 ms away.
	viewerDelay = 150 * time.Millisecond
)

var modelPayload = make([]byte, protocol.MaxFrameSize)

// uplinkModel runs a Session on modeled TCP against two real ingest.Match origins and one root relay.
type uplinkModel struct {
	fixture
	up, down *tcplink.Link
	// sparseFlows, if not nil, carries the standby's probes past the queue of up, as a router with fair queueing does.
	sparseFlows *tcplink.Link
	random      *rand.Rand
	sockets     []*modelSocket
	origins     map[string]*modelOrigin
	originNodes []string // the keys of origins, in the order of their start

	// isStill stops the pictures.
	isStill bool

	ignoresKeyframeRequests, forcesKeyframe bool
	captureTimes                            []time.Duration // by sequence - 1
	sentBytes, encodedBytes                 int

	root, viewer          protocol.Cursor
	rootFrameAt, reportAt time.Duration
	isRootIdle            bool
	presentedAges         map[uint32]time.Duration // at the root
}

func newUplinkModel(t *testing.T, config tcplink.Config) *uplinkModel {
	m := &uplinkModel{
		up: tcplink.New(config), random: rand.New(rand.NewPCG(config.Seed, 1)),
		origins: map[string]*modelOrigin{}, presentedAges: map[uint32]time.Duration{},
	}
	m.T, m.down = t, m.up.NewReverse()
	for _, origin := range testGrant.Origins {
		m.startOrigin(origin.Node)
	}
	stream := protocol.StreamConfig{BitrateKbps: modelBitrateKbps, KeyframeIntervalMillis: 1000 * modelGOPLength / modelFrameRate}
	m.session = New(Config{Grant: testGrant, Stream: stream, Seed: config.Seed}, m, m)
	return m
}

func (m *uplinkModel) startOrigin(node string) {
	o := new(modelOrigin)
	o.match, m.origins[node] = ingest.NewMatch(node, o), o
	m.originNodes = append(m.originNodes, node)
}

func (m *uplinkModel) HandleKeyframeRequest() { m.forcesKeyframe = !m.ignoresKeyframeRequests }

// runUntil encodes frames from the first activation until End.
func (m *uplinkModel) runUntil(end time.Duration) {
	for ; m.Now < end && len(m.finishErrors) == 0; m.Now += modelStep {
		if m.session.Deadline() <= m.Now {
			m.session.Tick(m.Now)
		}
		count := len(m.captureTimes)
		if len(m.activatedNodes) > 0 && !m.session.ending && !m.isStill && (count == 0 || m.Now >= m.captureTimes[0]+time.Duration(count)*time.Second/modelFrameRate) {
			m.encodeFrame()
		}
		for _, socket := range m.sockets {
			socket.transferMessages()
		}
		isIdle := m.Now >= m.rootFrameAt+250*time.Millisecond
		isReportDue := m.Now >= m.reportAt || isIdle != m.isRootIdle
		if isReportDue {
			m.reportAt, m.isRootIdle = m.Now+500*time.Millisecond, isIdle
		}
		for _, node := range m.originNodes {
			m.runOrigin(m.origins[node], isReportDue)
		}
	}
}

func (m *uplinkModel) encodeFrame() {
	index := len(m.captureTimes)
	kind, ratio := protocol.T0+protocol.FrameKind(index%2), []float64{1.06, 0.71}[index%2]
	if index%modelGOPLength == 0 || m.forcesKeyframe {
		kind, ratio, m.forcesKeyframe = protocol.Keyframe, 8, false
	}
	size := int(modelBitrateKbps * 1000 / 8 / modelFrameRate * ratio * (0.6 + 0.8*m.random.Float64()))
	m.captureTimes, m.encodedBytes = append(m.captureTimes, m.Now), m.encodedBytes+size
	header := protocol.FrameHeader{Kind: kind, Timestamp: m.Now, CaptureTime: m.Now}
	testenv.Must(m.session.WriteFrame(m.Now, protocol.Frame{FrameHeader: header, Payload: modelPayload[:size]}))(m.T)
}

func (m *uplinkModel) runOrigin(o *modelOrigin, isReportDue bool) {
	if o.isPaused || o.isDead {
		return
	}
	if m.Now%ingest.TickInterval == 0 {
		o.match.Tick(m.Now)
	}
	if o.isPartitioned {
		return
	}
	for _, header := range o.unforwarded {
		age := m.Now - m.captureTimes[header.Sequence-1]
		if age >= protocol.MaxFrameAge || !m.root.Precedes(&header) {
			continue
		}
		m.root.Advance(&header)
		if m.rootFrameAt = m.Now; age+viewerDelay < protocol.MaxFrameAge && m.viewer.CanDecode(&header) {
			m.viewer.Advance(&header)
			m.presentedAges[header.Sequence] = age
		}
	}
	if o.unforwarded = nil; isReportDue {
		o.match.HandleReport(m.Now, 1, &protocol.Report{Newest: m.root.FrameID, Idle: m.isRootIdle})
	}
}

// modelOrigin is the ingest.Stream of its match.
type modelOrigin struct {
	match                           *ingest.Match
	unforwarded                     []protocol.FrameHeader
	isPaused, isDead, isPartitioned bool
	// path, if not nil, replaces the shared uplink.
	path *tcplink.Link
}

func (*modelOrigin) SetConfig(protocol.StreamConfig) {}
func (*modelOrigin) SetState(protocol.SourceState)   {}
func (*modelOrigin) AnnounceNewest(protocol.FrameID) {}

func (o *modelOrigin) Append(frame *protocol.Frame) bool {
	o.unforwarded = append(o.unforwarded, frame.FrameHeader)
	return true
}

// modelPipe carries messages in one direction.
type modelPipe struct {
	tcp        *tcplink.Connection
	messages   [][]byte
	endOffsets []int64
}

func (p *modelPipe) writeMessage(now time.Duration, message []byte) {
	const framingSize = 30 // of WebSocket and TLS
	p.messages, p.endOffsets = append(p.messages, message), append(p.endOffsets, p.tcp.Write(now, len(message)+framingSize))
}

func (p *modelPipe) readMessages(now time.Duration) (messages [][]byte) {
	for received := p.tcp.Advance(now); len(p.messages) > 0 && p.endOffsets[0] <= received; {
		messages, p.messages, p.endOffsets = append(messages, p.messages[0]), p.messages[1:], p.endOffsets[1:]
	}
	return messages
}

// modelSocket is one connection, and the ingest.Peer at its far end. As in a browser, closing it discards nothing.
type modelSocket struct {
	origintest.Archive
	model               *uplinkModel
	id                  transport.ConnectionID
	origin              *modelOrigin
	encoder             *ingest.Encoder
	up, down, sparse    modelPipe
	openAt, sentAt      time.Duration
	isClosed, isRefused bool
}

func (m *uplinkModel) Dial(endpoint protocol.Endpoint) transport.ConnectionID {
	const handshakeRoundTrips = 3
	s := &modelSocket{model: m, id: transport.ConnectionID(len(m.sockets)), origin: m.origins[endpoint.Node], openAt: m.Now}
	for timeout := time.Second; m.down.GetArrivalTime(s.openAt) > s.openAt+protocol.MaxFrameAge/4; timeout *= 2 {
		s.openAt += timeout // the SYN is lost in an outage
	}
	s.openAt += handshakeRoundTrips * 2 * (m.down.GetArrivalTime(s.openAt) - s.openAt)
	m.sockets = append(m.sockets, s)
	return s.id
}

func (m *uplinkModel) Send(id transport.ConnectionID, message []byte) {
	m.sentBytes += len(message)
	s, messageType := m.sockets[id], protocol.GetType(message)
	isProbe := messageType == protocol.TypePing || messageType == protocol.TypePadding
	if m.sparseFlows != nil && isProbe && m.session.findLink(id) != m.session.active {
		s.sparse.writeMessage(m.Now, bytes.Clone(message))
	} else {
		s.up.writeMessage(m.Now, bytes.Clone(message))
	}
}

func (m *uplinkModel) Close(id transport.ConnectionID) { m.sockets[id].isClosed = true }

func (s *modelSocket) transferMessages() {
	m := s.model
	if m.Now < s.openAt || s.isRefused {
		return
	}
	if s.origin.isDead {
		s.isRefused = true
		m.session.HandleClose(m.Now, s.id, io.EOF)
		return
	}
	if s.up.tcp == nil {
		s.up.tcp, s.down.tcp = cmp.Or(s.origin.path, m.up).Connect(m.Now), m.down.Connect(m.Now)
		if m.sparseFlows != nil {
			s.sparse.tcp = m.sparseFlows.Connect(m.Now)
		}
		m.session.HandleOpen(m.Now, s.id)
	}
	if s.up.tcp.Advance(m.Now); !s.origin.isPaused {
		messages := s.up.readMessages(m.Now)
		if s.sparse.tcp != nil {
			messages = append(messages, s.sparse.readMessages(m.Now)...)
		}
		for _, data := range messages {
			message := testenv.Must(protocol.Parse(data))(m.T)
			if publish, ok := message.(*protocol.Publish); ok {
				s.encoder = testenv.Must(s.origin.match.Connect(m.Now, s, cluster.Assignment{Epoch: 1}, publish))(m.T)
			} else {
				testenv.RequireNoError(m.T, s.origin.match.HandleMessage(m.Now, s.encoder, message))
			}
		}
	}
	for _, data := range s.down.readMessages(m.Now) {
		m.session.HandleMessage(m.Now, s.id, data)
	}
}

func (s *modelSocket) Send(message protocol.Message) {
	s.sentAt = s.model.Now
	s.down.writeMessage(s.sentAt, protocol.Append(nil, message))
}

func (s *modelSocket) StartSaving(savedThrough, _ uint32) { s.Open(savedThrough, s.Send) }
func (s *modelSocket) LastSendTime() time.Duration        { return s.sentAt }
func (s *modelSocket) Refuse(error)                       { s.isRefused = true }
func (s *modelSocket) FinishMatch(end protocol.End)       { s.Send(&end) }
