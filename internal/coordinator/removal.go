package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// removalResponseTimeout is below a client's timeout for a response.
	removalResponseTimeout = 10 * time.Second
	// backgroundWriteConcurrency lets raft batch writes without crowding out grants.
	backgroundWriteConcurrency = 32
)

// errConcurrentRemoval means that the check of a removal may have counted the copies of a node that is now removed.
var errConcurrentRemoval = errors.New("another archive node was removed during the check")

func selectRemovedArchives(storedNodes map[string]store.Node) map[string]bool {
	removed := map[string]bool{}
	for id, stored := range storedNodes {
		if stored.Removed && stored.Role == cluster.RoleArchive {
			removed[id] = true
		}
	}
	return removed
}

func (s *server) findNode(id string) (cluster.Node, error) {
	report, known := s.nodes.Load().reports[id]
	if !known {
		return cluster.Node{}, protocol.Errorf(protocol.CodeBadRequest, "the cluster has no node with ID %.80q", id)
	}
	return report.Node, nil
}

// drainNode needs no quorum, so its revision is the process. A late copy then cannot stop the next process.
func (s *server) drainNode(id string, condition precondition) error {
	if _, err := s.findNode(id); err != nil {
		return err
	}
	return s.registry.RequestDrain(clock.Now(), id, func(instance uint64) error { return condition.compareRevision("node", hashRevision(instance)) })
}

// countOtherArchives counts the archive nodes besides id that stay, by their records in storedNodes.
func (s *server) countOtherArchives(id string, storedNodes map[string]store.Node) (presentCount, stayingCount int) {
	for _, node := range s.nodes.Load().byRole[cluster.RoleArchive] {
		if stored := storedNodes[node.ID]; node.ID != id && !stored.Removed {
			if presentCount++; !stored.Decommissioning {
				stayingCount++
			}
		}
	}
	return presentCount, stayingCount
}

// checkRemovalCount lets a cluster that already has too few archive nodes remove them, to run without saving.
func (s *server) checkRemovalCount(node cluster.Node, storedNodes map[string]store.Node) error {
	if count, _ := s.countOtherArchives(node.ID, storedNodes); node.Role == cluster.RoleArchive && count == grant.ArchiveCount-1 {
		return checkArchiveCount(node.ID, count)
	}
	return nil
}

// checkArchiveCount returns an error unless the count of archive nodes that stay without node id is enough.
func checkArchiveCount(id string, count int) error {
	if count < grant.ArchiveCount {
		return protocol.Errorf(protocol.CodeBadRequest,
			"removing %q would leave fewer than %d archive nodes; start its replacement first", id, grant.ArchiveCount)
	}
	return nil
}

// setDecommissioning starts or stops the auditor's moving of matches away from archive node id.
func (s *server) setDecommissioning(ctx context.Context, id string, isDecommissioning bool, condition precondition) error {
	s.refreshNodes()
	node, err := s.findNode(id)
	if err == nil && node.Role != cluster.RoleArchive {
		return protocol.Errorf(protocol.CodeBadRequest, "node %q has the role %s and stores no matches; drain it instead", id, node.Role)
	} else if err != nil {
		return err
	}
	err = s.updateNode(ctx, node, condition, func(stored *store.Node, all map[string]store.Node) error {
		if stored.Decommissioning = isDecommissioning; !isDecommissioning {
			return nil
		}
		_, stayingCount := s.countOtherArchives(id, all)
		return checkArchiveCount(id, stayingCount)
	})
	return s.commitNodeRefusal(ctx, node, condition, err)
}

// commitNodeRefusal returns err. A final refusal changes the revision first, so that no other copy of the request takes effect.
// A stateless node has no record, and needs none, because it can return after its removal.
func (s *server) commitNodeRefusal(ctx context.Context, node cluster.Node, condition precondition, err error) error {
	if condition == "" || node.Role.IsStateless() || err == nil || protocol.AsError(err).Code != protocol.CodeBadRequest {
		return err
	}
	return cmp.Or(s.updateNode(ctx, node, condition, func(*store.Node, map[string]store.Node) error { return nil }), err)
}

// updateNode applies change to the record of node, again after each conflict.
func (s *server) updateNode(
	ctx context.Context, node cluster.Node, condition precondition, change func(*store.Node, map[string]store.Node) error,
) error {
	node.Live, node.Draining, node.Stalling = false, false, false
	for {
		err := s.store.UpdateNode(ctx, node.ID, func(stored *store.Node, all map[string]store.Node) error {
			if err := condition.checkNodeRevision(stored); err != nil {
				return err
			}
			stored.Node, stored.ChangeID = node, rand.Text()
			return change(stored, all)
		})
		if !errors.Is(err, store.ErrConflict) || wait.Sleep(ctx, refreshInterval) != nil {
			return err
		}
	}
}

