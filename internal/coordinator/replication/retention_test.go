package replication

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRetentionNeedsTheLimitsOfTwoNodes(t *testing.T) {
	for _, test := range []struct {
		limits        []cluster.Retention
		expectedCount int
	}{
		{[]cluster.Retention{{MaxAge: time.Second}, {}, {}}, 0},
		{[]cluster.Retention{{MaxAge: time.Second}, {MaxAge: time.Hour}, {MaxAge: time.Hour}}, 0},
		{[]cluster.Retention{{MaxBytes: 1}, {MaxBytes: 1000}, {MaxBytes: 1000}}, 0},
		{[]cluster.Retention{{MaxAge: time.Second}, {MaxAge: 2 * time.Second}, {}}, 1},
		{[]cluster.Retention{{MaxBytes: 1}, {MaxBytes: 1000}, {MaxBytes: 2}}, 1},
	} {
		set := cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}
		archives := make([]cluster.NodeStatus, len(set.Archives))
		for index, id := range set.Archives {
			archives[index].Node = cluster.Node{ID: id, Live: true}
			archives[index].Load.Archive = &cluster.ArchiveHealth{Retention: test.limits[index]}
		}
		usages, copies := newRetention(archives), newTestCopies("final", set, "a:voter:9 b:voter:9 c:voter:9")
		copies.EndedAt = time.Unix(1000, 0)
		usages.addMatch(copies, 7, store.EndMark{EndedAt: copies.EndedAt})
		if count := len(usages.listExpired(copies.EndedAt.Add(time.Minute), time.Minute)); count != test.expectedCount {
			t.Errorf("with the limits %v, %d matches are expired; expected %d", test.limits, count, test.expectedCount)
		}
	}
}

func TestAuditDoesNotWaitForRetention(t *testing.T) {
	auditor, _ := newAuditorOfEndedMatch(t, cluster.DecidedEpoch{Frames: record.RangeSet{{First: 1, Last: 9}}}, func(replica *nodeapi.Replica) { replica.Summary.FrameBytes = 2 })
	auditor.ListArchives = func() (reports []membership.Report) {
		for _, id := range []string{"a", "b", "c"} {
			var report membership.Report
			report.ID, report.Live = id, true
			report.Load.Archive = &cluster.ArchiveHealth{Retention: cluster.Retention{MaxBytes: 1}}
			reports = append(reports, report)
		}
		return reports
	}
	started := make(chan struct{})
	auditor.ExpireMatch = func(ctx context.Context, _ Expiry) error {
		close(started)
		<-ctx.Done()
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	testenv.Must(auditor.auditMatches(ctx, ""))(t)
	select {
	case <-started:
	case <-ctx.Done():
		t.Error("retention did not start")
	}
}

// listExpiredKeys applies limit to matches of 10 bytes that have the given ends.
func listExpiredKeys(limit cluster.Retention, ends map[string]store.EndMark, now time.Time, uptime time.Duration) string {
	usages := retention{"a": {limit: limit}, "b": {limit: limit}}
	for id, end := range ends {
		copies := newTestCopies(id, cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}, "a:voter:9 b:voter:9 c:voter:9")
		for index := range copies.replicas {
			copies.replicas[index].Summary.FrameBytes = 10
		}
		copies.EndedAt = end.EndedAt
		usages.addMatch(copies, 7, end)
	}
	var keys []string
	for expiry := range usages.listExpired(now, uptime) {
		keys = append(keys, string(expiry.Key))
	}
	slices.Sort(keys)
	return strings.Join(keys, " ")
}

func TestRetentionByAgeNeedsBothTheWallClockAndTheUptime(t *testing.T) {
	const day, uptime = 24 * time.Hour, 100 * 24 * time.Hour
	now := time.Unix(2_000_000_000, 0)
	ends := map[string]store.EndMark{
		"old":              {EndedAt: now.Add(-31 * day), Uptime: uptime - 31*day},
		"before-counter":   {EndedAt: now.Add(-200 * day)},
		"slow-clock":       {EndedAt: now.Add(-60 * day), Uptime: uptime - time.Second},
		"imported":         {EndedAt: now.Add(-60 * day), Uptime: uptime - day, IsImported: true},
		"new-by-wall-time": {EndedAt: now.Add(-day), Uptime: uptime - 31*day},
	}
	for _, test := range []struct {
		clockOffset time.Duration
		expected    string
	}{{0, "before-counter old"}, {1000 * day, "before-counter new-by-wall-time old"}, {-1000 * day, ""}} {
		actual := listExpiredKeys(cluster.Retention{MaxAge: 30 * day}, ends, now.Add(test.clockOffset), uptime)
		if actual != test.expected {
			t.Errorf("with a clock offset of %v, %q are expired; expected %q", test.clockOffset, actual, test.expected)
		}
	}
}

func TestRetentionBySizeOrdersByUptimeAndImportedEndsByWallTime(t *testing.T) {
	ends := map[string]store.EndMark{
		"1": {EndedAt: time.Unix(100, 0), Uptime: 900, IsImported: true},
		"2": {EndedAt: time.Unix(200, 0)}, // it predates the counter
		"3": {EndedAt: time.Unix(300, 0), Uptime: 800, IsImported: true},
		"4": {EndedAt: time.Unix(1e9, 0), Uptime: 400}, // dated by a fast clock
		"5": {EndedAt: time.Unix(500, 0), Uptime: 500},
		"6": {EndedAt: time.Unix(1, 0), Uptime: 600}, // dated by a slow clock
	}
	for index, expected := range []string{"1", "1 2", "1 2 3", "1 2 3 4", "1 2 3 4 5"} {
		limit := cluster.Retention{MaxBytes: int64(50 - 10*index)}
		if actual := listExpiredKeys(limit, ends, time.Time{}, 0); actual != expected {
			t.Errorf("with MaxBytes %d, %q are expired; expected %q", limit.MaxBytes, actual, expected)
		}
	}
}

func TestStaleLiveRecordKeepsItsTurnInRetention(t *testing.T) {
	limit := cluster.Retention{MaxBytes: 10}
	usages := retention{"a": {limit: limit}, "b": {limit: limit}}
	for index, id := range []string{"old", "middle"} {
		copies := newTestCopies(id, cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}, "a:voter:9 b:voter:9 c:voter:9")
		copies.union.Manifest.EndedAt, copies.union.Manifest.LastFrame = time.Unix(int64(1000+index), 0), copies.union.GetLastFrame()
		if id == "old" {
			copies.State = protocol.MatchLive
		}
		for index := range copies.replicas {
			copies.replicas[index].Summary.FrameBytes = limit.MaxBytes
		}
		usages.addMatch(copies, 7, store.EndMark{EndedAt: copies.EndedAt})
	}
	if expired := usages.listExpired(time.Time{}, 0); len(expired) > 0 {
		t.Errorf("expired = %v, expected none", expired)
	}
}
