// Package survey finds the copies on archive nodes that differ from their records, or are incomplete. It compares
// digests, so its cost depends on the number of those copies and not on that of the others.
package survey

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
)

// Client calls one archive node. *nodeapi.Client implements it.
type Client interface {
	CompareCopies(ctx context.Context, node string, query nodeapi.ComparisonQuery) (nodeapi.ComparisonPage, error)
}

// NodeResult compares one node with a snapshot.
type NodeResult struct {
	// Pending says, for each key that may need work, whether the node has a copy of it that is not deleted. If a record names
	// the node and is not among them, it is settled, and the node has that record and what it demands.
	Pending map[cluster.MatchKey]bool
	// FrameBytes is the size of the copies whose records name the node in Archives.
	FrameBytes int64
	// ComparedCount is the number of copies and records that were compared one by one.
	ComparedCount int
}

// AddPage compares node with snapshot from firstShard on, and returns the first shard that it has left out. It stops
// after the differing shard in which Pending reaches limit, and then leaves FrameBytes undefined.
func (r *NodeResult) AddPage(
	ctx context.Context, client Client, snapshot *matchindex.Snapshot, node string, firstShard, limit int,
) (endShard int, err error) {
	page, err := client.CompareCopies(ctx, node, nodeapi.NewTotalQuery(firstShard, snapshot.GetDigests(node)))
	if err == nil && page.NeedsDigests {
		page, err = client.CompareCopies(ctx, node, nodeapi.NewComparisonQuery(firstShard, snapshot.GetDigests(node)))
	}
	if err != nil {
		return 0, err
	} else if page.EndShard <= firstShard || page.EndShard > cluster.ShardCount {
		return 0, fmt.Errorf("%s: a comparison from shard %d ends at %d", node, firstShard, page.EndShard)
	}
	if r.Pending == nil {
		r.Pending = map[cluster.MatchKey]bool{}
	}
	unmatched := make(map[cluster.MatchKey]nodeapi.CopyState, len(page.Copies))
	for _, state := range page.Copies {
		unmatched[state.Match] = state
	}
	r.FrameBytes, r.ComparedCount = r.FrameBytes+page.FrameBytes, r.ComparedCount+len(page.Copies)
	for _, shard := range page.DifferingShards {
		for entry := range snapshot.ListShards(shard, shard+1) {
			r.compareEntry(node, entry, unmatched)
		}
		if len(r.Pending) >= limit {
			page.EndShard = shard + 1
			break
		}
	}
	for key, state := range unmatched {
		if key.GetShard() < page.EndShard {
			r.addCopy(node, snapshot.FindKey(key), state)
		}
	}
	for entry := range snapshot.ListUnsettled(firstShard, page.EndShard) {
		if !r.Pending[entry.Key] && entry.Nodes.IsStoring(node) {
			r.Pending[entry.Key] = false
		}
	}
	return page.EndShard, nil
}

// compareEntry removes the copy of entry from unmatched, which has all copies of its shard.
func (r *NodeResult) compareEntry(node string, entry matchindex.Entry, unmatched map[cluster.MatchKey]nodeapi.CopyState) {
	r.ComparedCount++
	if state, isHeld := unmatched[entry.Key]; isHeld {
		delete(unmatched, entry.Key)
		r.addCopy(node, &entry, state)
	} else if entry.Nodes.IsStoring(node) {
		r.Pending[entry.Key] = false
	}
}

// addCopy accepts a nil entry.
func (r *NodeResult) addCopy(node string, entry *matchindex.Entry, state nodeapi.CopyState) {
	if entry != nil && slices.Contains(entry.Nodes.Archives, node) {
		r.FrameBytes += state.FrameBytes
	}
	if entry == nil || state.IsPending || state.Fingerprint != entry.Fingerprint || !entry.Nodes.IsStoring(node) {
		r.Pending[state.Match] = true
	}
}

// Survey compares some nodes with one snapshot.
type Survey struct {
	*matchindex.Snapshot
	// Results has the nodes that have answered, by ID.
	Results map[string]*NodeResult
}

// New returns a survey without nodes.
func New(snapshot *matchindex.Snapshot) *Survey {
	return &Survey{Snapshot: snapshot, Results: map[string]*NodeResult{}}
}

// AddNodes concurrently compares those of nodes that have no result yet, and returns the errors of those that still have none.
func (s *Survey) AddNodes(ctx context.Context, client Client, nodes []string) error {
	results, failures := make([]NodeResult, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		if s.Results[node] == nil {
			group.Go(func() {
				for shard := 0; shard < cluster.ShardCount && failures[index] == nil; {
					shard, failures[index] = results[index].AddPage(ctx, client, s.Snapshot, node, shard, math.MaxInt)
				}
			})
		}
	}
	group.Wait()
	for index, node := range nodes {
		if s.Results[node] == nil && failures[index] == nil {
			s.Results[node] = &results[index]
		}
	}
	return errors.Join(failures...)
}

// CountAnswers returns the number of nodes that have a result.
func (s *Survey) CountAnswers(nodes []string) (count int) {
	for _, node := range nodes {
		if s.Results[node] != nil {
			count++
		}
	}
	return count
}

// CountCompleteCopies returns the number of holders that are known to have the settled record of entry, and all its frames.
func (s *Survey) CountCompleteCopies(entry matchindex.Entry) (count int) {
	for _, node := range entry.Nodes.Holders {
		if result := s.Results[node]; result != nil {
			if _, isPending := result.Pending[entry.Key]; !isPending {
				count++
			}
		}
	}
	return count
}

// ListPendingSettled returns the settled records of which some node has a pending copy.
func (s *Survey) ListPendingSettled() map[matchindex.Entry]bool {
	entries := map[matchindex.Entry]bool{}
	for _, result := range s.Results {
		for key := range result.Pending {
			if entry := s.FindKey(key); entry != nil && entry.Fingerprint != 0 {
				entries[*entry] = true
			}
		}
	}
	return entries
}

// VisitSettled calls visit with the settled records whose nodes isSelected accepts, until it returns false. It begins at
// firstShard, and wraps around. It passes over the other records, unless no record is selected.
func (s *Survey) VisitSettled(firstShard int, isSelected func(*matchindex.NodeSet) bool, visit func(matchindex.Entry) bool) {
	selected, remainingCount := map[*matchindex.NodeSet]bool{}, 0
	for nodes, count := range s.CountSettled() {
		if isSelected(nodes) {
			selected[nodes], remainingCount = true, remainingCount+count
		}
	}
	for _, shards := range [][2]int{{firstShard, cluster.ShardCount}, {0, firstShard}} {
		for entry := range s.ListShards(shards[0], shards[1]) {
			if remainingCount == 0 {
				return
			} else if entry.Fingerprint != 0 && selected[entry.Nodes] {
				if remainingCount--; !visit(entry) {
					return
				}
			}
		}
	}
}

// CountCompared returns the sum of NodeResult.ComparedCount.
func (s *Survey) CountCompared() (count int) {
	for _, result := range s.Results {
		count += result.ComparedCount
	}
	return count
}
