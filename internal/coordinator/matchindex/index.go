// Package matchindex keeps an outline of every match record in memory, in each order that a list, an audit or retention
// needs. It is derived from etcd, and does no I/O. See internal/coordinator/README.md.
package matchindex

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"tuvalo.example/spectator/internal/archive/nodeapi"
)

const replicaCount = nodeapi.ReplicaCount

// view is an ordered selection of the entries.
type view struct {
	*btree.BTreeG[*Entry]
	order
	isSelected func(*Entry) bool
}

type order struct {
	compare func(first, second *Entry) int
	// getRank agrees with compare where its results differ. Sorting by it avoids a cache miss for each comparison.
	getRank func(*Entry) int64
}

var (
	orderByID  = order{compareIDs, func(*Entry) int64 { return 0 }}
	orderByKey = order{compareKeys, func(e *Entry) int64 { return int64(e.shard) }}
	orderByEnd = order{compareEnds, func(e *Entry) int64 { return -e.endedAt }}
	orderByAge = order{compareAges, func(e *Entry) int64 {
		if e.isImported {
			return e.endedAt
		}
		return int64(e.uptime)
	}}
)

// The indexes of Snapshot.views.
const (
	viewByKey = iota // every entry that is not deleted
	viewUnsettled
	viewMoving
	viewOldestMarked
	viewOldestImported
	viewByID                               // one for each class
	viewByEnd = viewByID + int(classCount) // one for each class
	viewCount = viewByEnd + int(classCount)
)

func newViews() (views [viewCount]view) {
	addView := func(index int, by order, isSelected func(*Entry) bool) {
		isLess := func(first, second *Entry) bool { return by.compare(first, second) < 0 }
		views[index] = view{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), by, isSelected}
	}
	addView(viewByKey, orderByKey, func(e *Entry) bool { return e.class != classDeleted })
	addView(viewUnsettled, orderByKey, (*Entry).isUnsettled)
	addView(viewMoving, orderByKey, (*Entry).isMoving)
	addView(viewOldestMarked, orderByAge, func(e *Entry) bool { return e.hasEnded() && !e.isExempt && !e.isImported })
	addView(viewOldestImported, orderByAge, func(e *Entry) bool { return e.hasEnded() && !e.isExempt && e.isImported })
	for listed := range classCount {
		isListed := func(e *Entry) bool { return e.class == listed }
		addView(viewByID+int(listed), orderByID, isListed)
		addView(viewByEnd+int(listed), orderByEnd, isListed)
	}
	return views
}

// Index is not safe for concurrent use, but its snapshots are.
type Index struct {
	current Snapshot
	// published equals current, or is nil after a change.
	published *Snapshot
	// ownedDigests holds the nodes whose digests no snapshot shares.
	ownedDigests map[string]bool
	nodeSets     map[string]*sharedNodeSet // by name
}

type sharedNodeSet struct {
	*NodeSet
	entryCount int
}

// Builder creates an Index faster than Index.Put does. It is not safe for concurrent use.
type Builder struct {
	index   *Index
	entries []*Entry
}

// NewBuilder returns a Builder without entries.
func NewBuilder() *Builder {
	return &Builder{index: &Index{
		current:      Snapshot{views: newViews(), digests: map[string]*nodeapi.ShardDigests{}, settledCounts: map[*NodeSet]int{}},
		ownedDigests: map[string]bool{}, nodeSets: map[string]*sharedNodeSet{},
	}}
}

// Add takes ownership of entries, whose IDs must be new. It is fastest if they increase.
func (b *Builder) Add(entries ...*Entry) {
	for _, entry := range entries {
		b.index.countEntry(entry, 1)
	}
	b.entries = append(b.entries, entries...)
}

// Build must be the last call.
func (b *Builder) Build() *Index {
	type rankedEntry struct {
		rank  int64
		entry *Entry
	}
	selected := make([]rankedEntry, 0, len(b.entries))
	for _, target := range b.index.current.views {
		selected = selected[:0]
		for _, entry := range b.entries {
			if target.isSelected(entry) {
				selected = append(selected, rankedEntry{target.getRank(entry), entry})
			}
		}
		slices.SortFunc(selected, func(first, second rankedEntry) int {
			if first.rank != second.rank {
				return cmp.Compare(first.rank, second.rank)
			}
			return target.compare(first.entry, second.entry)
		})
		for _, ranked := range selected {
			target.Load(ranked.entry)
		}
	}
	return b.index
}

// Put takes ownership of entry. It replaces the one with its ID.
func (x *Index) Put(entry *Entry) {
	x.Delete(entry.ID)
	x.countEntry(entry, 1)
	for _, target := range x.current.views {
		if target.isSelected(entry) {
			target.Set(entry)
		}
	}
}

// Delete removes the entry with id, if there is one.
func (x *Index) Delete(id string) {
	pivot := &Entry{ID: id}
	for _, byID := range x.current.views[viewByID:viewByEnd] {
		if entry, isFound := byID.Get(pivot); isFound {
			x.countEntry(entry, -1)
			for _, target := range x.current.views {
				if target.isSelected(entry) {
					target.Delete(entry)
				}
			}
		}
	}
}

// countEntry adds entry to the counts and digests if sign is 1, and subtracts it if sign is -1.
func (x *Index) countEntry(entry *Entry, sign int) {
	x.published = nil
	shared := x.nodeSets[entry.Nodes.name]
	if shared == nil {
		shared = &sharedNodeSet{NodeSet: parseNodeSet(entry.Nodes.name)}
		x.nodeSets[shared.name] = shared
	}
	if sign > 0 {
		entry.Nodes = shared.NodeSet
	}
	if shared.entryCount += sign; shared.entryCount == 0 {
		delete(x.nodeSets, shared.name)
	}
	if entry.Fingerprint == 0 {
		return
	}
	if x.current.settledCounts[entry.Nodes] += sign; x.current.settledCounts[entry.Nodes] == 0 {
		delete(x.current.settledCounts, entry.Nodes)
	}
	for _, nodes := range [][]string{entry.Nodes.Holders, entry.Nodes.Retired} {
		for _, node := range nodes {
			if !x.ownedDigests[node] {
				x.current.digests[node], x.ownedDigests[node] = new(*x.current.GetDigests(node)), true
			}
			x.current.digests[node][entry.shard] += uint64(sign) * entry.Fingerprint
		}
	}
}

// GetSnapshot copies no entry, because the trees are copied on write.
func (x *Index) GetSnapshot() *Snapshot {
	if x.published == nil {
		x.published = &Snapshot{views: x.current.views, digests: maps.Clone(x.current.digests), settledCounts: maps.Clone(x.current.settledCounts)}
		for index, copied := range x.current.views {
			x.published.views[index].BTreeG = copied.Copy()
		}
		clear(x.ownedDigests)
	}
	return x.published
}
