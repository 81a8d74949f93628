package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/ring"
	"tuvalo.example/spectator/protocol"
)

var (
	fastRateRatio    = 1.5
	weakMemory       = 15 * time.Second
	weakLag          = 500 * time.Millisecond
	maxT1Lag         = 300 * time.Millisecond
	steadyT1Lag      = 600 * time.Millisecond
	relayT1Slack     = 600 * time.Millisecond
	deadlineMargin   = 20 * time.Millisecond
	weakMargin       = 80 * time.Millisecond
	joinMargin       = 250 * time.Millisecond
	keyframeMargin   = 300 * time.Millisecond
	transferMargin   = 0.1
	meanWeight       = 0.7
	maxJoinAge       = 1500 * time.Millisecond
	initialWindow    = 300 * time.Millisecond
	fastQueueTime    = 400 * time.Millisecond
	weakQueueTime    = 100 * time.Millisecond
	refillTime       = 50 * time.Millisecond
	fastOverdueLimit = 400 * time.Millisecond
	weakOverdueLimit = 30 * time.Millisecond
	probeInterval    = 1500 * time.Millisecond
	probeChunkCount  = 2
	optimismRatio    = 1.3
	dipRatio         = 0.6
	skipRatio        = 0.8
	dipSkipRatio     = 0.3
	deficitFactor    = 1.0
	sizeRateLimit    = 1.1
	t1RateLag        = 1000 * time.Millisecond
	t1SizeLag        = 1000 * time.Millisecond
	minT1Lag         = 30 * time.Millisecond
	weakEvidence     = 300 * time.Millisecond
	fastLinkEvidence = 800 * time.Millisecond
	drainInterval    = 700 * time.Millisecond
	overdueFactor    = 1.0
)

func (s *Subscriber) isWeak(now time.Duration) bool { return now-s.weakTime < weakMemory }

func (s *Subscriber) isJoining() bool { return !s.relay && s.cursor.BaseSequence == 0 }

