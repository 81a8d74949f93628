// Package ring holds the last two seconds of a match, shared by all subscribers.
// The writer publishes immutable snapshots. A reader keeps only a frame index
// between calls, so it neither blocks the writer nor pins a frame.
package ring

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// Retention is the age after capture at which a frame is evicted.
	Retention = protocol.MaxFrameAge + 100*time.Millisecond
	// maxBytes holds Retention at protocol.MaxBitrateKbps plus a largest frame.
	maxBytes = 16 << 20
	// maxFrameCount is twice Retention at protocol.MaxFrameRate. It bounds the
	// cost of a snapshot.
	maxFrameCount = 1024
)

// Track is the frames of one media track in a Snapshot.
type Track struct {
	// Frames is in FrameID order. It may have holes and start in mid-GOP.
	Frames []*Frame
	// FirstIndex is the index of Frames[0]. Indexes count appended frames from 0.
	FirstIndex int64
}

// Snapshot is an immutable view of a ring. Do not keep one across a wait: it
// pins its frames.
type Snapshot struct {
	// Track is the video. The statistics describe it alone, except for AudioByteRate.
	Track
	Audio, Events Track
	// LatestEvents has the latest event frame of each key in the epoch of Newest, in FrameID order, even if it was evicted.
	LatestEvents []*Frame
	// AudioByteRate is the audio's recent mean in message bytes per second.
	AudioByteRate float64
	// Newest is the last frame appended to any track, even if it was evicted.
	Newest protocol.FrameID
	// HoleCount is how often the sequences of an epoch have skipped.
	HoleCount int64
	// Keyframe is the newest keyframe appended, even if it was evicted, and
	// KeyframeIndex is its index, or -1 if there was none.
	Keyframe      protocol.FrameHeader
	KeyframeIndex int64
	// KeyframeBytes is the MessageBytes of the largest recent keyframe.
	KeyframeBytes int
	// ByteRate is the stream's recent mean in message bytes per second.
	ByteRate float64
	// MovingByteRate estimates ByteRate while the picture moves, for an epoch without a configured bitrate.
	MovingByteRate float64
	// FrameInterval is the recent mean time between two frames' timestamps, or 0 before the second frame.
	FrameInterval time.Duration
	// MeanT1Bytes is the recent mean of MessageBytes in T1 and T2 frames.
	MeanT1Bytes float64
	// KeyframeInterval is the configured period of keyframes. Without one it is the
	// longest recent GOP, or 0 before the second keyframe.
	KeyframeInterval time.Duration
	// GOPStart is the capture time of Keyframe, or of the first frame appended if there was no keyframe.
	GOPStart time.Duration
	// IsCatchingUp is true if the newest frame may be part of a backlog, so that later frames already exist.
	IsCatchingUp bool
}

// EndIndex returns the index that the next appended frame gets.
func (t *Track) EndIndex() int64 { return t.FirstIndex + int64(len(t.Frames)) }

// GetFrame returns the frame at index, or nil if the track does not hold it.
func (t *Track) GetFrame(index int64) *Frame {
	if offset := uint64(index - t.FirstIndex); offset < uint64(len(t.Frames)) {
		return t.Frames[offset]
	}
	return nil
}

// Ring is one match's buffer. It is safe for concurrent use.
type Ring struct {
	snapshot atomic.Pointer[Snapshot]
	closed   atomic.Bool

	mutex     sync.Mutex // serializes the writers, and guards the fields below
	budget    *Budget
	byteCount int
	t0Offset  int64
	// appendTime is that of the newest frame of any track.
	appendTime time.Duration
	// baseSize follows the least payload size of the recent base frames.
	baseSize float64
	// config belongs to the newest frame's epoch, and nextConfig to the highest
	// epoch announced.
	config, nextConfig *protocol.StreamConfig
	statistics         statistics
	audioStatistics    audioStatistics
}

// New returns an empty ring that shares budget with other rings. Its newest frame is exempt from budget and maxBytes.
func New(budget *Budget) *Ring {
	r := &Ring{budget: budget, baseSize: math.Inf(1)}
	r.snapshot.Store(&Snapshot{KeyframeIndex: -1})
	return r
}

// Snapshot returns the current contents with one atomic load. It is never nil.
func (r *Ring) Snapshot() *Snapshot { return r.snapshot.Load() }

// SetConfig announces an epoch. It must precede the epoch's first Append. It is
// ignored unless config.Epoch is higher than every epoch announced before.
func (r *Ring) SetConfig(config protocol.StreamConfig) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nextConfig == nil || config.Epoch > r.nextConfig.Epoch {
		r.nextConfig = &config
	}
}

