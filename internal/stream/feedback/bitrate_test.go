package feedback

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

const configuredKbps = 2500

// countAudience reports viewers whose links are uniform from lowKbps to highKbps. A
// viewer struggles below 1.1 times targetKbps.
func countAudience(relay string, viewerCount, lowKbps, highKbps, targetKbps int) protocol.Audience {
	audience := protocol.Audience{Relay: relay, ViewerCount: viewerCount}
	for index := range viewerCount {
		if rate := lowKbps + (highKbps-lowKbps)*index/viewerCount; rate < targetKbps*11/10 {
			audience.StrugglingCount++
			audience.StrugglingRateKbps += rate
		}
	}
	audience.StrugglingRateKbps /= max(1, audience.StrugglingCount)
	return audience
}

// simulateControl returns the target after each second. Reports reflect the target of 2 s earlier.
func simulateControl(seconds int, getReports func(second, targetKbps int) []protocol.Audience) []int {
	var audiences AudienceTable
	var estimator SizeEstimator
	controller := NewBitrateController(configuredKbps, 0, 0)
	targets := slices.Repeat([]int{configuredKbps}, seconds)
	for second := range targets {
		now := time.Duration(second) * time.Second
		audiences.Update(now, getReports(second, targets[max(0, second-2)]))
		entries := audiences.GetEntries(now)
		targets[second], _ = controller.Update(now, entries, estimator.Update(now, entries))
	}
	return targets
}

func TestMissingReportsCreateNoMajority(t *testing.T) {
	for _, relayReportsZero := range []bool{false, true} {
		targets := simulateControl(80, func(second, targetKbps int) []protocol.Audience {
			reports := []protocol.Audience{countAudience("weak", 480, 1200, 1800, targetKbps)}
			switch {
			case second < 28:
				return append(reports, protocol.Audience{Relay: "old", ViewerCount: 520})
			case second >= 36:
				return append(reports, protocol.Audience{Relay: "new", ViewerCount: 520})
			case relayReportsZero:
				return append(reports, protocol.Audience{Relay: "old"})
			}
			return reports
		})
		if slices.Min(targets) != configuredKbps {
			t.Errorf("relayReportsZero %v: targets are %v", relayReportsZero, targets)
		}
	}
}

func TestMajorityLowersTargetAndRecovers(t *testing.T) {
	worstRecovery := 0
	for recovery := 20; recovery < 200; recovery++ {
		targets := simulateControl(recovery+35, func(second, targetKbps int) []protocol.Audience {
			lowKbps := 10_000
			if 12 <= second && second < recovery {
				lowKbps = 1200
			}
			return []protocol.Audience{{Relay: "fast", ViewerCount: 350}, countAudience("weak", 650, lowKbps, lowKbps+600, targetKbps)}
		})
		if lowest := slices.Min(targets); lowest < 800 || lowest > 1800 || targets[14] != configuredKbps ||
			!slices.IsSorted(targets[recovery:]) || targets[len(targets)-1] != configuredKbps {
			t.Fatalf("recovery at %d s: targets are %v", recovery, targets)
		}
		worstRecovery = max(worstRecovery, slices.Index(targets[recovery:], configuredKbps))
		if recovery == 199 {
			low, high := slices.Min(targets[60:recovery]), slices.Max(targets[60:recovery])
			t.Logf("lowest %d, steady state %d to %d, worst recovery %d s", slices.Min(targets), low, high, worstRecovery)
			if high > low*110/100 {
				t.Errorf("the target oscillates by more than 10%%: %v", targets)
			}
		}
	}
}

func TestPermanentMinorityDoesNotPreventRecovery(t *testing.T) {
	targets := simulateControl(65, func(second, targetKbps int) []protocol.Audience {
		rateKbps := 10_000
		if second < 30 {
			rateKbps = 100
		}
		return []protocol.Audience{countAudience("a", 490, 100, 100, targetKbps), countAudience("b", 510, rateKbps, rateKbps, targetKbps)}
	})
	if slices.Min(targets) != configuredKbps/floorDivisor || targets[64] != configuredKbps {
		t.Errorf("targets are %v", targets)
	}
}

