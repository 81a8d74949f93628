package nodeapi

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// ExcludeConflicts returns replicas without the frames whose content differs from the saved one. A frame whose saved
// content they do not show becomes Undeniable. It omits a replica whose node fails to answer for its checksums.
// It sends no request if the replicas have equal frames and digests. match must be a result of MergeRecord.
func (c *Client) ExcludeConflicts(ctx context.Context, match *cluster.MatchRecord, replicas []Replica) []Replica {
	replicas = ExcludeOtherGrants(match, replicas, &record.Summary{})
	for _, epoch := range MergeSummaries(replicas).Epochs {
		// A node that fails may have been the only one that was compared with the decision.
		for previousCount := -1; len(replicas) != previousCount; {
			previousCount = len(replicas)
			compared := newComparison(c, match, replicas, epoch.Epoch)
			if compared.hasConflict(ctx) {
				compared.excludeLosers(ctx)
			}
			replicas = slices.DeleteFunc(replicas, func(replica Replica) bool {
				return slices.ContainsFunc(compared.copies, func(held *epochCopy) bool { return held.err != nil && held.node == replica.Node })
			})
		}
	}
	return replicas
}

// SetDigests sets each Digest of decision that is 0, unless replicas lack one of its frames or its checksum.
// replicas must be a result of ExcludeConflicts.
func (c *Client) SetDigests(ctx context.Context, key cluster.MatchKey, decision *cluster.Decision, replicas []Replica) error {
	decision.Epochs = slices.Clone(decision.Epochs)
	for index := range decision.Epochs {
		decided := &decision.Epochs[index]
		if decided.Digest != 0 || len(decided.Frames) == 0 {
			continue
		}
		copies := listCopies(replicas, decided.Epoch)
		parts := splitFrames(decided.Frames, copies)
		if parts == nil {
			continue
		}
		digest := record.EmptyDigest
		for index, held := range copies {
			if held.fetchDigests(ctx, c, key, parts[index:index+1]); held.err != nil {
				return held.err
			}
			digest += held.digests[0] - record.EmptyDigest
		}
		decided.Digest = digest
	}
	return nil
}

// splitFrames returns, for each of copies, the part of frames that it contributes to their digest. It prefers a copy
// with exactly those frames, whose digest needs no request. The result is nil if copies lack one of frames.
func splitFrames(frames record.RangeSet, copies []*epochCopy) []record.RangeSet {
	parts := make([]record.RangeSet, len(copies))
	if exact := slices.IndexFunc(copies, func(held *epochCopy) bool { return slices.Equal(held.frames, frames) }); exact >= 0 {
		parts[exact] = frames
		return parts
	}
	for index, held := range copies {
		parts[index], frames = frames.Intersect(held.frames), frames.Subtract(held.frames)
	}
	if len(frames) > 0 {
		return nil
	}
	return parts
}

// ListRelevantFrames returns the sequences of epoch that decision includes, or that a later decision can include.
func ListRelevantFrames(decision *cluster.Decision, epoch uint32) record.RangeSet {
	return decision.GetEpoch(epoch).ListEligible().Union(cluster.ListAboveFloor(epoch, decision.Floor))
}

// epochCopy is one node's frames of an epoch, all of which have checksums.
type epochCopy struct {
	node    string
	summary *record.Summary
	epoch   uint32
	frames  record.RangeSet
	digest  uint64
	// The fetch methods set these.
	digests   []uint64
	checksums map[uint32]uint32
	err       error
}

func listCopies(replicas []Replica, epoch uint32) (copies []*epochCopy) {
	for index := range replicas {
		summary := &replicas[index].Summary
		if held := summary.GetEpoch(epoch); held.Digest != 0 && len(held.Frames) > 0 {
			copies = append(copies, &epochCopy{
				node: replicas[index].Node, summary: summary, epoch: epoch, frames: held.Frames, digest: held.Digest,
			})
		}
	}
	return copies
}

