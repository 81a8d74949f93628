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
func (p *plan) hideUnreleased() error {
	if p.key.GetDelay() == 0 || p.match.IsFinished() && !p.match.IsEndWithheld() {
		return nil
	}
	released, last := nodeapi.FindReleased(p.sources), p.union.GetLastFrame()
	// The encoder of an alias saves without making its match live.
	precedesInterruption := p.match.Abandoned && p.match.IsInterruptionSettled && p.match.Match == p.key.Name() &&
		p.match.Decision.GetEpoch(last.Epoch).Frames.Contains(last.Sequence)
	if !p.match.IsWithholding() && !p.union.HasEnd() && (precedesInterruption || released.Compare(last) >= 0) {
		if last.Epoch > 0 && last.Epoch < p.lastEpoch {
			// An epoch without frames is hidden again when an encoder returns, so it must not settle the last GOP before it.
			p.floor, p.lastEpoch = slices.MinFunc([]protocol.FrameID{p.floor, last}, protocol.FrameID.Compare), last.Epoch
		}
		return nil // its interruption is released, and no encoder has returned
	}
	if released.Epoch == 0 && slices.ContainsFunc(p.sources, isReleaseUnknown) && !slices.ContainsFunc(p.sources, hasTimedFrames) {
		return protocol.Errorf(protocol.CodeUnavailable,
			"the archive nodes of match %q have restarted, and do not know yet how much its delay of %v has released", p.match.Match, p.key.GetDelay())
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
	return nil
}

func isReleaseUnknown(replica nodeapi.Replica) bool { return replica.IsReleaseUnknown }

func hasTimedFrames(replica nodeapi.Replica) bool {
	return !replica.IsReleaseUnknown && replica.Summary.GetLastFrame().Sequence > 0
}
