package coordinator

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/consensus"
	"tuvalo.example/spectator/internal/node/clock"
)

// listReportingOrigins returns the origins whose last report to this coordinator is recent.
func (t *nodeTable) listReportingOrigins() (origins []cluster.NodeStatus) {
	for _, report := range t.reports {
		if report.Role == cluster.RoleOrigin && report.Live && clock.Now()-report.ReceivedAt < membership.LivenessTimeout {
			origins = append(origins, report.NodeStatus)
		}
	}
	return origins
}

// markSlowNodes sets SlowLagMillis in the reports of table, which is not published yet.
func (s *server) markSlowNodes(table *nodeTable) {
	previous, lagMillis := s.nodes.Load(), cluster.FindSlowNodes(table.listReportingOrigins())
	for id, report := range table.reports {
		report.SlowLagMillis = lagMillis[id]
		table.reports[id] = report
		if report.SlowLagMillis > 0 && (previous == nil || previous.reports[id].SlowLagMillis == 0) {
			s.logger.Warn("a node saves slowly", "id", id, "oldest_unsaved_age", report.GetSlowLag().String())
		}
	}
}

// leadershipCheckInterval also separates two attempts, during each of which etcd accepts no write.
const leadershipCheckInterval = 2 * time.Second

// leaveLeadership passes etcd's leadership on while this host stalls, because every write waits for the leader.
func (s *server) leaveLeadership(ctx context.Context, member *consensus.Member) {
	successor := s.nodes.Load().findSteadyCoordinator(s.runtime.Self.ID)
	if member == nil || successor == "" || !s.runtime.HostMonitor.GetStatus().IsStalling {
		return
	}
	if hasMoved, err := member.TransferLeadership(ctx, successor); err != nil {
		s.logger.Warn("cannot transfer etcd's leadership from this stalling host", "successor", successor, "error", err)
	} else if hasMoved {
		s.logger.Info("transferred etcd's leadership from this stalling host", "successor", successor)
	}
}

// findSteadyCoordinator returns the internal URL of a working coordinator, other than selfID, whose host does not stall.
func (t *nodeTable) findSteadyCoordinator(selfID string) string {
	for _, peer := range t.byRole[cluster.RoleCoordinator] {
		if peer.ID != selfID && peer.IsAvailable() && peer.Ready && !peer.Stalling && isReportCurrent(t.reports[peer.ID]) {
			return peer.InternalURL
		}
	}
	return ""
}

var slowNodeMetric = prometheus.NewDesc("tuvalo_coordinator_slow_node_unsaved_seconds",
	"Age of the oldest unsaved frame when an origin or archive node was last slow. 0 after a minute.",
	[]string{"slow_node"}, nil)

func (s *server) collectSlowNodes(metrics chan<- prometheus.Metric) {
	for id, report := range s.nodes.Load().reports {
		if isAssignable(report.Role) {
			metrics <- prometheus.MustNewConstMetric(slowNodeMetric, prometheus.GaugeValue, report.GetSlowLag().Seconds(), id)
		}
	}
}
