package publication

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// resendBuffer holds the frames that an origin may still need, with consecutive sequences:
// those that are unsaved, and those young enough for viewers, because a saved frame may never
// have been forwarded. Beyond the protocol's limits it drops the oldest.
type resendBuffer struct {
	frames []protocol.Frame
	// droppedThrough is the sequence before that of frames[0].
	droppedThrough uint32
	byteCount      int
	// getByteLimit may be nil.
	getByteLimit func() int
}

// LimitResendBuffer makes the session keep at most getByteLimit() bytes of frames, unless getByteLimit is nil.
func (s *Session) LimitResendBuffer(getByteLimit func() int) { s.buffer.getByteLimit = getByteLimit }

func (b *resendBuffer) append(frame protocol.Frame) {
	b.frames = append(b.frames, frame)
	b.byteCount += len(frame.Payload)
}

// trim drops the expired frames up to savedThrough, and those beyond the limits.
func (b *resendBuffer) trim(now time.Duration, savedThrough uint32) {
	byteLimit := protocol.MaxResendBytes
	if b.getByteLimit != nil {
		byteLimit = min(byteLimit, b.getByteLimit())
	}
	for len(b.frames) > 0 {
		oldest := &b.frames[0]
		isNeeded := oldest.Sequence > savedThrough || now-oldest.CaptureTime <= protocol.MaxFrameAge
		if isNeeded && b.byteCount <= byteLimit && len(b.frames) <= protocol.MaxResendFrameCount {
			return
		}
		b.byteCount -= len(oldest.Payload)
		oldest.Payload = nil
		b.frames, b.droppedThrough = b.frames[1:], oldest.Sequence
	}
}

// getByteRate returns the stream's bytes per second during the last protocol.MaxFrameAge.
func (b *resendBuffer) getByteRate(now time.Duration) int {
	byteCount := 0
	for index := len(b.frames) - 1; index >= 0 && now-b.frames[index].CaptureTime < protocol.MaxFrameAge; index-- {
		byteCount += len(b.frames[index].Payload)
	}
	return byteCount / int(protocol.MaxFrameAge/time.Second)
}

// listFramesAfter returns the buffered frames whose sequences exceed sequence.
func (b *resendBuffer) listFramesAfter(sequence uint32) []protocol.Frame {
	return b.frames[min(max(sequence, b.droppedThrough)-b.droppedThrough, uint32(len(b.frames))):]
}
