package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// newManualLoops returns two loops without goroutines.
func newManualLoops(f *fixture) (owner, other *loop) {
	driver := &epollDriver{engine: f.engine}
	for range 2 {
		l, err := newLoop(driver, new(workspace))
		testenv.RequireNoError(f.t, err)
		f.t.Cleanup(func() {
			f.stream.removeWatcher(l.table.groups[f.stream])
			l.close()
		})
		driver.loops = append(driver.loops, l)
	}
	return driver.loops[0], driver.loops[1]
}

func TestLoopRunsTheQueueOfALoopThatHasStalled(t *testing.T) {
	f := newFixture(t, Config{}, true)
	owner, other := newManualLoops(f)
	m := f.newManualSession()
	id, now := f.appendFrame(protocol.Keyframe, 100), clock.Now()
	owner.table.addSession(now-behindPenalty-2*minStealLag, m.session)
	owner.table.takeBatch(now, nil)
	requireEqual(t, "lagging table at minStealLag", other.findLaggingTable(now-minStealLag), nil)
	other.runSessions(now)
	requireEqual(t, "frame", m.client.readFrame().FrameID, id)
	requireEqual(t, "writes of the other loop", other.workspace.writeCount.Load(), 1)
}

func TestChangeDuringARunCausesExactlyOneLaterRun(t *testing.T) {
	f := newFixture(t, Config{}, false)
	owner, other := newManualLoops(f)
	table, now := owner.table, clock.Now()
	table.addSession(now, f.newManualSession().session)
	table.slots[0].paused = true // the run may read a Resume
	running := table.takeBatch(now, other.batchBuffer[:])
	other.runTask(now, &running[0])
	f.appendFrame(protocol.Keyframe, 100)
	table.collectWork(now+time.Millisecond, false)
	requireEqual(t, "runs while the session is running", owner.runOwnBatch(now), 0)
	table.returnBatch(now, running)
	requireEqual(t, "runs for the frame", owner.runOwnBatch(now), 1)
	requireEqual(t, "further runs", owner.runOwnBatch(now), 0)
}

func TestOnlyALiveViewerFinishesALargeWriteFirst(t *testing.T) {
	for class, expected := range map[deliveryClass]priority{classLive: priorityUrgent, classJoining: priorityBehind, classReduced: priorityBehind} {
		requireEqual(t, "priority", getPriority(&session{class: class, outputTruncated: true}), expected)
	}
}
