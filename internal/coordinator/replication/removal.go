package replication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/coordinator/survey"
	"tuvalo.example/spectator/protocol"
)

// CheckRemoval returns a CodeBadRequest error unless two other nodes are known to
// hold every saved frame of each match of node. It asks them now. Nodes in removed may still answer, but do not count.
func (a *Auditor) CheckRemoval(ctx context.Context, node string, removed map[string]bool) error {
	if others := a.ListUncomparedNodes(); len(others) >= nodeapi.Quorum && slices.Contains(others, node) {
		return protocol.Errorf(protocol.CodeBadRequest,
			"nodes %s have been down since this coordinator started, so only they may know some matches; start them, or give up the copies of %q with --accept-data-loss",
			strings.Join(others, ", "), node)
	}
	var needed []string
	neededCount := 0
	isHeld := func(match *store.Match) bool { return slices.Contains(match.ListHolders(), node) }
	failedNodes := maps.Clone(removed)
	absent := maps.Clone(removed)
	absent[node] = true
	nodes, err := a.surveyNodes(ctx, absent, failedNodes)
	if err != nil {
		return err
	}
	err = a.visitMatches(ctx, selectDoubtful(nodes, node).listIDs(), absent, failedNodes, isHeld, func(_ store.Match, copies *matchCopies) {
		if copies.needsNode(node) {
			if neededCount++; neededCount <= maxNamedMatches {
				needed = append(needed, copies.Match)
			}
		}
	})
	if err != nil || neededCount == 0 {
		return err
	}
	maps.DeleteFunc(failedNodes, func(failed string, _ bool) bool { return removed[failed] || failed == node })
	if silent := a.listSilentNodes(failedNodes); len(silent) > 0 {
		return protocol.Errorf(protocol.CodeUnavailable,
			"the copies of %d matches on %s are unknown, because those nodes did not answer", neededCount, strings.Join(silent, ", "))
	}
	return protocol.Errorf(protocol.CodeBadRequest,
		"without node %q, %d matches have fewer than two copies that are known to be complete, among them %s; "+
			"wait for repair, or start the node and run 'tuvalo decommission', or give up its copies with --accept-data-loss",
		node, neededCount, strings.Join(needed, ", "))
}

// selectDoubtful returns the matches of node that nodes, a survey of the others, does not show to have two complete copies.
func selectDoubtful(nodes *survey.Survey, node string) entrySet {
	selected := selectUnsettled(nodes.Snapshot)
	for entry := range nodes.ListPendingSettled() {
		if nodes.CountCompleteCopies(entry) < nodeapi.Quorum {
			selected[entry] = true
		}
	}
	nodes.VisitSettled(0, func(set *matchindex.NodeSet) bool {
		return slices.Contains(set.Holders, node) && nodes.CountAnswers(set.Holders) < nodeapi.Quorum
	}, selected.addEntry)
	return selected
}

// copyTombstones stores the tombstones of node on other nodes. Coordinators forget deleted
// matches, so without a tombstone a restored backup would list them again.
func (a *Auditor) copyTombstones(ctx context.Context, node string, current *audit) error {
	var targets []string
	for _, candidate := range current.archives {
		if current.isHealthy(candidate) && len(targets) < nodeapi.ReplicaCount {
			targets = append(targets, candidate.ID)
		}
	}
	for after := cluster.MatchKey(""); ; {
		keys, err := a.Nodes.ListTombstones(ctx, node, after)
		requests := make([]nodeapi.MergeRequest, len(keys))
		for index, key := range keys {
			requests[index].Match, requests[index].Markers.Deleted, after = key, true, key
		}
		responses := nodeapi.CallNodes[[]nodeapi.Replica](ctx, a.Nodes, targets, nodeapi.MergePath, requests)
		for range targets {
			err = cmp.Or(err, (<-responses).Err)
		}
		if err != nil || len(keys) < nodeapi.MaxBatchSize {
			return err
		}
	}
}
