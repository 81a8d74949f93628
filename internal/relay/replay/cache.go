package replay

import (
	"container/list"
	"context"
	"sync"

	"tuvalo.example/spectator/internal/cluster"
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

// useCached calls use with the value of key. load continues if ctx ends, because other users may
// follow. Its error is not cached.
func useCached[V cacheValue](ctx context.Context, c *cache, key cacheKey, load func() (V, error), use func(V) error) error {
	entry, isNew := c.acquireEntry(key)
	defer c.releaseEntry(entry)
	if isNew {
		go func() {
			value, err := load()
			c.finishLoad(entry, value, err)
			c.releaseEntry(entry)
			close(entry.loaded)
		}()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-entry.loaded:
	}
	if entry.err != nil {
		return entry.err
	}
	return use(entry.value.(V))
}

func (c *cache) acquireEntry(key cacheKey) (entry *cacheEntry, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry = c.entries[key]; entry == nil {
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
	if entry.userCount--; entry.userCount == 0 && entry.err == nil {
		entry.element = c.unused.PushBack(entry)
		c.inUseBytes -= entry.size
	}
}

func (c *cache) finishLoad(entry *cacheEntry, value cacheValue, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		if entry.size = value.getMemorySize() + entryOverhead; c.inUseBytes+entry.size > c.budgetBytes {
			err = protocol.Errorf(protocol.CodeOverloaded, "%s needs %d bytes, and %d of this relay's --replay-cache-mib %d are in use; try another",
				entry.key.name, entry.size, c.inUseBytes, c.budgetBytes>>20)
		}
	}
	if entry.err = err; err != nil {
		delete(c.entries, entry.key)
		return
	}
	entry.value, c.inUseBytes, c.totalBytes = value, c.inUseBytes+entry.size, c.totalBytes+entry.size
	for c.totalBytes > c.budgetBytes {
		evicted := c.unused.Remove(c.unused.Front()).(*cacheEntry)
		delete(c.entries, evicted.key)
		c.totalBytes -= evicted.size
	}
}

func (c *cache) countBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.totalBytes
}
