package membership

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// RestartWindow is how long a restart is reported.
	RestartWindow = 10 * time.Minute
	// maxRestartCount is one restart per second of RestartWindow.
	maxRestartCount = int(RestartWindow / time.Second)
	// egressSampleCount heartbeats span two usual keyframe intervals.
	egressSampleCount = 5
)

type egressSample struct {
	uptime    time.Duration
	byteCount uint64
}

// recordRestart copies the list, because earlier Reports share it.
func (entry *registration) recordRestart(now time.Duration) {
	entry.restartTimes = slices.Concat(entry.restartTimes[max(len(entry.restartTimes)+1-maxRestartCount, 0):], []time.Duration{now})
}

// updateHistory must precede the change of entry.Instance. The egress rate uses the counter and
// the clock of one process, so neither a restart nor a delayed heartbeat distorts it.
func (entry *registration) updateHistory(now time.Duration, heartbeat *Heartbeat) {
	if entry.Instance != 0 && entry.Instance != heartbeat.Instance {
		entry.recordRestart(now)
		entry.egressSamples = nil
	}
	if !heartbeat.Live {
		entry.exitedInstance = heartbeat.Instance
	}
	newest := egressSample{time.Duration(heartbeat.Load.UptimeMillis) * time.Millisecond, heartbeat.Load.EgressBytes}
	if len(entry.egressSamples) == egressSampleCount {
		entry.egressSamples = slices.Delete(entry.egressSamples, 0, 1)
	}
	entry.egressSamples, entry.egressByteRate = append(entry.egressSamples, newest), nil
	if oldest := entry.egressSamples[0]; newest.uptime > oldest.uptime && newest.byteCount >= oldest.byteCount {
		entry.egressByteRate = new(float64(newest.byteCount-oldest.byteCount) / (newest.uptime - oldest.uptime).Seconds())
	}
}

// detectOwnRestart records one restart of this coordinator if a node knows a generation of another process.
func (r *Registry) detectOwnRestart(known Version) {
	isForeign := known.Generation != 0 && known.Generation-r.firstGeneration > r.version.Generation-r.firstGeneration
	if self := r.nodes[r.selfID]; self != nil && (isForeign || r.hasPredecessor) && len(self.restartTimes) == 0 {
		self.recordRestart(r.createdAt)
	}
	r.hasPredecessor = r.hasPredecessor || isForeign
}

// GetObservation returns the node's history at now, without State.
func (report *Report) GetObservation(now time.Duration) cluster.Observation {
	observation := cluster.Observation{Stale: report.Live && (report.ReceivedAt == 0 || now-report.ReceivedAt >= LivenessTimeout)}
	observation.Silent = !report.Live && (report.Instance == 0 || report.exitedInstance != report.Instance)
	observation.ExitedProcess = report.exitedInstance
	if report.Live && !observation.Stale {
		observation.EgressByteRate = report.egressByteRate
	}
	for _, restartTime := range report.restartTimes {
		if age := now - restartTime; age < RestartWindow {
			observation.RestartCount++
			observation.RestartAgeSeconds = int(age / time.Second)
		}
	}
	return observation
}
