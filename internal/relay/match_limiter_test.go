package relay

import (
	"testing"
	"time"
)

func TestOnlyAStarvedRelayLimitsNewMatches(t *testing.T) {
	for _, test := range []struct{ starvedCount, matchCount, expectedCount int }{
		{0, 0, 25}, {7, 7, 25}, {20, 40, 25}, {8, 8, 3}, {21, 40, 3},
	} {
		limiter, start, allowedCount := newMatchLimiter(), time.Now(), 0
		limiter.setCounts(test.starvedCount, test.matchCount)
		for index := range 25 {
			if limiter.allowMatch(start.Add(time.Duration(index) * 100 * time.Millisecond)) {
				allowedCount++
			}
		}
		if allowedCount != test.expectedCount {
			t.Errorf("%+v: %d of 25 matches were allowed in 2.5 s", test, allowedCount)
		}
	}
}
