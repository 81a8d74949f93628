package relay

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// journal/cluster-overload.md has the measurements behind these values.
const (
	// A relay is starved as a whole if more than half of its matches are, and at least minStarvedCount.
	minStarvedCount = 8
	// starvedMatchInterval keeps such a relay open to matches that may be healthy.
	starvedMatchInterval = time.Second
)

// matchLimiter limits the matches that viewers add to a starved relay. When every relay is
// starved, viewers try one after another, and each attempt would start one more pull
// through the links that are already full. It is safe for concurrent use.
type matchLimiter struct {
	isStarved atomic.Bool
	limiter   *rate.Limiter
}

func newMatchLimiter() *matchLimiter {
	return &matchLimiter{limiter: rate.NewLimiter(rate.Every(starvedMatchInterval), 1)}
}

func (l *matchLimiter) setCounts(starvedCount, matchCount int) {
	l.isStarved.Store(starvedCount >= minStarvedCount && 2*starvedCount > matchCount)
}

func (l *matchLimiter) allowMatch(now time.Time) bool {
	return !l.isStarved.Load() || l.limiter.AllowN(now, 1)
}
