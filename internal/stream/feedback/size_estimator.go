package feedback

import (
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// silentRelayPeriod is how long those viewers of a silent relay count that seem to have moved.
	// They may be new viewers instead, so the others could still be there.
	silentRelayPeriod = 10 * time.Minute
	// minSampleSpacing tells a new count from the same one, which relays forward with rounded ages.
	minSampleSpacing = 250 * time.Millisecond
	// maxTransitTime bounds the network delay of a count, which its age omits.
	maxTransitTime = time.Second
)

// SizeEstimator estimates the size of one match's audience, including the viewers of relays
// that have stopped reporting. The zero value is ready to use.
type SizeEstimator struct {
	// samples holds the latest count of each relay with viewers.
	samples map[string]relaySample
	// recentSizes holds the fresh counts at each Update of the last peakPeriod.
	recentSizes []relaySizes
	// retainedSize is the largest audienceSize that a silent relay had when it reported again.
	// Its new one lacks the relays that are still silent.
	retainedSize int
	// movedCount is how many viewers of silent relays other relays seem to have taken.
	movedCount int
}

type relaySample struct {
	// audienceSize is that of all reporting relays at time.
	viewerCount, audienceSize int
	time                      time.Duration
	isSilent                  bool
}

type relaySizes struct {
	viewerCount   int
	time          time.Duration
	countsByRelay map[string]int
}

// Update takes the result of AudienceTable.GetEntries, at least once a second. It returns the largest audience
// that had viewers on a relay that has not reported since, so viewers that have moved do not count twice.
// Those that have joined a reporting relay without a cursor have not moved, and count beside the silent relays' viewers.
func (e *SizeEstimator) Update(now time.Duration, entries []protocol.Audience) (audienceSize int) {
	fresh := relaySizes{time: now, countsByRelay: make(map[string]int, len(entries))}
	joinedCount := 0
	for _, entry := range entries {
		if entry.AgeMillis <= maxFreshAgeMillis {
			joinedCount += entry.JoinedCount
			fresh.countsByRelay[entry.Relay], fresh.viewerCount = entry.ViewerCount, fresh.viewerCount+entry.ViewerCount
		}
	}
	e.recentSizes = append(slices.DeleteFunc(e.recentSizes, func(size relaySizes) bool { return now > size.time+peakPeriod }), fresh)
	for _, entry := range entries {
		e.addSample(now-time.Duration(entry.AgeMillis)*time.Millisecond, entry)
	}
	silentCount := 0
	for relay, sample := range e.samples {
		_, isFresh := fresh.countsByRelay[relay]
		if sample.isSilent = !isFresh; now >= sample.time+silentRelayPeriod {
			forgottenCount := min(sample.viewerCount, e.movedCount)
			sample.viewerCount, e.movedCount = sample.viewerCount-forgottenCount, e.movedCount-forgottenCount
		}
		if e.samples[relay] = sample; sample.viewerCount == 0 {
			delete(e.samples, relay)
		} else if audienceSize = max(audienceSize, sample.audienceSize); sample.isSilent {
			silentCount += sample.viewerCount
		}
	}
	maxSize := fresh.viewerCount + silentCount
	e.retainedSize = min(e.retainedSize, maxSize)
	audienceSize = max(min(audienceSize, maxSize), e.retainedSize, fresh.viewerCount)
	e.movedCount = min(max(e.movedCount, maxSize-audienceSize), silentCount)
	return max(audienceSize, silentCount+joinedCount)
}

// ListSilentRelays returns, in no order, the relays whose viewers count although their entries have expired.
func (e *SizeEstimator) ListSilentRelays(now time.Duration) (relays []string) {
	for relay, sample := range e.samples {
		if now >= sample.time+entryLifetime {
			relays = append(relays, relay)
		}
	}
	return relays
}

func (e *SizeEstimator) addSample(countTime time.Duration, entry protocol.Audience) {
	previous, isKnown := e.samples[entry.Relay]
	if isKnown && entry.ViewerCount > 0 && countTime <= previous.time+minSampleSpacing || !isKnown && len(e.samples) >= maxEntryCount {
		return
	}
	if previous.isSilent {
		e.retainedSize = max(e.retainedSize, previous.audienceSize)
	}
	if e.samples == nil {
		e.samples = map[string]relaySample{}
	}
	otherCount := e.getLeastSize(countTime-maxTransitTime, entry.Relay)
	e.samples[entry.Relay] = relaySample{viewerCount: entry.ViewerCount, audienceSize: entry.ViewerCount + otherCount, time: countTime}
}

// getLeastSize returns the smallest audience outside excludedRelay since startTime. A relay's last count
// can arrive after its viewers have moved, and the latest size then has them twice.
func (e *SizeEstimator) getLeastSize(startTime time.Duration, excludedRelay string) int {
	viewerCount := e.recentSizes[len(e.recentSizes)-1].viewerCount
	for _, size := range e.recentSizes {
		if size.time >= startTime {
			viewerCount = min(viewerCount, size.viewerCount-size.countsByRelay[excludedRelay])
		}
	}
	return viewerCount
}
