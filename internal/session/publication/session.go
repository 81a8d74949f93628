// Package publication is the encoder's side of the protocol as a pure state
// machine. It numbers frames, keeps a connection to every origin of the grant,
// sends frames on one of them, and moves to another when that one fails.
package publication

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/node/stall"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/stream/feedback"
	"tuvalo.example/spectator/protocol"
)

// Handler receives a session's output. Its methods must not call the session.
type Handler interface {
	// HandleActivate announces the origin that carries frames from now on.
	HandleActivate(origin protocol.Endpoint)
	// HandleKeyframeRequest asks the encoder to make its next frame a keyframe.
	HandleKeyframeRequest()
	HandleBitrate(targetKbps int)
	// HandleSaved reports each saved frame exactly once, in order.
	HandleSaved(saved protocol.Saved)
	// HandleGap reports sequences that will never be acknowledged.
	HandleGap(first, last uint32)
	// HandleSaveError reports why saving has stopped, and "" when it continues.
	HandleSaveError(reason string)
	// HandleConnectionError reports why no frame has reached an origin for protocol.MaxFrameAge, and "" when one does.
	HandleConnectionError(reason string)
	// RequestOrigins asks for the origins' current addresses, to be supplied later through SetOrigins.
	RequestOrigins()
	// RequestToken asks for a fresh token, to be supplied later through SetToken.
	RequestToken()
	// HandleFinish is the last call. err is nil if the match ended with every frame saved.
	HandleFinish(err error)
}

// Config configures a Session.
type Config struct {
	Grant protocol.Grant
	// Stream's Epoch is taken from Grant.
	Stream protocol.StreamConfig
	Token  string
	// Seed seeds the jitter.
	Seed uint64
}

// Session publishes one epoch of a match. It implements transport.Machine.
type Session struct {
	config    Config
	transport transport.Transport
	handler   Handler
	random    *rand.Rand

	newest         protocol.FrameID // the last frame written
	cursor         protocol.Cursor  // the position after it in each track
	newestKeyframe keyframeTarget
	buffer         resendBuffer
	events         eventState
	savedThrough   uint32
	// takenThrough is the sequence up to which the active origin needs no frame. It does not
	// know of the frames that its predecessor saved after the move.
	takenThrough                 uint32
	gapCount                     uint32
	saveError                    string
	savedThroughAtError          uint32
	targetKbps                   int
	keyframes                    feedback.KeyframeLimiter
	ending, hasSentEnd, finished bool

	origins []*originLink
	active  *originLink // nil while no origin is usable
	sender  *sender     // of the latest activation, or nil before the first
	// reachedAt is when an origin last acknowledged bytes or had every frame.
	reachedAt          time.Duration
	hasConnectionError bool
	lookupAt           time.Duration // the earliest time of the next RequestOrigins
	deadline           time.Duration
	localStall         stall.Detector
	pathTest           pathTest
}

// New returns a session that connects at its first Tick.
func New(config Config, connector transport.Transport, handler Handler) *Session {
	config.Stream.Epoch = config.Grant.Epoch
	s := &Session{
		config: config, transport: connector, handler: handler,
		random: rand.New(rand.NewPCG(config.Seed, 0)), targetKbps: config.Stream.BitrateKbps,
	}
	s.newest.Epoch = config.Grant.Epoch
	s.keyframes.SetConfig(config.Stream)
	for _, endpoint := range config.Grant.Origins {
		s.addOrigin(endpoint)
	}
	return s
}

// SetToken sets the token for later connections.
func (s *Session) SetToken(token string) { s.config.Token = token }

// WriteFrame numbers and sends frame, and keeps its Payload. The caller sets
// Kind, Payload, PresentationOffset, CaptureTime on the local clock, and Timestamp since
// the start of the epoch. The result is the header that viewers get. A refused frame changes nothing.
func (s *Session) WriteFrame(now time.Duration, frame protocol.Frame) (protocol.FrameHeader, error) {
	frame.FrameID = protocol.FrameID{Epoch: s.newest.Epoch, Sequence: s.newest.Sequence + 1}
	frame.Timestamp = frame.Timestamp.Truncate(time.Microsecond) + s.config.Grant.TimestampBase.Duration()
	frame.CaptureTime = min(frame.CaptureTime, now)
	frame.PresentationOffset, frame.Reference = frame.PresentationOffset.Truncate(time.Microsecond), s.cursor.GetReference(frame.Kind)
	if err := s.validateFrame(&frame); err != nil {
		return protocol.FrameHeader{}, err
	}
	s.appendFrame(now, frame)
	s.repeatEvents(now, frame.Kind)
	s.Tick(now)
	return frame.FrameHeader, nil
}

