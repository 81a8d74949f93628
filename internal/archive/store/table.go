package store

import (
	"strings"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// maxTableRecords bounds a table's memory, and a restart's work, when frames are small.
const maxTableRecords = 200_000

// location is the position of one copy of a frame's record.
type location struct {
	protocol.FrameID
	segment, offset, size uint32
	optionalSize          uint8 // see record.Record.GetOptionalSize
}

// isNewerThan orders copies by the time of writing. The newest is the valid one.
func (l location) isNewerThan(other location) bool {
	return l.segment > other.segment || l.segment == other.segment && l.offset > other.offset
}

type keyframe struct {
	protocol.FrameID
	timestamp protocol.Microseconds
	indexedAt int64 // see record.Keyframe
}

// matchState holds a match's whole summary, and the frames added since a checkpoint.
type matchState struct {
	summary   record.Summary
	locations []location
	keyframes []keyframe
	samples   map[sampleBlock]record.SampleList
	checksums map[sampleBlock][]byte
	// largeRecords holds the records with isLargeMatchRecord, in order, and markers the others that are no frames.
	markers, largeRecords []extent
	// replacedFrames may have obsolete keyframes in the index.
	replacedFrames []protocol.FrameID
	// copyState is what the inventory counts. wasPending is its IsPending before this table.
	copyState              nodeapi.CopyState
	isOutdated, wasPending bool
}

// table is the in-memory index of the records between two checkpoints.
type table struct {
	matches       map[cluster.MatchKey]*matchState
	statesByShard map[int][]*matchState
	// shardSums holds the latest sum of each of those shards.
	shardSums  map[int]shardSum
	tombstones []cluster.MatchKey
	// segmentSizes holds the sizes of the segments written to.
	segmentSizes map[uint32]int64
	end          position
	recordCount  int
	frameBytes   int64
	isIndexed    atomic.Bool
}

func newTable() *table {
	return &table{
		matches: map[cluster.MatchKey]*matchState{}, statesByShard: map[int][]*matchState{},
		shardSums: map[int]shardSum{}, segmentSizes: map[uint32]int64{},
	}
}

// loadMatch returns the match's state in the active table, which the caller may change until it releases the write lock.
func (s *Store) loadMatch(match cluster.MatchKey) (state *matchState, err error) {
	if state = s.active.matches[match]; state == nil {
		state = &matchState{copyState: nodeapi.CopyState{Match: match}}
		if state.summary, err = s.readSummary(match); err == nil && !state.summary.IsEmpty() {
			state.copyState, err = s.readCopyState(match)
		}
		if err != nil {
			return nil, err
		}
		shard := match.GetShard()
		s.active.matches[match], s.active.statesByShard[shard] = state, append(s.active.statesByShard[shard], state)
		state.wasPending = state.copyState.IsPending
	}
	if !state.isOutdated {
		state.isOutdated, s.inventory.outdated = true, append(s.inventory.outdated, state)
	}
	return state, nil
}

// indexRecord makes a durable record visible. It was written no later than writtenAt. If mayReplace,
// a frame's content can differ from the held one's, and then replaces it. It requires the write lock.
func (s *Store) indexRecord(durable *record.Record, start position, writtenAt time.Time, mayReplace bool) error {
	state, err := s.loadMatch(durable.Match)
	if err == nil && mayReplace && durable.Type == record.TypeFrame && !state.summary.Deleted && state.summary.Contains(durable) {
		err = s.removeReplacedFrame(state, durable)
	}
	if err != nil {
		return err
	}
	active, size, segment, offset := s.active, int64(durable.Size()), start.Segment, start.Offset
	if durable.Type == record.TypeFrame {
		if !state.summary.Contains(durable) {
			state.summary.FrameBytes += separatorSize + size
			s.noteAddedFrame(durable.Match, &state.summary)
			state.addSample(&durable.Frame)
			state.addChecksum(durable.FrameID, durable.ComputeContentChecksum())
			if durable.ReceivedAt != 0 {
				writtenAt = time.UnixMicro(durable.ReceivedAt)
			}
			indexedAt := writtenAt.Unix() + 1
			state.summary.SetIndexTime(durable.FrameID, indexedAt)
			if durable.Kind == protocol.Keyframe {
				added := keyframe{durable.FrameID, protocol.ToMicroseconds(durable.Timestamp), indexedAt}
				state.keyframes = append(state.keyframes, added)
			}
		}
		state.locations = append(state.locations, location{
			durable.FrameID, segment, uint32(offset), uint32(size), uint8(durable.GetOptionalSize()),
		})
		active.frameBytes += separatorSize + size
	}
	if state.summary.Add(durable); durable.Type != record.TypeFrame {
		state.addMarker(durable, segment)
		s.releaseLedgerMemory(durable.Match, &state.summary)
	}
	active.segmentSizes[segment], active.end = offset+size, position{segment, offset + size}
	s.logEnd = active.end
	active.recordCount++
	if durable.Type == record.TypeTombstone {
		active.tombstones = append(active.tombstones, durable.Match)
	}
	return nil
}

// GetSummary returns the summary of the durable records of match.
func (s *Store) GetSummary(match cluster.MatchKey) (record.Summary, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	summary, err := s.readSummary(match)
	summary.TakeIndexTimes()
	return summary, err
}

// EstimateSummarySize is record.Summary.EstimateSize without the cost of GetSummary. It returns 0 after an error.
func (s *Store) EstimateSummarySize(match cluster.MatchKey) int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if states := s.listStates(match); len(states) > 0 {
		return states[0].summary.EstimateSize()
	}
	data, closer, err := s.index.database.Get(newMatchKey(prefixSummary, match))
	if err != nil {
		return 0
	}
	defer closer.Close()
	return len(data)
}

