package nodeapi

import (
	"cmp"
	"maps"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// ExcludeOtherGrants returns replicas with one grant of each epoch, because restored coordinators can grant an epoch twice.
// The grant that preferred holds wins, or else that of the most replicas. The frames that only other grants have become Undeniable.
func ExcludeOtherGrants(match *cluster.MatchRecord, replicas []Replica, preferred *record.Summary) []Replica {
	replicas = slices.Clone(replicas)
	for _, epoch := range MergeSummaries(replicas).Epochs {
		countsByNonce, framesByNonce := map[uint32]int{}, map[uint32]record.RangeSet{}
		for index := range replicas {
			if held := replicas[index].Summary.GetEpoch(epoch.Epoch); held.Descriptor != nil {
				countsByNonce[held.Descriptor.Nonce]++
				framesByNonce[held.Descriptor.Nonce] = framesByNonce[held.Descriptor.Nonce].Union(held.Frames)
			}
		}
		if len(countsByNonce) < 2 {
			continue
		}
		isRecorded := func(nonce uint32) bool { return epoch.Epoch == match.Epoch && nonce == match.Nonce }
		winner := slices.MaxFunc(slices.Collect(maps.Keys(countsByNonce)), func(a, b uint32) int {
			return cmp.Or(cmp.Compare(countsByNonce[a], countsByNonce[b]), cluster.CompareBools(isRecorded(a), isRecorded(b)), cmp.Compare(b, a))
		})
		if start := preferred.GetEpoch(epoch.Epoch).Descriptor; start != nil {
			winner = start.Nonce
		}
		for index := range replicas {
			summary := &replicas[index].Summary
			if held := summary.GetEpoch(epoch.Epoch); held.Descriptor != nil && held.Descriptor.Nonce != winner {
				*summary = summary.Clone()
				*summary.EnsureEpoch(held.Epoch) = record.EpochSummary{Epoch: held.Epoch, Undeniable: held.Frames.Subtract(framesByNonce[winner])}
			}
		}
	}
	return replicas
}
