package fanout

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// joinRequestInterval is the least time between two calls of OnKeyframeRequest for
// a stream's joining viewers, however many wait.
const joinRequestInterval = 50 * time.Millisecond

// StreamHooks receives what subscribers send upstream. Hooks are
// called concurrently, with no lock held, and must not block.
type StreamHooks struct {
	// OnKeyframeRequest asks for a keyframe later than after. A request is urgent if
	// it comes from a child relay or for a viewer that has no picture yet.
	OnKeyframeRequest func(after protocol.FrameID, urgent bool)
	// OnReport receives a child relay's report, and may keep it.
	OnReport func(subscriberID uint64, report *protocol.Report)
}

// streamChange is a set of reasons to run a stream's sessions.
type streamChange uint32

const (
	frameAppended streamChange = 1 << iota
	statusChanged
	// audioAppended runs only child relays. A viewer's audio and events leave with its next frame or instead of a heartbeat.
	audioAppended
)

// streamStatus is immutable once it is published.
type streamStatus struct {
	state protocol.SourceState
	end   protocol.End
	// endCount counts the interruptions, and the final end.
	endCount      uint32
	ended, closed bool
}

// Stream is one match on one node. It is safe for concurrent use.
type Stream struct {
	engine *Engine
	match  string
	hooks  StreamHooks
	ring   *ring.Ring
	groups []*streamGroup // by loop index

	// writeMutex serializes the writers of the next two fields. Readers take no lock.
	writeMutex sync.Mutex
	status     atomic.Pointer[streamStatus]
	announced  atomic.Pointer[protocol.FrameID]

	nextJoinRequestTime atomic.Int64
	videoTime           atomic.Int64 // of the latest video frame's Append
	subscriberCount     atomic.Int64
	// configuredRate is the latest epoch's bitrate in bytes per second, or 0.
	configuredRate atomic.Int64
	// expectedRate is the scheduled bitrate, which applies without a configured one.
	expectedRate atomic.Int64

	audienceMutex sync.Mutex
	audience      audienceShare

	viewing viewingWindow
}

// audienceShare is one viewer's part of a stream's audience, or the sum of all parts.
type audienceShare struct {
	viewerCount, joinedCount, strugglingCount, strugglingKbps int
}

// NewStream returns an empty stream in StateConnecting. The caller must close it.
func (e *Engine) NewStream(match string, hooks StreamHooks) *Stream {
	s := &Stream{engine: e, match: match, hooks: hooks, ring: ring.New(e.ringBudget)}
	for _, l := range e.pool.loops {
		group := &streamGroup{table: l.table, stream: s}
		group.task = group.handleChanges
		s.groups = append(s.groups, group)
	}
	s.announced.Store(new(protocol.FrameID))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s.status.Store(&streamStatus{state: protocol.StateConnecting, closed: e.isClosed()})
	e.streams[s] = struct{}{}
	e.Controller.SetMatchCount(e.countMatches())
	e.streamsByMatch.Store(match, s)
	return s
}

// SetConfig announces an epoch. It must precede the epoch's first Append.
func (s *Stream) SetConfig(config protocol.StreamConfig) {
	s.ring.SetConfig(config)
	s.configuredRate.Store(int64(config.GetTotalBitrateKbps()) * ring.BytesPerKilobit)
}

// ExpectBitrate sets the rate that subscribers reserve while the stream declares none.
func (s *Stream) ExpectBitrate(kbps int) {
	s.expectedRate.Store(int64(kbps) * ring.BytesPerKilobit)
}

// getByteRate returns the rate that a subscriber needs for every frame, or 0 if it is unknown. s may be nil.
// A still picture takes a fraction of the configured bitrate, but can move at any time.
func (s *Stream) getByteRate() int64 {
	if s == nil {
		return 0
	}
	snapshot := s.ring.Snapshot()
	return cmp.Or(max(int64(snapshot.ByteRate+snapshot.AudioByteRate), s.configuredRate.Load()), s.expectedRate.Load())
}

// getReservedRate is getByteRate, but a stream without a configured bitrate reserves at least the scheduled one, or else
// what its picture needs while it moves. A schedule that names no bitrate has overload.DefaultByteRate.
func (s *Stream) getReservedRate() int64 {
	byteRate := s.getByteRate()
	if byteRate == 0 || s.configuredRate.Load() > 0 {
		return byteRate
	}
	if scheduledRate := s.expectedRate.Load(); scheduledRate > 0 && scheduledRate != overload.DefaultByteRate {
		return max(byteRate, scheduledRate)
	}
	return max(byteRate, int64(s.ring.Snapshot().MovingByteRate))
}

// getRates returns the needs of a subscriber that gets every frame. s may be nil.
func (s *Stream) getRates() overload.Rates {
	return overload.Rates{Present: s.getByteRate(), Moving: s.getReservedRate(), Peak: s.getPeakRate()}
}