// fetchDigests sets one digest for each of sets, which are among the copy's frames.
func (e *epochCopy) fetchDigests(ctx context.Context, c *Client, key cluster.MatchKey, sets []record.RangeSet) {
	if !slices.ContainsFunc(sets, func(set record.RangeSet) bool { return len(set) > 0 && !slices.Equal(set, e.frames) }) {
		e.digests = slices.Repeat([]uint64{e.digest}, len(sets))
		for index := range sets {
			if len(sets[index]) == 0 {
				e.digests[index] = record.EmptyDigest
			}
		}
		return
	}
	response := <-CallNodes[[]uint64](ctx, c, []string{e.node}, DigestsPath, DigestQuery{key, e.epoch, sets})
	if e.digests, e.err = response.Body, response.Err; e.err == nil && len(e.digests) != len(sets) {
		e.err = fmt.Errorf("%s: received %d digests; expected %d", e.node, len(e.digests), len(sets))
	}
}

func (e *epochCopy) fetchChecksums(ctx context.Context, c *Client, key cluster.MatchKey, remaining record.RangeSet) {
	for e.checksums = map[uint32]uint32{}; len(remaining) > 0 && e.err == nil; {
		query := FramesQuery{Match: key, Epoch: e.epoch, Range: remaining[0], LaterRanges: remaining[1:]}
		response := <-CallNodes[map[uint32]uint32](ctx, c, []string{e.node}, ChecksumsPath, query)
		if _, hasFirst := response.Body[query.First]; !hasFirst {
			e.err = fmt.Errorf("%s: no checksum of frame %d: %w", e.node, query.First, response.Err)
			return
		}
		maps.Copy(e.checksums, response.Body)
		last := slices.Max(slices.Collect(maps.Keys(response.Body)))
		remaining = remaining.Subtract(cluster.NewRangeSet(0, last))
	}
}

// comparison finds the conflicts in one epoch.
type comparison struct {
	client   *Client
	match    *cluster.MatchRecord
	replicas []Replica
	decided  cluster.DecidedEpoch
	relevant record.RangeSet
	copies   []*epochCopy
}

func newComparison(client *Client, match *cluster.MatchRecord, replicas []Replica, epoch uint32) *comparison {
	return &comparison{
		client: client, match: match, replicas: replicas, decided: match.Decision.GetEpoch(epoch),
		relevant: ListRelevantFrames(&match.Decision, epoch), copies: listCopies(replicas, epoch),
	}
}

func (c *comparison) visitConcurrently(visit func(*epochCopy)) {
	var calls sync.WaitGroup
	for _, held := range c.copies {
		calls.Go(func() { visit(held) })
	}
	calls.Wait()
}

// hasConflict compares the digests of the frames that each pair of copies shares, and that of the decided frames if
// the copies hold them all.
func (c *comparison) hasConflict(ctx context.Context) bool {
	var decidedParts []record.RangeSet
	if c.decided.Digest != 0 {
		decidedParts = splitFrames(c.decided.Frames, c.copies)
	}
	c.visitConcurrently(func(held *epochCopy) {
		sets := make([]record.RangeSet, len(c.copies)) // the copy's own index stands for the decision
		for index, other := range c.copies {
			if other == held && decidedParts != nil {
				sets[index] = decidedParts[index]
			} else if other.digest != held.digest {
				sets[index] = held.frames.Intersect(other.frames).Intersect(c.relevant)
			}
		}
		held.fetchDigests(ctx, c.client, c.match.Key(), sets)
	})
	if slices.ContainsFunc(c.copies, func(held *epochCopy) bool { return held.err != nil }) {
		return false // ExcludeConflicts repeats the comparison
	}
	digest := record.EmptyDigest
	for index, held := range c.copies {
		digest += held.digests[index] - record.EmptyDigest
		for otherIndex, other := range c.copies {
			if held.digests[otherIndex] != other.digests[index] {
				return true
			}
		}
	}
	return decidedParts != nil && digest != c.decided.Digest
}

// excludeLosers compares the checksum of every frame, and changes the summaries of the copies.
func (c *comparison) excludeLosers(ctx context.Context) {
	c.visitConcurrently(func(held *epochCopy) {
		held.fetchChecksums(ctx, c.client, c.match.Key(), held.frames.Intersect(c.relevant))
	})
	answered := slices.DeleteFunc(slices.Clone(c.copies), func(held *epochCopy) bool { return held.err != nil })
	winners := c.findWinners(answered)
	for _, held := range answered {
		*held.summary = held.summary.Clone()
		epoch := held.summary.EnsureEpoch(held.epoch)
		var losers, undecidable record.RangeSet
		for sequence := range held.frames.Intersect(c.relevant).All() {
			winner, isKnown := winners[sequence]
			if single := (record.Range{First: sequence, Last: sequence}); !isKnown || winner != held.checksums[sequence] {
				losers = losers.Add(single)
				epoch.Digest -= record.HashFrame(sequence, held.checksums[sequence])
				if !isKnown {
					undecidable = undecidable.Add(single)
				}
			}
		}
		epoch.Frames, epoch.Undeniable = epoch.Frames.Subtract(losers), epoch.Undeniable.Union(undecidable)
		epoch.Unreadable = epoch.Unreadable.Union(undecidable)
	}
}

