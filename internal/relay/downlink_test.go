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
	queued  = upstream.Status{State: protocol.StateStarved, Lag: 2 * time.Second, QueueDelay: time.Second}
)

type downlinkFixture struct {
	*downlink
	now time.Duration
}

func newDownlinkFixture() *downlinkFixture { return &downlinkFixture{downlink: newDownlink()} }

// runMatches updates the downlink while affectedCount of matchCount matches have the symptom.
func (f *downlinkFixture) runMatches(duration time.Duration, symptom upstream.Status, affectedCount, matchCount int) {
	statuses := append(slices.Repeat([]upstream.Status{symptom}, affectedCount), make([]upstream.Status, matchCount-affectedCount)...)
	for end := f.now + duration; f.now < end; f.now += maintenanceInterval {
		f.update(f.now, statuses)
	}
}

func TestOnlyALastingCommonQueueLimitsNewMatches(t *testing.T) {
	for _, test := range []struct {
		symptom                            upstream.Status
		seconds, affectedCount, matchCount int
		expectsRoom                        bool
	}{
		{delayed, 2, 0, 0, true}, {delayed, 2, 7, 7, true}, {delayed, 2, 13, 40, true}, {delayed, 1, 40, 40, true},
		{starved, 10, 40, 40, true}, // the origins have failed
		{delayed, 2, 8, 8, false}, {delayed, 2, 14, 40, false}, {queued, 1, 14, 40, false},
	} {
		f := newDownlinkFixture()
		if f.runMatches(time.Duration(test.seconds)*time.Second, test.symptom, test.affectedCount, test.matchCount); f.hasRoom(test.matchCount) != test.expectsRoom {
			t.Errorf("%+v: hasRoom = %v", test, !test.expectsRoom)
		}
	}
}

func TestMatchLimitEndsGradually(t *testing.T) {
	f := newDownlinkFixture()
	f.runMatches(2*time.Second, delayed, 40, 40)
	if f.runMatches(5*time.Second, delayed, 0, 40); !f.hasRoom(40) || f.hasRoom(45) {
		t.Errorf("limit after 5 s = %.1f, expected slightly more than 40", f.matchLimit.Get())
	}
	if f.runMatches(time.Minute, delayed, 0, 40); !f.hasRoom(2000) {
		t.Errorf("limit after a minute = %.1f, expected more than 2,000", f.matchLimit.Get())
	}
}

func TestOnlyAFullLinkDropsStarvedMatchesWithoutViewers(t *testing.T) {
	f := newDownlinkFixture()
	f.runMatches(2*time.Second, queued, 1, 40)
	if f.shouldDrop(starved) {
		t.Error("a healthy relay drops a match")
	}
	f.runMatches(2*time.Second, queued, 40, 40)
	if !f.shouldDrop(starved) || f.shouldDrop(upstream.Status{State: protocol.StateConnecting}) ||
		f.shouldDrop(upstream.Status{State: protocol.StateStarved, ViewerCount: 1}) {
		t.Error("expected a drop of only the starved match without viewers")
	}
}

func TestMatchesLoseT1OnlyWhileAQueueMakesOneLag(t *testing.T) {
	f := newDownlinkFixture()
	for _, step := range []struct {
		symptom       upstream.Status
		expectedCount int
	}{{starved, 0}, {delayed, 0}, {queued, 32}, {queued, 50}, {delayed, 18}, {delayed, 0}} {
		f.runMatches(4*time.Second, step.symptom, 50, 50)
		if count := f.countBaseOnly(50); count != step.expectedCount || count > 0 && f.hasRoom(50) {
			t.Fatalf("%+v: %d matches without T1, hasRoom = %v", step, count, f.hasRoom(50))
		}
	}
}

func TestFullLinkStartsAFewMatchesOnlyForViewersWithoutAConnection(t *testing.T) {
	f := newDownlinkFixture()
	f.runMatches(2*time.Second, queued, 40, 40)
	resume := protocol.Subscribe{Cursor: protocol.Cursor{FrameID: protocol.FrameID{Epoch: 1}}}
	for index, subscribe := range []protocol.Subscribe{{Paused: true}, resume, {}, {}} {
		if actual := f.admitMatch(40, &subscribe); actual != (index == 1) {
			t.Errorf("request %d: admitMatch = %v, expected only the first viewer that is not paused to be admitted", index, actual)
		}
	}
}
