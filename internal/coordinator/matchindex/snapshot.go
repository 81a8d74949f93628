package matchindex

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
)

// Snapshot is an immutable state of an Index. The cost of its methods does not depend on the entries that they omit.
type Snapshot struct {
	views         [viewCount]view
	digests       map[string]*nodeapi.ShardDigests // by node
	settledCounts map[*NodeSet]int
}

var emptyDigests nodeapi.ShardDigests

// GetDigests covers the settled records that name node. The caller must not modify it.
func (s *Snapshot) GetDigests(node string) *nodeapi.ShardDigests {
	if digests := s.digests[node]; digests != nil {
		return digests
	}
	return &emptyDigests
}

// CountSettled yields the number of settled records with each NodeSet.
func (s *Snapshot) CountSettled() iter.Seq2[*NodeSet, int] { return maps.All(s.settledCounts) }

// FindKey returns nil if key has no record, or a deleted one.
func (s *Snapshot) FindKey(key cluster.MatchKey) (found *Entry) {
	s.views[viewByKey].Ascend(&Entry{Key: key, shard: uint16(key.GetShard())}, func(entry *Entry) bool {
		if entry.Key == key {
			found = entry
		}
		return false
	})
	return found
}

func (v view) listShards(first, end int) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		v.Ascend(&Entry{shard: uint16(first)}, func(entry *Entry) bool { return entry.GetShard() < end && yield(entry) })
	}
}

// ListShards yields the records that are not deleted, in the shards from first until before end.
func (s *Snapshot) ListShards(first, end int) iter.Seq[*Entry] {
	return s.views[viewByKey].listShards(first, end)
}

// ListUnsettled is ListShards for the records that digests do not cover, except those that have ended without archive nodes.
func (s *Snapshot) ListUnsettled(first, end int) iter.Seq[*Entry] {
	return s.views[viewUnsettled].listShards(first, end)
}

// ListMoving is ListShards for the settled records that have a retiring node, or fewer than three nodes.
func (s *Snapshot) ListMoving(first, end int) iter.Seq[*Entry] {
	return s.views[viewMoving].listShards(first, end)
}

// ListDeleted returns the deleted records in a new slice.
func (s *Snapshot) ListDeleted() []*Entry { return s.views[viewByID+int(classDeleted)].Items() }

// ListOldest yields the ends that retention may delete, oldest first. An imported one is merged among the others by its wall-clock time.
func (s *Snapshot) ListOldest() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		marked, imported := s.views[viewOldestMarked].Iter(), s.views[viewOldestImported].Iter()
		for hasMarked, hasImported := marked.First(), imported.First(); hasMarked || hasImported; {
			var entry *Entry
			if !hasMarked || hasImported && imported.Item().endedAt < marked.Item().endedAt {
				entry = imported.Item()
				hasImported = imported.Next()
			} else {
				entry = marked.Item()
				hasMarked = marked.Next()
			}
			if !yield(entry) {
				return
			}
		}
	}
}

// ListOlderThan yields those of ListOldest whose ages are about minAge or more, with those ages. The age of a match
// is the smaller of those that the wall-clock time now and uptime give.
func (s *Snapshot) ListOlderThan(minAge time.Duration, now time.Time, uptime time.Duration) iter.Seq2[*Entry, time.Duration] {
	return func(yield func(*Entry, time.Duration) bool) {
		isStopped := uptime < minAge
		for _, index := range []int{viewOldestMarked, viewOldestImported} {
			s.views[index].Scan(func(entry *Entry) bool {
				wallAge, uptimeAge := now.Sub(time.UnixMicro(entry.endedAt)), uptime-entry.uptime
				if isStopped || entry.isImported && wallAge < minAge || !entry.isImported && uptimeAge < minAge {
					return false
				}
				isStopped = min(wallAge, uptimeAge) >= minAge && !yield(entry, min(wallAge, uptimeAge))
				return true
			})
		}
	}
}

// SelectPage returns the IDs on the page of query. next is the cursor of the last, or empty if no match follows it.
// With query.ShowsWithheldEnds, the page has the matches whose ends are withheld whatever their states.
func (s *Snapshot) SelectPage(query cluster.ListQuery) (ids []string, next string, err error) {
	var classes []class
	for _, state := range query.States {
		classes = append(classes, classesByState[state]...)
	}
	if query.ShowsWithheldEnds {
		classes = append(classes, classWithheld)
	}
	slices.Sort(classes)
	return s.selectPage(query, slices.Compact(classes))
}

// SelectIDs is SelectPage in the order by ID, for the records in any state, unconfirmed ones included.
func (s *Snapshot) SelectIDs(after string, limit int) (ids []string, next string) {
	var classes []class
	for listed := range classCount {
		classes = append(classes, listed)
	}
	ids, next, _ = s.selectPage(cluster.ListQuery{After: after, Limit: limit}, classes) // every string is a cursor of this order
	return ids, next
}

func (s *Snapshot) selectPage(query cluster.ListQuery, classes []class) (ids []string, next string, err error) {
	after, before := query.GetCursorRange()
	firstView, start, end := viewByID, &Entry{ID: after}, &Entry{ID: before}
	if query.IsByEnd {
		firstView = viewByEnd
		if start, err = parseEndCursor(after); err != nil {
			return nil, "", err
		}
		end, _ = parseEndCursor(before) // it comes from FormatEndCursor
	}
	var entries []*Entry
	compare := s.views[firstView].compare
	for _, listed := range classes {
		maxCount := len(entries) + query.Limit + 1
		s.views[firstView+int(listed)].Ascend(start, func(entry *Entry) bool {
			if before != "" && compare(entry, end) >= 0 {
				return false
			} else if compare(entry, start) > 0 {
				entries = append(entries, entry)
			}
			return len(entries) < maxCount
		})
	}
	if slices.SortFunc(entries, compare); len(entries) > query.Limit {
		entries = entries[:query.Limit]
		last := entries[query.Limit-1]
		next = query.FormatCursor(&cluster.MatchRecord{Assignment: cluster.Assignment{Match: last.ID}, EndedAt: time.UnixMicro(last.endedAt)})
	}
	return ListIDs(entries), next, nil
}

// parseEndCursor takes the empty cursor for one that precedes all.
func parseEndCursor(cursor string) (*Entry, error) {
	if cursor == "" {
		return &Entry{endedAt: math.MaxInt64}, nil
	}
	endedAt, id, err := cluster.ParseEndCursor(cursor)
	return &Entry{ID: id, endedAt: endedAt.UnixMicro()}, err
}

// ListIDs returns the ID of each of entries.
func ListIDs(entries []*Entry) []string {
	ids := make([]string, len(entries))
	for index, entry := range entries {
		ids[index] = entry.ID
	}
	return ids
}
