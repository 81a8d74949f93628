package matchindex

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// An encoded entry is stored in front of its record, which takes ten times as long to decode.
//
//	version u8, class u8, flags u8, fingerprint u64, end u64, uptime u64, key size u8, key, node set
const (
	// encodingVersion changes with the results of NewEntry. The entries of other versions are then derived from their records.
	encodingVersion = 1
	fixedSize       = 28

	flagExempt   = 1 << 0
	flagImported = 1 << 1
	// flagKeyHasID says that the stored key omits its start, which is the ID.
	flagKeyHasID = 1 << 2
)

func (e *Entry) encodeFlags() (flags byte) {
	if e.isExempt {
		flags |= flagExempt
	}
	if e.isImported {
		flags |= flagImported
	}
	return flags
}

func (e *Entry) decodeFlags(flags byte) {
	e.isExempt, e.isImported = flags&flagExempt != 0, flags&flagImported != 0
}

// Encode omits the ID and the revision, which etcd supplies.
func (e *Entry) Encode() []byte {
	flags := e.encodeFlags()
	key, hasID := strings.CutPrefix(string(e.Key), e.ID)
	if hasID {
		flags |= flagKeyHasID
	}
	data := []byte{encodingVersion, byte(e.class), flags}
	for _, number := range []uint64{e.Fingerprint, uint64(e.endedAt), uint64(e.uptime)} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	return append(append(append(data, byte(len(key))), key...), e.Nodes.name...)
}

// DecodeEntry returns nil unless data is a result of Entry.Encode of this version.
func DecodeEntry(id []byte, revision int64, data []byte) *Entry {
	if len(data) < fixedSize || data[0] != encodingVersion || class(data[1]) >= classCount || len(data) < fixedSize+int(data[fixedSize-1]) {
		return nil
	}
	flags, keyEnd := data[2], fixedSize+int(data[fixedSize-1])
	entry := &Entry{
		Revision: revision, class: class(data[1]),
		Fingerprint: binary.BigEndian.Uint64(data[3:]), endedAt: int64(binary.BigEndian.Uint64(data[11:])),
		uptime: time.Duration(binary.BigEndian.Uint64(data[19:])), Nodes: &NodeSet{name: string(data[keyEnd:])},
	}
	if entry.decodeFlags(flags); flags&flagKeyHasID != 0 {
		entry.Key = cluster.MatchKey(string(id) + string(data[fixedSize:keyEnd]))
		entry.ID = string(entry.Key[:len(id)])
	} else {
		entry.ID, entry.Key = string(id), cluster.MatchKey(data[fixedSize:keyEnd])
	}
	entry.shard = uint16(entry.Key.GetShard())
	return entry
}

// formatNodeSet returns a text that is equal for equal sets. A zero byte ends each ID, and another each list.
func formatNodeSet(set *cluster.ReplicaSet) string {
	var name strings.Builder
	for _, ids := range [][]string{set.Archives, set.ListHolders()[len(set.Archives):], set.RetiredArchives} {
		for _, id := range slices.Sorted(slices.Values(ids)) {
			name.WriteString(id + "\x00")
		}
		name.WriteByte(0)
	}
	return name.String()
}

// parseNodeSet is the inverse of formatNodeSet.
func parseNodeSet(name string) *NodeSet {
	var lists [3][]string
	index := 0
	for id := range strings.SplitSeq(name, "\x00") {
		if id == "" {
			index++
		} else if index < len(lists) {
			lists[index] = append(lists[index], id)
		}
	}
	return &NodeSet{Archives: lists[0], Holders: slices.Concat(lists[0], lists[1]), Retired: lists[2], name: name}
}
