package matchindex

import (
	"iter"
	"maps"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
)

// Snapshot is an immutable state of an Index. The cost of its methods does not depend on the entries that they omit.
type Snapshot struct {
	views         [viewCount]packedSet
	digests       map[string]*nodeapi.ShardDigests // by node
	settledCounts map[*NodeSet]int
	nodeSets      map[int64]*NodeSet // by number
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
func (s *Snapshot) FindKey(key cluster.MatchKey) *Entry {
	if item, isFound := s.views[viewByKey].findPrefix(string(appendKey(nil, key))); isFound {
		return new(s.parseKeyItem(item))
	}
	return nil
}

func (s *Snapshot) findID(id string) (_ Entry, isFound bool) {
	for listed := range classCount {
		if item, hasPrefix := s.views[viewByID+int(listed)].findPrefix(id); hasPrefix && parseItemID(item) == id {
			item, _ = s.views[listed.getKeyView()].findPrefix(string(appendKeyAndID(nil, parseItemKey(item), id)))
			return s.parseKeyItem(item), true
		}
	}
	return Entry{}, false
}

func (s *Snapshot) listShards(view, first, end int) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for item := range s.views[view].listFrom(string(appendShard(nil, first))) {
			if entry := s.parseKeyItem(item); entry.GetShard() >= end || !yield(entry) {
				return
			}
		}
	}
}

// ListShards yields the records that are not deleted, in the shards from first until before end.
func (s *Snapshot) ListShards(first, end int) iter.Seq[Entry] {
	return s.listShards(viewByKey, first, end)
}

// ListUnsettled is ListShards for the records that digests do not cover, except those that have ended without archive nodes.
func (s *Snapshot) ListUnsettled(first, end int) iter.Seq[Entry] {
	return s.listShards(viewUnsettled, first, end)
}

// ListMoving is ListShards for the settled records that have a retiring node, or fewer than three nodes.
func (s *Snapshot) ListMoving(first, end int) iter.Seq[Entry] {
	return s.listShards(viewMoving, first, end)
}

// ListDeleted returns the deleted records in a new slice.
func (s *Snapshot) ListDeleted() []Entry {
	return slices.Collect(s.listShards(viewDeleted, 0, cluster.ShardCount))
}

func (s *Snapshot) listEnds(view int) iter.Seq[agedEnd] {
	return func(yield func(agedEnd) bool) {
		s.views[view].listFrom("")(func(item string) bool { return yield(parseAgeItem(view, item)) })
	}
}

func (s *Snapshot) getEntry(end agedEnd) Entry {
	entry, _ := s.findID(end.id) // every entry has an item by ID
	return entry
}

// ListOldest yields the ends that retention may delete, oldest first. An imported one is merged among the others by its wall-clock time.
func (s *Snapshot) ListOldest() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		readMarked, stopMarked := iter.Pull(s.listEnds(viewOldestMarked))
		defer stopMarked()
		readImported, stopImported := iter.Pull(s.listEnds(viewOldestImported))
		defer stopImported()
		marked, hasMarked := readMarked()
		for imported, hasImported := readImported(); hasMarked || hasImported; {
			end := marked
			if !hasMarked || hasImported && imported.endedAt < marked.endedAt {
				end = imported
				imported, hasImported = readImported()
			} else {
				marked, hasMarked = readMarked()
			}
			if !yield(s.getEntry(end)) {
				return
			}
		}
	}
}

// ListOlderThan yields those of ListOldest whose ages are about minAge or more, with those ages. The age of a match
// is the smaller of those that the wall-clock time now and uptime give.
func (s *Snapshot) ListOlderThan(minAge time.Duration, now time.Time, uptime time.Duration) iter.Seq2[Entry, time.Duration] {
	return func(yield func(Entry, time.Duration) bool) {
		if uptime < minAge {
			return
		}
		for _, view := range []int{viewOldestMarked, viewOldestImported} {
			for end := range s.listEnds(view) {
				wallAge, uptimeAge := now.Sub(time.UnixMicro(end.endedAt)), uptime-end.uptime
				if view == viewOldestImported && wallAge < minAge || view == viewOldestMarked && uptimeAge < minAge {
					break
				} else if age := min(wallAge, uptimeAge); age >= minAge && !yield(s.getEntry(end), age) {
					return
				}
			}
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

// SelectFinishedPage is SelectPage for the ended matches that are neither interrupted nor withheld.
func (s *Snapshot) SelectFinishedPage(query cluster.ListQuery) (ids []string, next string, err error) {
	return s.selectPage(query, []class{classFinished})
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
	firstView := viewByID
	if query.IsByEnd {
		firstView = viewByEnd
		if after, err = convertEndCursor(after); err != nil {
			return nil, "", err
		}
		before, _ = convertEndCursor(before) // it comes from FormatEndCursor
	}
	var positions []string // IDs, or items by end
	for _, listed := range classes {
		maxCount := len(positions) + query.Limit + 1
		for position := range s.views[firstView+int(listed)].listFrom(after) {
			if !query.IsByEnd {
				position = parseItemID(position)
			}
			if len(positions) >= maxCount || before != "" && position >= before {
				break
			} else if position > after {
				positions = append(positions, position)
			}
		}
	}
	slices.Sort(positions)
	for index, id := range positions[:min(len(positions), query.Limit)] {
		var endedAt int64
		if query.IsByEnd {
			endedAt, id = parseEndItem(id)
		}
		if ids = append(ids, id); index == query.Limit-1 && len(positions) > query.Limit {
			next = query.FormatCursor(&cluster.MatchRecord{Assignment: cluster.Assignment{Match: id}, EndedAt: time.UnixMicro(endedAt)})
		}
	}
	return ids, next, nil
}

// convertEndCursor returns the item by end at cursor, or "" for the empty cursor.
func convertEndCursor(cursor string) (string, error) {
	if cursor == "" {
		return "", nil
	}
	endedAt, id, err := cluster.ParseEndCursor(cursor)
	return string((&Entry{ID: id, endedAt: endedAt.UnixMicro()}).appendEndItem(nil)), err
}

// ListIDs returns the ID of each of entries.
func ListIDs(entries []Entry) []string {
	ids := make([]string, len(entries))
	for index, entry := range entries {
		ids[index] = entry.ID
	}
	return ids
}
