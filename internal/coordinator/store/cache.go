package store

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// LiveMatch is one cached revision of a live or scheduled match. Only its routes may be modified.
type LiveMatch struct {
	Record Match
	// SeenAt is the clock reading at which this process learned of the epoch.
	SeenAt time.Duration
	// Witnessed is true if the epoch's grant arrived as a change, and false if the
	// grant may be much older than SeenAt.
	Witnessed bool
	// Route caches the signed route, and HiddenRoute that for the spectators of a delayed match.
	Route, HiddenRoute atomic.Pointer[string]
}

// Cache holds the live and scheduled matches, those with an end request, a withheld end or an undecided ledger, and the stored nodes.
// Without a quorum it keeps its last contents. It is safe for concurrent use.
type Cache struct {
	prefix string

	mutex    sync.RWMutex
	loaded   bool
	revision int64 // every change up to this one has been applied
	matches  map[string]*LiveMatch
	// ordered has the matches by ID, as they were before the changes to changedIDs. sorted is nil after a change.
	ordered       []*LiveMatch
	changedIDs    map[string]bool
	sorted        map[protocol.MatchState][]*LiveMatch
	nodes         map[string]Node
	installations []string
	revocations   revocationCache
	// createdScheduleCount is the version of scheduleCounterKey.
	createdScheduleCount int64
}

func newCache(prefix string) *Cache {
	return &Cache{
		prefix: prefix, matches: map[string]*LiveMatch{}, changedIDs: map[string]bool{}, nodes: map[string]Node{},
		revocations: newRevocationCache(),
	}
}

// IsLoaded reports whether the cache was ever filled, from etcd or from a snapshot.
func (c *Cache) IsLoaded() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.loaded
}

// GetLiveMatch returns nil if match id is not known to be live or scheduled.
func (c *Cache) GetLiveMatch(id string) *LiveMatch {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.matches[id]
}

// ListLiveMatches returns a shared slice, ordered by ID.
func (c *Cache) ListLiveMatches() []*LiveMatch { return c.ListMatches(protocol.MatchLive) }

// ListCachedMatches returns the live matches, and then the scheduled ones.
func (c *Cache) ListCachedMatches() []*LiveMatch {
	return slices.Concat(c.ListLiveMatches(), c.ListMatches(protocol.MatchScheduled))
}

// ListStartedMatches returns the live matches, and then the cached ones that have ended or are interrupted.
func (c *Cache) ListStartedMatches() []*LiveMatch {
	return slices.Concat(c.ListLiveMatches(), c.ListMatches(protocol.MatchEnded))
}

// ListMatches returns the cached matches in state as a shared slice, ordered by ID.
func (c *Cache) ListMatches(state protocol.MatchState) []*LiveMatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sorted == nil {
		c.sorted = map[protocol.MatchState][]*LiveMatch{}
		c.updateOrder()
		for _, match := range c.ordered {
			c.sorted[match.Record.State] = append(c.sorted[match.Record.State], match)
		}
	}
	return c.sorted[state]
}

// updateOrder sorts only the changed matches, because lookups wait for it.
func (c *Cache) updateOrder() {
	remaining, next := c.ordered, make([]*LiveMatch, 0, len(c.matches))
	for _, id := range slices.Sorted(maps.Keys(c.changedIDs)) {
		index, wasCached := slices.BinarySearchFunc(remaining, id, func(match *LiveMatch, id string) int {
			return strings.Compare(match.Record.Match, id)
		})
		if next, remaining = append(next, remaining[:index]...), remaining[index:]; wasCached {
			remaining = remaining[1:]
		}
		if match := c.matches[id]; match != nil {
			next = append(next, match)
		}
	}
	next = append(next, remaining...)
	c.ordered, c.changedIDs = next, map[string]bool{}
}

// ListNodes returns a copy of the stored nodes, by ID.
func (c *Cache) ListNodes() map[string]Node {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return maps.Clone(c.nodes)
}

// IsRemovedArchive reports whether id belongs to an archive node that was removed.
func (c *Cache) IsRemovedArchive(id string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.nodes[id].Removed && c.nodes[id].Role == cluster.RoleArchive
}