func TestOneSlowViewerLowersTheTargetOnlyToTheMinimum(t *testing.T) {
	for _, test := range []struct{ configuredKbps, minKbps, expectedKbps int }{
		{2500, 0, 1250}, {2500, 400, 400}, {2500, 2500, 2500}, {200, 0, 150},
	} {
		controller, targetKbps := NewBitrateController(test.configuredKbps, test.minKbps, 0), test.configuredKbps
		for second := range 60 {
			entries := []protocol.Audience{countAudience("relay", 1, 50, 50, targetKbps)}
			targetKbps, _ = controller.Update(time.Duration(second)*time.Second, entries, 0)
		}
		if targetKbps != test.expectedKbps {
			t.Errorf("%+v: the target is %d", test, targetKbps)
		}
	}
}

func TestNoDecreaseWithoutEvidence(t *testing.T) {
	for name, modify := range map[string]func(second int, audience *protocol.Audience){
		"exactly half":    func(_ int, a *protocol.Audience) { a.StrugglingCount = 5 },
		"brief majority":  func(second int, a *protocol.Audience) { a.StrugglingCount = min(1, second%3) * 10 },
		"old entries":     func(_ int, a *protocol.Audience) { a.AgeMillis = 4000 },
		"stalled viewers": func(_ int, a *protocol.Audience) { a.StrugglingRateKbps = 0 },
		"fast links":      func(_ int, a *protocol.Audience) { a.StrugglingRateKbps = 4000 },
	} {
		targets := simulateControl(30, func(second, targetKbps int) []protocol.Audience {
			audience := countAudience("relay", 10, 1000, 1000, targetKbps)
			modify(second, &audience)
			return []protocol.Audience{audience}
		})
		if slices.Min(targets) != configuredKbps {
			t.Errorf("%s: targets are %v", name, targets)
		}
	}
}

func TestInitialTarget(t *testing.T) {
	for _, test := range [][3]int{{2500, 1300, 1300}, {2500, 0, 2500}, {2500, 9000, 2500}, {2500, 1, 1250}, {0, 700, 0}} {
		if target, changed := NewBitrateController(test[0], 0, test[1]).Update(time.Hour, nil, 0); target != test[2] || changed {
			t.Errorf("configured %d, current %d: target %d, changed %v", test[0], test[1], target, changed)
		}
	}
}

func TestAudienceTableKeepsYoungestValidEntry(t *testing.T) {
	var audiences AudienceTable
	audiences.Update(time.Second, []protocol.Audience{{Relay: "a", ViewerCount: 5, AgeMillis: 100}})
	audiences.Update(2*time.Second, []protocol.Audience{
		{Relay: "a", ViewerCount: 9, AgeMillis: 1500},
		{ViewerCount: 1},
		{Relay: "b", ViewerCount: 1, StrugglingCount: 2},
		{Relay: "c", ViewerCount: math.MaxInt},
		{Relay: "d", AgeMillis: -1},
		{Relay: "e", AgeMillis: math.MaxInt},
	})
	expected := []protocol.Audience{{Relay: "a", ViewerCount: 5, AgeMillis: 2100}}
	if entries := audiences.GetEntries(3 * time.Second); !slices.Equal(entries, expected) {
		t.Errorf("entries are %v, expected %v", entries, expected)
	}
}

func TestAudienceTableIsBoundedAndExpires(t *testing.T) {
	var audiences AudienceTable
	for index := range maxEntryCount + 10 {
		audiences.Update(0, []protocol.Audience{{Relay: fmt.Sprint("relay-", index)}})
	}
	if count := len(audiences.GetEntries(0)); count != maxEntryCount {
		t.Errorf("audiences has %d entries, expected %d", count, maxEntryCount)
	}
	audiences.Update(entryLifetime, []protocol.Audience{{Relay: "new"}})
	if count := len(audiences.GetEntries(entryLifetime)); count != 1 {
		t.Errorf("audiences has %d entries after expiry, expected 1", count)
	}
}

func TestViewersOfASilentRelayCountUntilTheyAppearElsewhere(t *testing.T) {
	const moveSecond = 300
	targets := simulateControl(moveSecond+10, func(second, targetKbps int) []protocol.Audience {
		reports := []protocol.Audience{countAudience("weak", 480, 1200, 1800, targetKbps)}
		if second < 10 {
			return append(reports, protocol.Audience{Relay: "silent", ViewerCount: 520})
		} else if second >= moveSecond {
			return append(reports, protocol.Audience{Relay: "new", ViewerCount: 520, StrugglingCount: 30})
		}
		return reports
	})
	if slices.Min(targets[:moveSecond]) != configuredKbps || slices.Min(targets) == configuredKbps {
		t.Errorf("the target was at least %d before the move, and %d after it", slices.Min(targets[:moveSecond]), slices.Min(targets))
	}
}

