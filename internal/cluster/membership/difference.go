package membership

import (
	"encoding/binary"
	"reflect"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// The matches are nearly all of a heartbeat. Their counters change each second, and the rest seldom does. So a heartbeat
// refers to the entries of the previous one that this coordinator has confirmed, and packs the counters as varints.

// errUnknownBase makes the sender repeat its heartbeat without a MatchDifference.
var errUnknownBase = protocol.Errorf(protocol.CodeStaleRevision, "the heartbeat is a difference from one that this coordinator lacks")

// MatchDifference turns the Load.Matches of an earlier heartbeat of the same process into the current ones.
type MatchDifference struct {
	// BaseSequence is the Heartbeat.Sequence of that heartbeat.
	BaseSequence uint64 `json:"base_sequence"`
	// Entries has signed varints for each current match: addedEntry for the next of Added, or else the index of an earlier
	// entry that differs only in its counters, the ViewerCount, 1 or 0 for whether it has a Viewing, and those of appendCounters.
	Entries []byte              `json:"entries,omitempty"`
	Added   []cluster.MatchLoad `json:"added,omitempty"`
}

const addedEntry = -1

// appendCounters appends pointers to the counters of load, apart from its ViewerCount.
func appendCounters(counters []*int64, load *cluster.MatchLoad) []*int64 {
	counters = append(counters, (*int64)(&load.LastTimestamp))
	if v := load.Viewing; v != nil {
		for index := range v.LevelMillis {
			counters = append(counters, &v.LevelMillis[index])
		}
		counters = append(counters, &v.FrameCount, &v.FreezeCount, &v.FrozenMillis, &v.NoVideoMillis, &v.JoinCount, &v.JoinMicros)
	}
	return counters
}

func computeDifference(base, current []cluster.MatchLoad) *MatchDifference {
	baseIndexes := make(map[string]int, len(base))
	for index := range base {
		baseIndexes[base[index].Match] = index
	}
	d := &MatchDifference{}
	var counters []*int64
	var expected cluster.MatchLoad
	for index := range current {
		load := &current[index]
		baseIndex, isKnown := baseIndexes[load.Match]
		if isKnown {
			expected = base[baseIndex]
			expected.ViewerCount, expected.LastTimestamp, expected.Viewing = load.ViewerCount, load.LastTimestamp, load.Viewing
		}
		if !isKnown || !reflect.DeepEqual(&expected, load) {
			d.Entries, d.Added = binary.AppendVarint(d.Entries, addedEntry), append(d.Added, *load)
			continue
		}
		delete(baseIndexes, load.Match) // a relay with casters lists a match twice, and each entry may be used once
		var viewingCount int64
		if load.Viewing != nil {
			viewingCount = 1
		}
		for _, value := range [...]int64{int64(baseIndex), int64(load.ViewerCount), viewingCount} {
			d.Entries = binary.AppendVarint(d.Entries, value)
		}
		counters = appendCounters(counters[:0], load)
		for _, counter := range counters {
			d.Entries = binary.AppendVarint(d.Entries, *counter)
		}
	}
	return d
}

// applyDifference does not modify base.
func (d *MatchDifference) applyDifference(base []cluster.MatchLoad) ([]cluster.MatchLoad, error) {
	entries, added, isValid := d.Entries, d.Added, true
	readValue := func() int64 {
		value, size := binary.Varint(entries)
		entries, isValid = entries[max(size, 0):], isValid && size > 0
		return value
	}
	current := make([]cluster.MatchLoad, 0, len(base)+len(added))
	var counters []*int64
	for isValid && len(entries) > 0 {
		switch baseIndex := readValue(); {
		case baseIndex == addedEntry && len(added) > 0:
			current, added = append(current, added[0]), added[1:]
		case baseIndex < 0 || baseIndex >= int64(len(base)) || len(current) == cap(current):
			isValid = false
		default:
			current = append(current, base[baseIndex])
			load := &current[len(current)-1]
			if load.ViewerCount, load.Viewing = int(readValue()), nil; readValue() != 0 {
				load.Viewing = &cluster.Viewing{}
			}
			counters = appendCounters(counters[:0], load)
			for _, counter := range counters {
				*counter = readValue()
			}
		}
	}
	if !isValid || len(added) > 0 {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "the difference from heartbeat %d is malformed", d.BaseSequence)
	}
	return current, nil
}

// HeartbeatEncoder compresses one process's heartbeats to one coordinator. Its zero value is ready to use.
type HeartbeatEncoder struct {
	sequence uint64
	// base has the matches of heartbeat sequence. It is nil unless the coordinator has confirmed them.
	base []cluster.MatchLoad
}

// SendHeartbeat calls send with heartbeat, as a difference if possible. It calls send again if the coordinator lacks the base.
func (e *HeartbeatEncoder) SendHeartbeat(heartbeat Heartbeat, send func(*Heartbeat) (HeartbeatReply, error)) (HeartbeatReply, error) {
	encoded, base := heartbeat, e.base
	if base != nil {
		encoded.Load.Matches, encoded.MatchDifference = nil, computeDifference(base, heartbeat.Load.Matches)
		encoded.MatchDifference.BaseSequence = e.sequence
	}
	e.sequence, e.base = e.sequence+1, nil
	encoded.Sequence = e.sequence
	reply, err := send(&encoded)
	if err == nil && reply.Sequence == e.sequence {
		e.base = heartbeat.Load.Matches
	} else if err != nil && base != nil && protocol.AsError(err).Code == protocol.CodeStaleRevision {
		return e.SendHeartbeat(heartbeat, send)
	}
	return reply, err
}

// expandHeartbeat restores the Load.Matches of a heartbeat with a MatchDifference.
func (r *Registry) expandHeartbeat(heartbeat *Heartbeat) (err error) {
	difference := heartbeat.MatchDifference
	if difference == nil {
		return nil
	}
	r.mutex.Lock()
	var base []cluster.MatchLoad
	entry := r.nodes[heartbeat.ID]
	hasBase := entry != nil && entry.Instance == heartbeat.Instance && entry.sequence == difference.BaseSequence
	if hasBase {
		base = entry.Load.Matches
	}
	if r.mutex.Unlock(); !hasBase {
		return errUnknownBase
	}
	heartbeat.Load.Matches, err = difference.applyDifference(base)
	return err
}