// Append copies source into the ring. It returns false and changes nothing if
// source is not later than Snapshot.Newest, is empty, or belongs to an epoch
// without a configuration, or if the ring is closed.
func (r *Ring) Append(now time.Duration, source *protocol.Frame) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := *r.Snapshot()
	if r.closed.Load() || len(source.Payload) == 0 || source.Compare(next.Newest) <= 0 {
		return false
	}
	if r.nextConfig != nil && r.nextConfig.Epoch == source.Epoch {
		r.config = r.nextConfig
	}
	if r.config == nil || r.config.Epoch != source.Epoch {
		return false
	}
	frame := newFrame(now, source, r.config, r.baseSize)
	if source.Epoch != next.Newest.Epoch {
		r.statistics.startEpoch(&next, frame)
		next.AudioByteRate, next.LatestEvents = r.audioStatistics.startEpoch(r.config), nil
	} else if source.Sequence != next.Newest.Sequence+1 {
		next.HoleCount++
	}
	next.Newest, frame.HoleCount, r.appendTime = source.FrameID, next.HoleCount, now
	track := &next.Track
	switch frame.Kind {
	case protocol.Audio:
		track, next.AudioByteRate = &next.Audio, r.audioStatistics.addFrame(frame)
	case protocol.EventFrame:
		event, _ := protocol.ParseEvent(source) // protocol.ParseChunk has validated it
		track, frame.RepeatedSequence, frame.eventKey = &next.Events, event.PreviousSequence, event.Key
		next.LatestEvents = replaceLatestEvent(next.LatestEvents, frame)
	default:
		r.recordVideoFrame(&next, frame, len(source.Payload))
	}
	r.resize(len(frame.Wire))
	r.evictFrames(now, &next, track, 0)
	// A new array: a shared one would keep evicted frames reachable.
	track.Frames = slices.Concat(track.Frames, []*Frame{frame})
	r.snapshot.Store(&next)
	return true
}

// replaceLatestEvent returns a new slice of at most protocol.MaxEventKeyCount frames, which ends with frame.
func replaceLatestEvent(latest []*Frame, frame *Frame) []*Frame {
	others := slices.DeleteFunc(slices.Clone(latest), func(other *Frame) bool { return other.eventKey == frame.eventKey })
	return append(others[max(len(others)+1-protocol.MaxEventKeyCount, 0):], frame)
}

func (r *Ring) recordVideoFrame(next *Snapshot, frame *Frame, payloadSize int) {
	if frame.Kind.IsBase() {
		r.baseSize = min(float64(payloadSize), baseSizeGrowth*r.baseSize)
	}
	if frame.T0Offset = r.t0Offset; frame.Kind == protocol.T0 {
		r.t0Offset += int64(frame.MessageBytes)
	}
	r.statistics.updateSnapshot(next, frame)
	if frame.Kind == protocol.Keyframe {
		next.Keyframe, next.KeyframeIndex = frame.FrameHeader, next.EndIndex()
		next.KeyframeBytes = max(frame.MessageBytes, next.KeyframeBytes*7/8)
	}
}

// Expire evicts frames beyond the bounds. Call it about once a second, so that a
// silent encoder's frames are released.
func (r *Ring) Expire(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := *r.Snapshot()
	hasEvicted := false
	for _, track := range [...]*Track{&next.Track, &next.Audio, &next.Events} {
		firstIndex := track.FirstIndex
		if r.evictFrames(now, &next, track, 1); track.FirstIndex != firstIndex {
			track.Frames, hasEvicted = slices.Concat(track.Frames), true
		}
	}
	if hasEvicted {
		r.snapshot.Store(new(next))
	}
}

// Close evicts every frame and returns the ring's bytes to its budget.
func (r *Ring) Close() {
	r.closed.Store(true)
	r.Expire(0)
}

// evictFrames removes the oldest frames of a track of next until the bounds hold. The byte
// bounds spare the last exemptCount, and the audio and events that are not older than the oldest video frame.
func (r *Ring) evictFrames(now time.Duration, next *Snapshot, track *Track, exemptCount int) {
	for len(track.Frames) > 0 {
		oldest := track.Frames[0]
		// AppendTime bounds the life of a frame with a capture time in the future.
		age := now - min(oldest.CaptureTime, oldest.AppendTime)
		if track == &next.Events { // a paused viewer needs the last ones whenever it resumes, so only frames age them
			age = r.appendTime - oldest.AppendTime
		}
		expired := r.closed.Load() || age > Retention
		isOldest := len(next.Frames) == 0 || oldest.Compare(next.Frames[0].FrameID) <= 0
		full := len(track.Frames)-exemptCount >= maxFrameCount ||
			isOldest && (r.byteCount > maxBytes || r.budget.requiresEviction(r.byteCount))
		if !expired && (!full || len(track.Frames) <= exemptCount) {
			break
		}
		r.resize(-len(oldest.Wire))
		track.Frames = track.Frames[1:]
		track.FirstIndex++
	}
}

func (r *Ring) resize(delta int) {
	if r.byteCount == 0 {
		r.budget.ringCount.Add(1)
	}
	r.byteCount += delta
	r.budget.usedBytes.Add(int64(delta))
	if r.byteCount == 0 {
		r.budget.ringCount.Add(-1)
	}
}