// ListMatches returns, in order, the first limit keys after after that start with prefix and have a record.
func (s *Store) ListMatches(prefix string, after cluster.MatchKey, limit int) ([]cluster.MatchKey, error) {
	var keys []cluster.MatchKey
	s.mutex.RLock()
	for _, recent := range []*table{s.active, s.frozen} {
		for key, state := range recent.matches {
			if key > after && strings.HasPrefix(string(key), prefix) && !state.summary.IsEmpty() {
				keys = append(keys, key)
			}
		}
	}
	s.mutex.RUnlock()
	lower := max(string(newMatchKey(prefixSummary, cluster.MatchKey(prefix))), string(newMatchEndKey(prefixSummary, after)))
	upper := newMatchKey(prefixSummary, cluster.MatchKey(prefix+"\xff"))
	return s.index.appendMatchKeys(keys, []byte(min(lower, string(upper))), upper, limit)
}

// visitMatches calls visit with each match that has a record.
func (s *Store) visitMatches(visit func(cluster.MatchKey) error) error {
	const pageSize = 1000
	for after := cluster.MatchKey(""); ; {
		matches, err := s.ListMatches("", after, pageSize)
		if err != nil || len(matches) == 0 {
			return err
		}
		for _, after = range matches {
			if err := visit(after); err != nil {
				return err
			}
		}
	}
}

func (s *Store) readSummary(match cluster.MatchKey) (summary record.Summary, err error) {
	if states := s.listStates(match); len(states) > 0 {
		return states[0].summary.Clone(), nil
	}
	err = s.index.readJSON(newMatchKey(prefixSummary, match), &summary)
	if err != nil || summary.FrameBytes > 0 || summary.GetLastFrame().Epoch == 0 {
		return summary, err
	}
	// The index of segment format 1 has no sizes. The match's next record stores this one.
	var counted record.Summary
	startKey := newMatchKey(prefixFrames, match)
	endKey := newMatchEndKey(prefixFrames, match)
	err = s.index.visitLocations(startKey, endKey, func(_ cluster.MatchKey, found location) {
		frame := record.NewMarker(record.TypeFrame, match, found.FrameID)
		if summary.Contains(&frame) && !counted.Contains(&frame) {
			counted.Add(&frame)
			summary.FrameBytes += separatorSize + int64(found.size)
		}
	})
	return summary, err
}

// listStates returns the match's states, newest first. It requires the read lock.
// Readers consult the tables before the index, so they miss nothing that moves.
func (s *Store) listStates(match cluster.MatchKey) []*matchState {
	var states []*matchState
	for _, candidate := range []*table{s.active, s.frozen} {
		if state := candidate.matches[match]; state != nil {
			states = append(states, state)
		}
	}
	return states
}
