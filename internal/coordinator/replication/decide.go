package replication

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// copyTimeout is how long a proposal waits for repair. The only holder of one of its frames may have failed.
	copyTimeout = 10 * time.Second
	// The pause between two checks of the copies doubles between these bounds.
	minCopyPause = 20 * time.Millisecond
	maxCopyPause = time.Second
)

var errTooFewCopies = errors.New("repair has not made a second copy of each frame")

// decideLedgers fences the ledgers of match, waits for two copies of their frames, and stores the decision.
func (d *Driver) decideLedgers(ctx context.Context, match store.Match) error {
	result, err := d.fenceForProposal(ctx, &match)
	if err != nil || !match.NeedsDecision() {
		return err
	}
	replicas := d.Nodes.ExcludeConflicts(ctx, &match.MatchRecord, result.replicas)
	decision, err := proposeDecision(&match.MatchRecord, replicas)
	if err == nil {
		err = d.Nodes.SetDigests(ctx, match.Key(), &decision, replicas)
	}
	if err == nil {
		err = d.waitForCopies(ctx, &match, &decision, replicas)
	}
	if err != nil {
		return result.explainError(err)
	}
	union := nodeapi.MergeSummaries(replicas)
	if decision.IsFinal() && !match.IsFinished() {
		match.MarkEnded(protocol.FrameID{Epoch: match.Epoch, Sequence: union.GetEpoch(match.Epoch).EndSequence})
	}
	if match.ApplyDecision(decision); match.State == protocol.MatchEnded {
		match.Duration = measureDuration(&decision, &union)
		closeUnfillableGaps(&match.MatchRecord)
	}
	return d.putMatch(ctx, match)
}

// closeUnfillableGaps raises the floor of an interrupted match over the gaps that precede its encoder's resend buffer.
// No origin reports them any more, and a playlist stops at the first gap above the floor.
func closeUnfillableGaps(match *cluster.MatchRecord) {
	frames, closing := match.Decision.GetEpoch(match.Epoch).Frames, match.Ledgers.GetLast()
	unbuffered := cluster.NewRangeSet(1, frames.GetLast()-min(frames.GetLast(), protocol.MaxResendFrameCount))
	gaps := unbuffered.Subtract(frames).Intersect(cluster.ListAboveFloor(match.Epoch, match.Ledgers.Floor))
	if len(gaps) > 0 && closing.IsClosing() {
		match.Ledgers.Floor = protocol.FrameID{Epoch: match.Epoch, Sequence: gaps.GetLast()}
		match.Ledgers = match.Ledgers.Append(closing.Epoch, rand.Uint32(), closing.Members)
	}
}

// waitForCopies keeps decision unchanged, because a new proposal for a live match would have further frames in flight.
// Each fence also asks the nodes to repair the match.
func (d *Driver) waitForCopies(ctx context.Context, match *store.Match, decision *cluster.Decision, replicas []nodeapi.Replica) error {
	// Only a final decision records an End. After any other, fences look for it on the nodes of the last ledger alone.
	needsEnd := !match.Ledgers.GetLast().IsClosing() && new(nodeapi.MergeSummaries(replicas)).GetEpoch(match.Epoch).Ended
	hasCopies := func(replicas []nodeapi.Replica) bool {
		_, hasEnd := nodeapi.FindConfirmedEnd(&match.MatchRecord, replicas)
		return (hasEnd || !needsEnd) && nodeapi.HasQuorumCopies(&match.Decision, decision, replicas)
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	for pause := minCopyPause; !hasCopies(replicas); pause = min(2*pause, maxCopyPause) {
		if wait.Sleep(ctx, pause) != nil {
			return errTooFewCopies
		}
		result, err := d.fenceLedgers(ctx, match, hasCopies)
		if err != nil {
			return err
		}
		proposed := match.MatchRecord
		proposed.Decision = *decision // so that only copies with its digests count
		replicas = d.Nodes.ExcludeConflicts(ctx, &proposed, result.replicas)
	}
	return nil
}

// measureDuration returns the length of the replay of decision, or 0 if union lacks the start of one of its epochs.
func measureDuration(decision *cluster.Decision, union *record.Summary) protocol.Microseconds {
	var decided record.Summary
	for _, epoch := range decision.Epochs {
		decided.Epochs = append(decided.Epochs, record.EpochSummary{
			Epoch: epoch.Epoch, Descriptor: union.GetEpoch(epoch.Epoch).Descriptor, Frames: epoch.Frames,
			LastTimestamp: epoch.LastTimestamp, TimestampLimit: epoch.TimestampLimit,
		})
	}
	return decided.GetDuration()
}
