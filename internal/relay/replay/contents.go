package replay

import (
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// contents says which frames a recording has, according to its decision and to the answers about its open ledgers.
type contents struct {
	// union has the frames of the recording, and its lost frames as Undeniable. One lost frame stands for a lost tail.
	union record.Summary
	// floor is the frame up to which no absent frame can be added.
	floor protocol.FrameID
	// unconfirmed holds, by epoch, the frames of union that a later decision could omit, or that no answer holds.
	unconfirmed map[uint32]record.RangeSet
	// unproven holds, by epoch, the lost frames that may never have been saved. lostTails holds those that stand for a tail.
	unproven  map[uint32]record.RangeSet
	lostTails []protocol.FrameID
	// areAllVoters is true if no frame of unconfirmed is saved.
	areAllVoters bool
	// quorumError is set if a node that has not answered may hold saved frames that no answer has.
	quorumError error
}

func newContents(found *nodeapi.Recording) contents {
	match, replicas, decision, readError := &found.Match, found.Replicas, found.Decision, found.Err
	stored, voters := nodeapi.MergeSummaries(replicas), nodeapi.ListUnfencedVoters(match, replicas)
	c := contents{
		union: record.Summary{Manifest: stored.Manifest}, floor: decision.Floor,
		unconfirmed: map[uint32]record.RangeSet{}, unproven: map[uint32]record.RangeSet{},
		areAllVoters: len(voters) == nodeapi.ReplicaCount && len(match.Ledgers.Open) == 1,
	}
	isSettled := decision.IsFinal()
	if floor, isLegacy := findLegacyFloor(match, &stored); isLegacy && readError == nil && !isSettled {
		c.floor, isSettled = floor, true
	}
	absentHolders := nodeapi.ListAbsentHolders(match, replicas)
	for _, decided := range decision.Epochs {
		held := stored.GetEpoch(decided.Epoch)
		epoch := c.addEpoch(decided, &held)
		var unconfirmed record.RangeSet
		if unheld := epoch.Frames.Subtract(held.Frames); len(absentHolders) == 0 {
			epoch.Frames, epoch.Undeniable = epoch.Frames.Subtract(unheld), epoch.Undeniable.Union(unheld)
			epoch.LastTimestamp = min(epoch.LastTimestamp, held.LastTimestamp)
		} else if unconfirmed = unheld; len(unheld) > 0 && readError == nil {
			readError = fmt.Errorf("only %v can have frame %d of epoch %d", absentHolders, unheld[0].First, epoch.Epoch)
		}
		if !isSettled {
			unconfirmed = unconfirmed.Union(epoch.Frames.Subtract(nodeapi.ListConfirmedFrames(match, replicas, epoch.Epoch)))
		}
		if len(unconfirmed) > 0 {
			c.unconfirmed[epoch.Epoch] = unconfirmed
		}
	}
	if last, isConfirmed := nodeapi.FindConfirmedEnd(match, replicas); isConfirmed {
		c.union.Add(new(record.NewMarker(record.TypeEnd, "", last)))
	}
	if readError != nil {
		const format = "too few archive nodes answered to be sure that the replay of match %s is complete"
		c.quorumError = fmt.Errorf("%w (%v)", newPublicError(format, match.Match), readError.Error())
	}
	return c
}

// addEpoch appends decided to c.union, with those of its lost frames that have returned.
func (c *contents) addEpoch(decided cluster.DecidedEpoch, held *record.EpochSummary) *record.EpochSummary {
	epoch := record.EpochSummary{
		Epoch: decided.Epoch, Descriptor: held.Descriptor, Frames: decided.Frames.Union(decided.ListEligible().Intersect(held.Frames)),
		LastTimestamp: decided.LastTimestamp, TimestampLimit: decided.TimestampLimit,
	}
	lost := decided.Lost
	if epoch.Frames.GetLast() > decided.Frames.GetLast() {
		epoch.LastTimestamp = max(epoch.LastTimestamp, held.LastTimestamp)
	}
	if last := max(epoch.Frames.GetLast(), lost.GetLast()); decided.HasLostTail && last < protocol.MaxSequence {
		lost = lost.Union(cluster.NewRangeSet(decided.Frames.GetLast()+1, last+1))
		c.lostTails = append(c.lostTails, protocol.FrameID{Epoch: epoch.Epoch, Sequence: last + 1})
	}
	epoch.Undeniable = lost.Subtract(epoch.Frames)
	c.unproven[epoch.Epoch] = epoch.Undeniable
	c.union.Epochs = append(c.union.Epochs, epoch)
	return &c.union.Epochs[len(c.union.Epochs)-1]
}

// findLegacyFloor returns the floor of the first decision on a match that only releases without ledgers have saved.
// Nothing can vote on it and its proof needs every node, so that decision equals each successful ReadDecision.
func findLegacyFloor(match *cluster.MatchRecord, stored *record.Summary) (floor protocol.FrameID, isLegacy bool) {
	if !match.Ledgers.HasOnlyLegacyVotes() {
		return floor, false
	} else if match.IsFinished() {
		return cluster.FinalFloor, true
	}
	return protocol.FrameID{Epoch: max(match.Epoch, stored.GetLastEpoch())}, true
}

// isFinalThrough reports whether no absent frame of epoch up to sequence can be added.
func (c *contents) isFinalThrough(epoch, sequence uint32) bool {
	return protocol.FrameID{Epoch: epoch, Sequence: sequence}.Compare(c.floor) <= 0
}

// checkAbsence returns an error if an absent frame of epoch up to sequence may have been saved.
func (c *contents) checkAbsence(epoch, sequence uint32) error {
	if c.isFinalThrough(epoch, sequence) {
		return nil
	}
	return c.quorumError
}

// checkLoss returns an error if a frame after the given one is lost.
func (p *plan) checkLoss(after protocol.FrameID) error {
	for _, epoch := range p.union.Epochs {
		for _, lost := range epoch.ListLost() {
			switch first := (protocol.FrameID{Epoch: epoch.Epoch, Sequence: lost.First}); {
			case first.Compare(after) <= 0:
			case slices.Contains(p.lostTails, first):
				return protocol.Errorf(protocol.CodeDataLoss, "the archive has lost copies of match %s, so the end of epoch %d "+
					"is unproven: frames after frame %d may have been saved", p.info.Match, first.Epoch, first.Sequence-1)
			case p.unproven[first.Epoch].Contains(first.Sequence):
				return protocol.Errorf(protocol.CodeDataLoss, "the archive has lost copies of match %s, so the gap at frame %d "+
					"of epoch %d is unproven: its frames may have been saved", p.info.Match, first.Sequence, first.Epoch)
			default:
				return protocol.NewLossError(p.info.Match, first)
			}
		}
	}
	return nil
}

// omitUnconfirmed returns the part of p that may be listed, which is p itself if it has no unconfirmed frame.
func (p *plan) omitUnconfirmed(frames frameIndex) *plan {
	if len(p.unconfirmed) == 0 {
		return p
	}
	listed := *p
	listed.epochs, listed.info.End = nil, 0
	for _, epoch := range p.epochs {
		if omitted := p.unconfirmed[epoch.Epoch]; len(omitted) > 0 {
			if first := omitted[0].First; listed.isFinalThrough(epoch.Epoch, first) {
				listed.floor = protocol.FrameID{Epoch: epoch.Epoch, Sequence: first - 1}
			}
			if epoch.Frames = epoch.Frames.Subtract(omitted); len(epoch.Frames) == 0 {
				continue
			} else if omitted.GetLast() > epoch.Frames.GetLast() {
				epoch.LastTimestamp = p.findLastTimestamp(frames, epoch.Epoch, epoch.Frames.GetLast())
			}
		}
		listed.epochs = append(listed.epochs, epoch)
		listed.info.End = protocol.ToMicroseconds(min(epoch.LastTimestamp.Duration(), epoch.limit-time.Microsecond) + epoch.shift)
	}
	return &listed
}

// findLastTimestamp returns the LastTimestamp of epoch if it ended with the frame last. That rarely needs a read.
func (p *plan) findLastTimestamp(frames frameIndex, epoch, last uint32) protocol.Microseconds {
	for _, source := range p.sources[:p.answerCount] {
		if held := source.Summary.GetEpoch(epoch); held.Frames.GetLast() == last {
			return held.LastTimestamp
		}
	}
	if decided := p.match.Decision.GetEpoch(epoch); decided.Frames.GetLast() == last {
		return decided.LastTimestamp
	}
	return protocol.ToMicroseconds(frames.getTimestamp(protocol.FrameID{Epoch: epoch, Sequence: last}))
}
