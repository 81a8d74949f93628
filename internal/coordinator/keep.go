package coordinator

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// setKept also tells the archive nodes, so that a rebuilt record keeps the match out of retention.
// If they have a later change than a stale record, it repeats its own above that one.
func (s *server) setKept(ctx context.Context, id string, isKept bool, condition precondition) error {
	for heldVersion := uint32(0); ; {
		match, err := s.readMatch(ctx, id)
		if err := cmp.Or(err, condition.checkRevision(&match), match.CheckRecorded()); err != nil {
			return err
		}
		match.KeepVersion = max(match.KeepVersion, heldVersion)
		if match.IsKept() != isKept {
			match.KeepVersion++
		}
		if match, err = s.store.PutMatch(ctx, match); errors.Is(err, store.ErrConflict) {
			continue
		} else if err != nil {
			return err
		}
		held, err := s.catalog.StoreRecord(ctx, match.MatchRecord)
		heldVersion = held.KeepVersion
		if err != nil || heldVersion <= match.KeepVersion {
			return err
		}
		if condition != "" { // the later change may be that of a later request
			condition = precondition(formatRevision(&match))
		}
	}
}

// storeMarkers returns what a quorum of the archive nodes of stored hold once they have markers.
func (s *server) storeMarkers(
	ctx context.Context, stored *cluster.MatchRecord, markers record.Summary,
) (record.Summary, error) {
	request := []nodeapi.MergeRequest{{ReplicaQuery: nodeapi.ReplicaQuery{Match: stored.Key()}, Markers: markers}}
	responses := nodeapi.CallNodes[[1]nodeapi.Replica](context.WithoutCancel(ctx), s.archiveClient, stored.Archives, nodeapi.MergePath, request)
	var replicas []nodeapi.Replica
	var reasons []string
	for range stored.Archives {
		if response := <-responses; response.Err != nil {
			reasons = append(reasons, response.Err.Error())
		} else if replicas = append(replicas, response.Body[0]); len(replicas) == nodeapi.Quorum {
			return nodeapi.MergeSummaries(replicas), nil
		}
	}
	return record.Summary{}, protocol.Errorf(protocol.CodeUnavailable,
		"the change is in force, but too few archive nodes have stored it yet (%s)", strings.Join(reasons, "; "))
}
