package feedback

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// maxJoinAge is the age up to which a keyframe can still reach a joining
	// viewer within protocol.MaxFrameAge.
	maxJoinAge = protocol.MaxFrameAge - 500*time.Millisecond
	// requestTimeout closes a request that nobody renews and the encoder ignores.
	requestTimeout = 5 * time.Second
	// nonUrgentShare admits a non-urgent request only when a keyframe would cost at
	// most this fraction of the bytes since the last one. Every relay sees the same
	// keyframes, so the limit holds for a whole tree and stays below urgentShare.
	nonUrgentShare = 0.03
)

// KeyframeMerger reduces the keyframe requests for one match at one node to at most one
// open request. The zero value is ready to use.
type KeyframeMerger struct {
	deltaBytes     int // observed since the latest keyframe
	budget         budget
	enforcesBudget bool

	open         bool
	sent         bool // the open request went upstream at least once
	expiryTime   time.Duration
	nextSendTime time.Duration
}

// EnforceBudget makes requests wait for the budget, as an origin must for a publisher that keeps
// none. A relay does not, because it cannot tell a requested keyframe from a periodic one.
func (m *KeyframeMerger) EnforceBudget(config protocol.StreamConfig) {
	m.budget.config, m.enforcesBudget = config, true
}

// Request asks for a keyframe later than after. urgent means that a viewer has
// no picture until one arrives. after is never stored or forwarded, so a forged
// value has no more effect than a true one.
func (m *KeyframeMerger) Request(now time.Duration, after protocol.FrameID, urgent bool) {
	if m.budget.satisfiesRequest(now, after) {
		return
	}
	if !urgent && (m.budget.keyframe.Epoch == 0 || float64(m.deltaBytes)*nonUrgentShare < m.budget.expectedSize) {
		return
	}
	m.open, m.expiryTime = true, now+requestTimeout
}

// ObserveFrame records a new frame of size payload bytes, whose CaptureTime is on
// the clock of now. A keyframe closes the open request.
func (m *KeyframeMerger) ObserveFrame(now time.Duration, header *protocol.FrameHeader, size int) {
	if !header.Kind.IsVideo() || header.Compare(m.budget.keyframe) <= 0 {
		return
	}
	if header.Kind != protocol.Keyframe {
		m.deltaBytes += size
		if m.budget.exhaustedAt == 0 || header.CaptureTime >= m.budget.exhaustedAt {
			m.budget.addDeltaFrame(size)
		}
		return
	}
	m.budget.addKeyframe(min(now, header.CaptureTime), header.FrameID, size, m.sent)
	m.deltaBytes = 0
	m.CancelRequest()
}

// CancelRequest closes the open request, if there is one.
func (m *KeyframeMerger) CancelRequest() { m.open, m.sent = false, false }

// ExhaustBudget assumes that another node has spent the whole burst by now.
func (m *KeyframeMerger) ExhaustBudget(now time.Duration) { m.budget.exhaust(now) }

// Poll reports whether to send KeyframeRequest{After: after} upstream now. Call
// it after Request and periodically: it repeats the open request every
// protocol.MinKeyframeSpacing, in case it was lost.
func (m *KeyframeMerger) Poll(now time.Duration) (after protocol.FrameID, send bool) {
	if m.sent && now >= m.expiryTime {
		m.CancelRequest()
	}
	if !m.open || now < m.nextSendTime || m.enforcesBudget && !m.budget.allowsRequest(now) {
		return protocol.FrameID{}, false
	}
	m.sent, m.nextSendTime = true, now+protocol.MinKeyframeSpacing
	return m.budget.keyframe, true
}
