package replicator

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
)

// journal/decisions/slow-saving.md explains these constants.
const (
	// maxLag is the age of the oldest unanswered frame from which a link is behind. It is below
	// maxReleasedAge, which bounds that age on a node that the other two outrun.
	maxLag = maxReleasedAge * 3 / 4
	// windowSampleCount samples cover 1 s. Counting samples keeps a pause of this process out of a window.
	windowSampleCount = int(time.Second / maintenanceInterval)
	// probationPeriod follows the last slow window. A link that has lost its work cannot show whether it has recovered.
	probationPeriod = time.Minute
)

// lagMonitor decides whether a link is slow: behind for at least two windows, in the last of which the node
// answered no more bytes than live frames added. After a pause or an outage it is behind too, but catches up.
type lagMonitor struct {
	// addedBytes and answeredBytes count since the window began.
	addedBytes, answeredBytes int64
	// behindCount is the number of consecutive samples above maxLag.
	behindCount int
	isSlow      bool
	// slowLag is the lag of the latest sample at which the link was slow, and probationEnd follows from its time.
	slowLag, probationEnd time.Duration
}

func (m *lagMonitor) addSample(now, lag time.Duration) {
	if m.behindCount++; lag <= maxLag {
		m.behindCount = 0
	}
	if m.behindCount%windowSampleCount == 0 {
		m.isSlow = m.behindCount > windowSampleCount && m.answeredBytes <= m.addedBytes
		m.addedBytes, m.answeredBytes = 0, 0
	}
	if m.isSlow {
		m.slowLag, m.probationEnd = lag, now+probationPeriod
	}
}

// measureLag returns the age of the oldest frame that the node has not answered, or 0.
func (l *link) measureLag(now time.Duration) time.Duration {
	for _, pending := range [][]transmission{l.inFlight, l.queue} {
		index := slices.IndexFunc(pending, func(sent transmission) bool { return sent.entry.recordType != record.TypeEpoch })
		if index >= 0 {
			return now - pending[index].entry.createdAt
		}
	}
	return 0
}

func (l *link) sampleLag(now time.Duration) {
	if len(l.replicas) > 0 && l.failure == nil {
		l.reportedUntil = now + probationPeriod
	}
	lag, wasInProbation := l.measureLag(now), now < l.lag.probationEnd
	if l.lag.addSample(now, lag); l.lag.isSlow && !wasInProbation {
		l.replicator.config.Logger.Warn("saving to an archive node is slow",
			"archive", l.node, "oldest_unsaved_age", lag.Round(time.Millisecond).String(), "match_count", len(l.replicas))
	}
}

// CountFastNodes returns how many of archives are available and not slow. For new work, a link
// that is behind or was recently slow does not count either.
func (r *Replicator) CountFastNodes(archives []string, isNewWork bool) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := clock.Now()
	for _, node := range archives {
		link := r.ensureLink(node)
		isSuspect := link.lag.behindCount > 0 || now < link.lag.probationEnd
		if link.checkHealth(now) == nil && !link.lag.isSlow && (!isNewWork || !isSuspect) {
			count++
		}
	}
	return count
}

// MeasureSharedLag returns the least lag of the connected links that carry a match, or 0 without any.
func (r *Replicator) MeasureSharedLag() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, lags := clock.Now(), []time.Duration(nil)
	for _, link := range r.links {
		if len(link.replicas) > 0 && link.failure == nil {
			lags = append(lags, link.measureLag(now))
		}
	}
	if len(lags) == 0 {
		return 0
	}
	return slices.Min(lags)
}

// DescribeLinks returns the links that have recently carried a match, by archive node.
func (r *Replicator) DescribeLinks() map[string]cluster.ArchiveLink {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	links, now := map[string]cluster.ArchiveLink{}, clock.Now()
	for node, link := range r.links {
		if now < link.lag.probationEnd {
			links[node] = cluster.ArchiveLink{IsSlow: link.lag.isSlow, SlowLagMillis: link.lag.slowLag.Milliseconds()}
		} else if now < link.reportedUntil {
			links[node] = cluster.ArchiveLink{}
		}
	}
	return links
}

// measureUnsavedAge returns the age of the oldest frame that has no quorum, or 0.
func (r *Replicator) measureUnsavedAge() (age time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := clock.Now()
	for _, link := range r.links {
		for target := range link.replicas {
			if unsaved := target.writer.unsaved; len(unsaved) > 0 {
				age = max(age, now-unsaved[0].createdAt)
			}
		}
	}
	return age
}
