package replay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// testCache holds two values, each of which takes a second to load.
type testCache struct {
	*cache
	loadCount atomic.Int64
	loadError error
}

func newTestCache() *testCache { return &testCache{cache: newCache(2 * entryOverhead)} }

func (c *testCache) useValue(ctx context.Context, key cacheKey, duration time.Duration) error {
	_, release, err := acquireCached(ctx, c.cache, key, func() (*fragment, error) {
		c.loadCount.Add(1)
		time.Sleep(time.Second)
		return &fragment{}, c.loadError
	})
	if err == nil {
		time.Sleep(duration)
		release()
	}
	return err
}

func (c *testCache) requireLoadCount(t *testing.T, expected int64) {
	t.Helper()
	if actual := c.loadCount.Load(); actual != expected || c.countBytes() > c.budgetBytes {
		t.Fatalf("%d loads and %d bytes; expected %d loads and at most %d bytes", actual, c.countBytes(), expected, c.budgetBytes)
	}
}

var firstKey, secondKey, thirdKey = cacheKey{"m@1", "a"}, cacheKey{"m@2", "a"}, cacheKey{"m@1", "b"}

func TestConcurrentUsersShareALoadThatOutlivesTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCache()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		testenv.RequireErrorContains(t, c.useValue(ctx, firstKey, 0), "deadline")
		var users sync.WaitGroup
		for range 100 {
			users.Go(func() { testenv.RequireNoError(t, c.useValue(t.Context(), firstKey, 0)) })
		}
		users.Wait()
		c.requireLoadCount(t, 1)
	})
}

func TestCacheEvictsTheLeastRecentlyUsedAndForgetsErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCache()
		c.loadError = errors.New("unreadable")
		testenv.RequireErrorContains(t, c.useValue(t.Context(), firstKey, 0), "unreadable")
		c.loadError = nil
		for index, key := range []cacheKey{firstKey, secondKey, firstKey, thirdKey, firstKey, secondKey} {
			testenv.RequireNoError(t, c.useValue(t.Context(), key, 0))
			c.requireLoadCount(t, []int64{2, 3, 3, 4, 4, 5}[index])
		}
	})
}

func TestSlowViewersCannotPinMoreThanTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCache()
		var users sync.WaitGroup
		for _, key := range []cacheKey{firstKey, secondKey} {
			users.Go(func() { testenv.RequireNoError(t, c.useValue(t.Context(), key, time.Minute)) })
		}
		time.Sleep(2 * time.Second)
		testenv.RequireCode(t, c.useValue(t.Context(), thirdKey, 0), protocol.CodeOverloaded)
		testenv.RequireNoError(t, c.useValue(t.Context(), firstKey, 0))
		users.Wait()
		testenv.RequireNoError(t, c.useValue(t.Context(), thirdKey, 0))
		c.requireLoadCount(t, 4)
	})
}
