package archive

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
)

func (s *server) setStoreHooks(options *store.Options) {
	factory := promauto.With(s.metrics)
	corruptFrames := factory.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_archive_corrupt_frames_total", Help: "Stored frames that were found unreadable.",
	})
	commitLatency := factory.NewHistogram(prometheus.HistogramOpts{
		Name: "tuvalo_archive_commit_seconds",
		Help: "Time from the arrival of a commit's oldest record until it is synced.",
	})
	options.OnCommit = func(latency time.Duration) { commitLatency.Observe(latency.Seconds()) }
	options.OnCorruption = func(match cluster.MatchKey) {
		corruptFrames.Inc()
		if s.repairer != nil { // the first sweep covers what store.Open finds
			s.repairer.Request(match)
		}
	}
}

func (s *server) registerGauges() {
	factory := promauto.With(s.metrics)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("tuvalo_archive_stored_bytes", "Size of all segments.",
		func() float64 { return float64(s.store.GetUsage().Stored) })
	addGauge("tuvalo_archive_free_bytes", "Disk space that frames may still use.",
		func() float64 { return float64(s.store.GetUsage().Free) })
	addGauge("tuvalo_archive_repair_backlog", "Matches that are not reconciled with all peers.",
		func() float64 { return float64(s.repairer.Backlog()) })
	addGauge("tuvalo_archive_disk_error", "1 while a full or failing disk stops saving.", func() float64 {
		if s.checkDisk() != nil {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "tuvalo_archive_repaired_frames_total", Help: "Frames copied from peers.",
	}, func() float64 { return float64(s.repairer.CopiedFrameCount()) })
}