// findWinners returns the checksum of each frame whose saved content copies show.
func (c *comparison) findWinners(copies []*epochCopy) map[uint32]uint32 {
	winners := map[uint32]uint32{}
	for _, held := range copies {
		for sequence, checksum := range held.checksums {
			if _, isKnown := winners[sequence]; !isKnown && c.isWinner(copies, sequence, checksum) {
				winners[sequence] = checksum
			}
		}
	}
	if c.decided.Digest == 0 {
		return winners
	}
	candidates := listCandidates(copies, winners, c.decided.Frames)
	if len(candidates) == 0 {
		return winners
	}
	saved := findDecidedChecksums(candidates, c.decided)
	maps.DeleteFunc(winners, func(sequence, _ uint32) bool { return c.decided.Frames.Contains(sequence) })
	maps.Copy(winners, saved)
	return winners
}

// listCandidates returns the checksums that frames may have: those of each copy, and winners, completed by the other
// copies. It returns none if copies lack one of frames.
func listCandidates(copies []*epochCopy, winners map[uint32]uint32, frames record.RangeSet) (candidates []map[uint32]uint32) {
	completed := map[uint32]uint32{}
	for _, held := range copies {
		maps.Copy(completed, held.checksums)
	}
	maps.Copy(completed, winners)
	maps.DeleteFunc(completed, func(sequence, _ uint32) bool { return !frames.Contains(sequence) })
	if uint64(len(completed)) < record.CountFrames(frames) {
		return nil
	}
	candidates = append(candidates, completed)
	for _, held := range copies {
		candidate := maps.Clone(completed)
		for sequence := range frames.Intersect(held.frames).All() {
			candidate[sequence] = held.checksums[sequence]
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// findDecidedChecksums returns the checksums that give the digest of decided, if one of candidates differs from them
// in at most one frame. Otherwise the digest does not tell which frames differ, and the result is nil.
func findDecidedChecksums(candidates []map[uint32]uint32, decided cluster.DecidedEpoch) map[uint32]uint32 {
	differences := make([]uint64, len(candidates))
	for index, candidate := range candidates {
		differences[index] = decided.Digest - record.EmptyDigest
		for sequence, checksum := range candidate {
			differences[index] -= record.HashFrame(sequence, checksum)
		}
		if differences[index] == 0 {
			return candidate
		}
	}
	for index, candidate := range candidates {
		for sequence := range decided.Frames.All() {
			hash := differences[index] + record.HashFrame(sequence, candidate[sequence])
			if hashedSequence, checksum := record.InvertHash(hash); hashedSequence == sequence {
				candidate[sequence] = checksum
				return candidate
			}
		}
	}
	return nil
}

// isWinner reports whether the frame with checksum is the only content of its sequence that can have been saved.
func (c *comparison) isWinner(copies []*epochCopy, sequence, checksum uint32) bool {
	nodesByChecksum, holderCount := map[uint32][]string{}, 0
	for _, held := range copies {
		if stored, isHeld := held.checksums[sequence]; isHeld {
			nodesByChecksum[stored], holderCount = append(nodesByChecksum[stored], held.node), holderCount+1
		}
	}
	if len(nodesByChecksum) == 1 {
		return true
	}
	for _, ledger := range c.match.Ledgers.Open {
		for stored, nodes := range nodesByChecksum {
			voters := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return ledger.FindMember(node).Process == "" })
			if len(voters) >= Quorum {
				return stored == checksum
			}
		}
	}
	// Repair copies unsaved frames too, so a majority counts only among all holders.
	return len(ListAbsentHolders(c.match, c.replicas)) == 0 && 2*len(nodesByChecksum[checksum]) > holderCount
}
