package overload

import (
	"slices"
	"testing"
	"time"
)

var (
	heldBack   = Source{QueueDelay: 200 * time.Millisecond, Lag: time.Second}
	longerPath = Source{QueueDelay: 70 * time.Millisecond, Lag: 160 * time.Millisecond}
)

// updateDownlink repeats affectedCount of matchCount sources for duration, and returns the last result.
func updateDownlink(
	c *Controller, now *time.Duration, duration time.Duration, source Source, affectedCount, matchCount int,
) (baseOnlyCount int) {
	sources := append(slices.Repeat([]Source{source}, affectedCount), make([]Source, matchCount-affectedCount)...)
	for end := *now + duration; *now < end; *now += DownlinkInterval {
		c.Update(*now, Sample{})
		baseOnlyCount = c.UpdateDownlink(*now, sources)
	}
	return baseOnlyCount
}

func TestOnlyACommonQueueThatHoldsMatchesBackCostsALayer(t *testing.T) {
	for name, test := range map[string]struct {
		source                    Source
		affectedCount, matchCount int
	}{
		"few matches":     {heldBack, minAffectedCount - 1, 10},
		"one parent":      {heldBack, 30, 100},
		"a failed origin": {Source{Lag: time.Second}, 100, 100},
		"a longer path":   {longerPath, 100, 100},
	} {
		c := New(Limits{})
		baseOnlyCount := updateDownlink(c, new(time.Duration), time.Minute, test.source, test.affectedCount, test.matchCount)
		if status := c.GetStatus(); baseOnlyCount > 0 || status.State != Open {
			t.Errorf("%s: %d matches lose T1, with status %+v", name, baseOnlyCount, status)
		}
	}
}

func TestFullDownlinkGivesUpLayersGraduallyAndRestoresThem(t *testing.T) {
	c, now := New(Limits{}), new(time.Duration)
	baseOnlyCount := updateDownlink(c, now, DownlinkInterval, heldBack, 40, 100)
	if baseOnlyCount > 0 || c.HasCapacityForMatch(100) {
		t.Fatalf("at the first lag, %d matches lose T1; expected only congestion", baseOnlyCount)
	}
	baseOnlyCount = updateDownlink(c, now, 3*time.Second, heldBack, 40, 100)
	requireBetween(t, "matches without T1", baseOnlyCount, 20, 50)
	requireBetween(t, "utilization", c.GetStatus().Utilizations[Downlink], 0.2, 0.5)
	updateDownlink(c, now, 10*time.Second, heldBack, 40, 100)
	if status := c.GetStatus(); status.State != Open || status.GetUtilization() > 0 || c.HasCapacityForMatch(100) {
		t.Fatalf("status without any T1 = %+v; expected capacity only for viewers of the present matches", status)
	}
	requireBetween(t, "matches without T1", updateDownlink(c, now, 12*time.Second, Source{}, 0, 100), 0, 0)
	if !c.HasCapacityForMatch(100) || c.HasCapacityForMatch(110) {
		t.Fatal("6 s after the congestion, expected capacity for a few more matches")
	}
}

func TestNewMatchesThatCannotConnectDoNotHideTheCongestion(t *testing.T) {
	c := New(Limits{})
	c.UpdateDownlink(0, append(slices.Repeat([]Source{heldBack}, 10), slices.Repeat([]Source{{Lag: time.Second}}, 30)...))
	if c.HasCapacityForMatch(40) {
		t.Fatal("a relay whose matches all lag has capacity for another")
	}
}

func TestRelayWithFewMatchesTakesNoMoreWhileMostWait(t *testing.T) {
	queued := Source{QueueDelay: 200 * time.Millisecond}
	for _, test := range []struct {
		source                    Source
		affectedCount, matchCount int
		hasCapacity               bool
	}{{heldBack, 0, 0, true}, {heldBack, 3, 6, true}, {heldBack, 4, 6, false}, {queued, 4, 6, false}} {
		c := New(Limits{})
		updateDownlink(c, new(time.Duration), DownlinkInterval, test.source, test.affectedCount, test.matchCount)
		if c.HasCapacityForMatch(test.matchCount) != test.hasCapacity {
			t.Errorf("HasCapacityForMatch is wrong for %+v", test)
		}
	}
}

func TestLayersReturnOnlyOnceTheQueueIsEmpty(t *testing.T) {
	c, now := New(Limits{}), new(time.Duration)
	earlierCount := updateDownlink(c, now, 3*time.Second, heldBack, 40, 100)
	baseOnlyCount := updateDownlink(c, now, time.Second, Source{QueueDelay: heldBack.QueueDelay}, 40, 100)
	requireBetween(t, "matches without T1", baseOnlyCount, earlierCount+1, 100)
}

func TestOneSlowParentIsNoFullDownlink(t *testing.T) {
	listSources := func(parent string, source Source) []Source {
		source.Parent = parent
		return slices.Repeat([]Source{source}, 20)
	}
	for name, test := range map[string]struct {
		second      Source
		isCongested bool
	}{"the second is healthy": {Source{}, false}, "the second is slow too": {heldBack, true}} {
		c, baseOnlyCount := New(Limits{}), 0
		sources := slices.Concat(listSources("origin-0", heldBack), listSources("origin-1", test.second))
		for now := time.Duration(0); now < 5*time.Second; now += DownlinkInterval {
			c.Update(now, Sample{})
			baseOnlyCount = c.UpdateDownlink(now, sources)
		}
		hasCapacity := c.HasCapacityForMatch(len(sources))
		if (baseOnlyCount > 0) != test.isCongested || hasCapacity == test.isCongested {
			t.Errorf("%s: %d matches lose T1, and HasCapacityForMatch is %v", name, baseOnlyCount, hasCapacity)
		}
	}
}

func TestMatchWithoutAFrameCountsAsNoParent(t *testing.T) {
	slow, healthy := Source{Parent: "origin-0", Lag: time.Second}, Source{Parent: "origin-1"}
	connecting := Source{Lag: time.Second}
	for name, test := range map[string]struct {
		sources     []Source
		hasCapacity bool
	}{
		"one of two parents is slow": {[]Source{slow, slow, healthy, connecting}, true},
		"the only parent is slow":    {[]Source{slow, slow, {}}, false},
		"the only parent is healthy": {[]Source{healthy, connecting, connecting}, true},
	} {
		c := New(Limits{})
		c.UpdateDownlink(0, test.sources)
		if hasCapacity := c.HasCapacityForMatch(len(test.sources)); hasCapacity != test.hasCapacity {
			t.Errorf("%s: HasCapacityForMatch = %v; expected %v", name, hasCapacity, test.hasCapacity)
		}
	}
}
