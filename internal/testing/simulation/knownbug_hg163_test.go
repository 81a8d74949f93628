//go:build knownbugs

package simulation

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// All origins become equally late, by less than half of protocol.MaxFrameAge. No source is ahead of another, so a move only adds load.
func TestKnownBugHG163ViewersAndRelaysMoveAlthoughEverySourceIsEquallyLate(t *testing.T) {
	const duration, maxDelay = 10 * time.Second, 800 * time.Millisecond
	countFeeds := func(w *world) (count int) {
		for _, o := range w.origins {
			count += len(o.childSockets)
		}
		return count
	}
	w := startSteadyWorld(0)
	start, earlierFeedCount, earlierConnectionCount := w.now, countFeeds(w), w.totals["viewer connections"]
	for w.now < start+duration {
		w.runWithFeedDelay(min((w.now-start)/feedDelayDivisor, maxDelay), w.originIDs...)
	}
	var failures []string
	if count := countFeeds(w) - earlierFeedCount; count > 0 {
		failures = append(failures, fmt.Sprintf("the late origins got %d more subscriptions beside %d", count, earlierFeedCount))
	}
	if count := w.totals["viewer connections"] - earlierConnectionCount; count > 0 {
		failures = append(failures, fmt.Sprintf("viewers changed their relay %d times", count))
	}
	knownbug.Bug{ID: "HG163", Symptom: "^(the late origins got|viewers changed their relay) "}.ExpectFailures(t, failures)
}
