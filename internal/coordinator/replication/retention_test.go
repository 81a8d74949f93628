package replication

import (
	"context"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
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
		usages, copies := newRetention(archives), newTestCopies("final", set, "a:full:9 b:full:9 c:full:9")
		copies.EndedAt = time.Unix(1000, 0)
		usages.addMatch(copies, 7)
		if count := len(usages.listExpired(copies.EndedAt.Add(time.Minute))); count != test.expectedCount {
			t.Errorf("with the limits %v, %d matches are expired; expected %d", test.limits, count, test.expectedCount)
		}
	}
}

func TestAuditDoesNotWaitForRetention(t *testing.T) {
	auditor, _ := newAuditorOfEndedMatch(t, func(string) {})
	auditor.ListArchives = func() (reports []membership.Report) {
		for _, id := range []string{"a", "b", "c"} {
			var report membership.Report
			report.ID, report.Live = id, true
			report.Load.Archive = &cluster.ArchiveHealth{Retention: cluster.Retention{MaxAge: time.Second}}
			reports = append(reports, report)
		}
		return reports
	}
	auditor.GetClusterTime = func() (time.Time, bool) { return time.Now(), true }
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
