package coordinator

import (
	"context"
	"slices"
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

// putActiveOriginFirst lets a grant.Selector count a match on the origin that its encoder has moved to.
func (t *nodeTable) putActiveOriginFirst(match cluster.Assignment) cluster.Assignment {
	index := slices.IndexFunc(match.Origins, func(id string) bool { return t.getOriginLoads()[originMatch{id, match.Key()}].isActive })
	if index > 0 {
		match.Origins = slices.Clone(match.Origins)
		match.Origins[0], match.Origins[index] = match.Origins[index], match.Origins[0]
	}
	return match
}

// originShare compares the matches that an origin receives with its weighted share of all.
type originShare struct {
	activeCount int
	// handoverLimit is membership.HeartbeatReply.HandoverLimit.
	handoverLimit int
}

// computeOriginShares gives an origin that is not ready a handoverLimit of 0.
func (t *nodeTable) computeOriginShares() map[string]originShare {
	shares, totalCount, totalWeight := map[string]originShare{}, 0, 0
	weights := cluster.ComputeWeights(t.byRole[cluster.RoleOrigin], func(origin *cluster.NodeStatus) bool { return origin.IsAvailable() && origin.Ready })
	for report, load := range t.getOriginLoads() {
		if load.isActive {
			shares[report.origin], totalCount = originShare{activeCount: shares[report.origin].activeCount + 1}, totalCount+1
		}
	}
	for _, weight := range weights {
		totalWeight += weight
	}
	for id, weight := range weights {
		shares[id] = originShare{activeCount: shares[id].activeCount, handoverLimit: totalCount*weight/totalWeight + 1}
	}
	return shares
}

// hasWeightedShare reports whether origin id takes no further match of a stalling origin.
func (t *nodeTable) hasWeightedShare(id string) bool {
	share := t.getOriginShares()[id]
	return share.activeCount >= share.handoverLimit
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
