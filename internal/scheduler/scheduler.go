// Package scheduler decides which bytes of a ring one subscriber is sent, and
// when. It is a deterministic state machine: the driver supplies the time, the
// ring snapshot and the acknowledgements, and does all I/O. No method allocates,
// except to return an error. docs/scheduler.md describes the policy.
package scheduler

import (
	"math"
	"time"

	"tuvalo.example/spectator/internal/ring"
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
	// RecordSize is the size of the records into which the transport splits each
	// write, if the subscriber can read only whole records: 16384 for TLS, else 0.
	RecordSize int
	// Drops, if not nil, is incremented by Next for each dropped frame.
	Drops *DropCounts
}

// Send is a run of whole chunks of one frame. The driver must write all of Data,
// in order, or close the connection. It must copy what it cannot write at once,
// because Data and Frame pin the frame.
type Send struct {
	// Config, if not nil, must be sent before Data.
	Config *protocol.StreamConfig
	// Data is unmasked WebSocket messages. It is shared and read-only.
	Data  []byte
	Frame *ring.Frame
	// Complete is true if Data ends with the frame's last chunk.
	Complete bool
}

// Subscriber is the scheduling state of one connection. One goroutine owns it.
// It refers to no frame. Call Init before any other method.
type Subscriber struct {
	cursor protocol.Cursor
	// index is the ring index of the next frame to consider, and chunkIndex the
	// number of its chunks already sent.
	index       int64
	chunkIndex  int
	wakeTime    time.Duration
	configEpoch uint32
	relay       bool
	baseOnly    bool
	// started is true once a frame was completed since Init or Resume.
	started bool
	// sheddingGOP is true from a dropped base frame until the next keyframe.
	sheddingGOP bool
	probing     bool
	drops       *DropCounts

	startTime    time.Duration
	weakTime     time.Duration
	wakeDelay    time.Duration
	completeTime time.Duration
	dipTime      time.Duration
	fastTime     time.Duration
	probeTime    time.Duration
	history      history
	link         linkModel
}

// Init starts a connection. Send InitialAckInterval in its Accept message.
func (s *Subscriber) Init(now time.Duration, options Options) {
	*s = Subscriber{
		relay: options.Relay, baseOnly: options.BaseLayerOnly, drops: options.Drops,
		weakTime: distantPast, fastTime: distantPast, dipTime: distantPast, probeTime: distantPast, history: newHistory(now),
		link: linkModel{recordSize: uint64(options.RecordSize), ackInterval: InitialAckInterval, lastAckTime: distantPast},
	}
	s.Resume(now, options.Cursor)
}

// Resume restarts delivery after cursor and keeps the link's estimates. To pause
// a subscriber, stop calling Next but keep calling HandleAck.
func (s *Subscriber) Resume(now time.Duration, cursor protocol.Cursor) {
	// Frames in flight when the subscriber wrote cursor must not be sent twice.
	if cursor.Compare(s.cursor.FrameID) >= 0 || s.link.sentBytes == 0 {
		s.cursor = cursor
	}
	s.index, s.chunkIndex, s.started, s.sheddingGOP = 0, 0, false, false
	s.startTime, s.completeTime, s.wakeTime = now, now, Never
}

// HandleAck consumes an acknowledgement read at now. It returns a CodeBadAck
// error if ack.ByteCount decreases or exceeds the bytes sent.
func (s *Subscriber) HandleAck(now time.Duration, ack protocol.Ack) error {
	return s.link.handleAck(now, ack)
}

// Next returns the next bytes to write and records them as sent at now. Data has
// at most maxBytes bytes, but at least one chunk. If ok is false there is nothing
// to send until a frame is appended, an acknowledgement arrives or WakeTime passes.
func (s *Subscriber) Next(now time.Duration, snapshot *ring.Snapshot, maxBytes int) (send Send, ok bool) {
	if now >= s.wakeTime {
		s.wakeDelay = trackPeak(s.wakeDelay, now-s.wakeTime)
	}
	s.wakeTime = Never
	frame, endChunk := s.selectChunks(now, snapshot)
	if frame == nil || endChunk <= s.chunkIndex {
		return Send{}, false
	}
	data, messageBytes := frame.GetChunks(s.chunkIndex, endChunk)
	if len(data) > maxBytes {
		first, _ := frame.GetChunks(0, 1)
		endChunk = s.chunkIndex + max(maxBytes/len(first), 1)
		data, messageBytes = frame.GetChunks(s.chunkIndex, endChunk)
	}
	send = Send{Data: data, Frame: frame, Complete: endChunk == frame.ChunkCount}
	if frame.Epoch != s.configEpoch {
		send.Config, s.configEpoch = frame.Config, frame.Epoch
	}
	s.link.recordSend(now, messageBytes)
	s.chunkIndex = endChunk
	if send.Complete {
		s.cursor.Advance(&frame.FrameHeader)
		s.index, s.chunkIndex, s.started, s.sheddingGOP, s.completeTime = s.index+1, 0, true, false, now
		s.history.sent[frame.Kind]++
	}
	return send, true
}

// WakeTime returns when to call Next again after it returned false, or Never.
func (s *Subscriber) WakeTime() time.Duration { return s.wakeTime }

// IsCaughtUp reports whether every frame of snapshot was sent or dropped. While
// it is false after Next, the subscriber waits for its link: read its
// acknowledgements promptly.
func (s *Subscriber) IsCaughtUp(snapshot *ring.Snapshot) bool {
	return max(s.index, snapshot.FirstIndex) >= snapshot.EndIndex()
}

// BytesInFlight returns the message bytes sent and not acknowledged.
func (s *Subscriber) BytesInFlight() int { return s.link.countBytesInFlight() }
