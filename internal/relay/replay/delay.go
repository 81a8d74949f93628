package replay

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// hideUnreleased makes p the plan of a live match whose last frame is the last that its spectator delay has
// released. Every resource derives from a plan, so none has a later frame or the end. It must precede planEpochs.
func (p *plan) hideUnreleased() {
	if p.key.GetDelay() == 0 || p.match.IsFinished() && !p.match.IsEndWithheld() {
		return
	}
	released := nodeapi.FindReleased(p.sources)
	if !p.match.IsWithholding() && !p.union.HasEnd() && released.Compare(p.union.GetLastFrame()) >= 0 {
		return // its interruption is released, and no encoder has returned
	}
	p.union.Epochs = slices.DeleteFunc(p.union.Epochs, func(epoch record.EpochSummary) bool { return epoch.Epoch > released.Epoch })
	for index := range p.union.Epochs {
		epoch := &p.union.Epochs[index]
		withheld := cluster.ListAboveFloor(epoch.Epoch, released.FrameID)
		if epoch.Frames.GetLast() > released.Sequence && epoch.Epoch == released.Epoch {
			epoch.LastTimestamp = released.LastTimestamp
		}
		epoch.Frames, epoch.Undeniable = epoch.Frames.Subtract(withheld), epoch.Undeniable.Subtract(withheld)
		epoch.Ended, epoch.EndSequence = false, 0
	}
	for epoch, sequences := range p.unconfirmed {
		if p.unconfirmed[epoch] = sequences.Subtract(cluster.ListAboveFloor(epoch, released.FrameID)); len(p.unconfirmed[epoch]) == 0 {
			delete(p.unconfirmed, epoch)
		}
	}
	p.floor = slices.MinFunc([]protocol.FrameID{p.floor, released.FrameID}, protocol.FrameID.Compare)
	p.lastEpoch, p.isInterrupted, p.isStalled, p.finishedAt = max(released.Epoch, 1), false, false, time.Time{}
	p.info.State, p.info.Recovered = protocol.MatchLive, false
}
