package publication

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// Limits of the resend buffer. Unsaved frames beyond either become a gap unless
// the active origin still saves them.
const (
	MaxBufferedDuration = 30 * time.Second
	MaxBufferedBytes    = 64 << 20
)

// resendBuffer holds the frames that a new origin needs: those that are unsaved,
// and those young enough for viewers, because a saved frame may never have been
// forwarded.
type resendBuffer struct {
	frames    []protocol.Frame
	byteCount int
}

func (b *resendBuffer) append(frame protocol.Frame) {
	b.frames = append(b.frames, frame)
	b.byteCount += len(frame.Payload)
}

func (b *resendBuffer) trim(now time.Duration, savedThrough uint32) {
	for len(b.frames) > 0 {
		oldest := &b.frames[0]
		maxAge := MaxBufferedDuration
		if oldest.Sequence <= savedThrough {
			maxAge = protocol.MaxFrameAge
		}
		if now-oldest.CaptureTime <= maxAge && b.byteCount <= MaxBufferedBytes {
			return
		}
		b.byteCount -= len(oldest.Payload)
		oldest.Payload = nil
		b.frames = b.frames[1:]
	}
}
