package fanout

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestCheckTimeIsNeverLaterThanAnUntransmittedFrameRequires(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue sendQueue
		var frames []deadlineMark
		var next deadlineMark
		for range 200 {
			if rapid.IntRange(0, 9).Draw(t, "action") > 0 {
				next.deadline += time.Duration(rapid.IntRange(-50, 300).Draw(t, "deadline step")) * time.Millisecond
				next.endOffset += rapid.Int64Range(1, 1000).Draw(t, "size")
				frames = append(frames, next)
				queue.addFrame(next.deadline-time.Duration(rapid.IntRange(0, 2).Draw(t, "seconds left"))*time.Second, next.deadline, next.endOffset)
			} else {
				queue.transmittedBytes = rapid.Int64Range(queue.transmittedBytes, next.endOffset).Draw(t, "offset")
				queue.removeTransmitted(queue.transmittedBytes)
			}
			required := scheduler.Never
			for _, frame := range frames {
				if frame.endOffset > queue.transmittedBytes {
					required = min(required, frame.deadline-deadlineMargin)
				}
			}
			if actual := queue.getCheckTime(); actual > required || required == scheduler.Never && actual != required {
				t.Fatalf("check time is %v; the untransmitted frames require %v", actual, required)
			}
		}
	})
}

func TestTransmittedOldFrameDoesNotShortenTheNextDeadline(t *testing.T) {
	var queue sendQueue
	const deadline = 200 * time.Millisecond
	queue.addFrame(0, deadline, 100)
	queue.addFrame(0, deadline+testFrameInterval, 200)
	queue.removeTransmitted(100)
	requireEqual(t, "check time", queue.getCheckTime(), deadline+testFrameInterval-deadlineMargin)
}

// fillSendQueue writes frames that are due at deadline until the kernel accepts no more.
func (m *manualSession) fillSendQueue(deadline time.Duration) {
	for !m.socket.IsBlocked() {
		m.socket.WritePlaintext(getPayload(uint32(m.socket.GetOutputOffset()%251), 64<<10))
		m.sendQueue.addFrame(0, deadline, m.socket.GetOutputOffset())
		testenv.RequireNoError(m.t, m.flushSocket())
	}
}

func TestConnectionIsResetBeforeTheKernelHoldsAnExpiredFrame(t *testing.T) {
	m := newFixture(t, Config{}, false).newManualSession()
	deadline := clock.Now() + time.Hour
	m.fillSendQueue(deadline)
	m.enforceFrameDeadline(deadline - deadlineMargin - 1)
	requireEqual(t, "phase before the margin", m.phase, phasePlaying)
	m.enforceFrameDeadline(deadline - deadlineMargin)
	requireEqual(t, "close reason", m.closeReason, closedExpired)
	received, err := io.Copy(io.Discard, m.client)
	if !errors.Is(err, syscall.ECONNRESET) || received >= m.socket.WrittenBytes {
		t.Fatalf("the client read %d of %d bytes and then %v; expected fewer and a reset", received, m.socket.WrittenBytes, err)
	}
}

func TestChildRelayIsResetOnlyAfterAStall(t *testing.T) {
	m, now := newFixture(t, Config{}, false).newManualSession(), clock.Now()
	m.fillSendQueue(now + time.Hour)
	m.kind = Relays
	m.recordFrameEnd(now, now+time.Millisecond)
	m.enforceFrameDeadline(now + protocol.MaxFrameAge - deadlineMargin - 1)
	requireEqual(t, "phase after the frame has expired", m.phase, phasePlaying)
	m.enforceFrameDeadline(now + protocol.MaxFrameAge)
	requireEqual(t, "close reason", m.closeReason, closedExpired)
}

func TestBacklogIsDeliveredIntactOnceTheClientReads(t *testing.T) {
	m := newFixture(t, Config{}, false).newManualSession()
	now := clock.Now()
	m.fillSendQueue(now + time.Hour)
	received := make([]byte, m.socket.GetOutputOffset())
	readResult := make(chan error, 1)
	go func() {
		_, err := io.ReadFull(m.client, received)
		readResult <- err
	}()
	waitForValue(t, "blocked", false, func() bool {
		m.run(now, m.workspace, rawsocket.Writable)
		return m.socket.IsBlocked()
	})
	testenv.RequireNoError(t, <-readResult)
	for offset, value := range received {
		if value != byte(offset%251) {
			t.Fatalf("byte at offset %d is %d; expected %d", offset, value, offset%251)
		}
	}
	waitForValue(t, "marks", 0, func() int {
		m.measureSendQueue(now)
		return m.sendQueue.markCount
	})
}

func TestMemoryBudgetResetsOnlySocketsThatDoNotDrain(t *testing.T) {
	f := newFixture(t, Config{SocketMemoryMiB: 1}, false)
	f.appendFrame(protocol.Keyframe, 500)
	now, snapshot := clock.Now(), f.stream.ring.Snapshot()
	fast := f.newManualSession()
	sessions := []*manualSession{fast}
	for range 30 {
		m := f.newManualSession()
		m.fillSendQueue(now + time.Hour)
		sessions = append(sessions, m)
	}
	pollSessions := func() (closedCount int) {
		now += statusInterval
		for _, m := range sessions {
			if m.phase != phaseClosed {
				m.enforceMemoryBudget(now, snapshot)
			}
			if m.closeReason == closedMemory {
				closedCount++
			}
		}
		return closedCount
	}
	requireEqual(t, "resets at the first measurement", pollSessions(), 0)
	f.waitForState(overload.Full)
	f.sendSubscribe(Viewers, protocol.Subscribe{}).expectError(protocol.CodeOverloaded, "socket_memory")
	pollSessions()
	closedCount, utilization := pollSessions(), float64(f.engine.unsentBytes.Load())/(1<<20)
	if closedCount == 30 || utilization > memoryResetLevel || fast.phase == phaseClosed {
		t.Fatalf("%d of 30 slow sockets were reset, leaving utilization %.2f and the fast one in phase %d", closedCount, utilization, fast.phase)
	}
	f.waitForState(overload.Open)
	f.subscribe(Viewers, protocol.Subscribe{})
}

func TestStalledViewersAreClosedWhileAnotherGetsEveryFrame(t *testing.T) {
	t.Parallel()
	runVariants(t, Config{}, func(t *testing.T, f *fixture) {
		const stalledCount = 10
		fast := f.subscribe(Viewers, protocol.Subscribe{})
		// Frames follow the handshakes, during which the fast viewer acknowledges nothing.
		for range stalledCount {
			f.subscribe(Viewers, protocol.Subscribe{})
		}
		f.startPublishing(5000, 30)
		sequence := fast.readFrame().Sequence
		mostStruggling := 0
		for f.stream.SubscriberCount() > 1 {
			sequence++
			fast.expectFrames(sequence, sequence)
			mostStruggling = max(mostStruggling, f.stream.Audience().StrugglingCount)
		}
		closes := &f.engine.counters.closes
		requireEqual(t, "stalled and expired connections", closes[closedStalled].Load()+closes[closedExpired].Load(), stalledCount)
		requireEqual(t, "most struggling viewers", mostStruggling, stalledCount)
	})
}
