package source

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/protocol"
)

// The queue must hold the startup burst of a live source, and the audio that has waited for its first keyframe.
const (
	maxQueuedPictures = 1800
	maxQueuedAudio    = protocol.MaxResendFrameCount // which an origin admits at once
	maxQueuedBytes    = 64 << 20
)

// frameQueue merges the tracks of an input by timestamp.
type frameQueue struct {
	video, audio            []media.Frame
	byteCount, maxByteCount int
}

func (q *frameQueue) isEmpty() bool { return len(q.video)+len(q.audio) == 0 }

func (q *frameQueue) isFull() bool {
	return len(q.video) >= maxQueuedPictures || len(q.audio) >= maxQueuedAudio || q.byteCount >= q.maxByteCount
}

func (q *frameQueue) addFrame(frame media.Frame) {
	if q.byteCount += len(frame.Payload); frame.Kind.IsVideo() {
		q.video = append(q.video, frame)
	} else {
		q.audio = append(q.audio, frame)
	}
}

func (q *frameQueue) getOldestTrack() *[]media.Frame {
	if len(q.video) == 0 || len(q.audio) > 0 && q.audio[0].Timestamp < q.video[0].Timestamp {
		return &q.audio
	}
	return &q.video
}

// getOldest returns the frame with the lowest timestamp. The queue must not be empty.
func (q *frameQueue) getOldest() *media.Frame { return &(*q.getOldestTrack())[0] }

func (q *frameQueue) removeOldest() media.Frame {
	track := q.getOldestTrack()
	frame := (*track)[0]
	(*track)[0] = media.Frame{}
	*track, q.byteCount = (*track)[1:], q.byteCount-len(frame.Payload)
	return frame
}

// describeKeyframe returns the oldest picture, a keyframe, with the configuration of the frames that follow it.
func (q *frameQueue) describeKeyframe() media.Frame {
	first, later := q.video[0], q.video[1:]
	isKeyframe := func(frame media.Frame) bool { return frame.Kind == protocol.Keyframe }
	if index := slices.IndexFunc(later, isKeyframe); index >= 0 {
		first.Config.KeyframeIntervalMillis = int(min(later[index].Timestamp-first.Timestamp, time.Hour).Milliseconds())
	}
	// The last packets of an earlier format may outlast their video.
	const audioOverhang = 250 * time.Millisecond
	for index := range q.audio {
		if first.Config.Audio = q.audio[index].Config.Audio; q.audio[index].Timestamp > first.Timestamp+audioOverhang {
			break
		}
	}
	return first
}
