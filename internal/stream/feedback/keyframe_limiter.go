package feedback

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// commandFrameCount is the number of frames within which an encoder is assumed
// to obey a command. It counts frames, not time, because repeating a command to
// a paused encoder could yield two adjacent keyframes.
const commandFrameCount = 10

// maxPause is the time without video after which the next frame should be a keyframe,
// so that a recording can start a segment there.
const maxPause = 5 * time.Second

// KeyframeLimiter decides when a publisher commands its encoder to emit an extra
// keyframe. It outlives origin connections, so the spacing and the byte budget
// hold across failover. The zero value is ready to use.
type KeyframeLimiter struct {
	pending         bool // a request has had no keyframe yet
	commanded       bool // the encoder was told of the pending request
	remainingFrames int  // frames that may still result from the last command
	commandedAt     time.Duration
	nextCommandTime time.Duration
	budget          budget
	// observedAt and timestamp are those of the latest video frame, if hasFrame.
	observedAt, timestamp time.Duration
	hasFrame              bool
}

// SetConfig gives the budget the stream's bitrate and keyframe interval.
func (l *KeyframeLimiter) SetConfig(config protocol.StreamConfig) { l.budget.config = config }

// Request asks for a keyframe later than after. It stays pending until any
// keyframe is observed.
func (l *KeyframeLimiter) Request(now time.Duration, after protocol.FrameID) {
	l.pending = l.pending || !l.budget.satisfiesRequest(now, after)
}

// ObserveFrame records a frame of size payload bytes that the encoder emitted at now.
func (l *KeyframeLimiter) ObserveFrame(now time.Duration, header *protocol.FrameHeader, size int) {
	if !header.Kind.IsVideo() {
		return
	}
	l.pending = l.pending || l.hasFrame && header.Timestamp-l.timestamp >= maxPause
	l.hasFrame, l.observedAt, l.timestamp = true, now, header.Timestamp
	if header.Kind == protocol.Keyframe {
		l.budget.addKeyframe(now, header.FrameID, size, l.commanded)
		// A periodic keyframe may precede the commanded one, so every keyframe
		// soon after a command counts as extra.
		if l.commanded || l.remainingFrames > 0 {
			l.nextCommandTime = now + protocol.MinKeyframeSpacing
		}
		l.pending, l.commanded = false, false
	} else {
		l.budget.addDeltaFrame(size)
	}
	// A frame that was already in the encoder cannot result from the command.
	if header.CaptureTime >= l.commandedAt || now >= l.commandedAt+protocol.MaxFrameAge {
		l.remainingFrames = max(0, l.remainingFrames-1)
	}
}

// DetectPause requests a keyframe once the encoder has emitted no video for maxPause.
func (l *KeyframeLimiter) DetectPause(now time.Duration) {
	if l.hasFrame && !l.commanded && now >= l.observedAt+maxPause {
		l.pending, l.remainingFrames = true, 0
	}
}

// Poll reports whether to command a keyframe now. Call it after Request and
// after ObserveFrame.
func (l *KeyframeLimiter) Poll(now time.Duration) bool {
	if !l.pending || now < l.nextCommandTime || l.remainingFrames > 0 || !l.budget.allowsRequest(now) {
		return false
	}
	l.commanded, l.commandedAt, l.remainingFrames = true, now, commandFrameCount
	l.nextCommandTime = now + protocol.MinKeyframeSpacing
	return true
}
