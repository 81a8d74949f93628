package catalog

import (
	"context"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	// minRebuildSize is the least number of differences that a coordinator leaves to one of a lower rank. Each would
	// otherwise read the same pages at the same time, and lose most of its writes to conflicts.
	minRebuildSize = 2 * nodeapi.MaxBatchSize
	// minProgressInterval is the least time in which that coordinator must import one page.
	minProgressInterval = 3 * time.Second
)

// waitForRebuild returns once etcd has gained less than one page of settled records in an interval. It reports
// whether snapshot is outdated by at least that many.
func (c *Catalog) waitForRebuild(ctx context.Context, snapshot *matchindex.Snapshot, interval time.Duration) (hasProgressed bool) {
	for wait.Sleep(ctx, interval) == nil {
		next, err := c.Store.ReadIndex(ctx)
		if err != nil || countSettled(next)-countSettled(snapshot) < nodeapi.MaxBatchSize {
			break
		}
		snapshot, hasProgressed = next, true
	}
	return hasProgressed
}

func countSettled(snapshot *matchindex.Snapshot) (total int) {
	for _, count := range snapshot.CountSettled() {
		total += count
	}
	return total
}
