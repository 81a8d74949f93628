// Package inventorytest gives tests settled matches, and answers comparisons for archive nodes that are summaries in memory.
package inventorytest

import (
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// NewSettledMatch returns the record of a finished match with frameCount frames, and a complete copy of it.
func NewSettledMatch(id string, endedAt time.Time, frameCount uint32, archives ...string) (cluster.MatchRecord, []record.Record) {
	match := cluster.MatchRecord{State: protocol.MatchEnded, StartedAt: endedAt, EndedAt: endedAt, LastSequence: frameCount, RecordVersion: 1}
	match.Match, match.Incarnation, match.Epoch, match.Archives = id, cluster.MatchKey(cluster.FormatKeyPrefix(id)+"0-settled"), 1, archives
	epoch := cluster.DecidedEpoch{Epoch: 1, Frames: cluster.NewRangeSet(1, frameCount), Digest: record.EmptyDigest}
	records := []record.Record{record.NewEpoch(match.Key(), 1, &record.Descriptor{HadLedgers: true})}
	for sequence := range epoch.Frames.All() {
		frame := record.NewMarker(record.TypeFrame, match.Key(), protocol.FrameID{Epoch: 1, Sequence: sequence})
		frame.Timestamp = time.Duration(sequence) * time.Second
		records, epoch.Digest = append(records, frame), epoch.Digest+record.HashFrame(sequence, frame.ComputeContentChecksum())
	}
	match.ApplyDecision(cluster.Decision{Through: cluster.LedgerID{Epoch: 1, Number: 2}, Floor: cluster.FinalFloor, Epochs: []cluster.DecidedEpoch{epoch}})
	end := record.NewMarker(record.TypeEnd, match.Key(), protocol.FrameID{Epoch: 1, Sequence: frameCount})
	return match, append(records, end, record.NewMatch(&match))
}

// CompareCopies answers query in one page and only by its Digests, for a node that holds summaries and no checksums.
func CompareCopies(node string, summaries map[cluster.MatchKey]record.Summary, query nodeapi.ComparisonQuery) (nodeapi.ComparisonPage, error) {
	differences, err := query.ParseDigests()
	if err != nil || query.Total != nil {
		return nodeapi.ComparisonPage{NeedsDigests: true}, err
	}
	var states []nodeapi.CopyState
	for key, summary := range summaries {
		state := nodeapi.DescribeCopy(node, key, &summary, func(held *record.EpochSummary, _ record.RangeSet) uint64 { return held.Digest })
		if key.GetShard() >= query.FirstShard && (state.IsPending || state.Fingerprint != 0) {
			states = append(states, state)
			differences[key.GetShard()] -= state.Fingerprint
		}
	}
	page := nodeapi.ComparisonPage{EndShard: cluster.ShardCount}
	for shard, difference := range differences {
		if difference != 0 {
			page.DifferingShards = append(page.DifferingShards, shard)
		}
	}
	for _, state := range states {
		if state.IsPending || differences[state.Match.GetShard()] != 0 {
			page.Copies = append(page.Copies, state)
		} else {
			page.FrameBytes += state.FrameBytes
		}
	}
	return page, nil
}
