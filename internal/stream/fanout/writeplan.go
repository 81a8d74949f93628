package fanout

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
)

// maxPlannedHold is the longest that a frame waits for later ones, to leave with them in one write.
// At 30 frames per second a write then has three, the first of which has waited 67 ms.
const maxPlannedHold = 75 * time.Millisecond

// maxPlannedSilence exceeds the time between two planned writes, and is half of a viewer's silence timeout.
const maxPlannedSilence = 150 * time.Millisecond

// canFollowPlan reports whether the session should run only for its planned writes. An early write
// would use idle time, but the acknowledgements that it causes would delay the writes that are due.
func (s *session) canFollowPlan() bool {
	return s.phase == phasePlaying && s.class == classLive && s.caughtUp && s.engine.status.Load().IsBusy &&
		!s.socket.IsBlocked() && !s.hasPendingWork() && s.subscriber.IsFull() && !s.subscriber.WaitsForAck()
}

// writePlan says for which viewers of a stream a write is due. For each, that is once in framesPerWrite
// frames. A viewer's slot gives its phase, so every frame is due for an equal share of the audience.
type writePlan struct {
	// endIndex is that of the latest snapshot, which had newFrameCount frames more than the one before.
	endIndex, newFrameCount int64
	framesPerWrite          int64
}

func (p *writePlan) advance(snapshot *ring.Snapshot, maxHold time.Duration) {
	*p = writePlan{endIndex: snapshot.EndIndex(), newFrameCount: snapshot.EndIndex() - p.endIndex, framesPerWrite: 1}
	if snapshot.FrameInterval > 0 {
		p.framesPerWrite += int64(maxHold / snapshot.FrameInterval)
	}
}

// isDue reports whether one of the new frames completes a planned write of the viewer in slot index.
func (p *writePlan) isDue(index slotIndex) bool {
	return (p.endIndex+int64(index))%p.framesPerWrite < p.newFrameCount
}
