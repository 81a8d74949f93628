package nodeapi

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// largeQueryConcurrency is the number of large summaries that one call requests from a node at once.
const largeQueryConcurrency = 4

// ListReplicas returns the answers of node to at most MaxBatchSize queries, or nil if it does not answer.
// It asks for each large summary alone. If that fails, it returns an error together with all
// answers, in which the missing ones have IsOmitted.
func (c *Client) ListReplicas(ctx context.Context, node string, queries []ReplicaQuery) ([]Replica, error) {
	call := func(queries ...ReplicaQuery) ([]Replica, error) {
		response := <-CallNodes[[]Replica](ctx, c, []string{node}, ReplicasPath, queries)
		if response.Err == nil && len(response.Body) != len(queries) {
			return nil, fmt.Errorf("%s: received %d replicas; expected %d", node, len(response.Body), len(queries))
		}
		return response.Body, response.Err
	}
	batch := slices.Clone(queries)
	for index := range batch {
		batch[index].OmitLarge = true
	}
	answers, err := call(batch...)
	if err != nil {
		return nil, err
	}
	var workers errgroup.Group
	var takenCount atomic.Int64
	for range largeQueryConcurrency {
		// A worker stops at its first failure, which bounds the wait for a node that has stopped answering.
		workers.Go(func() error {
			for index := takenCount.Add(1) - 1; index < int64(len(answers)); index = takenCount.Add(1) - 1 {
				if answers[index].IsOmitted {
					single, err := call(queries[index])
					if err != nil {
						return err
					}
					answers[index] = single[0]
				}
			}
			return nil
		})
	}
	return answers, workers.Wait()
}

// QueryReplicas returns, for each of matches, the replicas of the holders that answer. It
// asks no node in skipped, and adds each node that fails to it.
func (c *Client) QueryReplicas(
	ctx context.Context, matches []cluster.MatchRecord, skipped map[string]bool,
) [][]Replica {
	indexesByNode := map[string][]int{}
	for index := range matches {
		for _, node := range matches[index].ListHolders() {
			if !skipped[node] && matches[index].State != protocol.MatchDeleted {
				indexesByNode[node] = append(indexesByNode[node], index)
			}
		}
	}
	replicas := make([][]Replica, len(matches))
	var calls sync.WaitGroup
	var mutex sync.Mutex
	queryBatch := func(node string, indexes []int) bool {
		queries := make([]ReplicaQuery, len(indexes))
		for position, index := range indexes {
			queries[position] = NewReplicaQuery(&matches[index].Assignment)
		}
		answers, _ := c.ListReplicas(ctx, node, queries)
		mutex.Lock()
		defer mutex.Unlock()
		if answers == nil {
			skipped[node] = true
			return false
		}
		for position, index := range indexes {
			if !answers[position].IsOmitted {
				replicas[index] = append(replicas[index], answers[position])
			}
		}
		return true
	}
	for node, indexes := range indexesByNode {
		calls.Go(func() {
			for batch := range slices.Chunk(indexes, MaxBatchSize) {
				if !queryBatch(node, batch) {
					return
				}
			}
		})
	}
	calls.Wait()
	return replicas
}

// CheckAllAnswered returns an error that names a holder without a replica of its current process, or whose trust is pending.
func CheckAllAnswered(set cluster.ReplicaSet, replicas []Replica) error {
	for _, node := range set.ListHolders() {
		if replica := FindReplica(replicas, node); replica.Node == "" {
			return fmt.Errorf("%s did not answer", node)
		} else if replica.IsTrustPending {
			return fmt.Errorf("%s has not listed its assigned matches yet", node)
		} else if max(replica.Trust, replica.DiskTrust) != record.TrustNone && isSuperseded(replicas, node) {
			return fmt.Errorf("%s lacks the latest claim to its votes, so another process may have its ID", node)
		}
	}
	return nil
}

// CanProveAbsence reports whether a frame that none of replicas holds or marks as lost was never saved.
// Two voters that lost nothing overlap with every pair that saved a frame. The union of all
// holders is what reconciling would give, so restarted nodes count in it.
func CanProveAbsence(set cluster.ReplicaSet, replicas []Replica) bool {
	hasQuorum := countTrustedVoters(set, replicas, record.TrustFull) >= Quorum ||
		countTrustedVoters(set, replicas, record.TrustVote) >= Quorum && CheckAllAnswered(set, replicas) == nil
	return hasQuorum && !IsOutdated(set, replicas)
}

// FindReplica returns the answer of node, or an empty replica without trust if replicas have none.
func FindReplica(replicas []Replica, node string) Replica {
	if index := slices.IndexFunc(replicas, func(replica Replica) bool { return replica.Node == node }); index >= 0 {
		return replicas[index]
	}
	return Replica{}
}

