package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// The inventory tells a coordinator which copies need work, at a cost that does not depend on the number of the others.
// It is derived from the summaries, and each checkpoint stores both in one batch.

const (
	// inventoryVersion changes with the results of nodeapi.DescribeCopy. The next start then builds the inventory again.
	inventoryVersion = 2
	// defaultInventoryBatchSize is the number of matches whose work an interrupted build loses.
	defaultInventoryBatchSize = 10_000
	// A comparison ends its page after the shard that reaches maxComparedCopyCount.
	maxComparedCopyCount = 5000
)

// inventoryProgress is the value of the key prefixInventory.
type inventoryProgress struct {
	Version int `json:"version"`
	// After is the last match that an unfinished build has added.
	After      cluster.MatchKey `json:"after,omitempty"`
	IsComplete bool             `json:"complete,omitempty"`
}

// shardSum covers the copies of one shard.
type shardSum struct {
	Digest uint64 `json:"digest"`
	Count  int64  `json:"count"`
	// FrameBytes omits the pending copies.
	FrameBytes int64 `json:"frame_bytes"`
}

// addCopy adds state if sign is 1, and subtracts it if sign is -1.
func (s *shardSum) addCopy(state nodeapi.CopyState, sign int64) {
	if isHeld(state) {
		s.Digest, s.Count = s.Digest+uint64(sign)*state.Fingerprint, s.Count+sign
	}
	if !state.IsPending {
		s.FrameBytes += sign * state.FrameBytes
	}
}

func isHeld(state nodeapi.CopyState) bool { return state.IsPending || state.Fingerprint != 0 }

// inventory is guarded by Store.mutex.
type inventory struct {
	sums    [cluster.ShardCount]shardSum
	pending [cluster.ShardCount]map[cluster.MatchKey]nodeapi.CopyState
	// outdated holds the states of the active table whose summaries may have changed since refreshInventory.
	outdated []*matchState
}

func (v *inventory) setPending(state nodeapi.CopyState) {
	shard := state.Match.GetShard()
	if !state.IsPending {
		if delete(v.pending[shard], state.Match); len(v.pending[shard]) == 0 {
			v.pending[shard] = nil // a map never shrinks
		}
		return
	} else if v.pending[shard] == nil {
		v.pending[shard] = map[cluster.MatchKey]nodeapi.CopyState{}
	}
	v.pending[shard][state.Match] = state
}

// refreshInventory requires the write lock. Describing each change at once would slow every vote.
func (s *Store) refreshInventory() {
	for _, state := range s.inventory.outdated {
		key := state.copyState.Match
		next := nodeapi.DescribeCopy(s.options.Node, key, &state.summary, func(held *record.EpochSummary, frames record.RangeSet) uint64 {
			return held.Digest - s.sumFrameHashes(key, held.Epoch, held.Frames.Subtract(frames))
		})
		sum := &s.inventory.sums[key.GetShard()]
		sum.addCopy(state.copyState, -1)
		sum.addCopy(next, 1)
		s.inventory.setPending(next)
		state.copyState, state.isOutdated, s.active.shardSums[key.GetShard()] = next, false, *sum
	}
	s.inventory.outdated = nil
}

// sumFrameHashes requires the read lock. After a read error its result is wrong, which leaves the copy pending.
func (s *Store) sumFrameHashes(match cluster.MatchKey, epoch uint32, frames record.RangeSet) (sum uint64) {
	var checksums *blockChecksums
	var loadedBlock uint32
	for sequence := range frames.All() {
		if checksums == nil || sequence/blockFrameCount != loadedBlock {
			checksums, _ = s.loadChecksums(match, protocol.FrameID{Epoch: epoch, Sequence: sequence})
			loadedBlock = sequence / blockFrameCount
		}
		sum += record.HashFrame(sequence, checksums[sequence%blockFrameCount].value)
	}
	return sum
}

func newShardKey(prefix byte, shard int, match cluster.MatchKey) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{prefix}, uint16(shard)), match...)
}

