package nodeapi

import (
	"cmp"
	"maps"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// ExcludeOtherGrants returns replicas with one grant of each epoch, because restored coordinators can grant an epoch twice.
// The grant that preferred holds wins, or else the decided one, or else that of the most replicas. The frames
// that only other grants have become Undeniable.
func ExcludeOtherGrants(match *cluster.MatchRecord, replicas []Replica, preferred *record.Summary) []Replica {
	replicas = slices.Clone(replicas)
	for epoch := range listContestedEpochs(&match.Decision, replicas) {
		countsByNonce, framesByNonce := map[uint32]int{}, map[uint32]record.RangeSet{}
		for index := range replicas {
			if held := replicas[index].Summary.GetEpoch(epoch); held.Descriptor != nil {
				countsByNonce[held.Descriptor.Nonce]++
				framesByNonce[held.Descriptor.Nonce] = framesByNonce[held.Descriptor.Nonce].Union(held.Frames)
			}
		}
		if decidedNonce := match.Decision.GetEpoch(epoch).Nonce; decidedNonce != 0 {
			countsByNonce[decidedNonce] = len(replicas) + 1
		}
		isRecorded := func(nonce uint32) bool { return epoch == match.Epoch && nonce == match.Nonce }
		winner := slices.MaxFunc(slices.Collect(maps.Keys(countsByNonce)), func(a, b uint32) int {
			return cmp.Or(cmp.Compare(countsByNonce[a], countsByNonce[b]), cluster.CompareBools(isRecorded(a), isRecorded(b)), cmp.Compare(b, a))
		})
		if start := preferred.GetEpoch(epoch).Descriptor; start != nil {
			winner = start.Nonce
		}
		for index := range replicas {
			summary := &replicas[index].Summary
			if held := summary.GetEpoch(epoch); held.Descriptor != nil && held.Descriptor.Nonce != winner {
				*summary = summary.Clone()
				*summary.EnsureEpoch(held.Epoch) = record.EpochSummary{Epoch: held.Epoch, Undeniable: held.Frames.Subtract(framesByNonce[winner])}
			}
		}
	}
	return replicas
}

// listContestedEpochs returns the epochs of which decision and replicas name more than one grant.
func listContestedEpochs(decision *cluster.Decision, replicas []Replica) map[uint32]bool {
	contested, noncesByEpoch := map[uint32]bool{}, map[uint32]uint32{}
	for index := range replicas {
		for _, held := range replicas[index].Summary.Epochs {
			if held.Descriptor == nil {
				continue
			} else if _, isKnown := noncesByEpoch[held.Epoch]; !isKnown {
				noncesByEpoch[held.Epoch] = cmp.Or(decision.GetEpoch(held.Epoch).Nonce, held.Descriptor.Nonce)
			}
			if noncesByEpoch[held.Epoch] != held.Descriptor.Nonce {
				contested[held.Epoch] = true
			}
		}
	}
	return contested
}