// getBurstRate returns the rate at which one subscriber's keyframe leaves within maxBurstTime.
func (s *Stream) getBurstRate() int64 {
	return int64(float64(s.ring.Snapshot().KeyframeBytes) / maxBurstTime.Seconds())
}

// getPeakRate returns the share of the uplink that a subscriber can come to need, or 0 if it is unknown. s may be nil.
func (s *Stream) getPeakRate() int64 {
	if s != nil && s == s.engine.burstingStream.Load() {
		return max(s.getReservedRate(), s.getBurstRate())
	}
	return s.getReservedRate()
}

// Append copies frame, whose CaptureTime is on the local clock, into the ring. It
// never waits for a subscriber. It returns false if frame is not the newest or its
// epoch has no configuration.
func (s *Stream) Append(frame *protocol.Frame) bool {
	now := s.engine.readClock()
	switch {
	case !s.ring.Append(now, frame):
		return false
	case frame.Kind.IsVideo():
		s.videoTime.Store(int64(now))
		s.notifyWatchers(frameAppended)
	case now-time.Duration(s.videoTime.Load()) > maxPlannedHold:
		s.notifyWatchers(audioAppended) // or each hop would add a heartbeat interval while the video pauses
	}
	return true
}

// SetState sets the state that subscribers are told. A drain overrides it, and an
// ended stream is healthy.
func (s *Stream) SetState(state protocol.SourceState) {
	s.updateStatus(func(status *streamStatus) { status.state = state })
}

// AnnounceNewest records that the frame id exists, for Heartbeat.Newest and Pong.Newest.
func (s *Stream) AnnounceNewest(id protocol.FrameID) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if id.Compare(s.getNewest()) > 0 {
		s.announced.Store(new(id))
	}
}

// End sends end to each current and later subscriber, after its remaining frames.
func (s *Stream) End(end protocol.End) {
	s.updateStatus(func(status *streamStatus) {
		if !status.ended {
			status.endCount++
		}
		status.end, status.ended = end, !end.Interrupted
	})
}

// ClearInterruption keeps an End with Interrupted from later subscribers.
func (s *Stream) ClearInterruption() {
	s.updateStatus(func(status *streamStatus) { status.end.Interrupted = false })
}

// Close releases the frames. Remaining subscribers get CodeUnavailable.
func (s *Stream) Close() {
	s.updateStatus(func(status *streamStatus) { status.closed = true })
	s.ring.Close()
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	delete(s.engine.streams, s)
	s.engine.Controller.SetMatchCount(s.engine.countMatches())
	s.engine.streamsByMatch.CompareAndDelete(s.match, s)
}

// Audience counts this node's viewers that are not paused.
func (s *Stream) Audience() protocol.Audience {
	s.audienceMutex.Lock()
	defer s.audienceMutex.Unlock()
	return protocol.Audience{
		Relay: s.engine.nodeID, ViewerCount: s.audience.viewerCount, StrugglingCount: s.audience.strugglingCount,
		StrugglingRateKbps: s.audience.strugglingKbps / max(s.audience.strugglingCount, 1), JoinedCount: s.audience.joinedCount,
	}
}

// SubscriberCount counts viewers and child relays, paused ones included.
func (s *Stream) SubscriberCount() int { return int(s.subscriberCount.Load()) }

func (s *Stream) replaceAudienceShare(previous, next audienceShare) {
	s.audienceMutex.Lock()
	defer s.audienceMutex.Unlock()
	s.audience.viewerCount += next.viewerCount - previous.viewerCount
	s.audience.joinedCount += next.joinedCount - previous.joinedCount
	s.audience.strugglingCount += next.strugglingCount - previous.strugglingCount
	s.audience.strugglingKbps += next.strugglingKbps - previous.strugglingKbps
}

func (s *Stream) updateStatus(update func(*streamStatus)) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	status := *s.status.Load()
	update(&status)
	if status != *s.status.Load() {
		s.status.Store(&status)
		s.notifyWatchers(statusChanged)
	}
}

func (s *Stream) getNewest() protocol.FrameID {
	appended, announced := s.ring.Snapshot().Newest, *s.announced.Load()
	if announced.Compare(appended) > 0 {
		return announced
	}
	return appended
}

// requestJoinKeyframe merges the requests of all viewers that wait for a first keyframe.
func (s *Stream) requestJoinKeyframe(now time.Duration, after protocol.FrameID) {
	next := s.nextJoinRequestTime.Load()
	if int64(now) >= next && s.nextJoinRequestTime.CompareAndSwap(next, int64(now+joinRequestInterval)) {
		s.hooks.OnKeyframeRequest(after, true)
	}
}

// notifyWatchers tells the loops that have sessions of the stream.
func (s *Stream) notifyWatchers(change streamChange) {
	for _, group := range s.groups[:s.engine.pool.usedCount.Load()] {
		if !group.hasMembers.Load() {
			continue
		}
		pendingChanges := group.changes.Or(uint32(change))
		if pendingChanges == 0 {
			group.table.postTask(group.task)
		}
	}
}