// isSuperseded reports whether one of replicas has a claim to the votes of node by another disk, which the answer of node lacks.
// A disk that holds such a claim has succeeded its owner or copied its records.
func isSuperseded(replicas []Replica, node string) bool {
	answer := FindReplica(replicas, node)
	return slices.ContainsFunc(replicas, func(replica Replica) bool {
		claim := replica.Summary.Manifest.DiskClaims[node]
		return claim.Version > answer.Summary.Manifest.DiskClaims[node].Version && claim.Disk != answer.Disk
	})
}

// countTrustedVoters counts the voters whose votes are in replicas with at least minTrust. A predecessor
// answers for a replacement that has not voted, also after it has filled another vacancy. A replacement says
// so itself. It also casts no vote before its predecessor has stored the version that added it.
func countTrustedVoters(set cluster.ReplicaSet, replicas []Replica, minTrust record.Trust) (count int) {
	isCurrent := func(replica Replica) bool {
		return !replica.HasMissedContinuation(replicas) && !isSuperseded(replicas, replica.Node)
	}
	for _, node := range set.Archives {
		voter, predecessor := FindReplica(replicas, node), FindReplica(replicas, set.Predecessors[node])
		hasNotVoted := voter.DiskTrust >= minTrust || predecessor.Summary.Manifest.Version < set.AddedVersions[node]
		isPredecessorTrusted := max(predecessor.Trust, predecessor.DiskTrust) >= minTrust && isCurrent(predecessor)
		if voter.Trust >= minTrust && isCurrent(voter) || hasNotVoted && isPredecessorTrusted {
			count++
		}
	}
	return count
}

// HasMissedContinuation reports whether one of replicas shows that the match continued after r.TrustedEnd without r.
// A node checks this before it copies frames, so each later frame that r holds is from an origin. If no replica has an
// earlier one of that epoch, the epoch has continued since the index of r was rebuilt.
func (r *Replica) HasMissedContinuation(replicas []Replica) bool {
	listLaterFrames := func(epoch record.EpochSummary) record.RangeSet {
		if epoch.Epoch < r.TrustedEnd.Epoch {
			return nil
		} else if epoch.Epoch > r.TrustedEnd.Epoch {
			return epoch.Frames
		}
		return epoch.Frames.Subtract(record.RangeSet{{First: 0, Last: r.TrustedEnd.Sequence}})
	}
	hasMissed := func(epoch record.EpochSummary) bool {
		own := r.Summary.GetEpoch(epoch.Epoch)
		offered, held := listLaterFrames(epoch), listLaterFrames(own)
		isOtherGrant := own.Descriptor != nil && epoch.Descriptor != nil && own.Descriptor.Nonce != epoch.Descriptor.Nonce
		return len(offered) > 0 && (isOtherGrant || len(held) == 0 || offered[0].First < held[0].First)
	}
	return r.TrustedEnd != nil && slices.ContainsFunc(replicas, func(other Replica) bool { return slices.ContainsFunc(other.Summary.Epochs, hasMissed) })
}

// IsOutdated reports whether one of replicas knows another replica set, whose nodes may hold more.
func IsOutdated(set cluster.ReplicaSet, replicas []Replica) bool {
	return ResolveReplicaSet(set, replicas).Version != set.Version
}

// MergeReplicas returns the union of the replicas of match. If isFinal, no other answer
// could add a saved frame. If every holder has answered and they still cannot prove absence, more
// than one disk was lost, and the union marks the frames that it lacks as lost.
func MergeReplicas(match *cluster.MatchRecord, replicas []Replica) (union record.Summary, isFinal bool) {
	union = MergeSummaries(replicas)
	// Coordinators record only an End that a node has stored.
	lacksEnd := match.State == protocol.MatchEnded && !match.Abandoned && !union.HasEnd()
	lastEpoch := max(match.Epoch, union.GetLastEpoch())
	end := record.NewMarker(record.TypeEnd, "", protocol.FrameID{Epoch: lastEpoch, Sequence: match.LastSequence})
	switch {
	case union.Deleted || union.IsSelfContained(match.Epoch) ||
		!lacksEnd && CanProveAbsence(match.ReplicaSet, replicas):
		return union, true
	case IsOutdated(match.ReplicaSet, replicas):
		return union, false
	case lacksEnd && countTrustedVoters(match.ReplicaSet, replicas, record.TrustFull) >= Quorum:
		union.Add(&end) // only the third node had stored it, so its absence shows no loss of a saved record
		return union, true
	case len(match.Archives) < ReplicaCount || CheckAllAnswered(match.ReplicaSet, replicas) != nil:
		return union, false
	}
	if lacksEnd {
		union.Add(&end)
	}
	for epoch := uint32(1); epoch <= lastEpoch; epoch++ {
		union.MarkUnprovenAsLost(epoch)
	}
	return union, true
}
