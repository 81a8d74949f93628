package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/ring"
	"tuvalo.example/spectator/protocol"
)

var (
	fastRateRatio     = 1.5
	weakRateRatio     = 1.15
	weakMemory        = 15 * time.Second
	weakLag           = 500 * time.Millisecond
	maxT1Lag          = 300 * time.Millisecond
	relayT1Age        = 1400 * time.Millisecond
	deadlineMargin    = 40 * time.Millisecond
	weakMargin        = 100 * time.Millisecond
	joinMargin        = 250 * time.Millisecond
	keyframeMargin    = 200 * time.Millisecond
	transferMargin    = 0.15
	maxJoinAge        = 1500 * time.Millisecond
	initialWindow     = 400 * time.Millisecond
	fastQueueTime     = 400 * time.Millisecond
	weakQueueTime     = 100 * time.Millisecond
	fastOverdueLimit  = 400 * time.Millisecond
	weakOverdueLimit  = 30 * time.Millisecond
	probeInterval     = 1500 * time.Millisecond
	probeChunkCount   = 3
	speculationFactor = 2.0
)

func (s *Subscriber) isWeak(now time.Duration) bool { return now-s.weakTime < weakMemory }

func (s *Subscriber) isJoining() bool { return !s.relay && s.cursor.BaseSequence == 0 }

func (s *Subscriber) isLinkSlow(snapshot *ring.Snapshot) bool {
	return s.link.sampleTime > 0 && s.link.byteRate < weakRateRatio*snapshot.ByteRate
}

func (s *Subscriber) selectChunks(now time.Duration, snapshot *ring.Snapshot) (*ring.Frame, int) {
	if s.index < snapshot.FirstIndex {
		s.countDrops(DropEvicted, snapshot.FirstIndex-s.index)
		s.index, s.chunkIndex, s.sheddingGOP = snapshot.FirstIndex, 0, s.started
	}
	for {
		frame := snapshot.GetFrame(s.index)
		if frame == nil {
			return nil, 0
		}
		if s.link.sentBytes == 0 {
			s.link.byteRate, s.burstTime = fastRateRatio*snapshot.ByteRate, now
			if s.relay {
				s.link.byteRate *= 4
			}
		}
		if frame.Compare(s.cursor.FrameID) <= 0 || !s.relay && !s.cursor.Precedes(&frame.FrameHeader) {
			s.index++
			continue
		}
		reason, drop := s.findDropReason(now, snapshot, frame)
		if !drop {
			return frame, s.findEndChunk(now, snapshot, frame)
		}
		s.countDrops(reason, 1)
		if reason != DropLayerLimit && (reason != DropMissingReference || s.sheddingGOP) {
			s.sheddingGOP = s.sheddingGOP || frame.Kind.IsBase() && s.started && s.isWeak(now)
			if s.isWeak(now) {
				s.history.shed[frame.Kind]++
				s.history.shedTime = now
			}
		}
		s.index, s.chunkIndex = s.index+1, 0
	}
}

func (s *Subscriber) countDrops(reason DropReason, count int64) {
	if s.drops != nil && s.link.sentBytes > 0 && (s.started || reason != DropEvicted) {
		s.drops[reason] += uint64(count)
	}
}

func (s *Subscriber) countRemainingBytes(frame *ring.Frame) int {
	return frame.MessageBytes - s.chunkIndex*frame.ChunkSize
}

// getSlack returns how long before frame's deadline byteCount more bytes would arrive.
func (s *Subscriber) getSlack(now time.Duration, frame *ring.Frame, byteCount int) time.Duration {
	transfer := s.link.getQueueTime(now) + s.link.getTransferTime(byteCount)
	slack := frame.Deadline() - now - s.link.roundTrip - transfer
	if s.relay {
		return slack
	}
	if s.isWeak(now) {
		slack -= weakMargin + s.link.getOverdueTime(now)
	} else if s.isJoining() {
		slack -= joinMargin
	}
	return slack - deadlineMargin - time.Duration(transferMargin*float64(transfer))
}

