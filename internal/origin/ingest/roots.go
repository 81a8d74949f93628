package ingest

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// rootReportTimeout is the age at which a relay no longer counts as reporting. Relays report twice a second.
	rootReportTimeout = 800 * time.Millisecond
	// backlogPeriod follows a silence of rootReportTimeout. A report that arrives in it
	// may have waited in a socket buffer for the whole partition or suspension.
	backlogPeriod = 250 * time.Millisecond
	// rootRetention exceeds the silence after which a relay closes its connection.
	rootRetention = time.Minute
)

type rootReport struct {
	receivedAt   time.Duration
	backlogUntil time.Duration
	newest       protocol.FrameID
	isIdle       bool
}

func (r rootReport) isReporting(now time.Duration) bool { return now < r.receivedAt+rootReportTimeout }

func (r rootReport) isCurrent(now time.Duration) bool {
	return r.isReporting(now) && r.receivedAt >= r.backlogUntil
}

// rootReports holds the latest report of each relay connection, by subscriber ID.
// Any report proves that its relay has passed a frame, but only a current one that it has not.
type rootReports map[uint64]rootReport

func (r rootReports) addReport(now time.Duration, subscriberID uint64, report *protocol.Report) {
	root, isKnown := r[subscriberID]
	if isKnown && !root.isReporting(now) {
		root.backlogUntil = now + backlogPeriod
	}
	root.receivedAt, root.newest, root.isIdle = now, report.Newest, report.Idle
	r[subscriberID] = root
}

func (r rootReports) hasCurrentReport(now time.Duration) bool {
	for _, root := range r {
		if root.isCurrent(now) {
			return true
		}
	}
	return false
}

// isFrameMissing reports whether there are reports, of any age, and all of them precede id.
func (r rootReports) isFrameMissing(id protocol.FrameID) bool {
	for _, root := range r {
		if root.newest.Compare(id) >= 0 {
			return false
		}
	}
	return len(r) > 0
}

// summarizeReports also discards the reports that are older than rootRetention.
func (r rootReports) summarizeReports(now time.Duration) protocol.OriginStatus {
	var newest protocol.FrameID
	hasRoots, allIdle := false, true
	for id, root := range r {
		if now >= root.receivedAt+rootRetention {
			delete(r, id)
		} else if root.isReporting(now) {
			hasRoots, allIdle = true, allIdle && root.isIdle
			if root.newest.Compare(newest) > 0 {
				newest = root.newest
			}
		}
	}
	if !allIdle || !r.hasCurrentReport(now) {
		return protocol.OriginStatus{HasRoots: hasRoots}
	}
	return protocol.OriginStatus{HasRoots: true, RootsIdle: true, RootsNewest: newest}
}

// findOldestPosition returns the newest frame of the root that is furthest behind, or zero without
// a recent report. A root that has just failed still counts, because its viewers resume elsewhere.
func (r rootReports) findOldestPosition(now time.Duration) (oldest protocol.FrameID) {
	isFirst := true
	for _, root := range r {
		if now < root.receivedAt+protocol.MaxFrameAge && (isFirst || root.newest.Compare(oldest) < 0) {
			oldest, isFirst = root.newest, false
		}
	}
	return oldest
}
