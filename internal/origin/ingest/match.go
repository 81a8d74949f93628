// Package ingest is an origin's receiving side for one match, as a pure state
// machine. It fences replaced encoders, validates frames, passes them to the
// local stream and to the archive, and turns the relays' requests and reports
// into encoder commands.
package ingest

import (
	"bytes"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/stream/feedback"
	"tuvalo.example/spectator/protocol"
)

// Stream is the origin's local copy of the match. *fanout.Stream implements it.
type Stream interface {
	SetConfig(config protocol.StreamConfig)
	Append(frame *protocol.Frame) bool
	SetState(state protocol.SourceState)
	AnnounceNewest(id protocol.FrameID)
}

// Peer performs the I/O of one encoder connection. No method blocks or calls the Match.
type Peer interface {
	Send(message protocol.Message)
	// LastSendTime returns when any message was last sent, Saved included.
	LastSendTime() time.Duration
	// Refuse sends err and closes the connection.
	Refuse(err error)
	// CheckArchive returns why the archive cannot save the match now, or nil.
	CheckArchive() error
	// CheckVotes returns why the frames since StartSaving get no quorum, or nil.
	CheckVotes() error
	// StartSaving prepares to save the frames after savedThrough.
	StartSaving(savedThrough uint32)
	// SaveFrame takes ownership of frame, and later sends Saved.
	SaveFrame(frame *protocol.Frame)
	// FinishMatch makes the end durable, ends the stream and echoes end.
	FinishMatch(end protocol.End)
	StopSaving()
}

// Encoder is one accepted encoder connection.
type Encoder struct {
	peer       Peer
	assignment cluster.Assignment
	config     protocol.StreamConfig

	active       bool
	activatedAt  time.Duration
	ending       bool
	savedThrough uint32
	assembler    protocol.Assembler
	// cursor follows the frames since Activate, which may start mid-GOP.
	cursor  protocol.Cursor
	bitrate *feedback.BitrateController

	heardAt    time.Duration
	sentState  protocol.SourceState
	sentStatus protocol.OriginStatus
}

// Match is the state of one match on one origin. Calls must not overlap.
type Match struct {
	nodeID string
	stream Stream

	epoch          uint32   // the highest seen
	connectedEpoch uint32   // of the latest encoder
	encoder        *Encoder // nil if none is connected
	draining       bool

	newest        protocol.FrameID // received, or announced by the encoder
	advancedAt    time.Duration    // when newest last changed
	lastTimestamp time.Duration
	streamState   protocol.SourceState

	// expiredReference is the latest base frame that came too late for viewers. The next timely keyframe zeroes it.
	expiredReference protocol.FrameID

	keyframes feedback.KeyframeMerger
	census    feedback.Census
	roots     rootReports
	bitrateAt time.Duration
}

// NewMatch returns a match without an encoder.
func NewMatch(nodeID string, stream Stream) *Match {
	return &Match{nodeID: nodeID, stream: stream, streamState: protocol.StateConnecting, roots: rootReports{}}
}

// ObserveEpoch records that epoch was granted, and disconnects an encoder of a lower one.
func (m *Match) ObserveEpoch(epoch uint32) {
	if epoch > m.epoch {
		m.epoch = epoch
		m.refuseEncoder(m.newReplacedError())
	}
}

// Connect accepts an encoder whose verified grant is assignment. It replaces an
// earlier connection with the same grant, which the encoder has given up.
func (m *Match) Connect(now time.Duration, peer Peer, assignment cluster.Assignment, publish *protocol.Publish) (*Encoder, error) {
	m.ObserveEpoch(assignment.Epoch)
	if assignment.Epoch < m.epoch {
		return nil, m.newReplacedError()
	}
	m.refuseEncoder(protocol.Errorf(protocol.CodeUnavailable, "a newer connection presented the same grant"))
	encoder := &Encoder{peer: peer, assignment: assignment, config: publish.Config, heardAt: now}
	encoder.sentState = m.getOriginState(peer.CheckArchive())
	m.encoder, m.connectedEpoch = encoder, assignment.Epoch
	m.stream.SetConfig(publish.Config)
	peer.Send(&protocol.Accept{
		Node: m.nodeID, State: encoder.sentState, ClientTime: publish.ClientTime, ServerTime: protocol.ToMicroseconds(now),
	})
	return encoder, nil
}

// Disconnect removes encoder after its connection has closed.
func (m *Match) Disconnect(encoder *Encoder) {
	if encoder == m.encoder {
		encoder.deactivate()
		m.encoder = nil
	}
}

func (m *Match) refuseEncoder(err error) {
	if m.encoder != nil {
		m.encoder.peer.Refuse(err)
		m.Disconnect(m.encoder)
	}
}

func (m *Match) newReplacedError() error {
	return protocol.Errorf(protocol.CodeEncoderReplaced, "another encoder holds epoch %d of this match", m.epoch)
}

