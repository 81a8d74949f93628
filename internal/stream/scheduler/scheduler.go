// Package scheduler decides which bytes of a ring one subscriber is sent, and
// when. It is a deterministic state machine: the driver supplies the time, the
// ring snapshot and the acknowledgements, and does all I/O. No method allocates,
// except to return an error. docs/fanout.md describes the policy.
package scheduler

import (
	"cmp"
	"math"
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// Never is the wake time of a subscriber that needs no timer.
const Never time.Duration = math.MaxInt64

// Options describes a subscription.
type Options struct {
	// Cursor is the position after which delivery starts.
	Cursor protocol.Cursor
	// Relay selects the policy for a child relay: it is backfilled from the oldest
	// frame, and is sent frames whether or not it holds their references.
	Relay bool
	// BaseLayerOnly excludes T1 and T2 frames, and ExcludesT2 only the latter.
	BaseLayerOnly, ExcludesT2 bool
	// Audio and Events add those tracks.
	Audio, Events bool
	// WriteInterval is how long the driver may hold frames to save packets, at most
	// 200 ms. Acknowledgements are spaced to match.
	WriteInterval time.Duration
	// HandshakeRoundTrip, if not 0, is the time from the WebSocket handshake's response
	// to a viewer's Subscribe. Unlike TCP's round-trip time, it includes the path behind a proxy.
	HandshakeRoundTrip time.Duration
	// HostStallTime is for how long the driver may not run while a joiner catches up, to judge by its host's recent stalls.
	HostStallTime time.Duration
	// Drops, if not nil, is incremented by Next for each dropped frame.
	Drops *DropCounts
	// Parameters is nil except in experiments.
	Parameters *Parameters
}

// Send is one chunk. The driver must write all of Data, in order, or close the
// connection. It must copy what it cannot write at once, because Data and Frame
// pin the frame. Each Send must end a TLS record: a subscriber reads only whole
// records, so later bytes would delay the chunk and distort the rate samples.
type Send struct {
	// Config, if not nil, must be sent before Data.
	Config *protocol.StreamConfig
	// Data is an unmasked WebSocket message. It is shared and read-only.
	Data  []byte
	Frame *ring.Frame
	// Complete is true if Data is the frame's last chunk. Until then the frame may be abandoned.
	Complete bool
	// NeedsDeadline is true if a protocol.Deadline for Frame must be sent before Data.
	NeedsDeadline bool
}

// Subscriber is the scheduling state of one connection. One goroutine owns it.
// It refers to no frame. Call Init before any other method.
type Subscriber struct {
	// cursor is the last frame sent whole in each track.
	cursor protocol.Cursor
	// index is the ring index of the next video frame to consider, and chunkIndex the
	// number of its chunks already sent.
	index       int64
	chunkIndex  int
	wakeTime    time.Duration
	configEpoch uint32
	relay       bool
	baseOnly    bool
	excludesT2  bool
	// mayLackPicture is true if the subscriber may have discarded the picture at cursor, which a T2 frame would reference.
	mayLackPicture bool
	// started is true once a frame was completed since Init or Resume.
	started bool
	// referenceLost is true from a dropped base frame until the next whole frame.
	// sheddingGOP is true if the link was the cause, and keyframeLost if a keyframe was among the drops.
	referenceLost, sheddingGOP bool
	keyframeLost               bool
	state                      linkState
	// awaitsPing is true from AwaitPing until the subscriber's first message.
	awaitsPing bool
	// hasNewerKeyframe is true if the ring holds a keyframe after the latest frame considered.
	hasNewerKeyframe bool
	// isDriverBusy is set by SetDriverBusy, and hasSparseAcks by PollStatus.
	isDriverBusy, hasSparseAcks bool
	// slowTime grows while the link is slow, and shrinks while it is not.
	slowTime time.Duration
	// lag is that of the latest frame considered.
	lag time.Duration
	// streamRate is the latest byte rate of the subscribed tracks.
	streamRate float64
	// configuredRate is the byte rate of the latest video frame's StreamConfig, or 0. streamRate takes seconds to
	// return to it after a still picture.
	configuredRate float64
	// startTime is that of Init or the latest Resume.
	startTime     time.Duration
	writeInterval time.Duration
	hostStallTime time.Duration
	audio         audioSelector
	link          estimator.Link
	tuning        *Parameters
	transport     transportEstimate

	// delivery is what the subscriber was last told.
	delivery protocol.Delivery
	// meanRate smooths link.Rate for reports.
	meanRate float64
	history  deliveryHistory
	drops    *DropCounts
	events   eventSelector
}

// Init starts a connection. Send InitialAckInterval in its Accept message.
func (s *Subscriber) Init(now time.Duration, options Options) {
	tuning := cmp.Or(options.Parameters, &DefaultParameters)
	*s = Subscriber{
		relay: options.Relay, baseOnly: options.BaseLayerOnly, excludesT2: options.ExcludesT2,
		drops: options.Drops, writeInterval: options.WriteInterval, hostStallTime: options.HostStallTime,
		delivery:  protocol.Delivery{Level: protocol.LevelFull, AckIntervalMillis: int(InitialAckInterval.Milliseconds())},
		history:   deliveryHistory{windowStart: now, shedTime: estimator.DistantPast},
		transport: transportEstimate{overflowTime: estimator.DistantPast, restartTime: estimator.DistantPast},
		audio:     audioSelector{isEnabled: options.Audio},
		events:    eventSelector{isEnabled: options.Events},
		link:      estimator.NewLink(&tuning.Link, options.HandshakeRoundTrip), tuning: tuning,
	}
	s.Resume(now, options.Cursor)
}

// SetBaseLayerOnly changes Options.BaseLayerOnly.
func (s *Subscriber) SetBaseLayerOnly(baseOnly bool) { s.baseOnly = baseOnly }

// Resume restarts delivery after cursor and keeps the link's estimates. To pause
// a subscriber, stop calling Next but keep calling HandleAck.
func (s *Subscriber) Resume(now time.Duration, cursor protocol.Cursor) {
	if cursor.Audio.Compare(s.cursor.Audio.FrameID) < 0 && s.link.SentBytes > 0 {
		cursor.Audio = s.cursor.Audio // the later frames were already sent
	}
	if cursor.Event.Compare(s.cursor.Event) < 0 && s.link.SentBytes > 0 {
		cursor.Event = s.cursor.Event
	}
	s.cursor.Event, s.events = cursor.Event, eventSelector{isEnabled: s.events.isEnabled}
	s.cursor.Audio, s.audio.index, s.audio.wakeTime = cursor.Audio, 0, Never
	s.audio.firstPicture = protocol.Cursor{}
	if cursor.Compare(s.cursor.FrameID) >= 0 || s.link.SentBytes == 0 {
		s.cursor = cursor
	} else if cursor.Epoch != s.cursor.Epoch || cursor.BaseSequence != s.cursor.BaseSequence {
		// Frames after cursor were already sent. They must not be sent twice, and
		// the subscriber may have discarded them, so it continues at a keyframe.
		s.cursor.BaseSequence = 0
	}
	s.mayLackPicture = s.cursor.FrameID != cursor.FrameID
	s.index, s.chunkIndex, s.startTime, s.wakeTime = 0, 0, now, Never
	s.started, s.referenceLost, s.sheddingGOP, s.keyframeLost = false, false, false, false
}

// HandleAck consumes an acknowledgement read at now. It returns a CodeBadAck
// error if ack.ByteCount decreases or exceeds the bytes sent.
func (s *Subscriber) HandleAck(now time.Duration, ack protocol.Ack) error {
	link := &s.link
	if ack.ByteCount > link.SentBytes || ack.ByteCount < link.AckedBytes {
		return protocol.Errorf(protocol.CodeBadAck, "acknowledgement has byte_count %d; expected %d (already acknowledged) to %d (sent)",
			ack.ByteCount, link.AckedBytes, link.SentBytes)
	}
	if s.awaitsPing = false; ack.ByteCount > link.AckedBytes {
		if flightTime, isRateSample := link.AddSample(now, ack, s.streamRate, s.audio.byteRate); isRateSample {
			s.raiseRate()
			s.updateSlowTime(flightTime)
		}
	}
	return nil
}

// Next returns the next chunk and records it as sent at now, which must be the same
// for all chunks of one write. If ok is false there is nothing to send until a
// frame is appended, an acknowledgement arrives or WakeTime passes.
func (s *Subscriber) Next(now time.Duration, snapshot *ring.Snapshot) (send Send, ok bool) {
	frame := s.selectFrame(now, snapshot)
	if s.awaitsPing {
		return s.sendFirstChunk(now, frame)
	}
	if s.wakeTime = Never; frame != nil {
		s.wakeTime = s.getExpiryTime(frame)
		ok = !s.isKeyframeDue(now, snapshot) && s.canSendChunk(now, frame)
	}
	audio := s.selectAudioFrame(now, snapshot, frame)
	if event := s.selectEventFrame(snapshot, frame, audio); event != nil {
		send = s.sendChunk(now, event, 0)
		send.NeedsDeadline = false
		return send, true
	}
	if audio != nil {
		if send, isSent := s.sendAudioFrame(now, audio, ok); isSent || !s.mayOvertakeAudio() {
			return send, isSent
		}
	}
	if !ok {
		return Send{}, false
	}
	send = s.sendChunk(now, frame, s.chunkIndex)
	if s.chunkIndex++; send.Complete {
		s.index, s.chunkIndex = s.index+1, 0
		s.started, s.referenceLost, s.sheddingGOP, s.keyframeLost = true, false, false, false
		s.mayLackPicture = false
		s.history.sent[min(frame.Kind, protocol.T1)]++
	}
	return send, true
}

// sendChunk records a chunk of any track as sent.
func (s *Subscriber) sendChunk(now time.Duration, frame *ring.Frame, chunkIndex int) Send {
	data, messageBytes := frame.GetChunk(chunkIndex)
	send := Send{Data: data, Frame: frame, Complete: chunkIndex == frame.ChunkCount-1}
	if send.Complete {
		send.NeedsDeadline = s.needsDeadline(now, frame)
		s.cursor.Advance(&frame.FrameHeader)
	}
	s.link.RecordSend(now, messageBytes, frame.Kind.IsVideo())
	if frame.Epoch != s.configEpoch {
		send.Config, s.configEpoch = frame.Config, frame.Epoch
	}
	return send
}

// WakeTime returns when to call Next again after it returned false, or Never.
func (s *Subscriber) WakeTime() time.Duration { return min(s.wakeTime, s.audio.wakeTime) }

// IsCaughtUp reports whether every frame of snapshot was sent or dropped. While
// it is false after Next, the subscriber waits for its link: read its
// acknowledgements promptly.
func (s *Subscriber) IsCaughtUp(snapshot *ring.Snapshot) bool {
	return s.hasPassedVideo(snapshot) && (!s.audio.isEnabled || hasPassed(s.audio.index, &snapshot.Audio)) &&
		s.hasPassedEvents(snapshot)
}

func (s *Subscriber) hasPassedVideo(snapshot *ring.Snapshot) bool {
	return hasPassed(s.index, &snapshot.Track)
}

func hasPassed(index int64, track *ring.Track) bool {
	return max(index, track.FirstIndex) >= track.EndIndex()
}

// WaitsForAck reports whether a new frame needs no call of Next, because an acknowledgement is
// expected within the time that the link's queue hides. That saves a third of a weak viewer's runs.
func (s *Subscriber) WaitsForAck() bool {
	return s.state == stateReduced && !s.relay && s.link.CountBytesInFlight() > 0 && !s.transport.isLossy()
}