func (s *Subscriber) findDropReason(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) (DropReason, bool) {
	switch {
	case frame.Kind == protocol.T1 && s.baseOnly:
		return DropLayerLimit, true
	case s.relay && s.sheddingGOP && frame.Kind != protocol.Keyframe, !s.relay && !s.cursor.CanDecode(&frame.FrameHeader):
		return DropMissingReference, true
	case s.isJoining() && s.chunkIndex == 0 && s.index < snapshot.KeyframeIndex:
		return DropKeyframeSkip, true
	case s.isJoining() && s.chunkIndex == 0 && now-frame.CaptureTime > maxJoinAge:
		return DropDeadline, true
	}
	remaining := s.countRemainingBytes(frame)
	lag := now - max(frame.AppendTime, s.startTime) + s.link.getQueueTime(now)
	slow := s.isLinkSlow(snapshot)
	if slow && (lag > weakLag || s.isWeak(now)) {
		s.weakTime = now
	}
	if now+s.link.roundTrip+deadlineMargin > frame.Deadline() {
		return DropDeadline, true
	}
	if !s.isWeak(now) {
		return 0, false
	}
	slack := s.getSlack(now, frame, remaining)
	if frame.Kind == protocol.T1 {
		if s.relay {
			return DropCongestion, slow && slack < protocol.MaxFrameAge-relayT1Age
		}
		return DropCongestion, slack < 0 || now-frame.AppendTime+s.link.getQueueTime(now) > maxT1Lag && s.link.byteRate < 2*snapshot.ByteRate
	}
	if s.index < snapshot.KeyframeIndex {
		keyframe := snapshot.GetFrame(snapshot.KeyframeIndex)
		lastChance := s.getSlack(now, keyframe, remaining+keyframe.MessageBytes) < keyframeMargin && s.getSlack(now, keyframe, keyframe.MessageBytes) > 0
		return DropKeyframeSkip, slack < 0 || lastChance && s.chunkIndex == 0
	}
	return 0, false
}

func (s *Subscriber) findEndChunk(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) int {
	link := &s.link
	if link.ackCount == 0 && !s.relay {
		room := int(snapshot.ByteRate*initialWindow.Seconds()) - link.countBytesInFlight()
		end := frame.ChunkCount
		if end > 1 && (s.isJoining() || s.getSlack(now, frame, s.countRemainingBytes(frame)) < 0) {
			end--
		}
		return min(end, s.chunkIndex+(room+frame.ChunkSize-1)/frame.ChunkSize)
	}
	queueLimit, overdueLimit := fastQueueTime, fastOverdueLimit
	if s.isWeak(now) && !s.relay {
		queueLimit, overdueLimit = weakQueueTime+s.wakeDelay, weakOverdueLimit
	}
	s.wakeTime = frame.Deadline()
	if link.getOverdueTime(now) > overdueLimit {
		return 0
	}
	queue := link.getQueueTime(now)
	if excess := queue - queueLimit + weakQueueTime/2; excess > 0 {
		s.wakeTime = now + excess
		return 0
	}
	end := frame.ChunkCount
	remaining := s.countRemainingBytes(frame)
	if slack := s.getSlack(now, frame, remaining); slack < 0 && (!s.relay || s.isWeak(now)) {
		end--
		if float64(-slack) > float64(link.getTransferTime(remaining))*(1-1/speculationFactor) {
			if now-s.probeTime < probeInterval || link.logLength > 0 {
				return 0
			}
			s.probeTime = now
			return min(end, s.chunkIndex+probeChunkCount)
		}
	}
	room := int((queueLimit - queue).Seconds() * link.byteRate)
	if room >= remaining {
		return end
	}
	return min(end, s.chunkIndex+max(room/frame.ChunkSize+1, 2))
}
