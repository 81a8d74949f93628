package relay

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/protocol"
)

var (
	starved = upstream.Status{State: protocol.StateStarved, Lag: time.Second}
	delayed = upstream.Status{QueueDelay: time.Second}
	queued  = upstream.Status{State: protocol.StateStarved, Lag: time.Second, QueueDelay: time.Second}
)

const offersPerUpdate = 25

type congestionFixture struct {
	*congestionControl
	now time.Time
}

func newCongestionFixture() *congestionFixture {
	return &congestionFixture{newCongestionControl(), time.Now()}
}

// offerMatches returns how many matches started while affectedCount of matchCount had the symptom.
func (f *congestionFixture) offerMatches(duration time.Duration, symptom upstream.Status, affectedCount, matchCount int) (allowedCount int) {
	statuses := append(slices.Repeat([]upstream.Status{symptom}, affectedCount), make([]upstream.Status, matchCount-affectedCount)...)
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(maintenanceInterval) {
		f.update(f.now, statuses)
		for range offersPerUpdate {
			if f.allowMatch(f.now, true) {
				allowedCount++
			}
		}
	}
	return allowedCount
}

func TestOnlyAWidespreadSymptomLimitsNewMatches(t *testing.T) {
	for _, symptom := range []upstream.Status{starved, delayed} {
		for _, test := range []struct {
			affectedCount, matchCount, expectedCount int
		}{{0, 0, 400}, {7, 7, 400}, {13, 40, 400}, {8, 8, 2}, {14, 40, 2}} {
			f := newCongestionFixture()
			f.offerMatches(2*time.Second, symptom, test.affectedCount, test.matchCount)
			if count := f.offerMatches(4*time.Second, symptom, test.affectedCount, test.matchCount); count != test.expectedCount {
				t.Errorf("%+v, %+v: %d of 400 matches were allowed in 4 s", symptom, test, count)
			}
		}
	}
}

func TestBriefDelayLimitsNothing(t *testing.T) {
	f := newCongestionFixture()
	f.offerMatches(time.Second, delayed, 0, 40)
	if count := f.offerMatches(time.Second, delayed, 40, 40); count != 100 {
		t.Errorf("%d of 100 matches were allowed", count)
	}
}

func TestLimitEndsGraduallyOnceNearlyAllMatchesRecover(t *testing.T) {
	f := newCongestionFixture()
	f.offerMatches(time.Second, starved, 40, 40)
	counts := []int{f.offerMatches(4*time.Second, starved, 6, 40)}
	for range 4 {
		counts = append(counts, f.offerMatches(4*time.Second, starved, 5, 40))
	}
	if !slices.IsSorted(counts) || counts[0] != 2 || counts[1] > 10 || counts[4] != 400 {
		t.Errorf("matches allowed per 4 s: %v", counts)
	}
}

func TestViewerWithoutAConnectionDoesNotCompeteWithMoves(t *testing.T) {
	f := newCongestionFixture()
	f.offerMatches(time.Second, starved, 40, 40)
	if f.allowMatch(f.now, true) || !f.allowMatch(f.now, false) {
		t.Error("expected a refused move and an allowed join")
	}
}

func TestOnlyAStarvedRelayDropsStarvedMatchesWithoutViewers(t *testing.T) {
	f := newCongestionFixture()
	f.offerMatches(time.Second, starved, 1, 40)
	if f.shouldDrop(starved) {
		t.Error("a healthy relay drops a match")
	}
	f.offerMatches(time.Second, starved, 40, 40)
	if !f.shouldDrop(starved) || f.shouldDrop(upstream.Status{State: protocol.StateConnecting}) ||
		f.shouldDrop(upstream.Status{State: protocol.StateStarved, ViewerCount: 1}) {
		t.Error("expected a drop of only the starved match without viewers")
	}
}

func TestMatchesLoseT1OnlyWhileAQueueMakesOneLag(t *testing.T) {
	f := newCongestionFixture()
	for _, step := range []struct {
		symptom       upstream.Status
		expectedCount int
	}{{starved, 0}, {delayed, 0}, {queued, 32}, {queued, 50}, {delayed, 18}, {delayed, 0}} {
		allowedCount := f.offerMatches(4*time.Second, step.symptom, 50, 50)
		if count := f.countBaseOnly(50); count != step.expectedCount || count > 0 && allowedCount > 0 {
			t.Fatalf("%+v: %d matches without T1, %d new matches", step, count, allowedCount)
		}
	}
}