func (s *Session) appendFrame(now time.Duration, frame protocol.Frame) {
	s.updateReachedTime(now)
	s.newest = frame.FrameID
	s.cursor.Advance(&frame.FrameHeader)
	if frame.Kind == protocol.Keyframe {
		s.newestKeyframe = keyframeTarget{sequence: frame.Sequence, captureTime: frame.CaptureTime, writtenAt: now}
	}
	s.keyframes.ObserveFrame(now, &frame.FrameHeader, len(frame.Payload))
	s.buffer.append(frame)
	if s.active != nil && s.active.acceptsBackfill {
		s.buffer.trim(now, min(s.savedThrough, s.takenThrough))
	} else {
		s.buffer.trim(now, s.savedThrough)
	}
}

func (s *Session) validateFrame(frame *protocol.Frame) error {
	var problem string
	base, maxSize, previous := s.config.Grant.TimestampBase.Duration(), protocol.MaxFrameSize, s.cursor.Timestamp
	if frame.Kind == protocol.Audio {
		maxSize, previous = protocol.MaxAudioFrameSize, s.cursor.Audio.Timestamp
	}
	highest := max(s.cursor.Timestamp, s.cursor.Audio.Timestamp).Duration()
	switch {
	case s.ending || s.finished:
		return protocol.Errorf(protocol.CodeMatchEnded, "frame %d was written after the end of the match", frame.Sequence)
	case len(frame.Payload) == 0 || len(frame.Payload) > maxSize:
		problem = fmt.Sprintf("has %d bytes; expected 1 to %d", len(frame.Payload), maxSize)
	case !frame.Kind.IsValid():
		problem = fmt.Sprintf("has unknown kind %d", uint8(frame.Kind))
	case frame.Kind == protocol.EventFrame:
		problem = "is an event, which only WriteEvent takes"
	case frame.PresentationOffset.Abs() > protocol.MaxPresentationOffset,
		frame.Kind == protocol.Audio && frame.PresentationOffset != 0:
		problem = fmt.Sprintf("of kind %v cannot have presentation offset %v", frame.Kind, frame.PresentationOffset)
	case min(frame.Timestamp, frame.GetPresentationTime()) < base || frame.Timestamp > protocol.MaxTime:
		problem = fmt.Sprintf("has a timestamp that is negative or above %v", protocol.MaxTime)
	case !s.cursor.Precedes(&frame.FrameHeader):
		problem = fmt.Sprintf("has timestamp %v, which is not after the previous %v", frame.Timestamp, previous.Duration())
	case frame.Timestamp < highest-protocol.MaxTrackSkew:
		problem = fmt.Sprintf("has timestamp %v, which is over %v before the other track's %v",
			frame.Timestamp, protocol.MaxTrackSkew, highest)
	default:
		return s.config.Stream.CheckFrame(&frame.FrameHeader)
	}
	return protocol.Errorf(protocol.CodeBadFrame, "frame %d %s", frame.Sequence, problem)
}

// End ends the match after the frames written so far. HandleFinish follows once
// an origin confirms it.
func (s *Session) End(now time.Duration) {
	if !s.ending && !s.finished {
		s.repeatFinalEvents(now)
	}
	s.ending = true
	s.Tick(now)
}

// sendEnd lets End follow the last live frame. The origin waits for the backfill.
func (s *Session) sendEnd() {
	if s.ending && !s.hasSentEnd && s.active != nil && !s.sender.hasWaitingFrames() {
		s.hasSentEnd = true
		s.active.send(&protocol.End{Last: s.newest})
	}
}

// Tick implements transport.Machine.
func (s *Session) Tick(now time.Duration) {
	if s.finished {
		return
	}
	s.localStall.Observe(now, s.deadline)
	if s.active != nil {
		s.maintainLink(now, s.active) // first, because its loss shortens the others' timeouts
	}
	for _, link := range s.origins {
		s.maintainLink(now, link)
	}
	if s.active != nil {
		s.updateSlowOrigins(now)
	}
	if next := s.chooseOrigin(now); next != nil {
		s.activate(now, next)
	}
	if s.active != nil {
		s.replaceLossyStandbys(now)
		s.lookUpOriginWithCapacity(now)
		if s.sender.sendFrames(now, s.newestKeyframe, s.events.finalRepeat) {
			s.keyframes.Request(now, s.newest)
		}
		if s.sender.needsRepeats {
			s.repeatSkippedEvents(now)
		}
		s.sendEnd()
		s.reportSaveError()
	}
	s.reportConnectionError(now)
	if !s.ending {
		s.keyframes.DetectPause(now)
	}
	if s.keyframes.Poll(now) {
		s.handler.HandleKeyframeRequest()
	}
	s.deadline = s.findDeadline()
}

