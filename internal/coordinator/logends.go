package coordinator

import (
	"cmp"
	"context"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/protocol"
)

// logEndInterval is how far the stored end of an archive node's log lags behind its reports.
const logEndInterval = 2 * time.Second

// archiveOpenTimeout bounds the wait of new matches for an archive node's store, whose index can take hours to rebuild.
const archiveOpenTimeout = 10 * time.Second

// storeLogEnds lets archive nodes detect a rollback of their disks after the coordinators have
// restarted. One coordinator writes, and its next call repeats a write that fails.
func (s *server) storeLogEnds(ctx context.Context) {
	if s.getCoordinatorRank() > 0 {
		return
	}
	storedNodes := s.store.ListNodes()
	for _, report := range s.listArchiveReports() {
		stored, isStored := storedNodes[report.ID]
		if !isStored || report.LogEnd.Disk == "" || report.LogEnd == stored.LogEnd {
			continue
		}
		stored.LogEnd = report.LogEnd
		if err := s.store.PutNode(ctx, stored); err != nil {
			s.logger.Debug("cannot store the end of a node's log", "id", report.ID, "error", err)
		}
	}
}

// addDisks adds the known disks of the nodes of a new match to set. It fails while two of those are about
// to list their matches. They would take this one for older than their disks, and so for lost.
func (s *server) addDisks(table *nodeTable, set *cluster.ReplicaSet) error {
	storedNodes := s.store.ListNodes()
	var starting []string
	for _, id := range set.Archives {
		report := table.reports[id]
		if !report.Live && !table.hasHeardEveryNode() {
			return errStarting // an old disk of this coordinator may list nodes that others have replaced
		}
		disk := cmp.Or(report.LogEnd.Disk, storedNodes[id].LogEnd.Disk)
		set.AddDisk(disk)
		if report.Live && isArchiveStarting(report, disk) {
			starting = append(starting, id)
		}
	}
	if len(starting) >= nodeapi.Quorum {
		return protocol.Errorf(protocol.CodeUnavailable, "archive nodes %v are starting", starting)
	}
	return nil
}

func isArchiveStarting(report membership.Report, knownDisk string) bool {
	switch health := report.Load.Archive; {
	case report.ReceivedAt == 0: // only other coordinators have heard it
		return knownDisk == ""
	case report.Ready:
		return false
	case health == nil:
		return report.Load.UptimeMillis < archiveOpenTimeout.Milliseconds()
	default:
		return health.Error == "" && health.LogEnd.Disk == ""
	}
}
