package replication

import (
	"context"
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
		usages, copies := newRetention(archives), newTestCopies("final", set, "a:full:9 b:full:9 c:full:9")
		copies.EndedAt = time.Unix(1000, 0)
		usages.addMatch(copies, 7, store.EndCorrection{})
		if count := len(usages.listExpired(copies.EndedAt.Add(time.Minute))); count != test.expectedCount {
			t.Errorf("with the limits %v, %d matches are expired; expected %d", test.limits, count, test.expectedCount)
		}
	}
}

func TestAuditDoesNotWaitForRetention(t *testing.T) {
	auditor, _ := newAuditorOfEndedMatch(t, record.RangeSet{{First: 1, Last: 9}}, func(*nodeapi.Replica) {})
	auditor.ListArchives = func() (reports []membership.Report) {
		for _, id := range []string{"a", "b", "c"} {
			var report membership.Report
			report.ID, report.Live = id, true
			report.Load.Archive = &cluster.ArchiveHealth{Retention: cluster.Retention{MaxAge: time.Second}}
			reports = append(reports, report)
		}
		return reports
	}
	auditor.GetClusterTime = func() (time.Time, time.Time, bool) { return time.Now(), time.Now(), true }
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

func TestEndInTheFutureIsCorrectedOnlyByTrustworthyClocks(t *testing.T) {
	startedAt := time.Unix(1_000_000, 0)
	wrongEnd, now := startedAt.Add(1000*time.Hour), startedAt.Add(time.Hour)
	for name, test := range map[string]struct {
		now, expectedEnd       time.Time
		isReliable, areAllLive bool
	}{
		"reliable clocks":           {now: now, isReliable: true, expectedEnd: now},
		"two clocks":                {now: now, areAllLive: true, expectedEnd: wrongEnd},
		"slow clocks and node down": {now: time.Unix(1, 0), isReliable: true, expectedEnd: wrongEnd},
		"wrong start and all live":  {now: time.Unix(1, 0), isReliable: true, areAllLive: true, expectedEnd: time.Unix(1, 0)},
	} {
		copies := newTestCopies("final", cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}, "a:full:9 b:full:9 c:full:9")
		copies.StartedAt, copies.EndedAt, copies.union.Manifest.EndedAt = startedAt, wrongEnd, wrongEnd
		var auditor Auditor
		auditor.GetClusterTime = func() (time.Time, time.Time, bool) { return time.Time{}, test.now, test.isReliable }
		current := &audit{planner: planner{archives: []cluster.NodeStatus{{Node: cluster.Node{Live: test.areAllLive}}}}}
		correction := auditor.correctEnd(current, copies, store.EndCorrection{})
		if actual := copies.getEndTime(correction); !actual.Equal(test.expectedEnd) {
			t.Errorf("%s: end = %v, expected %v", name, actual, test.expectedEnd)
		}
		if copies.EndedAt = now.Add(time.Hour); copies.getEndTime(correction).Before(copies.EndedAt) {
			t.Errorf("%s: the correction %+v applies to a later end", name, correction)
		}
	}
}

func TestStaleLiveRecordKeepsItsTurnInRetention(t *testing.T) {
	limit := cluster.Retention{MaxBytes: 10}
	usages := retention{"a": {limit: limit}, "b": {limit: limit}}
	for index, id := range []string{"old", "middle"} {
		copies := newTestCopies(id, cluster.ReplicaSet{Archives: []string{"a", "b", "c"}}, "a:full:9 b:full:9 c:full:9")
		copies.union.Manifest.EndedAt, copies.union.Manifest.LastFrame = time.Unix(int64(1000+index), 0), copies.union.GetLastFrame()
		if id == "old" {
			copies.State = protocol.MatchLive
		}
		for index := range copies.replicas {
			copies.replicas[index].Summary.FrameBytes = limit.MaxBytes
		}
		usages.addMatch(copies, 7, store.EndCorrection{})
	}
	if expired := usages.listExpired(time.Time{}); len(expired) > 0 {
		t.Errorf("expired = %v, expected none", expired)
	}
}
