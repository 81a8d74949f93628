package objecttier

import (
	"context"
	"time"

	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore/bucket"
)

// maxUptimeLead exceeds what the end of a match can be ahead of an uptime that a pass has read.
const maxUptimeLead = time.Minute

// uptimeCounter is the uptime of this etcd, and its ownership of one directory.
type uptimeCounter struct {
	uptime    time.Duration
	ownership store.Ownership
}

func (t *Tier) readCounter(ctx context.Context, directory string) (counter uptimeCounter, err error) {
	if counter.uptime, err = t.Store.ReadUptime(ctx); err == nil {
		counter.ownership, err = t.checkOwnership(ctx, directory)
	}
	return counter, err
}

// convertEndUptime returns the uptime of this etcd from which the age of a released match counts.
func (c uptimeCounter) convertEndUptime(end store.EndMark) time.Duration {
	switch {
	case end.OwnershipID == "" || c.ownership.ID == "": // an earlier format, in which only a lead indicates another etcd
		if end.Uptime > c.uptime+maxUptimeLead {
			return c.ownership.StartUptime
		}
		return max(end.Uptime, c.ownership.StartUptime) // the later of this etcd's mark and an earlier owner's
	case end.OwnershipID == c.ownership.ID:
		return end.Uptime
	default:
		return c.ownership.StartUptime
	}
}

// ageLimit selects the matches of one directory that are older than maxAge both on the wall clock and on the uptime.
type ageLimit struct {
	uptimeCounter
	endedBefore time.Time
	maxAge      time.Duration
}

func (t *Tier) readAgeLimit(ctx context.Context, directory string, maxAge time.Duration) (ageLimit, error) {
	counter, err := t.readCounter(ctx, directory)
	return ageLimit{uptimeCounter: counter, endedBefore: time.Now().Add(-maxAge), maxAge: maxAge}, err
}

func (l ageLimit) isExceeded(end store.EndMark) bool {
	return end.EndedAt.Before(l.endedBefore) && l.uptime-l.convertEndUptime(end) > l.maxAge
}

func newEndMark(end bucket.End) store.EndMark {
	return store.EndMark{EndedAt: end.EndedAt, Uptime: end.Uptime, OwnershipID: end.OwnershipID}
}
