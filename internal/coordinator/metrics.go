package coordinator

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/cluster"
)

type metrics struct {
	tickets, grants, abandonedMatches prometheus.Counter
}

func (s *server) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	s.metrics = metrics{
		tickets:          addCounter("tuvalo_coordinator_tickets_total", "Tickets issued to viewers."),
		grants:           addCounter("tuvalo_coordinator_grants_total", "Grants issued to encoders."),
		abandonedMatches: addCounter("tuvalo_coordinator_abandoned_matches_total", "Matches ended because no encoder returned."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_coordinator_has_quorum", Help: "1 while this coordinator can read from an etcd quorum.",
	}, func() float64 {
		if s.store.HasQuorum() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_coordinator_live_matches", Help: "Matches in the live list."},
		func() float64 { return float64(len(s.store.ListLiveMatches())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_coordinator_unprotected_viewer_ratio",
		Help: "The share of viewers without a standby for which another relay has reserved capacity.",
	}, func() float64 {
		audience := s.getStatus().Audience
		if audience == nil || audience.ViewerCount == 0 {
			return 0
		}
		return min(float64(audience.UnprotectedCount)/float64(audience.ViewerCount), 1)
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "tuvalo_coordinator_imported_matches_total", Help: "Match records created or corrected from the archive nodes or a backup.",
	}, func() float64 { return float64(s.catalog.ImportedCount()) })
	registerer.MustRegister(prometheus.CollectorFunc(s.collectSlowNodes))
	addReplicationGauge := func(name, help string, getCount func(*cluster.ReplicationStatus) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help + " NaN while unknown."}, func() float64 {
			if status := s.auditor.GetStatus(); status != nil {
				return float64(getCount(status))
			}
			return math.NaN()
		})
	}
	addReplicationGauge("tuvalo_coordinator_under_replicated_matches", "Matches with fewer than three copies that are known to be complete.",
		func(status *cluster.ReplicationStatus) int { return status.UnderReplicatedCount })
	addReplicationGauge("tuvalo_coordinator_matches_with_lost_frames", "Matches of which saved frames are gone from every archive node.",
		func(status *cluster.ReplicationStatus) int { return status.LostCount })
	for _, role := range cluster.Roles {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tuvalo_coordinator_ready_nodes", Help: "Nodes that are live, ready and not draining.",
			ConstLabels: prometheus.Labels{"node_role": string(role)},
		}, func() float64 { return float64(s.nodes.Load().readyCounts[role]) })
	}
}
