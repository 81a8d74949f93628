package catalog

import (
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
)

// removeOtherGrants returns replicas without those of another broadcast under the key of match, which an etcd
// that was rolled back can cause. Their sequences overlap, so a union would mix both. Without a record, the first replica decides.
func (c *Catalog) removeOtherGrants(key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica) []nodeapi.Replica {
	holders, nonces := match.ListHolders(), map[uint32]uint32{}
	if match.Nonce != 0 {
		nonces[match.Epoch] = match.Nonce
	}
	addNonces := func(replica nodeapi.Replica) {
		for _, epoch := range replica.Summary.Epochs {
			if epoch.Descriptor != nil {
				nonces[epoch.Epoch] = epoch.Descriptor.Nonce
			}
		}
	}
	for _, node := range holders {
		addNonces(nodeapi.FindReplica(replicas, node))
	}
	return slices.DeleteFunc(replicas, func(replica nodeapi.Replica) bool {
		if slices.Contains(holders, replica.Node) || !hasOtherNonce(&replica.Summary, nonces) {
			addNonces(replica)
			return false
		}
		c.otherGrantLog.Do(func() {
			c.Logger.Error("an archive node holds another broadcast under the key of a match; "+
				"to export it, restore that node's segments in a separate cluster", "match", key, "archive", replica.Node)
		})
		return true
	})
}

// hasOtherNonce compares the first epoch that summary and nonces have in common.
func hasOtherNonce(summary *record.Summary, nonces map[uint32]uint32) bool {
	for _, epoch := range summary.Epochs {
		if nonce, isKnown := nonces[epoch.Epoch]; isKnown && epoch.Descriptor != nil {
			return epoch.Descriptor.Nonce != nonce
		}
	}
	return false
}
