package upstream

import (
	"bytes"
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// A first frame of at least fullRingAge leaves no earlier one that a viewer could still use.
	fullRingAge = protocol.MaxFrameAge - 500*time.Millisecond
	// maxMergeDuration, from the first frame on, covers the handshake with a more distant origin.
	maxMergeDuration = 400 * time.Millisecond
	// An origin has sent its ring once it has been without a chunk for ringTimeout.
	ringTimeout = 100 * time.Millisecond
)

// startMerge orders the first frames of a relay that pulls from several origins. For 2 s after the encoder has
// moved, one has the older frames and the other the newer ones. The stream takes no frame that precedes its
// newest, and a viewer that resumes here needs both parts.
type startMerge struct {
	// endsAt is 0 until the first frame.
	endsAt time.Duration
	// held are the frames of source that wait for earlier ones of another link. Without any, source is nil.
	held   []protocol.Frame
	source *link
}

// receiveFrame appends frame, unless another link may yet deliver earlier ones.
func (u *Upstream) receiveFrame(now time.Duration, source *link, frame *protocol.Frame) {
	m := &u.merge
	if m.endsAt == 0 {
		m.endsAt = now + maxMergeDuration
	}
	switch {
	case source == m.source, len(m.held) == 0 && source != u.supplier && u.expectsEarlierFrames(now, source, frame):
		m.source, m.held = source, append(m.held, protocol.Frame{FrameHeader: frame.FrameHeader, Payload: bytes.Clone(frame.Payload)})
	case len(m.held) > 0 && frame.Compare(m.held[0].FrameID) > 0:
		u.appendHeldFrames(now) // they are the earlier part
		u.receiveFrame(now, source, frame)
	default:
		u.appendFrame(now, source, frame)
	}
}

func (u *Upstream) expectsEarlierFrames(now time.Duration, source *link, next *protocol.Frame) bool {
	newest := u.status.Newest
	followsNewest := next.Compare(protocol.FrameID{Epoch: newest.Epoch, Sequence: newest.Sequence + 1}) <= 0
	if now >= u.merge.endsAt || followsNewest || next.Sequence == 1 || now-next.CaptureTime >= fullRingAge {
		return false
	}
	return slices.ContainsFunc(u.links, func(l *link) bool {
		status := l.session.Status()
		isSending, isDialing := status.Connected && now < l.chunkAt+ringTimeout, !status.Connected && status.LastError == nil
		return l != source && l.origin != "" && (isSending || isDialing)
	})
}

// releaseHeldFrames appends the held frames once they follow the stream's newest, or nothing else will come.
func (u *Upstream) releaseHeldFrames(now time.Duration) {
	if m := &u.merge; len(m.held) > 0 && !u.expectsEarlierFrames(now, m.source, &m.held[0]) {
		u.appendHeldFrames(now)
	}
}

func (u *Upstream) appendHeldFrames(now time.Duration) {
	for index := range u.merge.held {
		u.appendFrame(now, u.merge.source, &u.merge.held[index])
	}
	u.merge.held, u.merge.source = nil, nil
}
