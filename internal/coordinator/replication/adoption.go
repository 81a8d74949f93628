package replication

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
)

// adoptArchives gives archive nodes to the live matches that have none.
func (a *Auditor) adoptArchives(ctx context.Context) error {
	if a.IsImporting() || !a.Store.HasQuorum() {
		return nil // a restored record may lack a replica set that the nodes store
	}
	current := a.newAudit("")
	var writes errgroup.Group
	writes.SetLimit(writeConcurrency)
	for _, live := range a.Store.ListLiveMatches() {
		if len(live.Record.Archives) > 0 || live.Record.Ending {
			continue
		}
		match := live.Record
		if match.ReplicaSet = current.planAdoption(match.Assignment); len(match.Archives) == 0 {
			break
		}
		writes.Go(func() error {
			_, err := a.Store.PutMatch(ctx, match)
			if err == nil {
				a.Logger.Info("match adopted archive nodes", "match", match.Match, "archives", match.Archives)
			} else if errors.Is(err, store.ErrConflict) {
				return nil // the next poll decides again
			}
			return err
		})
	}
	return writes.Wait()
}

// planAdoption returns the first replica set of a match, or zero if too few nodes are healthy.
// No frame was saved before, so they vote and prove absence at once, as after a grant. As AddedArchives,
// or if their trust were not initialized yet, they would count the earlier frames as lost.
func (p *planner) planAdoption(match cluster.Assignment) cluster.ReplicaSet {
	candidates := slices.DeleteFunc(slices.Clone(p.archives), func(node cluster.NodeStatus) bool { return p.removed[node.ID] || !p.isHealthy(node) })
	if len(candidates) < nodeapi.ReplicaCount {
		return cluster.ReplicaSet{}
	}
	match.ReplicaSet = cluster.ReplicaSet{Version: 1, AdoptedEpoch: match.Epoch}
	for range nodeapi.ReplicaCount {
		match.Archives = append(match.Archives, p.chooseArchive(candidates, match))
	}
	for _, node := range candidates {
		if slices.Contains(match.Archives, node.ID) && node.Load.Archive != nil {
			match.AddDisk(node.Load.Archive.LogEnd.Disk)
		}
	}
	return match.ReplicaSet
}
