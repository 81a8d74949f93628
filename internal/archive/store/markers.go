package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// The records other than frames count as deleted with their match. Each change of a match writes its whole record, whose size
// grows with its epochs. So a large version counts as deleted once a later one exists, and compaction copies only their merge.

// largeRecordSize exceeds the record of a match with a few epochs, whose versions are not worth a compaction.
const largeRecordSize = 4 << 10

func isLargeMatchRecord(candidate *record.Record) bool {
	return candidate.Type == record.TypeMatch && candidate.Size() > largeRecordSize
}

// isReplacedByMerge reports whether compaction may write held.Record in place of candidate.
func isReplacedByMerge(candidate *record.Record, held *record.Summary) bool {
	return isLargeMatchRecord(candidate) && held.Record != nil && held.Record.Key() == candidate.Match && held.Contains(candidate)
}

// extent is a number of bytes in one segment.
type extent struct {
	Segment uint32 `json:"segment"`
	Size    int64  `json:"size"`
}

// addMarker takes a record other than a frame. A tombstone is permanent.
func (m *matchState) addMarker(marker *record.Record, segment uint32) {
	added := extent{segment, separatorSize + int64(marker.Size())}
	switch last := len(m.markers) - 1; {
	case marker.Type == record.TypeTombstone:
	case isLargeMatchRecord(marker):
		m.largeRecords = append(m.largeRecords, added)
	case last >= 0 && m.markers[last].Segment == segment:
		m.markers[last].Size += added.Size
	default:
		m.markers = append(m.markers, added)
	}
}

// writeMarkers stores the extents of the markers of state, and adds those that are obsolete to deletedBytes by segment.
func (x *index) writeMarkers(batch *pebble.Batch, match cluster.MatchKey, state *matchState, deletedBytes map[uint32]int64) error {
	markersKey, largeKey := newMatchKey(prefixMarkers, match), newMatchKey(prefixLargeRecord, match)
	var err error
	var previous extent
	if state.summary.Deleted || len(state.largeRecords) > 0 {
		err = x.readJSON(largeKey, &previous)
	}
	obsolete := state.largeRecords
	if previous.Size > 0 {
		obsolete = append([]extent{previous}, obsolete...)
	}
	var encoded []byte
	for _, added := range state.markers {
		encoded = appendUint32s(encoded, added.Segment, uint32(added.Size))
	}
	if state.summary.Deleted {
		err = errors.Join(err, x.visitKeys(markersKey, newMatchEndKey(prefixMarkers, match), func(key, value []byte) error {
			encoded = append(encoded, value...)
			return batch.Delete(key, nil)
		}))
		for ; len(encoded) > 0; encoded = encoded[8:] {
			obsolete = append(obsolete, extent{binary.BigEndian.Uint32(encoded), int64(binary.BigEndian.Uint32(encoded[4:]))})
		}
		if previous.Size > 0 {
			err = errors.Join(err, batch.Delete(largeKey, nil))
		}
	} else if last := len(obsolete) - 1; last >= 0 {
		err, obsolete = errors.Join(err, writeJSON(batch, largeKey, obsolete[last], nil)), obsolete[:last]
	}
	if len(encoded) > 0 {
		err = errors.Join(err, batch.Merge(markersKey, encoded, nil)) // it concatenates
	}
	for _, deleted := range obsolete {
		deletedBytes[deleted.Segment] += deleted.Size
	}
	return err
}
