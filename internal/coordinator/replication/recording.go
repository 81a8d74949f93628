package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

var (
	errUndecided  = errors.New("the contents of the recording are not decided yet")
	errIncomplete = errors.New("fewer than two archive nodes are known to hold the whole recording")
	errLostFrames = errors.New("the recording has lost frames, which only an earlier disk can restore")
)

// DescribeRecording succeeds once a quorum of archive nodes each hold the whole recording of an
// ended match. The error is CodeUnknownMatch if it has no recording any more.
func (a *Auditor) DescribeRecording(ctx context.Context, key cluster.MatchKey) (duration protocol.Microseconds, missingFrameCount int, err error) {
	match, err := a.findRecordedMatch(ctx, key)
	if err != nil {
		return 0, 0, err
	}
	if !match.Decision.IsFinal() {
		return 0, 0, errUndecided
	}
	replicas := a.Nodes.QueryReplicas(ctx, []cluster.MatchRecord{match}, map[string]bool{})[0]
	copies := newMatchCopies(&match, replicas, a.listRemovedNodes())
	// A node that does not answer delays the query, and the match can be deleted meanwhile.
	if _, err := a.findRecordedMatch(ctx, key); err != nil {
		return 0, 0, err
	}
	if copies.union.Deleted || copies.countComplete() < nodeapi.Quorum {
		return 0, 0, errIncomplete
	}
	if copies.hasLostFrames() {
		return 0, 0, errLostFrames
	}
	source := copies.ListHolders()[slices.IndexFunc(copies.ListHolders(), copies.isComplete)]
	missingFrameCount, err = CountMissingFrames(ctx, a.Nodes, source, &match)
	return match.Duration, missingFrameCount, err
}

// CountMissingFrames returns how many frames of a finished match no replay has. source must hold all others.
func CountMissingFrames(ctx context.Context, nodes *nodeapi.Client, source string, match *cluster.MatchRecord) (missingFrameCount int, err error) {
	if len(match.Decision.GetEpoch(match.Epoch).Frames) == 0 {
		missingFrameCount = int(match.LastSequence)
	}
	for _, epoch := range match.Decision.Epochs {
		frames := epoch.Frames.Union(epoch.Lost) // all have returned
		count, err := countMissingFrames(ctx, nodes, source, match, epoch.Epoch, frames)
		if err != nil {
			return 0, fmt.Errorf("%w (%v)", errIncomplete, err.Error())
		}
		missingFrameCount += count
	}
	return missingFrameCount, nil
}

// countMissingFrames includes the stored frames between a gap and the next keyframe, which no replay has.
// Like a replay, it finds no gap after the last decodable frame of an epoch without an End.
func countMissingFrames(
	ctx context.Context, nodes *nodeapi.Client, node string, match *cluster.MatchRecord, epoch uint32, frames record.RangeSet,
) (count int, err error) {
	var keyframes []record.Keyframe
	if len(frames) > 0 && frames[len(frames)-1].First > 1 {
		keyframes, err = nodes.ListKeyframes(ctx, node, nodeapi.KeyframeQuery{Match: match.Key(), Epoch: epoch, RequiredFrames: frames})
	}
	var replayedCount, last uint32
	for _, run := range frames {
		if run.First == 1 {
			replayedCount, last = run.Last, run.Last
		} else if selected := record.SelectKeyframes(keyframes, run); len(selected) > 0 {
			replayedCount, last = replayedCount+run.Last-selected[0].Sequence+1, run.Last
		}
	}
	if epoch == match.Epoch {
		last = max(last, match.LastSequence)
	}
	return int(last - replayedCount), err
}

func (a *Auditor) findRecordedMatch(ctx context.Context, key cluster.MatchKey) (cluster.MatchRecord, error) {
	matches, err := a.Store.FindMatches(ctx, key)
	if err != nil {
		return cluster.MatchRecord{}, err
	}
	return matches[0].MatchRecord, matches[0].CheckRecorded()
}
