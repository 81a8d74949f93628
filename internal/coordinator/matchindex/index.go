// Package matchindex keeps an outline of every match record in memory, in each order that a list, an audit or retention
// needs. It is derived from etcd, and does no I/O. See internal/coordinator/README.md.
package matchindex

import (
	"maps"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
)

const replicaCount = nodeapi.ReplicaCount

// Index is not safe for concurrent use, but its snapshots are.
type Index struct {
	current Snapshot
	// published equals current, or is nil after a change.
	published *Snapshot
	// ownedDigests holds the nodes whose digests no snapshot shares.
	ownedDigests      map[string]bool
	nodeSets          map[string]*sharedNodeSet // by name
	lastNodeSetNumber int64
}

type sharedNodeSet struct {
	*NodeSet
	entryCount int
}

// Builder creates an Index faster than Index.Put does. It is safe for concurrent use.
type Builder struct {
	mutex sync.Mutex
	index *Index
	views [viewCount]packedSetBuilder
}

// NewBuilder returns a Builder without entries.
func NewBuilder() *Builder {
	return &Builder{index: &Index{
		current: Snapshot{
			digests: map[string]*nodeapi.ShardDigests{}, settledCounts: map[*NodeSet]int{}, nodeSets: map[int64]*NodeSet{},
		},
		ownedDigests: map[string]bool{}, nodeSets: map[string]*sharedNodeSet{},
	}}
}

// Add modifies entries, whose IDs must be new.
func (b *Builder) Add(entries ...*Entry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		b.index.countEntry(entry, 1)
		entry.visitViews(func(view int, appendItem func([]byte) []byte) { b.views[view].addItem(appendItem) })
	}
}

// Build must be the last call.
func (b *Builder) Build() *Index {
	var sorters sync.WaitGroup
	for view := range b.views {
		sorters.Go(func() { b.index.current.views[view] = b.views[view].buildSet() })
	}
	sorters.Wait()
	clear(b.views[:])
	return b.index
}

// Put modifies entry. It replaces the one with its ID.
func (x *Index) Put(entry *Entry) {
	x.Delete(entry.ID)
	x.countEntry(entry, 1)
	entry.visitViews(func(view int, appendItem func([]byte) []byte) {
		x.current.views[view].addItem(string(appendItem(nil)))
	})
}

// Delete removes the entry with id, if there is one.
func (x *Index) Delete(id string) {
	if entry, isFound := x.current.findID(id); isFound {
		x.countEntry(&entry, -1)
		entry.visitViews(func(view int, appendItem func([]byte) []byte) {
			x.current.views[view].removeItem(string(appendItem(nil)))
		})
	}
}

// countEntry adds entry to the counts and digests if sign is 1, and subtracts it if sign is -1.
func (x *Index) countEntry(entry *Entry, sign int) {
	x.published = nil
	shared := x.nodeSets[entry.Nodes.name]
	if shared == nil {
		x.lastNodeSetNumber++
		shared = &sharedNodeSet{NodeSet: parseNodeSet(entry.Nodes.name)}
		shared.number = x.lastNodeSetNumber
		x.nodeSets[shared.name], x.current.nodeSets[shared.number] = shared, shared.NodeSet
	}
	entry.Nodes = shared.NodeSet
	if shared.entryCount += sign; shared.entryCount == 0 {
		delete(x.nodeSets, shared.name)
		delete(x.current.nodeSets, shared.number)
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

// GetSnapshot copies no entry, because the views are copied on write.
func (x *Index) GetSnapshot() *Snapshot {
	if x.published == nil {
		x.published = &Snapshot{
			digests: maps.Clone(x.current.digests), settledCounts: maps.Clone(x.current.settledCounts),
			nodeSets: maps.Clone(x.current.nodeSets),
		}
		for view, items := range x.current.views {
			x.published.views[view] = items.clone()
		}
		clear(x.ownedDigests)
	}
	return x.published
}
