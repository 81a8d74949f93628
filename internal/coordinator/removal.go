package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/grant"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

const (
	// removalDelay lets every coordinator see a removal, and lets grants that had
	// chosen the node commit, before its matches are reassigned.
	removalDelay = time.Second
	// backgroundWriteConcurrency lets raft batch writes without crowding out grants.
	backgroundWriteConcurrency = 32
)

func (s *server) findNode(id string) (cluster.Node, error) {
	report, known := s.nodes.Load().reports[id]
	if !known {
		return cluster.Node{}, protocol.Errorf(protocol.CodeBadRequest, "the cluster has no node with ID %.80q", id)
	}
	return report.Node, nil
}

func (s *server) drainNode(id string) error {
	if _, err := s.findNode(id); err != nil {
		return err
	}
	if !s.registry.RequestDrain(id) {
		return protocol.Errorf(protocol.CodeUnavailable, "node %q sends no heartbeats to this coordinator", id)
	}
	return nil
}

// removeNode records that a dead node will not return. completeRemovals does the rest.
func (s *server) removeNode(ctx context.Context, id string) error {
	stored := s.store.ListNodes()[id]
	if stored.Removed {
		return nil
	}
	node, err := s.findNode(id)
	archiveCount := len(s.nodes.Load().byRole[cluster.RoleArchive])
	switch {
	case err != nil:
		return err
	case node.Live:
		return protocol.Errorf(protocol.CodeBadRequest, "node %q is live; stop it before removing it", id)
	case node.Role == cluster.RoleArchive && archiveCount == grant.ArchiveCount:
		return protocol.Errorf(protocol.CodeBadRequest,
			"removing %q would leave fewer than %d archive nodes; start its replacement first", id, grant.ArchiveCount)
	}
	stored.Node, stored.Removed = node, true
	return s.store.PutNode(ctx, stored)
}

// completeRemovals runs on every coordinator, so a removal survives the failure
// of any one. Compare-and-swap makes the concurrent runs safe.
func (s *server) completeRemovals(ctx context.Context) {
	for id, stored := range s.store.ListNodes() {
		if !stored.Removed || stored.Reassigned || !s.store.HasQuorum() {
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(removalDelay):
		}
		var err error
		if stored.Role != cluster.RoleArchive {
			err = s.store.DeleteNode(ctx, stored)
		} else if err = s.reassignArchive(ctx, id); err == nil {
			stored.Reassigned = true
			err = s.store.PutNode(ctx, stored)
		}
		if err == nil {
			s.logger.Info("removed node", "id", id)
		} else if !errors.Is(err, store.ErrConflict) {
			s.logger.Warn("node removal is incomplete and will be retried", "id", id, "error", err)
		}
	}
}

func (s *server) reassignArchive(ctx context.Context, removedID string) error {
	for after := ""; ; {
		page, err := s.listArchiveMatches(ctx, removedID, after)
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(backgroundWriteConcurrency)
		for _, record := range page.Records {
			group.Go(func() error {
				return s.updateMatch(ctx, record.Match, func(match *store.Match) error { return s.replaceArchive(match, removedID) })
			})
		}
		if err := group.Wait(); err != nil || page.Next == "" {
			return err
		}
		after = page.Next
	}
}

func (s *server) replaceArchive(match *store.Match, removedID string) error {
	index := slices.Index(match.Archives, removedID)
	if index < 0 || match.State == protocol.MatchDeleted {
		return errUnchanged
	}
	isRemoved := func(id string) bool { return id == removedID }
	candidates := slices.DeleteFunc(slices.Clone(s.nodes.Load().byRole[cluster.RoleArchive]),
		func(node cluster.NodeStatus) bool { return isRemoved(node.ID) })
	selected := slices.DeleteFunc(slices.Clone(match.Archives), isRemoved)
	s.useSelector(func(selector *grant.Selector) { selected = selector.ChooseArchives(candidates, selected) })
	if len(selected) < grant.ArchiveCount {
		return fmt.Errorf("no archive node can replace %q in match %q", removedID, match.Match)
	}
	match.Archives[index] = selected[grant.ArchiveCount-1]
	match.Version++
	match.AddedArchives = append(slices.DeleteFunc(match.AddedArchives, isRemoved), match.Archives[index])
	return nil
}
