package wire

import (
	"crypto/rand"
	"hash/crc32"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	framesPerSecond = 30
	frameInterval   = time.Second / framesPerSecond
	keyframeRatio   = 8 // A keyframe's size, in mean frames.
	keyframeSpacing = 500 * time.Millisecond
	maxKeyframeDebt = 7
)

// encoder emits two temporal layers of random payloads.
type encoder struct {
	history            *record.Encoder
	payloads           [][]byte // Parallel to history.Frames.
	framesPerGOP       uint32
	targetKbps         int
	keyframe, base     uint32 // The latest sequences of these kinds.
	hasKeyframeRequest bool
	lastExtraKeyframe  time.Time
	keyframeDebt       float64 // Delays requests only if history.HasKeyframeBudget.
}

func (e *encoder) encodeFrame(now time.Time) {
	history := e.history
	sequence := uint32(len(history.Frames) + 1)
	meanSize := e.targetKbps * 1000 / 8 / framesPerSecond
	frame := record.Frame{
		FrameID: record.FrameID{Epoch: history.Epoch, Sequence: sequence}, Kind: record.T0, Reference: e.base,
		Timestamp: history.TimestampBase + now.Sub(history.Granted).Microseconds(), Size: meanSize * 105 / 100, Time: now,
	}
	if (sequence-e.keyframe)%2 == 1 {
		frame.Kind, frame.Size = record.T1, meanSize*70/100
	}
	isPeriodic := sequence%e.framesPerGOP == 1
	isOverBudget := history.HasKeyframeBudget && e.keyframeDebt > maxKeyframeDebt
	if isPeriodic || e.hasKeyframeRequest && !isOverBudget && now.Sub(e.lastExtraKeyframe) >= keyframeSpacing {
		if !isPeriodic {
			e.lastExtraKeyframe = now
			e.keyframeDebt++
			history.ExtraKeyframes = append(history.ExtraKeyframes, record.ExtraKeyframe{Sequence: sequence, AddedBytes: meanSize*keyframeRatio - frame.Size})
		}
		frame.Kind, frame.Reference, frame.Size = record.Keyframe, 0, meanSize*keyframeRatio
		e.keyframe, e.hasKeyframeRequest = sequence, false
	} else {
		e.keyframeDebt = max(0, e.keyframeDebt-0.1*float64(frame.Size)/float64(history.Frames[e.keyframe-1].Size))
	}
	if frame.Kind != record.T1 {
		e.base = sequence
	}
	payload := make([]byte, frame.Size)
	rand.Read(payload)
	frame.Checksum = crc32.ChecksumIEEE(payload)
	history.Frames, e.payloads = append(history.Frames, frame), append(e.payloads, payload)
}

func (e *encoder) getNewestID() record.FrameID {
	return record.FrameID{Epoch: e.history.Epoch, Sequence: uint32(len(e.history.Frames))}
}
