package coordinator

import (
	"cmp"
	"context"
	"slices"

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
		ListArchives: s.listArchiveReports, DeleteCopies: s.catalog.StoreTombstone, DeleteMatch: s.catalog.DeleteMatch,
		GetRank: func() int {
			return objecttier.RankCoordinator(s.runtime.Self.ID, s.objects.GetHealth(), s.listWorkingCoordinators())
		},
		IsConfiguredOnAll: func() bool {
			return !slices.ContainsFunc(s.listWorkingCoordinators(), func(peer cluster.NodeStatus) bool {
				return peer.Load.ObjectStore == nil || peer.Load.ObjectStore.URL != s.objects.GetLocation()
			})
		},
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

// listWorkingCoordinators returns the other coordinators that are live and ready.
func (s *server) listWorkingCoordinators() []cluster.NodeStatus {
	return slices.DeleteFunc(slices.Clone(s.nodes.Load().byRole[cluster.RoleCoordinator]), func(peer cluster.NodeStatus) bool {
		return peer.ID == s.runtime.Self.ID || !peer.Live || !peer.Ready
	})
}

// lookUpReleased is objecttier.Tier.LookUpID. Without --object-store, it answers as during an outage once a match has moved.
func (s *server) lookUpReleased(ctx context.Context, id string, isStart bool) (absent store.Match, doubt, err error) {
	if s.objects != nil {
		return s.objects.LookUpID(ctx, id, isStart)
	} else if !isStart {
		return absent, s.store.CheckNoneReleased(ctx), nil
	}
	guard, err := s.store.ReadReleaseGuard(ctx, id)
	if absent.RequireUnreleased(guard); guard.HasID {
		err = store.ErrNoObjectStore
	}
	return absent, nil, err
}

// checkExpiry returns nil if retention may delete match. The archive nodes' sizes count recordings that wait to move, so a
// size limit deletes none of those, and no other while moves fail or lag.
func (s *server) checkExpiry(ctx context.Context, match store.Match, isBySize bool) error {
	if isBySize && health.CountObjectStoreProblems(s.getStatus().Nodes) > 0 {
		return store.ErrConflict
	} else if isBySize && s.objects != nil {
		if err := s.objects.CheckSizeExpiry(ctx, &match); err != nil {
			return err
		}
	}
	return s.catalog.CheckStoredState(ctx, match)
}

// recallMatch is readIncarnation for a key that etcd lacks.
func (s *server) recallMatch(ctx context.Context, key cluster.MatchKey) (store.Match, error) {
	if s.objects == nil {
		return store.Match{}, cmp.Or[error](s.store.CheckNoneReleased(ctx), newUnknownMatchError(string(key)))
	}
	match, err := s.objects.RecallMatch(ctx, key)
	if err == nil && match.Revision == 0 {
		err = newUnknownMatchError(key.Name())
	}
	return match, err
}

// storeKeep is catalog.Catalog.StoreRecord for every tier that has the match.
func (s *server) storeKeep(ctx context.Context, match store.Match) (held cluster.MatchRecord, err error) {
	if match.IsRecalled { // the mover would release the record during a write to a distant object store
		return match.MatchRecord, nil
	}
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
	if diskError == nil {
		return duration, missingFrameCount, nil
	} else if s.objects == nil {
		return 0, 0, cmp.Or(s.store.CheckNoneReleased(ctx), diskError)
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