func encodeCopyState(state nodeapi.CopyState) []byte {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, state.Fingerprint), uint64(state.FrameBytes))
	if state.IsPending {
		return append(value, 1)
	}
	return append(value, 0)
}

// visitCopyStates decodes a range of keys with prefixCopy or prefixPending.
func (x *index) visitCopyStates(lower, upper []byte, visit func(nodeapi.CopyState)) error {
	return x.visitKeys(lower, upper, func(key, value []byte) error {
		visit(decodeCopyState(cluster.MatchKey(key[3:]), value))
		return nil
	})
}

func decodeCopyState(match cluster.MatchKey, value []byte) nodeapi.CopyState {
	return nodeapi.CopyState{
		Match: match, Fingerprint: binary.BigEndian.Uint64(value), FrameBytes: int64(binary.BigEndian.Uint64(value[8:])), IsPending: value[16] == 1,
	}
}

// readCopyState returns what the inventory counts for a match that the active table lacks. It requires the read lock.
func (s *Store) readCopyState(match cluster.MatchKey) (nodeapi.CopyState, error) {
	if state := s.frozen.matches[match]; state != nil {
		return state.copyState, nil
	}
	value, closer, err := s.index.database.Get(newShardKey(prefixCopy, match.GetShard(), match))
	if errors.Is(err, pebble.ErrNotFound) {
		return nodeapi.CopyState{Match: match}, nil
	} else if err != nil {
		return nodeapi.CopyState{}, err
	}
	return decodeCopyState(match, value), closer.Close()
}

// writeInventory adds the changes of frozen to batch.
func writeInventory(batch *pebble.Batch, frozen *table) (err error) {
	for match, state := range frozen.matches {
		shard, value := match.GetShard(), encodeCopyState(state.copyState)
		writeKey := func(prefix byte, wasPresent, isPresent bool) {
			if isPresent {
				err = errors.Join(err, batch.Set(newShardKey(prefix, shard, match), value, nil))
			} else if wasPresent {
				err = errors.Join(err, batch.Delete(newShardKey(prefix, shard, match), nil))
			}
		}
		writeKey(prefixCopy, true, isHeld(state.copyState))
		writeKey(prefixPending, state.wasPending, state.copyState.IsPending)
		if state.summary.Deleted {
			err = errors.Join(err, batch.Set(newMatchKey(prefixTombstone, match), nil, nil))
		}
	}
	for shard, sum := range frozen.shardSums {
		err = errors.Join(err, writeJSON(batch, newShardKey(prefixShardSum, shard, ""), sum, nil))
	}
	return err
}

// loadInventory precedes the recovery of the segments. It first completes the inventory of an index that an earlier release wrote.
func (s *Store) loadInventory() error {
	var progress inventoryProgress
	err := s.index.readJSON([]byte{prefixInventory}, &progress)
	if err == nil && progress.Version != inventoryVersion {
		progress = inventoryProgress{Version: inventoryVersion}
		err = s.index.commitChanges(func(batch *pebble.Batch) (err error) {
			for _, prefix := range []byte{prefixShardSum, prefixPending, prefixCopy} {
				err = errors.Join(err, batch.DeleteRange([]byte{prefix}, []byte{prefix + 1}, nil))
			}
			return errors.Join(err, writeJSON(batch, []byte{prefixInventory}, progress, nil))
		})
	}
	err = errors.Join(err, s.index.visitCopyStates([]byte{prefixPending}, []byte{prefixPending + 1}, s.inventory.setPending),
		s.index.visitKeys([]byte{prefixShardSum}, []byte{prefixShardSum + 1}, func(key, _ []byte) error {
			return s.index.readJSON(key, &s.inventory.sums[binary.BigEndian.Uint16(key[1:])%cluster.ShardCount])
		}))
	for err == nil && !progress.IsComplete {
		err = s.extendInventory(&progress)
	}
	return err
}

