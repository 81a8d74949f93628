package objecttier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/objectstore/bucket"
)

// newReports returns a live node for each value that is not "down".
func newReports(values string, setLoad func(*cluster.Load, string)) (reports []membership.Report) {
	for index, value := range strings.Fields(values) {
		var report membership.Report
		report.ID, report.Live = fmt.Sprint(index), value != "down"
		setLoad(&report.Load, value)
		reports = append(reports, report)
	}
	return reports
}

func TestOnlyHalfOfTheNodesCanNameTheDirectory(t *testing.T) {
	directories := map[string]string{"a": bucket.NewDirectory(), "b": bucket.NewDirectory()}
	for values, expected := range map[string]string{
		"": "wait", "-": "wait", "a": "wait", "a -": "wait", "a - down": "wait", "a a - down down": "wait",
		"- -": "new", "- - down": "new", "a - -": "new", "a b -": "new", "a a - - -": "new",
		"a a": "a", "a a down": "a", "b a a": "a", "a a - -": "a",
	} {
		known := collectDirectories(newReports(values, func(load *cluster.Load, value string) {
			load.ObjectStore = &cluster.ObjectStoreHealth{Directory: directories[value]}
		}))
		if known.agreed != directories[expected] || known.isSettled != (expected == "new") || len(known.uninformed) != strings.Count(values, "-") {
			t.Errorf("the nodes %q give %+v, expected %s", values, known, expected)
		}
	}
}

func TestRetentionAgeNeedsMostNodes(t *testing.T) {
	for values, expected := range map[string]time.Duration{
		"1h": 0, "1s 0 0": 0, "1s down down": 0, "1s 1s 0 0": 0,
		"1s 1h 0": time.Hour, "1s 1h 2h": time.Hour, "1s 1s 1h 1h 1h": time.Hour, "1h 1h down": time.Hour,
	} {
		reports := newReports(values, func(load *cluster.Load, value string) {
			maxAge, _ := time.ParseDuration(value) // 0 for a node that is down
			load.Archive = &cluster.ArchiveHealth{Retention: cluster.Retention{MaxAge: maxAge}}
		})
		tier := Tier{Config: Config{ListArchives: func() []membership.Report { return reports }}}
		if actual := tier.getMaxAge(); actual != expected {
			t.Errorf("the limits %q give %v, expected %v", values, actual, expected)
		}
	}
}

func TestAgeMustPassOnBothClocks(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		name                       string
		wallAge, endUptime, uptime time.Duration
		expected                   bool
	}{
		{"both have passed", 31 * day, day, 32 * day, true},
		{"the wall clock has jumped", 400 * day, 20 * day, 32 * day, false},
		{"a new end is slightly ahead of the uptime", 400 * day, 32*day + 2*time.Second, 32 * day, false},
		{"only the uptime has passed", day, day, 32 * day, false},
		{"etcd is new", 400 * day, 300 * day, 29 * day, false},
		{"a new etcd has run for the whole age", 400 * day, 300 * day, 31 * day, true},
	} {
		limit := ageLimit{endedBefore: now.Add(-30 * day), uptimeCounter: uptimeCounter{uptime: test.uptime}, maxAge: 30 * day}
		if actual := limit.isExceeded(store.EndMark{EndedAt: now.Add(-test.wallAge), Uptime: test.endUptime}); actual != test.expected {
			t.Errorf("%s: isExceeded = %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestPagesOfSeveralSourcesHaveEachEntryOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cursors := rapid.SliceOfDistinct(rapid.StringMatching(`[a-c]{1,3}`), rapid.ID)
		sources, limit := rapid.SliceOfN(cursors, 1, 3).Draw(t, "sources"), rapid.IntRange(1, 4).Draw(t, "limit")
		var listed []string
		for after, isFirst := "", true; after != "" || isFirst; isFirst = false {
			var entries []listEntry
			var next string
			for _, source := range sources {
				page := slices.DeleteFunc(slices.Sorted(slices.Values(source)), func(cursor string) bool { return cursor <= after })
				if size := rapid.IntRange(1, limit).Draw(t, "size"); len(page) > size {
					page, next = page[:size], chooseEarlier(next, page[size-1])
				}
				for _, cursor := range page {
					entries = append(entries, listEntry{cursor: cursor})
				}
			}
			entries, after = cutPage(entries, next, limit)
			for _, entry := range entries {
				listed = append(listed, entry.cursor)
			}
			if page := slices.Compact(entries); len(page) > limit {
				t.Fatalf("the page %v exceeds the limit", page)
			}
		}
		if expected := slices.Sorted(slices.Values(slices.Concat(sources...))); !slices.Equal(listed, expected) {
			t.Fatalf("the pages have %v, expected %v", listed, expected)
		}
	})
}

// backlog is a set of matches whose tasks fail while isFull. That of "damaged" always fails, and that of "slow" never ends.
type backlog struct {
	mutex        sync.Mutex
	keys         []cluster.MatchKey
	attemptCount int
	isFull       bool
}

func (b *backlog) withLock(use func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	use()
}

func (b *backlog) runTask(ctx context.Context, key cluster.MatchKey) error {
	if time.Sleep(10 * time.Millisecond); key == "slow" {
		<-ctx.Done()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.attemptCount++; b.isFull || key == "damaged" {
		return errors.New("injected")
	}
	b.keys = slices.DeleteFunc(b.keys, func(other cluster.MatchKey) bool { return other == key })
	return nil
}

func (b *backlog) runPass(ctx context.Context, q *queue) {
	var keys []cluster.MatchKey
	b.withLock(func() { keys = slices.Clone(b.keys) })
	for _, key := range keys {
		q.startTask(ctx, key, func() error { return b.runTask(ctx, key) })
	}
}

func TestQueueSlowsDownWhileTasksFailAndIsNotBlockedByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &backlog{keys: []cluster.MatchKey{"damaged", "slow"}, isFull: true}
		for index := range 1000 {
			b.keys = append(b.keys, cluster.MatchKey(fmt.Sprint(index)))
		}
		q := (&Tier{}).newQueue("move")
		q.logFailure = func(error) {}
		ctx, cancel := context.WithCancel(t.Context())
		var passes sync.WaitGroup
		defer passes.Wait()
		defer cancel()
		passes.Go(func() {
			q.runPasses(ctx, func() bool { return true }, func(ctx context.Context) (int, error) { b.runPass(ctx, q); return 0, nil })
		})
		time.Sleep(time.Minute)
		b.withLock(func() {
			if b.isFull = false; b.attemptCount > maxTaskCount+61 || q.getFailure() == nil {
				t.Errorf("a minute of failures has %d attempts and the error %v", b.attemptCount, q.getFailure())
			}
		})
		time.Sleep(15 * time.Second)
		b.withLock(func() {
			if len(b.keys) != 2 || !strings.Contains(fmt.Sprint(q.getFailure()), `cannot move match "damaged"`) {
				t.Errorf("%d matches wait, with the error %v; expected the slow and the damaged one", len(b.keys), q.getFailure())
			}
			b.keys = []cluster.MatchKey{"slow"}
		})
		if time.Sleep(15 * time.Second); q.getFailure() != nil {
			t.Errorf("the error %v outlasts its match", q.getFailure())
		}
	})
}
