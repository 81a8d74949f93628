package publication

import (
	"math"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// journal/decisions/encoder-uplinks.md has the measurements behind these constants.
const (
	// maxMessageSize leaves space in one TLS record for the 4-byte mask of a client's WebSocket frame.
	maxMessageSize = protocol.MaxMessageSize - 4
	// maxLiveAge is the age on arrival at the origin beyond which a frame is too late for viewers.
	maxLiveAge = protocol.MaxFrameAge - 200*time.Millisecond
	// liveWindow, plus a round trip, is the duration of the video that may be unacknowledged, and so the
	// longest queue that costs no frame. The rest waits in the buffer, where it can still be skipped.
	liveWindow = 700 * time.Millisecond
	// stillPictureTimeout lets an encoder that resumes from a stall emit its keyframe before the other tracks skip.
	stillPictureTimeout = 250 * time.Millisecond
	// keyframeTimeout replaces it while pictures continue. It exceeds protocol.MinKeyframeSpacing.
	keyframeTimeout = 600 * time.Millisecond
	// backfillDelay is the queueing delay that backfill may add to live frames.
	backfillDelay = 50 * time.Millisecond
)

// sentFrame is a live frame that the origin has once it has read endOffset bytes.
type sentFrame struct {
	sequence                        uint32
	endOffset                       uint64
	captureTime, sentAt, receivedAt time.Duration
	// windowStart is the latest capture time of this frame and those sent before. The encoders
	// of two tracks differ in their delay, which must not count as a queue.
	windowStart time.Duration
}

// keyframeTarget is a keyframe to which late live frames may skip.
type keyframeTarget struct {
	sequence               uint32
	captureTime, writtenAt time.Duration
}

// progress says that a receipt at receivedAt acknowledged the bytes after startOffset.
type progress struct {
	receivedAt  time.Duration
	startOffset uint64
}

// sender decides what the active origin is sent, from one Activate to the next. Live frames
// go first and in order. When they are too late for viewers, it skips to a keyframe. The
// frames that the origin then lacks for the archive follow in the link's spare capacity.
type sender struct {
	link        *originLink
	buffer      *resendBuffer
	activatedAt time.Duration
	// startByteCount is that of the receipt at activatedAt.
	startByteCount uint64

	// liveThrough is the last sequence that was sent live or skipped, and skippedThrough the last that was skipped.
	liveThrough, skippedThrough uint32
	// receivedThrough is the newest live frame that any origin has acknowledged, and
	// inheritedThrough its value at the activation.
	receivedThrough, inheritedThrough uint32
	inFlight                          []sentFrame
	// timelyFrames holds the recent frames that arrived in time for viewers.
	timelyFrames []sentFrame
	windowStart  time.Duration // of the last frame sent
	// isLate is true while live frames wait for a keyframe to skip to.
	isLate        bool
	needsKeyframe bool
	// waitingSince is when late frames began to wait only for a keyframe, or transport.Never.
	waitingSince time.Duration
	// needsRepeats is true if the latest sendFrames found late frames that no keyframe's repeats will replace.
	needsRepeats bool

	// backfill is the next chunk to backfill, without its data.
	backfill          protocol.Backfill
	backfillEndOffset uint64
	discardedThrough  uint32
	recentProgress    []progress
}

func newSender(now time.Duration, link *originLink, buffer *resendBuffer, receivedThrough uint32) *sender {
	s := &sender{link: link, buffer: buffer, activatedAt: now, startByteCount: link.receipt.ByteCount, windowStart: math.MinInt64}
	s.waitingSince = transport.Never
	s.liveThrough = min(link.receipt.DeliveredThrough, buffer.droppedThrough+uint32(len(buffer.frames)))
	s.receivedThrough = max(receivedThrough, s.liveThrough)
	s.inheritedThrough = s.receivedThrough
	for _, frame := range buffer.listFramesAfter(s.liveThrough) {
		if link.acceptsBackfill && frame.Sequence <= s.receivedThrough && s.getArrivalAge(now, frame.CaptureTime) > maxLiveAge {
			s.liveThrough = frame.Sequence
		}
	}
	return s
}

// getArrivalAge returns the least age at the origin of a frame that is acknowledged now.
func (s *sender) getArrivalAge(now, captureTime time.Duration) time.Duration {
	return now - captureTime - s.link.clock.MinRTT()/2
}

// getBacklogAge returns by how much the receipt of the oldest live frame in flight is overdue.
func (s *sender) getBacklogAge(now time.Duration) time.Duration {
	if len(s.inFlight) == 0 {
		return 0
	}
	return now - s.inFlight[0].sentAt - s.link.clock.MinRTT()
}

// recordProgress takes the link's new receipt, whose predecessor had previousByteCount.
func (s *sender) recordProgress(now time.Duration, previousByteCount uint64) {
	if s.recentProgress = append(s.recentProgress, progress{now, previousByteCount}); s.isLate && len(s.inFlight) > 0 {
		s.recentProgress = nil // a keyframe is about to need the link
	}
	for len(s.inFlight) > 0 && s.inFlight[0].endOffset <= s.link.receipt.ByteCount {
		s.acknowledgeOldestFrame(now)
	}
}

func (s *sender) acknowledgeOldestFrame(now time.Duration) {
	frame := s.inFlight[0]
	s.inFlight, s.receivedThrough, frame.receivedAt = s.inFlight[1:], max(s.receivedThrough, frame.sequence), now
	for len(s.timelyFrames) > 0 && now-s.timelyFrames[0].receivedAt > protocol.MaxFrameAge {
		s.timelyFrames = s.timelyFrames[1:]
	}
	if s.getArrivalAge(now, frame.captureTime) <= maxLiveAge {
		s.timelyFrames = append(s.timelyFrames, frame)
	}
}

// sendFrames sends what the windows allow, and reports whether the encoder should emit a keyframe.
// finalRepeat is the first of the repeats that end the match, or 0.
func (s *sender) sendFrames(now time.Duration, newestKeyframe keyframeTarget, finalRepeat uint32) (requestsKeyframe bool) {
	if !s.link.acceptsBackfill {
		// Such an origin sends no receipts, and takes only consecutive frames.
		for _, frame := range s.buffer.listFramesAfter(s.liveThrough) {
			s.sendLiveFrame(now, &frame)
			s.acknowledgeOldestFrame(now)
		}
		return false
	}
	s.skipLateFrames(now, newestKeyframe, finalRepeat)
	for _, frame := range s.buffer.listFramesAfter(s.liveThrough) {
		if s.isLate || len(s.inFlight) > 0 && frame.CaptureTime-s.inFlight[0].windowStart >= liveWindow+s.link.clock.MinRTT() {
			break
		}
		s.sendLiveFrame(now, &frame)
	}
	s.sendBackfill(now)
	// A keyframe that is encoded earlier would age behind the late frames.
	if s.needsKeyframe && (!s.isLate || len(s.inFlight) == 0) {
		s.needsKeyframe = false
		return true
	}
	return false
}

func (s *sender) skipLateFrames(now time.Duration, keyframe keyframeTarget, finalRepeat uint32) {
	position := max(s.receivedThrough, s.skippedThrough)
	pending := s.buffer.listFramesAfter(position)
	s.isLate = position < s.buffer.droppedThrough || len(pending) > 0 && s.getArrivalAge(now, pending[0].CaptureTime) > maxLiveAge
	s.isLate = s.isLate && (finalRepeat == 0 || position+1 < finalRepeat)
	waitingSince := s.waitingSince
	s.waitingSince, s.needsRepeats = transport.Never, false
	if !s.isLate {
		return
	}
	s.needsKeyframe = true
	// TCP needs half of the time that the encoder has left to regain its rate.
	encodeDelay := min(keyframe.writtenAt-keyframe.captureTime, maxLiveAge)
	switch {
	case keyframe.sequence > s.liveThrough && s.getArrivalAge(now, keyframe.captureTime) <= (encodeDelay+maxLiveAge)/2:
		s.skipToFrame(keyframe.sequence)
		s.needsKeyframe = false
	case finalRepeat > s.liveThrough:
		s.skipToFrame(finalRepeat)
	case len(s.inFlight) == 0:
		s.skipWithoutKeyframe(now, waitingSince)
	}
}

// skipWithoutKeyframe lets audio and events continue if the keyframe does not come. Relays drop the pictures that then lack a reference.
func (s *sender) skipWithoutKeyframe(now, waitingSince time.Duration) {
	var target uint32
	timeout := stillPictureTimeout
	for _, frame := range slices.Backward(s.buffer.listFramesAfter(s.liveThrough)) {
		age := s.getArrivalAge(now, frame.CaptureTime)
		if age > maxLiveAge {
			break
		}
		if frame.Kind.IsVideo() {
			timeout = keyframeTimeout
		} else if age <= maxLiveAge/2 {
			target = frame.Sequence
		}
	}
	if s.waitingSince = min(waitingSince, now); now < s.waitingSince+timeout {
		return
	}
	if s.needsRepeats = timeout == stillPictureTimeout; target > 0 {
		s.skipToFrame(target)
	}
}

func (s *sender) skipToFrame(sequence uint32) {
	s.liveThrough, s.skippedThrough, s.isLate = sequence-1, sequence-1, false
}

// hasWaitingFrames reports whether live frames wait for a receipt.
func (s *sender) hasWaitingFrames() bool {
	return (!s.isLate || len(s.inFlight) > 0) && len(s.buffer.listFramesAfter(s.liveThrough)) > 0
}

func (s *sender) sendLiveFrame(now time.Duration, frame *protocol.Frame) {
	captureTime := s.link.clock.ToServer(now, frame.CaptureTime)
	for chunk := range protocol.SplitFrame(frame, maxMessageSize-frame.GetChunkHeaderSize()) {
		chunk.CaptureTime = captureTime
		s.link.sendVideo(now, &chunk)
	}
	s.liveThrough, s.windowStart = frame.Sequence, max(s.windowStart, frame.CaptureTime)
	s.inFlight = append(s.inFlight, sentFrame{
		sequence: frame.Sequence, endOffset: s.link.sentBytes, captureTime: frame.CaptureTime, sentAt: now,
		windowStart: s.windowStart,
	})
}

// sendBackfill keeps as many bytes in flight as the link delivered in the last round trip
// plus backfillDelay. That grows while there is no queue, and shrinks at once with the link's rate.
func (s *sender) sendBackfill(now time.Duration) {
	link, next, receipt := s.link, &s.backfill, &s.link.receipt
	for len(s.recentProgress) > 0 && now-s.recentProgress[0].receivedAt > link.clock.MinRTT()+backfillDelay {
		s.recentProgress = s.recentProgress[1:]
	}
	first, last := s.findBackfillRange()
	if first == 0 || first > last {
		return
	}
	if first <= s.buffer.droppedThrough {
		s.discardFrames(first, last)
		// The next keyframe may leave a full buffer before a receipt asks for it.
		if first = s.discardedThrough + 1; first <= s.buffer.droppedThrough || first > last {
			return
		}
	}
	// With nothing in flight, a frame that is still missing was dropped by the origin.
	if next.Sequence < first || next.Sequence > first && receipt.ByteCount >= s.backfillEndOffset {
		next.Sequence, next.Offset = first, 0
	}
	var window uint64
	if len(s.recentProgress) > 0 {
		window = receipt.ByteCount - s.recentProgress[0].startOffset
	}
	// One chunk may always be in flight, or a queue of other traffic would stop the backfill.
	for next.Sequence <= last && !s.hasWaitingFrames() && (link.sentBytes-receipt.ByteCount < window || receipt.ByteCount >= s.backfillEndOffset) {
		frame := &s.buffer.listFramesAfter(next.Sequence - 1)[0]
		if next.Offset == 0 {
			next.FrameHeader, next.FrameSize = frame.FrameHeader, uint32(len(frame.Payload))
			next.CaptureTime = link.clock.ToServer(now, frame.CaptureTime)
		}
		chunk, chunkDataSize := *next, uint32(maxMessageSize-frame.GetChunkHeaderSize())
		chunk.Data = frame.Payload[next.Offset:min(next.Offset+chunkDataSize, next.FrameSize)]
		link.sendVideo(now, &chunk)
		if s.backfillEndOffset, next.Offset = link.sentBytes, next.Offset+chunkDataSize; chunk.IsLast() {
			next.Sequence, next.Offset = next.Sequence+1, 0
		}
	}
}

// findBackfillRange returns the origin's missing range, without the frames that it will get live.
func (s *sender) findBackfillRange() (first, last uint32) {
	switch {
	case len(s.inFlight) > 0:
		last = s.inFlight[0].sequence - 1
	case s.isLate:
		last = s.buffer.droppedThrough + uint32(len(s.buffer.frames))
	default:
		last = s.liveThrough
	}
	return s.link.receipt.MissingFirst, min(last, s.link.receipt.MissingLast)
}

// discardFrames gives up the start of a missing range, which has left the buffer, with the rest of its GOP.
func (s *sender) discardFrames(first, last uint32) {
	if first <= s.discardedThrough {
		return
	}
	if index := slices.IndexFunc(s.buffer.frames, func(frame protocol.Frame) bool { return frame.Kind == protocol.Keyframe }); index >= 0 {
		last = min(last, s.buffer.frames[index].Sequence-1)
	}
	s.discardedThrough = last
	s.link.send(&protocol.Discard{Through: last})
}