func TestDelayedLastCountOfARelayCountsNoViewerTwice(t *testing.T) {
	targets := simulateControl(60, func(second, targetKbps int) []protocol.Audience {
		switch {
		case second < 9:
			return []protocol.Audience{{Relay: "crashed", ViewerCount: 100}}
		case second == 9:
			return nil
		case second == 10:
			return []protocol.Audience{{Relay: "crashed", ViewerCount: 100, AgeMillis: 700}, {Relay: "other", ViewerCount: 100}}
		}
		return []protocol.Audience{countAudience("other", 100, 1200, 1800, targetKbps)}
	})
	if slices.Min(targets) == configuredKbps {
		t.Error("the target never fell, although every viewer struggled")
	}
}

func TestBriefReturnOfASilentRelayCreatesNoMajority(t *testing.T) {
	targets := simulateControl(60, func(second, targetKbps int) []protocol.Audience {
		reports := []protocol.Audience{countAudience("weak", 300, 1200, 1800, targetKbps)}
		if second < 10 || second == 15 {
			return append(reports, protocol.Audience{Relay: "silent", ViewerCount: 500})
		}
		return reports
	})
	if slices.Min(targets) != configuredKbps {
		t.Errorf("300 of 800 viewers lowered the target to %d", slices.Min(targets))
	}
}

// Each relay with fast viewers is cut off and returns at random, for half an hour. No viewer moves.
func TestPartitionsOfAConstantAudienceCreateNoMajority(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		fastCounts, fastCount := make([]int, 1+random.IntN(4)), 0
		for index := range fastCounts {
			fastCounts[index] = 1 + random.IntN(20)
			fastCount += fastCounts[index]
		}
		isSilent, changeSeconds := make([]bool, len(fastCounts)), slices.Repeat([]int{10}, len(fastCounts))
		targets := simulateControl(30*60, func(second, targetKbps int) []protocol.Audience {
			reports := []protocol.Audience{countAudience("weak", fastCount, 1200, 1800, targetKbps)}
			for index, viewerCount := range fastCounts {
				if second == changeSeconds[index] {
					isSilent[index] = !isSilent[index]
					changeSeconds[index] += 1 + random.IntN([]int{5, 30, 1500}[random.IntN(3)])
				}
				if !isSilent[index] {
					reports = append(reports, protocol.Audience{Relay: fmt.Sprint("fast-", index), ViewerCount: viewerCount})
				}
			}
			return reports
		})
		if second := slices.IndexFunc(targets, func(targetKbps int) bool { return targetKbps < configuredKbps }); second >= 0 {
			t.Errorf("seed %d: half of the viewers lowered the target after %d s", seed, second)
		}
	}
}

func TestViewersThatMovedAndLeftAreForgotten(t *testing.T) {
	targets := simulateControl(11*60, func(second, targetKbps int) []protocol.Audience {
		reports := []protocol.Audience{countAudience("weak", 100, 1200, 1800, targetKbps)}
		if second < 10 {
			return append(reports, protocol.Audience{Relay: "crashed", ViewerCount: 900})
		} else if second < 60 {
			return append(reports, protocol.Audience{Relay: "new", ViewerCount: 900})
		}
		return append(reports, protocol.Audience{Relay: "new"})
	})
	if slices.Min(targets) == configuredKbps {
		t.Error("the target never fell, although every remaining viewer struggled")
	}
}

// simulateSilentRelay returns the targets while a relay with 600 viewers is silent from 10 s on. The other has 400
// weak viewers, and from then on joinedCount and movedCount more.
func simulateSilentRelay(seconds, joinedCount, movedCount int) []int {
	return simulateControl(seconds, func(second, targetKbps int) []protocol.Audience {
		if second < 10 {
			return []protocol.Audience{countAudience("weak", 400, 1200, 1800, targetKbps), {Relay: "silent", ViewerCount: 600}}
		}
		weak := countAudience("weak", 400+joinedCount+movedCount, 1200, 1800, targetKbps)
		weak.JoinedCount = 400 + joinedCount
		return []protocol.Audience{weak}
	})
}

func TestNewViewersAreNotTakenForThoseOfASilentRelay(t *testing.T) {
	if slices.Min(simulateSilentRelay(600, 150, 0)) < configuredKbps {
		t.Error("550 of 1150 viewers lowered the bitrate")
	}
	if slices.Min(simulateSilentRelay(60, 0, 150)) == configuredKbps {
		t.Error("550 of 1000 viewers did not lower the bitrate")
	}
}
