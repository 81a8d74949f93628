package fanout

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

const (
	// deadlineMargin is how long before a frame's deadline it must have left the
	// kernel. It covers a late timer.
	deadlineMargin = 3 * timerResolution
	maxMarkCount   = 16
	// Frames written at less than maxSharedMarkAge share a mark if their deadlines are
	// within markSpan. A reset for them is at most that premature, after a stall of a
	// second. Older frames get their own marks.
	maxSharedMarkAge = 700 * time.Millisecond
	markSpan         = protocol.MaxFrameAge / (maxMarkCount / 2)
	// ackSilenceLimit is the time without an Ack after which the send queue is measured.
	ackSilenceLimit = 600 * time.Millisecond
)

// deadlineMark says that the output before endOffset must be transmitted by deadline.
type deadlineMark struct {
	deadline  time.Duration
	endOffset int64
}

// sendQueue tracks the output that may still be in the backlog or in the kernel. It
// relies on the kernel's count alone, so a false Ack cannot hide anything. A
// connection that keeps up costs one measurement in two seconds.
type sendQueue struct {
	markCount int
	// unsentBytes and transmittedBytes are the result of the measurement at measureTime.
	unsentBytes, transmittedBytes int64
	measureTime                   time.Duration
	lastAckTime                   time.Duration
	// coversRetransmissions is true on a path with a short queue, which may drop a segment again and again.
	coversRetransmissions bool
	// pathDelay is scheduler.TransportControl.PathDelay.
	pathDelay time.Duration
	// marks[:markCount] increases in both fields.
	marks [maxMarkCount]deadlineMark
}

// addFrame records a frame whose last byte precedes endOffset.
func (q *sendQueue) addFrame(now, deadline time.Duration, endOffset int64) {
	// Capture times are translated between clocks, so deadlines can decrease.
	for q.markCount > 0 && q.marks[q.markCount-1].deadline > deadline {
		q.markCount--
	}
	isOld := deadline-now < protocol.MaxFrameAge-maxSharedMarkAge
	if q.markCount == 0 || q.markCount < maxMarkCount && (isOld || deadline-q.marks[q.markCount-1].deadline > markSpan) {
		q.marks[q.markCount].deadline = deadline
		q.markCount++
	}
	q.marks[q.markCount-1].endOffset = endOffset
}

// removeTransmitted forgets the frames that end at or before offset.
func (q *sendQueue) removeTransmitted(offset int64) {
	marks := q.marks[:q.markCount]
	for len(marks) > 0 && marks[0].endOffset <= offset {
		marks = marks[1:]
	}
	q.markCount = copy(q.marks[:], marks)
}

// getCheckTime returns when the oldest recorded frame must have been transmitted.
func (q *sendQueue) getCheckTime() time.Duration {
	if q.markCount == 0 {
		return scheduler.Never
	}
	return q.marks[0].deadline - deadlineMargin - q.pathDelay
}

// recordFrameEnd notes that the output so far ends a frame.
func (s *session) recordFrameEnd(now, deadline time.Duration) {
	if s.kind == Relays { // a late frame harms no relay, and a new connection would start as slowly
		deadline = now + protocol.MaxFrameAge
	}
	if s.sendQueue.markCount == maxMarkCount && s.sendQueue.measureTime != now {
		s.measureSendQueue(now)
	}
	s.sendQueue.addFrame(now, deadline, s.socket.GetOutputOffset())
}

func (s *session) handleAck(now time.Duration, ack protocol.Ack) error {
	s.sendQueue.lastAckTime = now
	return s.subscriber.HandleAck(now, ack)
}

// enforceFrameDeadline resets the connection if the kernel could otherwise first transmit
// the end of a frame after its deadline. On a short queue, retransmissions and the path's delay count
// too. Under random loss that would cost more frames than it saves. It needs no workspace, so a loop may
// call it while the session waits to run.
func (s *session) enforceFrameDeadline(now time.Duration) {
	if s.phase == phaseClosed || now < s.sendQueue.getCheckTime() {
		return
	}
	if s.measureSendQueue(now); now >= s.sendQueue.getCheckTime() {
		s.closeSocket(closedExpired)
	}
}

// measureBeforeCheck lets a planned write take the measurement that would otherwise need a run of its own.
func (s *session) measureBeforeCheck(now time.Duration) {
	if s.followsPlan && s.phase == phasePlaying && now >= s.sendQueue.getCheckTime()-maxPlannedSilence {
		s.measureSendQueue(now)
	}
}

// enforceMemoryBudget resets a viewer if the engine exceeds its budget of unsent
// bytes, the viewer holds more than an equal share, and its socket has drained more
// slowly than the stream grows. The last condition spares every fast viewer.
func (s *session) enforceMemoryBudget(now time.Duration, snapshot *ring.Snapshot) {
	q := &s.sendQueue
	keepsUp := q.markCount == 0 || now-q.lastAckTime < ackSilenceLimit
	if keepsUp && q.unsentBytes == 0 && !s.socket.IsBlocked() || now-q.measureTime < statusInterval {
		return
	}
	wasBacklogged := q.unsentBytes > 0
	expectedBytes := q.transmittedBytes + min(q.unsentBytes, int64((now-q.measureTime).Seconds()*snapshot.ByteRate))
	s.measureSendQueue(now)
	if s.kind == Viewers && wasBacklogged && q.transmittedBytes < expectedBytes && s.engine.exceedsMemoryShare(q.unsentBytes) {
		s.closeSocket(closedMemory)
	}
}

// measureSendQueue forgets the frames that the kernel has transmitted.
func (s *session) measureSendQueue(now time.Duration) {
	s.sendQueue.measureTime = now
	kernelBytes, err := s.socket.Control.CountUnsentBytes(now)
	if err != nil {
		s.closeSocket(closedByPeer)
		return
	}
	s.sendQueue.transmittedBytes = s.socket.WrittenBytes - int64(kernelBytes)
	if s.sendQueue.coversRetransmissions {
		s.removeDelivered(now)
	} else {
		s.sendQueue.removeTransmitted(s.sendQueue.transmittedBytes)
	}
	s.setUnsentBytes(int64(kernelBytes + s.socket.BacklogBytes))
}

// removeDelivered forgets the frames that the peer's TCP has acknowledged. If no segment is missing,
// it takes the acknowledgement of a transmitted frame that is due to be on its way.
func (s *session) removeDelivered(now time.Duration) {
	q := &s.sendQueue
	state, _ := s.socket.Control.ReadTransportState(now) // CountUnsentBytes has reported a closed socket
	q.removeTransmitted(s.socket.WrittenBytes - int64(state.PendingBytes+state.HeldBytes-s.socket.BacklogBytes))
	for state.HeldBytes == 0 && now >= q.getCheckTime() && q.marks[0].endOffset <= q.transmittedBytes {
		q.removeTransmitted(q.marks[0].endOffset)
	}
}

func (s *session) setUnsentBytes(byteCount int64) {
	if change := byteCount - s.sendQueue.unsentBytes; change != 0 {
		s.engine.unsentBytes.Add(change)
		s.sendQueue.unsentBytes = byteCount
	}
}
