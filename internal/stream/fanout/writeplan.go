package fanout

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

// maxPlannedHold is the longest that a frame waits for later ones, to leave with them in one write.
// At 30 frames per second a write then has three, the first of which has waited 67 ms.
const maxPlannedHold = 75 * time.Millisecond

// targetWriteAge is the age at which a planned write's first frame should be due. It leaves 12 ms of
// 100 for the loop and a fast link. See journal/decisions/frame-age-tail.md.
const targetWriteAge = 88 * time.Millisecond

// arrivalAgeMemory is the number of frames over which writePlan.arrivalAge is averaged.
const arrivalAgeMemory = 32

// maxPlannedSilence exceeds the time between two planned writes, and is half of a viewer's silence timeout.
const maxPlannedSilence = 150 * time.Millisecond

// canFollowPlan reports whether the session should run only for its planned writes. An early write
// would use idle time, but the acknowledgements that it causes would delay the writes that are due.
func (s *session) canFollowPlan() bool {
	return s.phase == phasePlaying && s.class == classLive && s.caughtUp && s.engine.status.Load().IsBusy &&
		!s.socket.IsBlocked() && !s.hasPendingWork() && s.subscriber.IsFull() && !s.subscriber.WaitsForAck()
}

// writePlan says for which viewers of a stream a write is planned. For each, that is once in framesPerWrite
// frames. A viewer's slot gives its phase, so every frame completes the writes of an equal share of the audience.
type writePlan struct {
	// endIndex is that of the latest snapshot, which had newFrameCount frames more than the one before.
	endIndex, newFrameCount int64
	// framesPerWrite is below maxFramesPerWrite if frames arrive too old for the longest hold.
	framesPerWrite, maxFramesPerWrite int64
	// arrivalAge is the recent mean age at which frames entered the ring.
	arrivalAge time.Duration
}

// advance takes Config.CoalesceDelay as fixedHold.
func (p *writePlan) advance(snapshot *ring.Snapshot, fixedHold time.Duration) {
	p.endIndex, p.newFrameCount = snapshot.EndIndex(), snapshot.EndIndex()-p.endIndex
	if newest := snapshot.GetFrame(p.endIndex - 1); newest != nil && p.newFrameCount > 0 {
		age := min(max(newest.AppendTime-newest.CaptureTime, 0), targetWriteAge)
		p.arrivalAge += (age - p.arrivalAge) / arrivalAgeMemory
	}
	countFrames := func(hold time.Duration) int64 {
		return 1 + int64(cmp.Or(fixedHold, hold)/cmp.Or(snapshot.FrameInterval, scheduler.Never))
	}
	p.maxFramesPerWrite = countFrames(maxPlannedHold)
	p.framesPerWrite = min(countFrames(targetWriteAge-p.arrivalAge), p.maxFramesPerWrite)
}

// getPriority returns how the viewer in slot index, which has not run for heldFrameCount frames, waits for a planned write.
// The writes that a shorter hold adds get only the CPU time that is left, so old frames cost no capacity.
func (p *writePlan) getPriority(index slotIndex, heldFrameCount int64) (_ priority, isPlanned bool) {
	isPlanned = (p.endIndex+int64(index))%p.framesPerWrite < p.newFrameCount
	if heldFrameCount >= p.maxFramesPerWrite || isPlanned && p.framesPerWrite == p.maxFramesPerWrite {
		return priorityDue, true
	}
	return priorityEarly, isPlanned
}