// handleRemoveNode lets the check of a large archive continue after a response that asks for a retry.
func (s *server) handleRemoveNode(request *http.Request, _ string) (any, error) {
	id, text := request.PathValue("id"), cmp.Or(request.URL.Query().Get("accept_data_loss"), "false")
	acceptsLoss, err := strconv.ParseBool(text)
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "accept_data_loss %.40q must be true or false", text)
	}
	ctx, condition := context.WithoutCancel(request.Context()), getMandatoryPrecondition(request)
	runRemoval := func() (any, error) {
		for {
			if err := s.removeNode(ctx, id, acceptsLoss, condition); !errors.Is(err, errConcurrentRemoval) {
				return nil, err
			}
		}
	}
	select {
	case result := <-s.removals.DoChan(fmt.Sprintf("%t %q %q", acceptsLoss, id, condition), runRemoval):
		return nil, result.Err
	case <-time.After(removalResponseTimeout):
		return nil, protocol.Errorf(protocol.CodeOverloaded, "the matches of node %q are still being checked", id)
	}
}

// removeNode records that a node will not return. The auditor then gives its matches other nodes.
func (s *server) removeNode(ctx context.Context, id string, acceptsLoss bool, condition precondition) error {
	storedNodes, _, err := s.store.ReadNodes(ctx)
	stored, removed := storedNodes[id], selectRemovedArchives(storedNodes)
	if err != nil || stored.Removed {
		return err
	}
	s.refreshNodes()
	node, err := s.findNode(id)
	if err := cmp.Or(err, condition.checkNodeRevision(&stored)); err != nil {
		return err
	}
	switch {
	case node.Live && !stored.Decommissioning: // a supervisor may have restarted a decommissioned node
		err = newLiveNodeError(s.nodes.Load().reports[id])
	case node.Role == cluster.RoleArchive:
		err = s.checkArchiveRemoval(ctx, node, acceptsLoss, removed)
	}
	if err == nil {
		err = s.updateNode(ctx, node, condition, func(stored *store.Node, all map[string]store.Node) error {
			if !maps.Equal(removed, selectRemovedArchives(all)) {
				return errConcurrentRemoval
			}
			stored.Removed = true
			return s.checkRemovalCount(node, all)
		})
	}
	err = s.commitNodeRefusal(ctx, node, condition, err)
	if err == nil {
		s.logger.Info("removed node", "id", id, "accept_data_loss", acceptsLoss)
		_ = s.catalog.StoreRemovals(ctx) // the catalog repeats it after a failure
	}
	return err
}

// newLiveNodeError is retryable for a node that drains or has announced its exit,
// because the peers' views list it as live for a heartbeat after its exit.
func newLiveNodeError(report membership.Report) error {
	if report.Draining || report.Instance != 0 && report.GetObservation(clock.Now()).ExitedProcess == report.Instance {
		return protocol.Errorf(protocol.CodeUnavailable, "node %q is live, and is draining or has just exited; try again", report.ID)
	}
	return protocol.Errorf(protocol.CodeBadRequest, "node %q is live; stop it before removing it, or run 'tuvalo decommission' for an archive node", report.ID)
}

func (s *server) checkArchiveRemoval(ctx context.Context, node cluster.Node, acceptsLoss bool, removed map[string]bool) error {
	table := s.nodes.Load()
	if err := s.checkRemovalCount(node, s.store.ListNodes()); err != nil {
		return err
	} else if acceptsLoss {
		return nil
	} else if !table.knowsEveryNode() {
		return errStarting
	} else if err := s.catalog.ImportMatches(ctx); err != nil {
		return err
	}
	return s.auditor.CheckRemoval(ctx, node.ID, removed)
}

// forgetRemovedNodes deletes the records of removed nodes once every coordinator has seen
// them. That of an archive node stays, so that its ID is refused if it returns.
func (s *server) forgetRemovedNodes(ctx context.Context) {
	for _, stored := range s.store.ListNodes() {
		if stored.Removed && stored.Role != cluster.RoleArchive && wait.Sleep(ctx, sweepInterval) == nil {
			_ = s.store.DeleteNode(ctx, stored) // the next call repeats it
		}
	}
}
