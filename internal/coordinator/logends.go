package coordinator

import (
	"context"
	"time"
)

// logEndInterval is how far the stored end of an archive node's log lags behind its reports.
const logEndInterval = 2 * time.Second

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
