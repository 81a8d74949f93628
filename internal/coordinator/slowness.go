package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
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
