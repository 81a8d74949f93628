package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

const (
	// Padding takes paddingDuration at the proven rate. minPaddingBytes exceeds burstBytes by
	// enough to prove a fast link.
	paddingDuration = 200 * time.Millisecond
	minPaddingBytes = 6000
	// Retransmission timeouts give fewer than minSteadyCount slow samples that agree.
	minSteadyCount = 4
	// Padding is repeated at once if it proved a higher rate, and otherwise after
	// paddingInterval, because a stall may have delayed it too.
	paddingInterval = 500 * time.Millisecond
)

// paddingState describes the latest padding: the first chunks of the ring's newest
// keyframe, which the subscriber acknowledges and then abandons.
//
// A link that is sent little or nothing cannot correct a low estimate, such as a stall
// leaves on a new connection. Its next frame would expire, and a fast viewer would lose
// its GOP. Padding measures the link without completing a frame that could be late.
type paddingState struct {
	// chunkCount chunks of the frame at keyframeIndex were sent at sendTime.
	sendTime      time.Duration
	keyframeIndex int64
	chunkCount    int
	// provenRate is the capacity bound at that time.
	provenRate float64
	// isBrief limits it to one chunk on a steadily slow link, whose next keyframe it delays.
	isBrief bool
	// isAvailable is the result of canPad for the next frame.
	isAvailable bool
}

// canPad reports whether the ring holds a keyframe of frame's epoch with several chunks.
func canPad(snapshot *ring.Snapshot, frame *ring.Frame) bool {
	return snapshot.KeyframeIndex >= snapshot.FirstIndex && snapshot.Keyframe.Epoch == frame.Epoch &&
		snapshot.GetFrame(snapshot.KeyframeIndex).ChunkCount > 1
}

// shouldSendPadding is asked about a frame that Next has deferred.
func (s *Subscriber) shouldSendPadding(now time.Duration, frame *ring.Frame) bool {
	link := &s.link
	switch {
	case s.relay || s.isWeak(now) || s.isJoining() || link.getOldestSendTime(now) < now:
		return false
	case now-s.padding.sendTime < paddingInterval && link.capacity.byteRate <= maxUnverifiedRise*s.padding.provenRate &&
		(!s.padding.isBrief || link.rate.steadyCount >= minSteadyCount):
		return false
	case link.countBytesInFlight() == 0:
		return true
	}
	rate := &link.rate
	if frame.Kind == protocol.Keyframe || rate.afterSlow || min(rate.sustained, link.capacity.byteRate) >= rate.streamRate {
		return false
	}
	// The low estimate may have cut this write short, although no sample confirms it.
	return s.getSafeSlack(now, frame) < 0 || rate.isMeasured() && rate.current > rate.streamRate && s.mayOverflowQueue(now, frame)
}

// takePaddingChunk returns the next chunk of padding, if any is due. The deferred frame
// then restarts at its first chunk.
func (s *Subscriber) takePaddingChunk(now time.Duration, snapshot *ring.Snapshot, deferred *ring.Frame) (send Send, ok bool) {
	padding, provenRate := &s.padding, s.link.capacity.byteRate
	if !padding.isAvailable {
		return Send{}, false
	}
	if now != padding.sendTime && s.shouldSendPadding(now, deferred) {
		*padding = paddingState{sendTime: now, keyframeIndex: snapshot.KeyframeIndex, provenRate: provenRate, isAvailable: true}
		padding.isBrief = s.link.rate.steadyCount >= minSteadyCount
	}
	keyframe := snapshot.GetFrame(snapshot.KeyframeIndex)
	if now != padding.sendTime || padding.keyframeIndex != snapshot.KeyframeIndex || padding.isBrief && padding.chunkCount > 0 ||
		padding.chunkCount*keyframe.ChunkSize >= max(minPaddingBytes, int(provenRate*paddingDuration.Seconds())) {
		return Send{}, false
	}
	send = s.takeChunk(now, keyframe, padding.chunkCount%(keyframe.ChunkCount-1))
	padding.chunkCount, s.chunkIndex = padding.chunkCount+1, 0
	return send, true
}
