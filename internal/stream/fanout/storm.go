package fanout

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// journal/reconnection-storm.md has the measurements behind these values.
const (
	// With more than stormHandshakesPerCore pending handshakes, the node is in a storm.
	stormHandshakesPerCore = 16
	// maxHoldTime after a resume, a viewer catches up even if the storm continues.
	maxHoldTime = time.Second
	// A viewer is never held at a frame age above maxHeldAge, which leaves the rest of
	// protocol.MaxFrameAge for a busy loop and the link.
	maxHeldAge = 700 * time.Millisecond
)

func (e *Engine) isInStorm() bool {
	return e.handshakes.Len() > stormHandshakesPerCore*len(e.workspaces)
}

// resumeBurst is a leaky bucket of the standbys that resume on one loop. They need no
// handshake, but their backlogs compete as in any other storm. The zero value is empty.
type resumeBurst struct{ emptyAt time.Duration }

func (b *resumeBurst) addResume(now time.Duration) {
	b.emptyAt = min(max(b.emptyAt, now)+timerResolution, now+maxHoldTime)
}

func (b *resumeBurst) isStorm(now time.Duration) bool {
	return b.emptyAt-now > stormHandshakesPerCore*timerResolution
}

// catchUpPacer gives the CPU to the new and resuming viewers that need it most. During a
// storm, a resumed one that has a picture again gets frames at about real-time speed, several
// in each write, and catches up afterwards. Its session owns it. The zero value, for a child
// relay, does nothing.
type catchUpPacer struct {
	// heldAge is the least frame age at which output was held.
	heldAge time.Duration
	// isBehind is true until a frame is sent, and while the last exceeded maxHeldAge.
	isBehind   bool
	hasResumed bool
	// These are set by update.
	isRecent, isActive, isInStorm bool
}

func newCatchUpPacer(class admissionClass) catchUpPacer {
	return catchUpPacer{heldAge: maxHeldAge, isBehind: true, hasResumed: class == resumingViewer}
}

// restart begins a subscription. A standby does so within a run, after that run's update.
func (p *catchUpPacer) restart(class admissionClass) {
	isInStorm := p.isInStorm
	*p = newCatchUpPacer(class)
	p.update(0, isInStorm)
}

// update precedes each run. A driver that does not call it gets no pacing.
func (p *catchUpPacer) update(sinceResume time.Duration, isInStorm bool) {
	p.isRecent = p.heldAge > 0 && sinceResume < protocol.MaxFrameAge
	p.isActive, p.isInStorm = p.hasResumed && isInStorm && sinceResume < maxHoldTime, isInStorm
}

// holdAfterFrame reports whether the output must end after a frame of the given age.
func (p *catchUpPacer) holdAfterFrame(age time.Duration) bool {
	if p.isBehind = age > maxHeldAge; !p.isActive || age > p.heldAge {
		return false
	}
	p.heldAge = age
	return true
}

// isUrgent reports whether the viewer is still frozen or could soon lose frames.
func (p *catchUpPacer) isUrgent() bool { return p.isRecent && p.isBehind }

// isHolding reports whether new frames and input may wait for the session's next timer.
// For a playing session, that is at most a heartbeat interval away.
func (p *catchUpPacer) isHolding() bool { return p.isActive && !p.isBehind }
