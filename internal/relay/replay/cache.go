package replay

import (
	"container/list"
	"context"
	"sync"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/panics"
	"tuvalo.example/spectator/protocol"
)

// entryOverhead approximates the memory of a cache entry without its value.
const entryOverhead = 512

// cacheKey names an immutable resource of one incarnation of a match.
type cacheKey struct {
	match cluster.MatchKey
	name  string
}

type cacheValue interface{ getMemorySize() int64 }

// cache loads each value once for all concurrent users, and evicts the least recently used.
// Values in use count against its budget, so slow viewers cannot pin more than that.
type cache struct {
	budgetBytes int64

	mutex                  sync.Mutex
	entries                map[cacheKey]*cacheEntry
	unused                 list.List // of *cacheEntry without a user, least recently used first
	totalBytes, inUseBytes int64
}

type cacheEntry struct {
	key    cacheKey
	loaded chan struct{} // closed once value and err are set
	value  cacheValue
	err    error

	// Guarded by cache.mutex. The load counts as a user.
	size      int64
	userCount int
	element   *list.Element
}

func newCache(budgetBytes int64) *cache {
	return &cache{budgetBytes: budgetBytes, entries: map[cacheKey]*cacheEntry{}}
}

// acquireCached returns the value of key, which stays in use until release. load continues if ctx
// ends, because other users may follow. Its error is not cached.
func acquireCached[V cacheValue](
	ctx context.Context, c *cache, key cacheKey, load func() (V, error),
) (value V, release func(), err error) {
	entry, isNew := c.acquireEntry(key)
	if isNew {
		go func() {
			var value V
			err := panics.ConvertToError(func() (err error) {
				value, err = load()
				return err
			})
			c.finishLoad(entry, value, err)
			c.releaseEntry(entry)
			close(entry.loaded)
		}()
	}
	select {
	case <-ctx.Done():
		err = ctx.Err()
	case <-entry.loaded:
		err = entry.err
	}
	if err != nil {
		c.releaseEntry(entry)
		return value, nil, err
	}
	return entry.value.(V), func() { c.releaseEntry(entry) }, nil
}

// reserveBytes counts memory that is not an entry against the budget, until release.
func (c *cache) reserveBytes(size int64) (release func(), err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.addBytes(size); err != nil {
		return nil, err
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.inUseBytes -= size
		c.totalBytes -= size
	}, nil
}

func (c *cache) acquireEntry(key cacheKey) (entry *cacheEntry, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry = c.entries[key]
	if entry == nil {
		entry, isNew = &cacheEntry{key: key, loaded: make(chan struct{}), userCount: 1}, true
		c.entries[key] = entry
	} else if entry.userCount == 0 {
		c.unused.Remove(entry.element)
		c.inUseBytes += entry.size
	}
	entry.userCount++
	return entry, isNew
}

func (c *cache) releaseEntry(entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.userCount--
	if entry.userCount == 0 && entry.err == nil {
		entry.element = c.unused.PushBack(entry)
		c.inUseBytes -= entry.size
	}
}

func (c *cache) finishLoad(entry *cacheEntry, value cacheValue, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		entry.value, entry.size = value, value.getMemorySize()+entryOverhead
		err = c.addBytes(entry.size)
	}
	entry.err = err
	if err != nil {
		delete(c.entries, entry.key)
	}
}

// addBytes evicts unused entries to make space for size bytes in use. It requires the mutex.
func (c *cache) addBytes(size int64) error {
	if c.inUseBytes+size > c.budgetBytes {
		return protocol.Errorf(protocol.CodeOverloaded,
			"the response needs %d bytes, and %d of this relay's --replay-cache-mib %d are in use; try another",
			size, c.inUseBytes, c.budgetBytes>>20)
	}
	c.inUseBytes += size
	c.totalBytes += size
	for c.totalBytes > c.budgetBytes {
		evicted := c.unused.Remove(c.unused.Front()).(*cacheEntry)
		delete(c.entries, evicted.key)
		c.totalBytes -= evicted.size
	}
	return nil
}

func (c *cache) countBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.totalBytes
}
