// Package ingest is an origin's receiving side for one match, as a pure state
// machine. It fences replaced encoders, validates frames, passes them to the
// local stream and to the archive, and turns the relays' requests and reports
// into encoder commands.
package ingest

import (
	"bytes"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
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
	// HasLostPacket reports whether the connection is a standby, and has ever lost a packet of the encoder.
	HasLostPacket() bool
	// CheckArchive returns why the archive cannot save the match now, or nil.
	CheckArchive() error
	// CheckVotes returns why the frames since StartSaving get no quorum, or nil.
	CheckVotes() error
	// IsSavingSlow reports whether fewer than a quorum of archive nodes keep up, or before StartSaving
	// whether that was so recently. It has no meaning while CheckArchive fails.
	IsSavingSlow() bool
	// GetMovePreference returns whether the encoder should leave this origin, or not come to it.
	GetMovePreference(now time.Duration) protocol.MovePreference
	// StartSaving prepares to save the frames after savedThrough. Another origin may have saved those up to sentThrough.
	StartSaving(savedThrough, sentThrough uint32)
	// SaveFrame takes ownership of frame, and later sends Saved.
	SaveFrame(frame *protocol.Frame)
	// FindMissing returns the first range of sequences that SaveFrame has not taken, or zero if
	// nothing is saved. hasCapacity says whether it would take them now.
	FindMissing() (missing record.Range, hasCapacity bool)
	// AbandonFrames makes a gap of the missing frames up to the sequence through.
	AbandonFrames(through uint32)
	// FinishMatch makes the end durable, ends the stream and echoes end.
	FinishMatch(end protocol.End)
	StopSaving()
}

// Match is the state of one match on one origin. Calls must not overlap.
type Match struct {
	nodeID string
	stream Stream

	epoch          uint32       // the highest seen
	connectedEpoch uint32       // of the latest encoder
	encoder        *Encoder     // nil if none is connected
	checks         *epochChecks // of connectedEpoch
	draining       bool

	newest        protocol.FrameID // received, or announced by the encoder
	appended      protocol.FrameID // the newest frame of the stream
	advancedAt    time.Duration    // when newest last changed
	lastTimestamp time.Duration
	streamState   protocol.SourceState
	// stallsAt is protocol.StallTimeout after the epoch's first connection, or the latest chunk or announcement of a new frame.
	// A chunk counts, because a weak uplink can take longer than that for one frame.
	stallsAt time.Duration

	// expiredReference is the latest base frame that came too late for viewers. The next timely keyframe zeroes it.
	expiredReference protocol.FrameID

	keyframes feedback.KeyframeMerger
	audiences feedback.AudienceTable
	// audienceSize outlives encoders and activations, so that a failover forgets no silent relay.
	audienceSize feedback.SizeEstimator
	roots        rootReports
	bitrateAt    time.Duration
	relayCheckAt time.Duration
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
	if m.checks == nil || assignment.Epoch != m.connectedEpoch {
		m.checks, m.stallsAt = &epochChecks{config: publish.Config}, now+protocol.StallTimeout
	} else if err := m.checks.checkConfig(&publish.Config); err != nil {
		return nil, err
	}
	m.refuseEncoder(protocol.Errorf(protocol.CodeUnavailable, "a newer connection presented the same grant"))
	encoder := &Encoder{peer: peer, assignment: assignment, config: publish.Config, usesBackfill: publish.Backfill, connectedAt: now, lastReceivedAt: now}
	encoder.checks, encoder.sentState = m.checks, m.getOriginState(peer.CheckArchive())
	m.encoder, m.connectedEpoch = encoder, assignment.Epoch
	liveConfig := publish.Config
	liveConfig.Broadcast = assignment.Key().BroadcastSuffix()
	m.stream.SetConfig(liveConfig)
	m.keyframes.EnforceBudget(publish.Config)
	if encoder.usesBackfill {
		peer.Send(new(m.newReceipt(now, encoder)))
	}
	peer.Send(&protocol.Accept{
		Node: m.nodeID, State: encoder.sentState, ClientTime: publish.ClientTime, ServerTime: protocol.ToMicroseconds(now),
		TakesPadding: true,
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
	return protocol.Errorf(protocol.CodeEncoderReplaced, "the match was ended on request, or another encoder holds epoch %d of it", m.epoch)
}

// HandleMessage processes one message from encoder. After an error the caller
// refuses the connection.
func (m *Match) HandleMessage(now time.Duration, encoder *Encoder, message protocol.Message) error {
	if encoder != m.encoder {
		return protocol.Errorf(protocol.CodeUnavailable, "the connection was replaced")
	}
	encoder.lastReceivedAt = now
	switch message := message.(type) {
	case *protocol.Chunk:
		m.stallsAt = now + protocol.StallTimeout
		defer m.sendReceipt(now, encoder, receiptInterval)
		return m.receiveChunk(now, encoder, message)
	case *protocol.Backfill:
		m.stallsAt = now + protocol.StallTimeout
		defer m.sendReceipt(now, encoder, 0) // receipts pace the backfill
		return m.receiveBackfill(encoder, &message.Chunk)
	case *protocol.Discard:
		if err := checkSequence("Discard", message.Through); err != nil {
			return err
		}
		encoder.peer.AbandonFrames(message.Through)
		encoder.finishIfComplete()
	case *protocol.Heartbeat:
		if message.Newest.Epoch == m.epoch && message.Newest.Sequence > 0 && m.advance(now, message.Newest) {
			m.stallsAt = now + protocol.StallTimeout
			m.stream.AnnounceNewest(message.Newest)
		}
	case *protocol.Ping:
		encoder.peer.Send(&protocol.Pong{ClientTime: message.ClientTime, ServerTime: now, Newest: m.newest})
	case *protocol.Activate:
		if err := checkSequence("saved_through", message.SavedThrough); err != nil {
			return err
		}
		m.activateEncoder(now, encoder, message)
	case *protocol.Pause:
		encoder.deactivate()
	case *protocol.End:
		return encoder.end(message)
	default:
		if !protocol.IsPadding(message) {
			return protocol.Errorf(protocol.CodeBadRequest, "a publisher may not send %T", message)
		}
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
	frame, complete, err := encoder.assembleFrame(&encoder.live, chunk)
	if !complete {
		return err
	}
	frame.CaptureTime = min(frame.CaptureTime, now)
	if m.stream.Append(&frame) {
		m.appended = frame.FrameID
		m.keyframes.ObserveFrame(now, &frame.FrameHeader, len(frame.Payload))
		m.checkReferenceAge(now, &frame.FrameHeader)
	}
	m.advance(now, frame.FrameID)
	m.saveFrame(encoder, &frame)
	return nil
}

func (m *Match) saveFrame(encoder *Encoder, frame *protocol.Frame) {
	m.lastTimestamp = max(m.lastTimestamp, frame.Timestamp, frame.GetPresentationTime())
	if frame.Sequence > encoder.savedThrough {
		encoder.peer.SaveFrame(&protocol.Frame{FrameHeader: frame.FrameHeader, Payload: bytes.Clone(frame.Payload)})
	}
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