// HandleMessage processes one message from encoder. After an error the caller
// refuses the connection.
func (m *Match) HandleMessage(now time.Duration, encoder *Encoder, message protocol.Message) error {
	if encoder != m.encoder {
		return protocol.Errorf(protocol.CodeUnavailable, "the connection was replaced")
	}
	encoder.heardAt = now
	switch message := message.(type) {
	case *protocol.Chunk:
		return m.receiveChunk(now, encoder, message)
	case *protocol.Heartbeat:
		if message.Newest.Epoch == m.epoch && message.Newest.Sequence > 0 && m.advance(now, message.Newest) {
			m.stream.AnnounceNewest(message.Newest)
		}
	case *protocol.Ping:
		encoder.peer.Send(&protocol.Pong{ClientTime: message.ClientTime, ServerTime: now, Newest: m.newest})
	case *protocol.Activate:
		m.activateEncoder(now, encoder, message)
	case *protocol.Pause:
		encoder.deactivate()
	case *protocol.End:
		return encoder.end(message)
	default:
		return protocol.Errorf(protocol.CodeBadRequest, "a publisher may not send %T", message)
	}
	return nil
}

func (m *Match) activateEncoder(now time.Duration, encoder *Encoder, message *protocol.Activate) {
	encoder.activate(now, message)
	// Roots that passed expiredReference while this origin was inactive got their frames from the other origin.
	if !m.roots.hasCurrentReport(now) || !m.roots.isFrameMissing(m.expiredReference) {
		m.expiredReference = protocol.FrameID{}
	}
	m.keyframes.CancelRequest() // relays repeat a request that the other origin has not answered
	if message.SavedThrough > 0 && !message.HasKeyframeBudget {
		m.keyframes.ExhaustBudget(now) // the other origin may have spent the burst
	}
}

func (m *Match) receiveChunk(now time.Duration, encoder *Encoder, chunk *protocol.Chunk) error {
	if !encoder.active || encoder.ending {
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d was sent before Activate or after End", chunk.Sequence)
	}
	frame, complete, err := encoder.assembler.Add(chunk)
	if !complete {
		return err
	}
	if err := encoder.validateFrame(&frame.FrameHeader); err != nil {
		return err
	}
	encoder.cursor.Advance(&frame.FrameHeader)
	frame.CaptureTime = min(frame.CaptureTime, now)
	m.lastTimestamp = max(m.lastTimestamp, frame.Timestamp)
	if m.stream.Append(&frame) {
		m.keyframes.ObserveFrame(now, &frame.FrameHeader, len(frame.Payload))
		m.checkReferenceAge(now, &frame.FrameHeader)
	}
	m.advance(now, frame.FrameID)
	if frame.Sequence > encoder.savedThrough {
		encoder.peer.SaveFrame(&protocol.Frame{FrameHeader: frame.FrameHeader, Payload: bytes.Clone(frame.Payload)})
	}
	return nil
}

// advance records id if it is the newest so far.
func (m *Match) advance(now time.Duration, id protocol.FrameID) bool {
	if id.Compare(m.newest) <= 0 {
		return false
	}
	m.newest, m.advancedAt = id, now
	m.setStreamState(protocol.StateHealthy)
	return true
}

func (m *Match) setStreamState(state protocol.SourceState) {
	if state != m.streamState {
		m.streamState = state
		m.stream.SetState(state)
	}
}

func (e *Encoder) activate(now time.Duration, message *protocol.Activate) {
	e.deactivate()
	e.active, e.activatedAt, e.savedThrough = true, now, message.SavedThrough
	if configured := e.config.BitrateKbps; configured > 0 {
		current := message.TargetKbps
		if current <= 0 || current > configured {
			current = configured
		}
		e.bitrate = feedback.NewBitrateController(configured, current)
	}
	e.peer.StartSaving(message.SavedThrough)
}

func (e *Encoder) deactivate() {
	if e.active {
		e.peer.StopSaving()
	}
	e.active, e.ending, e.bitrate = false, false, nil
	e.cursor, e.assembler = protocol.Cursor{}, protocol.Assembler{}
}

func (e *Encoder) end(message *protocol.End) error {
	last := message.Last
	if !e.active || e.ending || last.Epoch != e.assignment.Epoch || e.cursor.Epoch != 0 && last != e.cursor.FrameID {
		return protocol.Errorf(protocol.CodeBadRequest,
			"End names epoch %d, sequence %d; it must name the last frame, once, on the active connection", last.Epoch, last.Sequence)
	}
	e.ending = true
	e.peer.FinishMatch(*message)
	return nil
}

// validateFrame checks header against the grant and the L1T2 structure.
func (e *Encoder) validateFrame(header *protocol.FrameHeader) error {
	switch {
	case header.Epoch != e.assignment.Epoch:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has epoch %d; the grant is for epoch %d",
			header.Sequence, header.Epoch, e.assignment.Epoch)
	case header.Timestamp < e.assignment.TimestampBase.Duration():
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has timestamp %v, below the grant's base %v",
			header.Sequence, header.Timestamp, e.assignment.TimestampBase.Duration())
	case e.cursor.Epoch == 0:
		return nil
	case header.Sequence != e.cursor.Sequence+1:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d follows frame %d; sequences must be consecutive",
			header.Sequence, e.cursor.Sequence)
	case !e.cursor.Precedes(header):
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has timestamp %v, which is not after the previous %v",
			header.Sequence, header.Timestamp, e.cursor.Timestamp.Duration())
	case !e.cursor.CanDecode(header):
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d references frame %d; the latest base frame is %d",
			header.Sequence, header.Reference, e.cursor.BaseSequence)
	}
	return nil
}
