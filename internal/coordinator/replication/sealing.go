package replication

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/seal"
	"tuvalo.example/spectator/internal/node/wait"
)

// startSealing adds the seals that a grant or an End has omitted for lack of an archive quorum.
// It returns true if the match needs none.
func (a *Auditor) startSealing(ctx context.Context, writes *errgroup.Group, copies *matchCopies) (isSealed bool) {
	isSealed = seal.FindUnsealedEpoch(copies.MatchRecord, &copies.union) == 0
	if !isSealed && nodeapi.CanProveAbsence(copies.ReplicaSet, copies.replicas) {
		writes.Go(func() error {
			(&seal.Service{Nodes: a.Nodes}).SealGaps(ctx, *copies.MatchRecord)
			return nil // the next pass checks the result
		})
	}
	return isSealed
}

// sealLiveMatches runs until ctx ends. Playlists wait for these seals, and audits can be minutes apart.
func (a *Auditor) sealLiveMatches(ctx context.Context) {
	var checkedEpochs map[cluster.MatchKey]uint32
	for wait.Sleep(ctx, pollInterval) == nil {
		previous := checkedEpochs
		checkedEpochs = map[cluster.MatchKey]uint32{}
		var records []cluster.MatchRecord
		for _, live := range a.Store.ListLiveMatches() {
			if match := live.Record.MatchRecord; previous[match.Key()] == match.Epoch {
				checkedEpochs[match.Key()] = match.Epoch
			} else if match.Epoch > 1 && len(match.Archives) > 0 && a.Store.HasQuorum() {
				records = append(records, match)
			}
		}
		var writes errgroup.Group
		writes.SetLimit(writeConcurrency)
		for index, replicas := range a.Nodes.QueryReplicas(ctx, records, map[string]bool{}) {
			if match := &records[index]; a.startSealing(ctx, &writes, newMatchCopies(match, replicas)) {
				checkedEpochs[match.Key()] = match.Epoch
			}
		}
		_ = writes.Wait()
	}
}
