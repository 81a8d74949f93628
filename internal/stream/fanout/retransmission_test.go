package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/stream/socket"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// transmittedControl reports a connection that has transmitted all of its output.
type transmittedControl struct {
	socket.Control
	state scheduler.TransportState
}

func (*transmittedControl) CountUnsentBytes(time.Duration) (int, error) { return 0, nil }

func (c *transmittedControl) ReadTransportState(time.Duration) (scheduler.TransportState, error) {
	return c.state, nil
}

func TestOnlyAShortQueueIsResetBeforeALateRetransmission(t *testing.T) {
	const frameBytes, pathDelay = 1000, 150 * time.Millisecond
	for name, test := range map[string]struct {
		pathDelay               time.Duration
		pendingBytes, heldBytes int
		expected                phase
	}{
		"a segment of the frame is missing":     {pathDelay, 500, frameBytes, phaseClosed},
		"the same under random loss":            {0, 500, frameBytes, phasePlaying},
		"a segment of a later frame is missing": {pathDelay, 500, 500, phasePlaying},
		"the acknowledgement is on its way":     {pathDelay, 2 * frameBytes, 0, phasePlaying},
	} {
		m := newFixture(t, Config{}, false).newManualSession()
		deadline := clock.Now() + time.Hour
		for _, frameDeadline := range []time.Duration{deadline, deadline + time.Second} {
			m.socket.WritePlaintext(make([]byte, frameBytes))
			m.sendQueue.addFrame(0, frameDeadline, m.socket.GetOutputOffset())
		}
		testenv.RequireNoError(t, m.flushSocket())
		control := &transmittedControl{state: scheduler.TransportState{PendingBytes: 2 * frameBytes}}
		m.socket.Control, m.sendQueue.pathDelay = control, test.pathDelay
		m.sendQueue.coversRetransmissions = test.pathDelay > 0
		// The loss is not known yet at this measurement.
		m.measureSendQueue(deadline - time.Second)
		control.state = scheduler.TransportState{PendingBytes: test.pendingBytes, HeldBytes: test.heldBytes}
		m.enforceFrameDeadline(deadline - deadlineMargin - test.pathDelay - 1)
		requireEqual(t, name+", while a retransmission is in time", m.phase, phasePlaying)
		m.enforceFrameDeadline(deadline - deadlineMargin - test.pathDelay)
		requireEqual(t, name, m.phase, test.expected)
		m.enforceFrameDeadline(deadline - deadlineMargin)
		requireEqual(t, name, m.phase, test.expected)
	}
}
