package replication

import (
	"context"
	"errors"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

var errIncomplete = errors.New("fewer than two archive nodes are known to hold the whole recording")

// DescribeRecording succeeds once a quorum of archive nodes each hold the whole recording of an
// ended match. The error is CodeUnknownMatch if it has no recording any more.
func (a *Auditor) DescribeRecording(ctx context.Context, key cluster.MatchKey) (duration protocol.Microseconds, missingFrameCount int, err error) {
	match, err := a.findRecordedMatch(ctx, key)
	if err != nil {
		return 0, 0, err
	}
	records := []cluster.MatchRecord{match}
	copies := newMatchCopies(&records[0], a.Nodes.QueryReplicas(ctx, records, map[string]bool{})[0])
	// A node that does not answer delays the query, and the match can be deleted meanwhile.
	if _, err := a.findRecordedMatch(ctx, key); err != nil {
		return 0, 0, err
	}
	if !copies.isFinal || copies.union.Deleted || copies.countComplete(copies.ListHolders()) < nodeapi.Quorum {
		return 0, 0, errIncomplete
	}
	for _, epoch := range copies.union.Epochs {
		epoch.Frames = epoch.RemoveUnacknowledged(epoch.Frames)
		missingFrameCount += int(max(epoch.EndSequence, epoch.Frames.GetLast()))
		for _, sequences := range epoch.Frames {
			missingFrameCount -= int(sequences.Last - sequences.First + 1)
		}
	}
	return copies.union.GetDuration(), missingFrameCount, nil
}

func (a *Auditor) findRecordedMatch(ctx context.Context, key cluster.MatchKey) (cluster.MatchRecord, error) {
	matches, err := a.Store.FindMatches(ctx, key)
	if err != nil {
		return cluster.MatchRecord{}, err
	}
	return matches[0].MatchRecord, matches[0].CheckRecorded()
}
