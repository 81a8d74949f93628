package media

import (
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const (
	// SlowJoinInterval is the keyframe interval above which joins wait noticeably. The
	// margin admits 60 frames at 29.97 frames per second.
	SlowJoinInterval = protocol.MaxFrameAge + 100*time.Millisecond
	// maxSkippedDuration is how much video may be skipped in search of a keyframe.
	maxSkippedDuration = time.Minute

	keyframeAdvice = "encode a keyframe at least every 2s (ffmpeg -g 60 at 30 fps; in OBS, Keyframe Interval 2 s)"
	recoveryAdvice = "turn off intra refresh and open GOPs (ffmpeg -x264-params intra-refresh=0:open-gop=0)"

	slowJoinWarning = "joins are slow, because the keyframe interval (GOP) exceeds 2s " +
		"and a new viewer waits for the next keyframe; " + keyframeAdvice
)

var errNotJoinable = fmt.Errorf("%w: the H.264 stream has recovery points in place of keyframes (IDR), "+
	"and browsers cannot join at those; %s", codec.ErrUnsupported, recoveryAdvice)

// gopMonitor checks that viewers can join a stream.
type gopMonitor struct {
	keyframeCount                     int
	firstTimestamp, keyframeTimestamp time.Duration // of the first and the latest keyframe
	// These count from the latest keyframe.
	recoveryPointCount, skippedCount int
}

// addPicture refuses a stream that offers no keyframe after its first, and warns of rare ones.
func (m *gopMonitor) addPicture(p *picture, timestamp time.Duration, warn func(message string)) error {
	isDelta, interval := p.Kind != protocol.Keyframe, timestamp-m.keyframeTimestamp
	if isDelta && p.IsRecoveryPoint {
		m.recoveryPointCount++
	}
	if p.skipReason != "" {
		m.skippedCount++
	}
	switch {
	case interval <= SlowJoinInterval:
	case isDelta && m.recoveryPointCount >= 2 && m.keyframeCount < 2:
		return errNotJoinable
	case p.skipReason != "" && interval > maxSkippedDuration:
		return newNoKeyframeError(p.skipReason, m.skippedCount)
	case m.recoveryPointCount > 0:
		warn("joins are slow, because a new viewer waits for a keyframe (IDR) " +
			"and cannot use a recovery point; " + recoveryAdvice)
	case m.skippedCount == 0 || m.keyframeCount == 0:
		warn(slowJoinWarning)
	}
	if !isDelta {
		if m.keyframeCount++; m.keyframeCount == 1 {
			m.firstTimestamp = timestamp
		}
		m.keyframeTimestamp, m.recoveryPointCount, m.skippedCount = timestamp, 0, 0
	}
	return nil
}

func newNoKeyframeError(skipReason string, skippedCount int) error {
	return fmt.Errorf("%s, and none of %d frames is a usable keyframe; %s", skipReason, skippedCount, keyframeAdvice)
}
