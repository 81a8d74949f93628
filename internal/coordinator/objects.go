package coordinator

import (
	"cmp"
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/health"
	"tuvalo.example/spectator/internal/coordinator/objecttier"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// openObjectTier leaves s.objects nil without an object store.
func (s *server) openObjectTier() (err error) {
	s.objects, err = objecttier.New(objecttier.Config{
		Flags: s.config.ObjectStore, Store: s.store, Nodes: s.archiveClient, Logger: s.logger, Metrics: s.runtime.Metrics,
		GetRank: s.getCoordinatorRank, ListArchives: s.listArchiveReports,
		DeleteCopies: s.catalog.StoreTombstone, DeleteMatch: s.catalog.DeleteMatch,
		MayLackRecords: func() bool {
			return !s.nodes.Load().knowsEveryNode() || len(s.catalog.ListUncomparedNodes()) >= nodeapi.Quorum
		},
	})
	if s.objects != nil {
		s.catalog.Objects = s.objects
	}
	promauto.With(s.runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_object_store_failing_nodes", Help: "Nodes that cannot use the object store, or lack the one that others have.",
	}, func() float64 { return float64(health.CountObjectStoreProblems(s.getStatus().Nodes)) })
	return err
}

// recallMatch is readIncarnation for a key that etcd lacks.
func (s *server) recallMatch(ctx context.Context, key cluster.MatchKey) (store.Match, error) {
	match, err := s.objects.RecallMatch(ctx, key)
	if err == nil && match.Revision == 0 {
		err = newUnknownMatchError(key.Name())
	}
	return match, err
}

// storeKeep is catalog.Catalog.StoreRecord for every tier that has the match.
func (s *server) storeKeep(ctx context.Context, match store.Match) (held cluster.MatchRecord, err error) {
	held, err = s.catalog.StoreRecord(ctx, match.MatchRecord)
	if !match.IsStored() {
		return held, err
	} else if s.objects == nil {
		return held, protocol.Errorf(protocol.CodeUnavailable, "match %q is stored, but this coordinator has no --object-store", match.Match)
	}
	keepVersion, objectError := s.objects.StoreKeep(ctx, match)
	held.KeepVersion = max(held.KeepVersion, keepVersion)
	return held, cmp.Or(err, objectError)
}

// describeRecording is replication.Auditor.DescribeRecording for a match in either tier.
func (s *server) describeRecording(ctx context.Context, key cluster.MatchKey) (protocol.Microseconds, int, error) {
	duration, missingFrameCount, diskError := s.auditor.DescribeRecording(ctx, key)
	if diskError == nil || s.objects == nil {
		return duration, missingFrameCount, diskError
	}
	match, _, err := s.objects.LookUpKey(ctx, key)
	if err != nil || !match.IsStored() || match.State == protocol.MatchDeleted {
		return 0, 0, cmp.Or(err, diskError)
	}
	found, reader, err := s.archiveClient.OpenRecording(ctx, new(match.ToReleased()))
	if err != nil || found.IsDeleted {
		return 0, 0, cmp.Or(err, diskError)
	}
	missingFrameCount, err = replication.CountMissingFrames(ctx, reader, found.Replicas[0].Node, &match.MatchRecord)
	return match.Duration, missingFrameCount, err
}
