package matchindex

import (
	"encoding/binary"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// A view is a packedSet with one item for each entry that it selects. The order of the items' bytes is that of the view.
// They exist only in memory. Only an item by key has the whole entry, and the others lead to it through the ID.
//
//	by key: shard u16, key size u16, key, the ID unless it is the key's name, 0,
//	        revision u64, fingerprint u64, end u64, uptime u64, number of the node set u64, class u8, flags u8
//	by ID:  ID, and then either suffixMarker and the rest of the key, or keyMarker and the whole key
//	by end: inverted end u64, ID
//	by age: uptime u64, end u64, ID; an imported end precedes its uptime
const (
	suffixMarker = "\x00"
	keyMarker    = "\x01"

	integerSize = 8
	fieldsSize  = 5*integerSize + 2
)

// The indexes of Snapshot.views.
const (
	viewByKey = iota // every entry that is not deleted
	viewDeleted
	viewUnsettled
	viewMoving
	viewOldestMarked
	viewOldestImported
	viewByID                               // one for each class
	viewByEnd = viewByID + int(classCount) // one for each class
	viewCount = viewByEnd + int(classCount)
)

// visitViews calls visit with each view that selects e, and the function that appends the item of e in that view.
func (e *Entry) visitViews(visit func(view int, appendItem func([]byte) []byte)) {
	visit(e.class.getKeyView(), e.appendKeyItem)
	visit(viewByID+int(e.class), e.appendIDItem)
	visit(viewByEnd+int(e.class), e.appendEndItem)
	if e.isUnsettled() {
		visit(viewUnsettled, e.appendKeyItem)
	}
	if e.isMoving() {
		visit(viewMoving, e.appendKeyItem)
	}
	if isExpirable := e.hasEnded() && !e.isExempt; isExpirable && e.isImported {
		visit(viewOldestImported, e.appendAgeItem)
	} else if isExpirable {
		visit(viewOldestMarked, e.appendAgeItem)
	}
}

func (c class) getKeyView() int {
	if c == classDeleted {
		return viewDeleted
	}
	return viewByKey
}

// appendIntegers flips each sign bit, which preserves the order.
func appendIntegers(data []byte, values ...int64) []byte {
	for _, value := range values {
		data = binary.BigEndian.AppendUint64(data, uint64(value)^1<<63)
	}
	return data
}

// parseInteger returns the value at index among those of appendIntegers.
func parseInteger(data string, index int) int64 {
	return int64(binary.BigEndian.Uint64([]byte(data[index*integerSize:][:integerSize])) ^ 1<<63)
}

func appendShard(data []byte, shard int) []byte {
	return binary.BigEndian.AppendUint16(data, uint16(shard))
}

func appendKey(data []byte, key cluster.MatchKey) []byte {
	return append(binary.BigEndian.AppendUint16(appendShard(data, key.GetShard()), uint16(len(key))), key...)
}

// appendKeyAndID appends the part of an item by key that no other entry has.
func appendKeyAndID(data []byte, key cluster.MatchKey, id string) []byte {
	if data = appendKey(data, key); id != key.Name() {
		data = append(data, id...)
	}
	return append(data, 0)
}

func (e *Entry) appendKeyItem(data []byte) []byte {
	data = appendKeyAndID(data, e.Key, e.ID)
	data = appendIntegers(data, e.Revision, int64(e.Fingerprint), e.endedAt, int64(e.uptime), e.Nodes.number)
	return append(data, byte(e.class), e.encodeFlags())
}

func (s *Snapshot) parseKeyItem(item string) Entry {
	key, rest := cutItem(item[2:]) // the key has the header of an item
	id, fields := rest[:len(rest)-fieldsSize-1], rest[len(rest)-fieldsSize:]
	entry := Entry{
		ID: id, Key: cluster.MatchKey(key), shard: uint16(item[0])<<8 | uint16(item[1]),
		Revision: parseInteger(fields, 0), Fingerprint: uint64(parseInteger(fields, 1)), endedAt: parseInteger(fields, 2),
		uptime: time.Duration(parseInteger(fields, 3)), Nodes: s.nodeSets[parseInteger(fields, 4)], class: class(fields[fieldsSize-2]),
	}
	if entry.decodeFlags(fields[fieldsSize-1]); id == "" {
		entry.ID = entry.Key.Name()
	}
	return entry
}

func (e *Entry) appendIDItem(data []byte) []byte {
	marker := keyMarker
	key, hasID := strings.CutPrefix(string(e.Key), e.ID)
	if hasID {
		marker = suffixMarker
	}
	return append(append(append(data, e.ID...), marker...), key...)
}

func parseItemID(idItem string) string {
	return idItem[:strings.IndexAny(idItem, suffixMarker+keyMarker)]
}

func parseItemKey(idItem string) cluster.MatchKey {
	id := parseItemID(idItem)
	if suffix, isSuffix := strings.CutPrefix(idItem[len(id):], suffixMarker); isSuffix {
		return cluster.MatchKey(id + suffix)
	}
	return cluster.MatchKey(idItem[len(id)+len(keyMarker):])
}

func (e *Entry) appendEndItem(data []byte) []byte {
	return append(appendIntegers(data, ^e.endedAt), e.ID...)
}

func parseEndItem(item string) (endedAt int64, id string) {
	return ^parseInteger(item, 0), item[integerSize:]
}

func (e *Entry) appendAgeItem(data []byte) []byte {
	if e.isImported {
		return append(appendIntegers(data, e.endedAt, int64(e.uptime)), e.ID...)
	}
	return append(appendIntegers(data, int64(e.uptime), e.endedAt), e.ID...)
}

// agedEnd is the content of an item by age.
type agedEnd struct {
	id      string
	endedAt int64
	uptime  time.Duration
}

func parseAgeItem(view int, item string) agedEnd {
	uptime, endedAt := parseInteger(item, 0), parseInteger(item, 1)
	if view == viewOldestImported {
		uptime, endedAt = endedAt, uptime
	}
	return agedEnd{item[2*integerSize:], endedAt, time.Duration(uptime)}
}