// Deadline implements transport.Machine.
func (s *Session) Deadline() time.Duration { return s.deadline }

// getReceivedSequence returns the newest live frame that an origin has acknowledged.
func (s *Session) getReceivedSequence() uint32 {
	if s.sender == nil {
		return 0
	}
	return s.sender.receivedThrough
}

func (s *Session) updateReachedTime(now time.Duration) {
	if s.sender == nil || s.active != nil && max(s.sender.receivedThrough, s.savedThrough) == s.newest.Sequence {
		s.reachedAt = now
	}
}

// reportSaveError ends an error only once a frame is saved, or none waits. An origin
// without an error may not have tried to save yet.
func (s *Session) reportSaveError() {
	reason := s.active.status.SaveError
	if reason != "" {
		s.savedThroughAtError = s.savedThrough
	} else if s.savedThrough == s.savedThroughAtError && s.savedThrough < s.newest.Sequence {
		return
	}
	if reason != s.saveError {
		s.saveError = reason
		s.handler.HandleSaveError(reason)
	}
}

func (s *Session) reportConnectionError(now time.Duration) {
	s.updateReachedTime(now)
	switch timeoutAt := s.reachedAt + protocol.MaxFrameAge; {
	case s.hasConnectionError && now < timeoutAt:
		s.hasConnectionError = false
		s.handler.HandleConnectionError("")
	case !s.hasConnectionError && now >= s.localStall.ExtendDeadline(timeoutAt):
		s.hasConnectionError = true
		s.handler.HandleConnectionError(cmp.Or(s.LastError(), errTimeout).Error())
	}
}

// Close closes every connection without calling the handler.
func (s *Session) Close() {
	for _, link := range s.origins {
		if link.connected {
			link.transport.Close(link.id)
		}
	}
	s.finished, s.origins, s.active, s.deadline = true, nil, nil, transport.Never
}

func (s *Session) finish(err error) {
	s.Close()
	s.handler.HandleFinish(err)
}

// receiveCommand handles the messages that count only from the active origin.
func (s *Session) receiveCommand(now time.Duration, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.KeyframeRequest:
		s.keyframes.Request(now, message.After)
	case *protocol.Bitrate:
		if message.TargetKbps != s.targetKbps {
			s.targetKbps = message.TargetKbps
			s.handler.HandleBitrate(s.targetKbps)
		}
	case *protocol.End:
		s.recordGapBefore(s.newest.Sequence + 1)
		if count := uint32(len(s.events.latest)); count > 0 && s.newest.Sequence == 0 {
			s.finish(&UnsavedError{UnsavedCount: count, FrameCount: count, Reason: "events require a keyframe"})
		} else if s.gapCount == 0 {
			s.finish(nil)
		} else {
			s.finish(&UnsavedError{UnsavedCount: s.gapCount, FrameCount: s.newest.Sequence, Reason: s.saveError})
		}
	}
}

func (s *Session) recordSaved(saved protocol.Saved) {
	saved.First = max(saved.First, s.savedThrough+1)
	if saved.Epoch != s.newest.Epoch || saved.Last < saved.First || saved.Last > s.newest.Sequence {
		return
	}
	s.recordGapBefore(saved.First)
	s.savedThrough = saved.Last
	s.handler.HandleSaved(saved)
}

func (s *Session) recordGapBefore(sequence uint32) {
	if first := s.savedThrough + 1; first < sequence {
		s.gapCount += sequence - first
		s.handler.HandleGap(first, sequence-1)
	}
}

// UnsavedError reports a match that ended with frames that were never acknowledged.
type UnsavedError struct {
	UnsavedCount uint32
	FrameCount   uint32
	// Reason is the origin's explanation if saving was still stopped at the end.
	Reason string
}

func (e *UnsavedError) Error() string {
	text := fmt.Sprintf("%d of %d frames were not saved", e.UnsavedCount, e.FrameCount)
	if e.Reason != "" {
		text += ": " + e.Reason
	}
	return text
}
