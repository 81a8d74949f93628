package objecttier

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	releasedMatches, releasedBytes prometheus.Counter
	backlog                        prometheus.Gauge
}

func (t *Tier) registerMetrics() {
	factory := promauto.With(t.Metrics)
	t.metrics = metrics{
		releasedMatches: factory.NewCounter(prometheus.CounterOpts{
			Name: "tuvalo_object_store_moved_matches_total", Help: "Matches that this coordinator has moved to the object store.",
		}),
		releasedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "tuvalo_object_store_moved_bytes_total", Help: "Size of the frames of those matches.",
		}),
		backlog: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tuvalo_object_store_backlog_matches", Help: "Matches that were due to move in this coordinator's last pass.",
		}),
	}
}