// extendInventory adds the next matches after progress.After. The tables must be empty.
func (s *Store) extendInventory(progress *inventoryProgress) error {
	defer func() { s.active = newTable() }()
	keys, err := s.ListMatches("", progress.After, s.options.inventoryBatchSize)
	for index := 0; index < len(keys) && err == nil; index++ {
		progress.After = keys[index]
		_, err = s.loadMatch(keys[index])
	}
	if progress.IsComplete = len(keys) < s.options.inventoryBatchSize; err != nil {
		return err
	}
	s.refreshInventory()
	return s.index.commitChanges(func(batch *pebble.Batch) error {
		return errors.Join(writeInventory(batch, s.active), writeJSON(batch, []byte{prefixInventory}, progress, nil))
	})
}

// CompareCopies answers a query on nodeapi.ComparisonPath.
func (s *Store) CompareCopies(query nodeapi.ComparisonQuery) (nodeapi.ComparisonPage, error) {
	expected, err := query.ParseDigests()
	if err != nil {
		return nodeapi.ComparisonPage{}, err
	}
	page, recent := s.compareDigests(query, expected)
	for _, shard := range page.DifferingShards {
		err = errors.Join(err, s.index.visitCopyStates(newShardKey(prefixCopy, shard, ""), newShardKey(prefixCopy, shard+1, ""), func(state nodeapi.CopyState) {
			if _, isRecent := recent[state.Match]; !isRecent {
				page.Copies = append(page.Copies, state)
			}
		}))
	}
	for _, state := range recent {
		if isHeld(state) {
			page.Copies = append(page.Copies, state)
		}
	}
	return page, err
}

// compareDigests returns a page without the copies of its differing shards, and those of them that are in the tables.
func (s *Store) compareDigests(
	query nodeapi.ComparisonQuery, expected *nodeapi.ShardDigests,
) (page nodeapi.ComparisonPage, recent map[cluster.MatchKey]nodeapi.CopyState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshInventory()
	if query.Total != nil {
		for shard := range expected {
			expected[shard] = s.inventory.sums[shard].Digest
		}
		if *nodeapi.NewTotalQuery(query.FirstShard, expected).Total != *query.Total {
			return nodeapi.ComparisonPage{NeedsDigests: true}, nil
		}
	}
	recent, shard := map[cluster.MatchKey]nodeapi.CopyState{}, query.FirstShard
	for copyCount := 0; shard < cluster.ShardCount && copyCount < maxComparedCopyCount; shard++ {
		sum, pending := &s.inventory.sums[shard], s.inventory.pending[shard]
		if sum.Digest != expected[shard] {
			page.DifferingShards, copyCount = append(page.DifferingShards, shard), copyCount+int(sum.Count)
			for _, state := range slices.Concat(s.frozen.statesByShard[shard], s.active.statesByShard[shard]) {
				recent[state.copyState.Match] = state.copyState
			}
		} else if page.FrameBytes += sum.FrameBytes; len(pending) > 0 {
			page.Copies, copyCount = slices.AppendSeq(page.Copies, maps.Values(pending)), copyCount+len(pending)
		}
	}
	page.EndShard = shard
	return page, recent
}

// listPendingMatches returns the matches with nodeapi.CopyState.IsPending.
func (s *Store) listPendingMatches() (keys []cluster.MatchKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshInventory()
	for _, pending := range &s.inventory.pending {
		keys = slices.AppendSeq(keys, maps.Keys(pending))
	}
	return keys
}

// ListTombstones returns, in order, the first limit deleted matches after after.
func (s *Store) ListTombstones(after cluster.MatchKey, limit int) ([]cluster.MatchKey, error) {
	var keys []cluster.MatchKey
	s.mutex.RLock()
	for _, recent := range []*table{s.active, s.frozen} {
		keys = append(keys, recent.tombstones...)
	}
	s.mutex.RUnlock()
	keys = slices.DeleteFunc(keys, func(key cluster.MatchKey) bool { return key <= after })
	return s.index.appendMatchKeys(keys, newMatchEndKey(prefixTombstone, after), []byte{prefixTombstone + 1}, limit)
}
