package fanout

import "time"

// journal/reconnection-storm.md has the measurements behind these values.
const (
	// With more than stormHandshakesPerCore pending handshakes, the node is in a storm.
	stormHandshakesPerCore = 16
	// maxCatchUpDeferral bounds both how long a viewer's catch-up waits and the frame age
	// at which it is held. It leaves half of protocol.MaxFrameAge for the link.
	maxCatchUpDeferral = time.Second
)

func (e *Engine) isInStorm() bool {
	return e.handshakes.countPending() > stormHandshakesPerCore*len(e.workspaces)
}

// catchUpPacer gives the CPU to viewers that are still frozen. During a storm, a viewer
// that has just resumed gets frames at about real-time speed, several in each write,
// and catches up afterwards. Its session owns it.
type catchUpPacer struct {
	// heldAge is the least age at which output was held, or 0 if the viewer did not resume.
	heldAge      time.Duration
	hasSentFrame bool
	// isRecent is true for maxCatchUpDeferral after the resume, and isActive if the node
	// is also in a storm.
	isRecent, isActive bool
}

// updatePacer precedes a run. Without it, a session catches up at once.
func (s *session) updatePacer(now time.Duration, isInStorm bool) {
	p := &s.pacer
	p.isRecent = p.heldAge > 0 && s.phase == phasePlaying && now-s.phaseTime < maxCatchUpDeferral
	p.isActive = p.isRecent && isInStorm
}

func (p *catchUpPacer) isFrozen() bool { return p.isRecent && !p.hasSentFrame }

// holdAfterFrame reports whether the output must end after a frame of the given age.
func (p *catchUpPacer) holdAfterFrame(age time.Duration) bool {
	if p.hasSentFrame = true; !p.isActive || age > p.heldAge {
		return false
	}
	p.heldAge = age
	return true
}

// runsOnlyOnTimers reports whether new frames and input wait for the session's next
// timer, which is at most a heartbeat interval away. A viewer does not wait until it has
// been sent a frame younger than maxCatchUpDeferral.
func (s *session) runsOnlyOnTimers() bool {
	return s.pacer.isActive && s.pacer.heldAge < maxCatchUpDeferral && s.phase == phasePlaying && !s.socket.isBlocked()
}
