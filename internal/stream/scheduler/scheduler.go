// Package scheduler decides which bytes of a ring one subscriber is sent, and
// when. It is a deterministic state machine: the driver supplies the time, the
// ring snapshot and the acknowledgements, and does all I/O. No method allocates,
// except to return an error. docs/scheduler.md describes the policy.
package scheduler

import (
	"cmp"
	"math"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// Never is the wake time of a subscriber that needs no timer.
const Never time.Duration = math.MaxInt64

// distantPast precedes every clock reading, and can be subtracted from one.
const distantPast time.Duration = math.MinInt64 / 4

// Options describes a subscription.
type Options struct {
	// Cursor is the position after which delivery starts.
	Cursor protocol.Cursor
	// Relay selects the policy for a child relay: it is backfilled from the oldest
	// frame, and is sent frames whether or not it holds their references.
	Relay bool
	// BaseLayerOnly excludes T1 frames.
	BaseLayerOnly bool
	// WriteInterval is how long the driver may hold frames to save packets, at most
	// 200 ms. Acknowledgements are spaced to match.
	WriteInterval time.Duration
	// HandshakeRoundTrip, if not 0, is the time from the WebSocket handshake's response
	// to a viewer's Subscribe. Unlike TCP's round-trip time, it includes the path behind a proxy.
	HandshakeRoundTrip time.Duration
	// TransportRoundTrip is TCP's least round-trip time, or 0 if it is unknown.
	TransportRoundTrip time.Duration
	// Drops, if not nil, is incremented by Next for each dropped frame.
	Drops *DropCounts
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
	// Complete is true if Data is the frame's last chunk. Until then the frame may be
	// abandoned, or be padding: a keyframe that is not next, or was already sent.
	Complete bool
}

// Subscriber is the scheduling state of one connection. One goroutine owns it.
// It refers to no frame. Call Init before any other method.
type Subscriber struct {
	// cursor is the last frame sent whole.
	cursor protocol.Cursor
	// index is the ring index of the next frame to consider, and chunkIndex the
	// number of its chunks already sent.
	index       int64
	chunkIndex  int
	wakeTime    time.Duration
	configEpoch uint32
	relay       bool
	baseOnly    bool
	// isResumer is true for a viewer that had a reference when its connection first played.
	isResumer bool
	// started is true once a frame was completed since Init or Resume.
	started bool
	// referenceLost is true from a dropped base frame until the next whole frame.
	// sheddingGOP is true if the link was the cause.
	referenceLost, sheddingGOP bool
	lastSendTime               time.Duration
	// The times of the latest evidence that the link is weak, is fast, has dipped or has changed its rate.
	weakTime, fastTime, dipTime, changeTime time.Duration
	history                                 deliveryHistory

	startTime, weakStartTime, probeTime time.Duration
	padding                             paddingState
	// previousRate is what the previous connection reported, and reportedKbps what this one does.
	previousRate float64
	reportedKbps int
	// wakeDelay is the recent peak of how late the driver called after WakeTime.
	wakeDelay     time.Duration
	writeInterval time.Duration
	drops         *DropCounts
	link          linkModel
}

// Init starts a connection. Send InitialAckInterval in its Accept message.
func (s *Subscriber) Init(now time.Duration, options Options) {
	*s = Subscriber{
		relay: options.Relay, baseOnly: options.BaseLayerOnly, drops: options.Drops, writeInterval: options.WriteInterval,
		weakTime: distantPast, fastTime: distantPast, dipTime: distantPast, probeTime: distantPast, lastSendTime: distantPast,
		startTime: now, padding: paddingState{sendTime: distantPast},
		history: deliveryHistory{windowStart: now, shedTime: distantPast, level: protocol.LevelFull},
		link: linkModel{
			roundTrip: roundTripEstimator{limit: Never}, transportRoundTrip: cmp.Or(options.TransportRoundTrip, Never),
			ackInterval: InitialAckInterval, busyRate: maxByteRate,
			lastAckTime: distantPast, drainTime: distantPast, pauseExpiryTime: distantPast, lossTime: distantPast,
		},
	}
	s.limitRoundTrip(options.HandshakeRoundTrip)
	s.Resume(now, options.Cursor)
}

// limitRoundTrip takes the time in which a viewer answered a small message, or 0.
func (s *Subscriber) limitRoundTrip(roundTrip time.Duration) {
	if roundTrip > 0 && !s.relay {
		s.link.roundTrip.limit = min(s.link.roundTrip.limit, roundTrip)
	}
}

// SetBaseLayerOnly changes Options.BaseLayerOnly.
func (s *Subscriber) SetBaseLayerOnly(baseOnly bool) { s.baseOnly = baseOnly }

// Resume restarts delivery after cursor and keeps the link's estimates. To pause
// a subscriber, stop calling Next but keep calling HandleAck.
func (s *Subscriber) Resume(now time.Duration, cursor protocol.Cursor) {
	if cursor.Compare(s.cursor.FrameID) >= 0 || s.link.sentBytes == 0 {
		s.cursor = cursor
	} else if cursor.Epoch != s.cursor.Epoch || cursor.BaseSequence != s.cursor.BaseSequence {
		// Frames after cursor were already sent. They must not be sent twice, and
		// the subscriber may have discarded them, so it continues at a keyframe.
		s.cursor.BaseSequence = 0
	}
	if s.link.sentBytes == 0 {
		s.isResumer = !s.relay && !s.isJoining()
		s.limitRoundTrip(now - s.startTime) // the first Resume answers Accept
	}
	s.index, s.chunkIndex, s.startTime, s.wakeTime = 0, 0, now, Never
	s.started, s.referenceLost, s.sheddingGOP = false, false, false
}

// HandleAck consumes an acknowledgement read at now. It returns a CodeBadAck
// error if ack.ByteCount decreases or exceeds the bytes sent.
func (s *Subscriber) HandleAck(now time.Duration, ack protocol.Ack) error {
	return s.link.handleAck(now, ack)
}

// HandleLoss reports that the transport has lost a packet since the previous call.
// minRoundTrip is the least round-trip time that the transport has measured.
func (s *Subscriber) HandleLoss(now, minRoundTrip time.Duration) {
	s.link.lossTime, s.link.transportRoundTrip = now, minRoundTrip
}

// Next returns the next chunk and records it as sent at now, which must be the same
// for all chunks of one write. If ok is false there is nothing to send until a
// frame is appended, an acknowledgement arrives or WakeTime passes.
func (s *Subscriber) Next(now time.Duration, snapshot *ring.Snapshot) (send Send, ok bool) {
	if now >= s.wakeTime {
		s.wakeDelay = trackPeak(s.wakeDelay, min(max(now-s.wakeTime, s.writeInterval), maxDriverDelay))
		s.link.recordPause(now, now-s.wakeTime-s.writeInterval)
	}
	frame := s.selectFrame(now, snapshot)
	if frame == nil {
		s.wakeTime = Never
		return Send{}, false
	}
	s.wakeTime = s.getExpiryTime(frame)
	s.padding.isAvailable = canPad(snapshot, frame)
	if now == s.padding.sendTime || !s.canSendChunk(now, frame) {
		return s.takePaddingChunk(now, snapshot, frame)
	}
	send = s.takeChunk(now, frame, s.chunkIndex)
	if s.chunkIndex++; send.Complete {
		s.cursor.Advance(&frame.FrameHeader)
		s.index, s.chunkIndex = s.index+1, 0
		s.started, s.referenceLost, s.sheddingGOP = true, false, false
		s.history.sent[frame.Kind]++
	}
	return send, true
}

// takeChunk records a chunk of frame as sent.
func (s *Subscriber) takeChunk(now time.Duration, frame *ring.Frame, chunkIndex int) Send {
	data, messageBytes := frame.GetChunk(chunkIndex)
	s.link.recordSend(now, messageBytes)
	s.lastSendTime = now
	send := Send{Data: data, Frame: frame, Complete: chunkIndex == frame.ChunkCount-1}
	if frame.Epoch != s.configEpoch {
		send.Config, s.configEpoch = frame.Config, frame.Epoch
	}
	return send
}

// WakeTime returns when to call Next again after it returned false, or Never.
func (s *Subscriber) WakeTime() time.Duration { return s.wakeTime }

// IsCaughtUp reports whether every frame of snapshot was sent or dropped. While
// it is false after Next, the subscriber waits for its link: read its
// acknowledgements promptly.
func (s *Subscriber) IsCaughtUp(snapshot *ring.Snapshot) bool {
	return max(s.index, snapshot.FirstIndex) >= snapshot.EndIndex()
}