func (s *Subscriber) selectChunks(now time.Duration, snapshot *ring.Snapshot) (*ring.Frame, int) {
	if s.index < snapshot.FirstIndex {
		s.countDrops(DropEvicted, snapshot.FirstIndex-s.index)
		s.index, s.chunkIndex, s.sheddingGOP = snapshot.FirstIndex, 0, s.started && s.isWeak(now)
	}
	s.link.rate.streamRate = snapshot.ByteRate
	for {
		frame := snapshot.GetFrame(s.index)
		if frame == nil {
			return nil, 0
		}
		if s.link.sentBytes == 0 {
			s.link.rate.setRate(fastRateRatio * snapshot.ByteRate)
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
		if reason != DropLayerLimit && (reason != DropMissingReference || s.sheddingGOP) && s.isWeak(now) {
			s.sheddingGOP = s.sheddingGOP || frame.Kind.IsBase()
			s.history.shed[frame.Kind]++
			s.history.shedTime = now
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

func (s *Subscriber) getSlack(now time.Duration, frame *ring.Frame, byteCount int, byteRate float64) time.Duration {
	return frame.Deadline() - now - s.link.getPropagationTime() - s.link.getQueueTime(now) - divideByRate(byteCount, byteRate)
}

func (s *Subscriber) canComplete(now time.Duration, frame *ring.Frame) bool {
	remaining := s.countRemainingBytes(frame)
	slack := s.getSlack(now, frame, remaining, s.link.rate.current)
	margin := deadlineMargin + time.Duration(transferMargin*float64(frame.Deadline()-now-slack-s.link.getPropagationTime()))
	if s.isWeak(now) || s.link.rate.isSlow() {
		if s.link.countBytesInFlight() > 0 {
			slack = min(slack, frame.Deadline()-s.link.receiveTime-s.link.clockOffset-divideByRate(s.link.countBytesInFlight()+remaining, s.link.rate.sustained))
		}
		margin += weakMargin + time.Duration(overdueFactor*float64(s.link.getOverdueTime(now)))
	} else if s.isJoining() {
		margin += joinMargin
	}
	return slack >= margin
}

func (s *Subscriber) getExpectedRate() float64 {
	rate := &s.link.rate
	return rate.current + meanWeight*max(rate.mean-rate.current, 0)
}

func (s *Subscriber) findDropReason(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) (DropReason, bool) {
	rate := &s.link.rate
	wait := now - max(frame.AppendTime, s.startTime)
	evidence, lag := weakEvidence, wait+s.link.queueDelay
	if now-s.fastTime < weakMemory {
		evidence, lag = fastLinkEvidence, wait
	}
	if rate.mean > slowRateRatio*rate.streamRate {
		s.fastTime = now
	}
	if rate.isSlow() && s.isWeak(now) || rate.slowTime >= evidence && lag > weakLag {
		s.weakTime = now
		if rate.current < dipRatio*rate.mean {
			s.dipTime = now
		}
	}
	switch {
	case frame.Kind == protocol.T1 && s.baseOnly:
		return DropLayerLimit, true
	case s.relay && s.sheddingGOP && frame.Kind != protocol.Keyframe, !s.relay && !s.cursor.CanDecode(&frame.FrameHeader):
		return DropMissingReference, true
	case s.isJoining() && s.index < snapshot.KeyframeIndex && (s.chunkIndex == 0 || s.link.rate.sampledTime > 0 && !s.canComplete(now, frame)):
		return DropKeyframeSkip, true
	case s.isJoining() && s.chunkIndex == 0 && now-frame.CaptureTime > maxJoinAge:
		return DropDeadline, true
	case now+s.link.getPropagationTime()+deadlineMargin >= frame.Deadline():
		return DropDeadline, true
	case !s.isWeak(now):
		return 0, false
	}
	remaining := s.countRemainingBytes(frame)
	if frame.Kind == protocol.T1 {
		if s.relay {
			return DropCongestion, rate.isSlow() && s.getSlack(now, frame, remaining, rate.current) < relayT1Slack
		}
		limit := steadyT1Lag
		if now-s.dipTime < weakMemory {
			limit = maxT1Lag
		}
		limit += time.Duration(float64(t1RateLag) * (rate.current/rate.streamRate - 0.7))
		limit += time.Duration(float64(t1SizeLag) * (1 - float64(frame.MessageBytes)/snapshot.MeanT1Bytes) * min(1, max(0, (sizeRateLimit-rate.current/rate.streamRate)*4)))
		return DropCongestion, !s.canComplete(now, frame) || s.chunkIndex == 0 && now-frame.AppendTime+s.link.getQueueTime(now) > max(limit, minT1Lag)
	}
	if s.index < snapshot.KeyframeIndex {
		keyframe, expectedRate := snapshot.GetFrame(snapshot.KeyframeIndex), s.getExpectedRate()
		if !s.canComplete(now, frame) {
			return DropKeyframeSkip, true
		}
		if s.chunkIndex > 0 {
			return 0, false
		}
		gop := snapshot.KeyframeInterval
		load := snapshot.T0ByteRate / expectedRate
		deficit := time.Duration(float64(gop) * max(load-1, 0) * deficitFactor)
		if s.getSlack(now, keyframe, remaining+keyframe.MessageBytes, expectedRate) > keyframeMargin+deficit {
			return 0, false
		}
		if s.getSlack(now, keyframe, keyframe.MessageBytes, expectedRate) < weakMargin+deadlineMargin {
			return 0, false
		}
		if frame.Kind == protocol.Keyframe {
			return DropKeyframeSkip, true
		}
		media := float64(keyframe.CaptureTime - frame.CaptureTime)
		if load > 1 {
			media = min(media, float64(s.getSlack(now, frame, 0, expectedRate)-weakMargin-deadlineMargin)/(load-1))
		}
		idle := keyframe.CaptureTime + gop - now - s.link.getQueueTime(now) - time.Duration(media*load)
		threshold := skipRatio
		if now-s.dipTime < weakMemory {
			threshold = dipSkipRatio
		}
		return DropKeyframeSkip, float64(idle) > threshold*float64(divideByRate(keyframe.MessageBytes, expectedRate))
	}
	return 0, false
}

func (s *Subscriber) findEndChunk(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) int {
	link := &s.link
	s.wakeTime = frame.Deadline()
	weak := s.isWeak(now)
	if s.probing && now == s.probeTime {
		s.wakeTime = now + 1
		return 0
	}
	probing := s.probing
	s.probing = false
	if link.ackedBytes == 0 {
		room := int(snapshot.ByteRate*initialWindow.Seconds()) - link.countBytesInFlight()
		end := frame.ChunkCount
		if end > 1 && !s.relay && (s.isJoining() || !s.canComplete(now, frame)) {
			end--
		}
		if link.sentBytes == 0 && room < 4*int(link.recordSize) {
			s.probing, s.probeTime = true, now
			return 1
		}
		return min(end, s.chunkIndex+(room+frame.ChunkSize-1)/frame.ChunkSize)
	}
	if probing {
		return min(frame.ChunkCount-1, s.chunkIndex+probeChunkCount)
	}
	queueLimit, overdueLimit := fastQueueTime, fastOverdueLimit
	if weak && !s.relay {
		queueLimit, overdueLimit = weakQueueTime+s.wakeDelay, weakOverdueLimit
	}
	if link.getOverdueTime(now) > overdueLimit {
		return 0
	}
	queue := link.getQueueTime(now)
	excess := queue - queueLimit + refillTime
	if weak && now-link.idleTime > drainInterval {
		excess = queue - s.wakeDelay
	}
	if excess > 0 {
		s.wakeTime = now + excess
		return 0
	}
	end := frame.ChunkCount
	remaining := s.countRemainingBytes(frame)
	if (weak || !s.relay) && !s.canComplete(now, frame) {
		end--
		if weak && s.getSlack(now, frame, remaining, optimismRatio*s.getExpectedRate()) < weakMargin {
			if now-s.probeTime < probeInterval || link.countBytesInFlight() > 0 {
				return 0
			}
			if end-s.chunkIndex < 2 {
				return end
			}
			s.probing, s.probeTime = true, now
			return s.chunkIndex + 1
		}
	}
	if weak && now-link.idleTime > drainInterval {
		link.idleTime, link.idleOffset, link.idleQueue = now, link.sentBytes, queue
	}
	room := int((queueLimit - queue).Seconds() * link.rate.current)
	if room >= remaining {
		return end
	}
	return min(end, s.chunkIndex+room/frame.ChunkSize+1)
}
