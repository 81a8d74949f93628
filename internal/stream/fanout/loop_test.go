package fanout

import "testing"

func TestOnlyALiveViewerFinishesALargeWriteFirst(t *testing.T) {
	for class, expected := range map[deliveryClass]priority{classLive: priorityUrgent, classJoining: priorityEarly, classReduced: priorityReduced} {
		requireEqual(t, "priority", getPriority(&session{class: class, outputTruncated: true}), expected)
	}
}

func TestJoiningViewerIsUrgentUntilItsFramesAreYoung(t *testing.T) {
	requireEqual(t, "priority", getPriority(&session{class: classJoining, lastFrameAge: urgentFrameAge + 1}), priorityUrgent)
	requireEqual(t, "priority", getPriority(&session{class: classJoining, lastFrameAge: urgentFrameAge}), priorityEarly)
	requireEqual(t, "priority", getPriority(&session{class: classReduced, lastFrameAge: urgentFrameAge + 1}), priorityReduced)
}

func TestDueWritesPostponeAYieldForOneDueTimeSlice(t *testing.T) {
	l := &loop{table: new(sessionTable)}
	l.table.queue.push(0, 0, priorityEarly)
	requireEqual(t, "yields before an early write", l.shouldYield(timeSlice, 0), true)
	l.table.queue.push(0, 0, priorityDue)
	requireEqual(t, "yields before a due write", l.shouldYield(dueTimeSlice, 0), false)
	requireEqual(t, "yields after dueTimeSlice", l.shouldYield(dueTimeSlice+1, 0), true)
}

func TestLoopYieldsToHandshakesThatHaveWaitedLongerThanDueWrites(t *testing.T) {
	l := loop{table: new(sessionTable)}
	l.table.queue.push(0, 0, priorityDue)
	requireEqual(t, "shouldYield to a newer handshake", l.shouldYield(timeSlice, timeSlice/2), false)
	requireEqual(t, "shouldYield to an older handshake", l.shouldYield(timeSlice, 2*timeSlice), true)
}
