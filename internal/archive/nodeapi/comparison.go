package nodeapi

import (
	"context"
	"encoding/binary"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// ComparisonPath maps a ComparisonQuery to a ComparisonPage.
	ComparisonPath = "/v2/archive/comparison"
	// TombstonesPath maps a match key to the first MaxBatchSize deleted keys after it, in order.
	TombstonesPath = "/v2/archive/tombstones"

	// shardDigestSize is that of a shard's number and its digest.
	shardDigestSize = 10
)

// ShardDigests holds the sum of the fingerprints in each shard. See cluster.MatchRecord.ComputeFingerprint.
type ShardDigests [cluster.ShardCount]uint64

// ComparisonQuery asks a node for the copies that may need work, from FirstShard on.
type ComparisonQuery struct {
	FirstShard int `json:"first_shard,omitempty"`
	// Digests packs those digests of the records that name the node that are not 0.
	Digests []byte `json:"digests,omitempty"`
	// Total, if set, is their sum, and replaces 55 kB of Digests. The answer has NeedsDigests unless the node has that sum too.
	Total *uint64 `json:"total,omitempty"`
}

// NewTotalQuery is NewComparisonQuery with Total.
func NewTotalQuery(firstShard int, expected *ShardDigests) ComparisonQuery {
	var total uint64
	for _, digest := range expected[firstShard:] {
		total += digest
	}
	return ComparisonQuery{FirstShard: firstShard, Total: &total}
}

// NewComparisonQuery returns the query for a node whose records should have the digests in expected.
func NewComparisonQuery(firstShard int, expected *ShardDigests) ComparisonQuery {
	query := ComparisonQuery{FirstShard: firstShard}
	for shard := firstShard; shard < len(expected); shard++ {
		if expected[shard] != 0 {
			query.Digests = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(query.Digests, uint16(shard)), expected[shard])
		}
	}
	return query
}

// ParseDigests returns a CodeBadRequest error for an invalid query.
func (q *ComparisonQuery) ParseDigests() (*ShardDigests, error) {
	if q.FirstShard < 0 || q.FirstShard >= cluster.ShardCount || len(q.Digests)%shardDigestSize != 0 {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "first_shard %d or the size %d of digests is invalid", q.FirstShard, len(q.Digests))
	}
	digests := new(ShardDigests)
	for packed := range slices.Chunk(q.Digests, shardDigestSize) {
		digests[binary.BigEndian.Uint16(packed)%cluster.ShardCount] = binary.BigEndian.Uint64(packed[2:])
	}
	return digests, nil
}

// ComparisonPage covers the shards from the query's first until before EndShard.
type ComparisonPage struct {
	// NeedsDigests is the only field of the answer to a Total that differs.
	NeedsDigests bool `json:"needs_digests,omitempty"`
	EndShard     int  `json:"end_shard"`
	// DifferingShards have other digests than the query, and are in order.
	DifferingShards []int `json:"differing_shards,omitempty"`
	// Copies has every copy in those shards, and the pending ones of the others.
	Copies []CopyState `json:"copies,omitempty"`
	// FrameBytes is the sum for the copies that the page omits.
	FrameBytes int64 `json:"frame_bytes,omitempty"`
}

// CopyState outlines a node's copy of a match. A deleted or absent copy has none.
type CopyState struct {
	Match cluster.MatchKey `json:"match"`
	// Fingerprint is that of the node's record, or 0.
	Fingerprint uint64 `json:"fingerprint,omitempty"`
	// FrameBytes is 0 if that record does not name the node in Archives.
	FrameBytes int64 `json:"bytes,omitempty"`
	// IsPending is false only if the record is settled, and the copy has all that it demands and nothing later.
	IsPending bool `json:"pending,omitempty"`
}

// DescribeCopy returns the state of held on node, which is zero but for Match if there is none.
// computeDigest returns the digest of some of the frames of an epoch.
func DescribeCopy(
	node string, key cluster.MatchKey, held *record.Summary, computeDigest func(*record.EpochSummary, record.RangeSet) uint64,
) CopyState {
	state, match := CopyState{Match: key}, held.Record
	if held.Deleted || held.IsEmpty() {
		return state
	}
	if match == nil || slices.Contains(match.Archives, node) {
		state.FrameBytes = held.FrameBytes
	}
	if match != nil {
		state.Fingerprint = match.ComputeFingerprint()
	}
	state.IsPending = state.Fingerprint == 0 || exceedsRecord(held) ||
		slices.Contains(match.ListHolders(), node) && !holdsDecision(held, computeDigest)
	return state
}

// exceedsRecord reports whether held has anything that an import would add to held.Record.
func exceedsRecord(held *record.Summary) bool {
	match := held.Record
	_, hasLaterLedgers := match.Ledgers.Merge(held.Ledgers)
	if hasLaterLedgers || held.GetLastEpoch() > match.Epoch ||
		held.Manifest.KeepVersion > match.KeepVersion || held.GetReplicaSet().Version > match.Version {
		return true
	}
	hasUndecidedFrames := func(epoch record.EpochSummary) bool {
		undecided := epoch.RemoveUnacknowledged(epoch.Frames).Subtract(match.Decision.GetEpoch(epoch.Epoch).Frames)
		return len(undecided.Intersect(cluster.ListAboveFloor(epoch.Epoch, match.Decision.Floor))) > 0
	}
	return !match.Decision.IsFinal() && (held.GetEpoch(match.Epoch).Ended || slices.ContainsFunc(held.Epochs, hasUndecidedFrames))
}

// holdsDecision reports whether repair has nothing to add to held or to replace in it.
func holdsDecision(held *record.Summary, computeDigest func(*record.EpochSummary, record.RangeSet) uint64) bool {
	decision := held.GetDecision()
	// Only an origin writes an End, so a match that a request has ended has none. Its last epoch has no frame.
	needsEnd := decision.IsFinal() && held.Record.LastSequence != 0
	return (held.HasEnd() || !needsEnd) && !slices.ContainsFunc(decision.Epochs, func(decided cluster.DecidedEpoch) bool {
		epoch := held.GetEpoch(decided.Epoch)
		return epoch.Descriptor == nil || decided.Nonce != 0 && epoch.Descriptor.Nonce != decided.Nonce ||
			len(decided.Frames.Subtract(epoch.Frames)) > 0 ||
			decided.Digest != 0 && epoch.Digest != 0 && computeDigest(&epoch, decided.Frames) != decided.Digest
	})
}

// CompareCopies sends query to node.
func (c *Client) CompareCopies(ctx context.Context, node string, query ComparisonQuery) (ComparisonPage, error) {
	response := <-CallNodes[ComparisonPage](ctx, c, []string{node}, ComparisonPath, query)
	return response.Body, response.Err
}

// ListTombstones returns fewer than MaxBatchSize keys only on the last page.
func (c *Client) ListTombstones(ctx context.Context, node string, after cluster.MatchKey) ([]cluster.MatchKey, error) {
	response := <-CallNodes[[]cluster.MatchKey](ctx, c, []string{node}, TombstonesPath, after)
	return response.Body, response.Err
}
