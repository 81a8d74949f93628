package wire

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"time"

	"tuvalo.example/spectator/audit/record"
)

const (
	framesPerSecond  = 30
	frameInterval    = time.Second / framesPerSecond
	keyframeRatio    = 8 // A keyframe's size, in mean frames.
	keyframeSpacing  = 500 * time.Millisecond
	maxKeyframeDebt  = 7
	audioInterval    = 20 * time.Millisecond
	picturesPerEvent = 13
)

// encoder emits random payloads.
type encoder struct {
	history                        *record.Encoder
	options                        StreamOptions
	payloads                       [][]byte // Parallel to history.Frames.
	framesPerGOP                   uint32
	targetKbps                     int
	keyframe, base, picture, event uint32 // The latest sequences of these kinds.
	pictureCount, indexInGOP       uint32
	audioPacketCount               int64
	hasKeyframeRequest             bool
	lastExtraKeyframe              time.Time
	keyframeDebt                   float64 // Delays requests only if history.HasKeyframeBudget.
}

// encodeFrames appends a picture, and the audio packets and events that are due with it.
func (e *encoder) encodeFrames(now time.Time) {
	picture := e.encodePicture(now)
	if !e.options.HasAudioAndEvents {
		return
	}
	if picture.Kind == record.Keyframe && e.event != 0 {
		e.appendEvent(picture, e.history.FirstSequences[e.event], e.event)
	}
	if e.pictureCount%picturesPerEvent == 0 {
		e.appendEvent(picture, e.getNewestID().Sequence+1, 0)
	}
	for ; ; e.audioPacketCount++ {
		timestamp := e.history.TimestampBase + e.audioPacketCount*audioInterval.Microseconds()
		if timestamp > picture.Timestamp {
			return
		}
		const opusHeader = 0xfc // One stereo frame of 20 ms.
		e.appendFrame(record.Frame{Kind: record.Audio, Timestamp: timestamp, Time: now}, append([]byte{opusHeader}, createPayload(80)...))
	}
}

func (e *encoder) appendEvent(picture record.Frame, firstSequence, previousSequence uint32) {
	const key = "score"
	payload := EncodeBinary(0, int64(0), firstSequence, previousSequence, byte(len(key)), fmt.Append([]byte(key), firstSequence))[1:]
	e.event = e.appendFrame(record.Frame{Kind: record.TimedEvent, Timestamp: picture.Timestamp, Time: picture.Time}, payload)
	e.history.FirstSequences[e.event] = firstSequence
}

func createPayload(size int) []byte {
	payload := make([]byte, size)
	rand.Read(payload)
	return payload
}

func (e *encoder) appendFrame(frame record.Frame, payload []byte) (sequence uint32) {
	frame.FrameID = e.getNewestID()
	frame.Sequence++
	frame.Size, frame.Checksum = len(payload), crc32.ChecksumIEEE(payload)
	e.history.Frames, e.payloads = append(e.history.Frames, frame), append(e.payloads, payload)
	return frame.Sequence
}

func (e *encoder) encodePicture(now time.Time) record.Frame {
	history := e.history
	sequence := uint32(len(history.Frames) + 1)
	meanSize := e.targetKbps * 1000 / 8 / framesPerSecond
	frame := record.Frame{
		Kind: record.T0, Reference: e.base,
		Timestamp: history.TimestampBase + now.Sub(history.Granted).Microseconds(), Size: meanSize * 105 / 100, Time: now,
	}
	e.pictureCount++
	e.indexInGOP++
	switch {
	case e.options.HasThirdLayer && e.indexInGOP%2 == 1:
		frame.Kind, frame.Reference, frame.Size = record.T2, e.picture, meanSize*70/100
	case e.indexInGOP%2 == 1, e.options.HasThirdLayer && e.indexInGOP%4 == 2:
		frame.Kind, frame.Size = record.T1, meanSize*70/100
	}
	isPeriodic := e.pictureCount%e.framesPerGOP == 1
	isOverBudget := history.HasKeyframeBudget && e.keyframeDebt > maxKeyframeDebt
	if isPeriodic || e.hasKeyframeRequest && !isOverBudget && now.Sub(e.lastExtraKeyframe) >= keyframeSpacing {
		if !isPeriodic {
			e.lastExtraKeyframe = now
			e.keyframeDebt++
			history.ExtraKeyframes = append(history.ExtraKeyframes, record.ExtraKeyframe{Sequence: sequence, AddedBytes: meanSize*keyframeRatio - frame.Size})
		}
		frame.Kind, frame.Reference, frame.Size = record.Keyframe, 0, meanSize*keyframeRatio
		e.keyframe, e.indexInGOP, e.hasKeyframeRequest = sequence, 0, false
	} else {
		e.keyframeDebt = max(0, e.keyframeDebt-0.1*float64(frame.Size)/float64(history.Frames[e.keyframe-1].Size))
	}
	if frame.Kind <= record.T0 {
		e.base = sequence
		if e.options.HasBFrames {
			frame.PresentationOffset = int32(2 * frameInterval.Microseconds())
		}
	}
	e.picture = e.appendFrame(frame, createPayload(frame.Size))
	return frame
}

func (e *encoder) getNewestID() record.FrameID {
	return record.FrameID{Epoch: e.history.Epoch, Sequence: uint32(len(e.history.Frames))}
}
