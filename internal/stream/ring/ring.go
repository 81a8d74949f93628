// Package ring holds the last two seconds of a match, shared by all subscribers.
// The writer publishes immutable snapshots. A reader keeps only a frame index
// between calls, so it neither blocks the writer nor pins a frame.
package ring

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// Retention is the age after capture at which a frame is evicted.
	Retention = protocol.MaxFrameAge + 100*time.Millisecond
	// DefaultMaxBytes holds Retention at protocol.MaxBitrateKbps plus a largest frame.
	DefaultMaxBytes = 16 << 20
	// maxFrameCount is twice Retention at protocol.MaxFrameRate. It bounds the
	// cost of a snapshot.
	maxFrameCount = 1024
)

// Snapshot is an immutable view of a ring. Do not keep one across a wait: it
// pins its frames.
type Snapshot struct {
	// Frames is in FrameID order. It may have holes and start in mid-GOP.
	Frames []*Frame
	// FirstIndex is the index of Frames[0]. Indexes count appended frames from 0.
	FirstIndex int64
	// Newest is the last frame appended, even if it was evicted.
	Newest protocol.FrameID
	// Keyframe is the newest keyframe appended, even if it was evicted, and
	// KeyframeIndex is its index, or -1 if there was none.
	Keyframe      protocol.FrameHeader
	KeyframeIndex int64
	// ByteRate is the stream's recent mean in message bytes per second.
	ByteRate float64
	// MeanT1Bytes is the recent mean of MessageBytes in T1 frames.
	MeanT1Bytes float64
	// KeyframeInterval is the configured period of keyframes. Without one it is the
	// longest recent GOP, or 0 before the second keyframe.
	KeyframeInterval time.Duration
}

// EndIndex returns the index that the next appended frame gets.
func (s *Snapshot) EndIndex() int64 { return s.FirstIndex + int64(len(s.Frames)) }

// GetFrame returns the frame at index, or nil if the snapshot does not hold it.
func (s *Snapshot) GetFrame(index int64) *Frame {
	if offset := uint64(index - s.FirstIndex); offset < uint64(len(s.Frames)) {
		return s.Frames[offset]
	}
	return nil
}

// Config configures a ring. The newest frame is exempt from both byte bounds.
type Config struct {
	// MaxBytes bounds this ring. With 0 it is DefaultMaxBytes.
	MaxBytes int
	// Budget is shared with the process's other rings. With nil there is none.
	Budget *Budget
	// ReusesBuffers gives an evicted frame's Wire to a later frame, which makes garbage
	// collections rarer (journal/event-loops.md). Set it only if every reader of Wire uses BeginRead.
	ReusesBuffers bool
}

// Ring is one match's buffer. Snapshot, BeginRead and EndRead are safe for concurrent
// use; the caller serializes calls of the other methods.
type Ring struct {
	snapshot    atomic.Pointer[Snapshot]
	readerCount atomic.Int64

	reusesBuffers bool
	// retired holds the buffers of evicted frames that a reader may still use.
	retired []*[]byte

	maxBytes  int
	budget    *Budget
	byteCount int
	t0Offset  int64
	closed    bool
	// config belongs to the newest frame's epoch, and nextConfig to the highest
	// epoch announced.
	config, nextConfig *protocol.StreamConfig
	statistics         statistics
}

// New returns an empty ring.
func New(config Config) *Ring {
	r := &Ring{maxBytes: cmp.Or(config.MaxBytes, DefaultMaxBytes), budget: config.Budget, reusesBuffers: config.ReusesBuffers}
	if r.budget == nil {
		r.budget = NewBudget(math.MaxInt64)
	}
	r.snapshot.Store(&Snapshot{KeyframeIndex: -1})
	return r
}

// Snapshot returns the current contents with one atomic load. It is never nil.
func (r *Ring) Snapshot() *Snapshot { return r.snapshot.Load() }

// SetConfig announces an epoch. It must precede the epoch's first Append. It is
// ignored unless config.Epoch is higher than every epoch announced before.
func (r *Ring) SetConfig(config protocol.StreamConfig) {
	if r.nextConfig == nil || config.Epoch > r.nextConfig.Epoch {
		r.nextConfig = &config
	}
}

// Append copies source into the ring. It returns false and changes nothing if
// source is not later than Snapshot.Newest, is empty, or belongs to an epoch
// without a configuration, or if the ring is closed.
func (r *Ring) Append(now time.Duration, source *protocol.Frame) bool {
	next := *r.Snapshot()
	if r.closed || len(source.Payload) == 0 || source.Compare(next.Newest) <= 0 {
		return false
	}
	if r.nextConfig != nil && r.nextConfig.Epoch == source.Epoch {
		r.config = r.nextConfig
	}
	if r.config == nil || r.config.Epoch != source.Epoch {
		return false
	}
	frame := newFrame(now, source, r.config)
	if frame.T0Offset = r.t0Offset; frame.Kind == protocol.T0 {
		r.t0Offset += int64(frame.MessageBytes)
	}
	r.statistics.updateSnapshot(&next, frame)
	next.Newest = source.FrameID
	if source.Kind == protocol.Keyframe {
		next.Keyframe, next.KeyframeIndex = source.FrameHeader, next.EndIndex()
	}
	r.resize(len(frame.Wire))
	r.evictFrames(now, &next, 0)
	// A new array: a shared one would keep evicted frames reachable.
	next.Frames = slices.Concat(next.Frames, []*Frame{frame})
	r.publishSnapshot(&next)
	return true
}

// Expire evicts frames beyond the bounds. Call it about once a second, so that a
// silent encoder's frames are released.
func (r *Ring) Expire(now time.Duration) {
	next := *r.Snapshot()
	if r.evictFrames(now, &next, 1) {
		next.Frames = slices.Concat(next.Frames)
		r.publishSnapshot(new(next))
	}
}

// Close evicts every frame and returns the ring's bytes to its budget.
func (r *Ring) Close() {
	next := *r.Snapshot()
	next.FirstIndex, next.Frames = next.EndIndex(), nil
	r.resize(-r.byteCount)
	r.closed = true
	r.snapshot.Store(&next)
}

// evictFrames removes the oldest frames of next until the bounds hold, and
// reports whether it removed any. The byte bounds spare the last exemptCount.
func (r *Ring) evictFrames(now time.Duration, next *Snapshot, exemptCount int) (evicted bool) {
	for len(next.Frames) > 0 {
		oldest := next.Frames[0]
		// AppendTime bounds the life of a frame with a capture time in the future.
		expired := now-min(oldest.CaptureTime, oldest.AppendTime) > Retention
		full := r.byteCount > r.maxBytes || len(next.Frames)-exemptCount >= maxFrameCount || r.budget.requiresEviction(r.byteCount)
		if !expired && (!full || len(next.Frames) <= exemptCount) {
			break
		}
		r.resize(-len(oldest.Wire))
		r.retireBuffer(oldest)
		next.Frames = next.Frames[1:]
		next.FirstIndex++
		evicted = true
	}
	return evicted
}

func (r *Ring) resize(delta int) {
	r.budget.recordResize(r.byteCount, r.byteCount+delta)
	r.byteCount += delta
}
