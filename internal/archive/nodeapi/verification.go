package nodeapi

import (
	"context"
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// excludeUnverified removes the decided frames of an epoch from r.Replicas if these lack one, so that its digest cannot
// be checked, and a holder has not answered. Repair still copies such frames, because they may be the last copy.
func (r *Recording) excludeUnverified() {
	if len(ListAbsentHolders(&r.Match, r.Replicas)) == 0 {
		return
	}
	union := MergeSummaries(r.Replicas)
	for _, decided := range r.Match.Decision.Epochs {
		if decided.Digest == 0 || len(decided.Frames.Subtract(union.GetEpoch(decided.Epoch).Frames)) == 0 {
			continue
		}
		for _, held := range listCopies(r.Replicas, decided.Epoch) {
			*held.summary = held.summary.Clone()
			epoch := held.summary.EnsureEpoch(decided.Epoch)
			epoch.Frames, epoch.Digest = epoch.Frames.Subtract(decided.Frames), 0
		}
	}
}

// ListFallbacks returns a replica with IsUncompared for each holder that has not answered. Each of its epochs has the
// frames and the digest that the node must show before it is read.
func (r *Recording) ListFallbacks() (fallbacks []Replica) {
	var expected record.Summary
	for _, read := range r.Decision.Epochs {
		epoch, decided := expected.EnsureEpoch(read.Epoch), r.Match.Decision.GetEpoch(read.Epoch)
		copies := listCopies(r.Replicas, read.Epoch)
		lacksChecksums := func(replica Replica) bool { // an earlier release has indexed the copy
			held := replica.Summary.GetEpoch(read.Epoch)
			return held.Digest == 0 && len(held.Frames) > 0
		}
		if decided.Digest != 0 {
			epoch.Frames, epoch.Digest = decided.Frames, decided.Digest
		} else if len(copies) == 0 || slices.ContainsFunc(r.Replicas, lacksChecksums) {
			epoch.Frames = read.Frames
			continue
		}
		for _, held := range copies {
			if record.CountFrames(held.frames.Intersect(read.Frames)) > record.CountFrames(epoch.Frames.Intersect(read.Frames)) {
				epoch.Frames, epoch.Digest = held.frames, held.digest
			}
		}
	}
	for _, node := range ListAbsentHolders(&r.Match, r.Replicas) {
		fallbacks = append(fallbacks, Replica{Node: node, Summary: expected, IsUncompared: true})
	}
	return fallbacks
}

// VerifyCopy returns nil if replica was compared with the others, or if its node has the expected digest of epoch.
func (c *Client) VerifyCopy(ctx context.Context, key cluster.MatchKey, replica *Replica, epoch uint32) error {
	expected := replica.Summary.GetEpoch(epoch)
	if !replica.IsUncompared || expected.Digest == 0 {
		return nil
	}
	query := DigestQuery{key, epoch, []record.RangeSet{expected.Frames}}
	response := <-CallNodes[[1]uint64](ctx, c, []string{replica.Node}, DigestsPath, query)
	if response.Err == nil && response.Body[0] != expected.Digest {
		return fmt.Errorf("%s: epoch %d has the digest %d; expected %d", replica.Node, epoch, response.Body[0], expected.Digest)
	}
	return response.Err
}