func (c *Cache) getRevision() int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.revision
}

func (c *Cache) replaceAll(revision int64, pairs []*mvccpb.KeyValue) error {
	replacement := newCache(c.prefix)
	for _, pair := range pairs {
		if err := replacement.putPair(pair); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, match := range replacement.matches {
		// A reload must not restart the timers of a match that it does not change.
		if cached := c.matches[id]; cached != nil && reflect.DeepEqual(cached.Record, match.Record) {
			replacement.matches[id] = cached
		}
	}
	c.loaded, c.revision, c.matches, c.sorted, c.nodes = true, revision, replacement.matches, nil, replacement.nodes
	c.createdScheduleCount, c.installations = replacement.createdScheduleCount, replacement.installations
	c.revocations, c.ordered, c.changedIDs = replacement.revocations, nil, replacement.changedIDs
	return nil
}

func (c *Cache) applyEvents(events []*clientv3.Event) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, event := range events {
		if event.Type == clientv3.EventTypeDelete {
			c.deleteKey(string(event.Kv.Key))
		} else if err := c.putPair(event.Kv); err != nil {
			return err
		}
		c.revision = event.Kv.ModRevision
	}
	return nil
}

// applyOwnWrite makes a write visible on this coordinator before its watch event arrives.
func (c *Cache) applyOwnWrite(match Match) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if match.Revision > c.revision {
		c.putMatch(match)
	}
}

// applyOwnNodeWrite is applyOwnWrite for a node.
func (c *Cache) applyOwnNodeWrite(node Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node.Revision > c.revision {
		c.putNode(node)
	}
}

func (c *Cache) putNode(node Node) {
	if node.Revision >= c.nodes[node.ID].Revision {
		c.nodes[node.ID] = node
	}
}

func (c *Cache) putPair(pair *mvccpb.KeyValue) error {
	switch key := string(pair.Key); {
	case key == c.prefix+scheduleCounterKey:
		c.createdScheduleCount = pair.Version
	case strings.HasPrefix(key, c.prefix+installationPrefix):
		if id := strings.TrimPrefix(key, c.prefix+installationPrefix); !slices.Contains(c.installations, id) {
			c.installations = append(c.installations, id)
		}
	case strings.HasPrefix(key, c.prefix+livePrefix):
		match, err := decodeMatch(pair)
		if err != nil {
			return err
		}
		c.putMatch(match)
	case strings.HasPrefix(key, c.prefix+nodePrefix):
		node := Node{Revision: pair.ModRevision}
		if err := decodeValue(pair, &node); err != nil {
			return err
		}
		c.putNode(node)
	default:
		return c.revocations.putPair(strings.TrimPrefix(key, c.prefix), pair)
	}
	return nil
}

func (c *Cache) putMatch(match Match) {
	cached := c.matches[match.Match]
	if cached != nil && cached.Record.Revision >= match.Revision {
		return
	}
	c.sorted, c.changedIDs[match.Match] = nil, true
	switch {
	case !match.isCached():
		delete(c.matches, match.Match)
	case cached != nil && cached.Record.Epoch == match.Epoch:
		c.matches[match.Match] = &LiveMatch{Record: match, SeenAt: cached.SeenAt, Witnessed: cached.Witnessed}
	default:
		c.matches[match.Match] = &LiveMatch{Record: match, SeenAt: clock.Now(), Witnessed: c.loaded && !match.Abandoned && match.RevivedEpoch != match.Epoch}
	}
}

func (c *Cache) deleteKey(key string) {
	if id, ok := strings.CutPrefix(key, c.prefix+livePrefix); ok {
		delete(c.matches, id)
		c.sorted, c.changedIDs[id] = nil, true
	} else if id, ok := strings.CutPrefix(key, c.prefix+nodePrefix); ok {
		delete(c.nodes, id)
	} else if subject, ok := strings.CutPrefix(key, c.prefix+revokedSubjectPrefix); ok {
		delete(c.revocations.stored, revocation.SubjectHash(subject))
	}
}
