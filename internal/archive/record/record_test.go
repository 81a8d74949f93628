package record

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/bits"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/protocol"
)

var sampleRecord = Record{Type: TypeFrame, Match: "final", Frame: archivetest.NewFrame("final", 3, 8)}

func TestParseDetectsEveryFlippedBitAndTruncation(t *testing.T) {
	encoded := sampleRecord.Append(nil)
	if parsed, err := Parse(encoded); err != nil || !reflect.DeepEqual(parsed, sampleRecord) {
		t.Fatalf("Parse returned %+v, %v", parsed, err)
	}
	for bit := range len(encoded) * 8 {
		flipped := bytes.Clone(encoded)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := Parse(flipped); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d: error is %v; expected ErrCorrupt", bit, err)
		}
	}
	for size := 1; size < len(encoded); size++ {
		if _, err := Read(bufio.NewReader(bytes.NewReader(encoded[:size]))); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("size %d: error is %v; expected io.ErrUnexpectedEOF", size, err)
		}
	}
}

func TestContentOfAFrameExcludesOnlyItsTimeOfReception(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*Record)
		isEqual bool
	}{
		"received_at":         {func(r *Record) { r.ReceivedAt = 1_800_000_000_000_000 }, true},
		"presentation offset": {func(r *Record) { r.PresentationOffset = -time.Microsecond }, false},
		"kind":                {func(r *Record) { r.Kind = protocol.Audio }, false},
		"payload":             {func(r *Record) { r.Payload = bytes.ToUpper(r.Payload) }, false},
	} {
		changed := sampleRecord
		test.change(&changed)
		if parsed, err := Parse(changed.Append(nil)); err != nil || !reflect.DeepEqual(parsed, changed) {
			t.Errorf("%s: Parse returned %+v, %v", name, parsed.FrameHeader, err)
		}
		hasEqualChecksum := changed.ComputeContentChecksum() == binary.BigEndian.Uint32(sampleRecord.Append(nil))
		if isEqual := changed.HasEqualContent(&sampleRecord); isEqual != test.isEqual || hasEqualChecksum != test.isEqual {
			t.Errorf("%s: equal content is %t and equal checksum is %t; expected %t", name, isEqual, hasEqualChecksum, test.isEqual)
		}
	}
}

func FuzzRead(f *testing.F) {
	start := NewEpoch("final", 2, &Descriptor{TimestampBase: 5})
	f.Add(sampleRecord.Append(nil))
	f.Add(start.Append(nil))
	reordered := sampleRecord
	reordered.PresentationOffset, reordered.ReceivedAt = -time.Second, 1
	f.Add(reordered.Append(nil))
	f.Add(new(NewLedgers("final", cluster.LedgerSet{}.Append(1, 2, []cluster.Member{{Node: "a"}}))).Append(nil))
	f.Add(new(NewMatch(&cluster.MatchRecord{RecordVersion: 1})).Append(nil))
	f.Add(new(NewManifest("final", Manifest{ReplicaSet: cluster.ReplicaSet{Archives: []string{"a"}}})).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) >= checksumSize { // or no mutation would pass the checksum
			data = bytes.Clone(data)
			binary.BigEndian.PutUint32(data, crc32.Checksum(data[checksumSize:], checksumTable))
		}
		parsed, err := Read(bufio.NewReader(bytes.NewReader(data)))
		if err == nil && !bytes.HasPrefix(data, parsed.Append(nil)) {
			t.Fatalf("%+v does not encode to its input", parsed)
		}
		new(Summary).Add(&parsed)
	})
}

func TestRangeSetMatchesABitmap(t *testing.T) {
	const size = 40
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SampledFrom([]uint32{0, math.MaxUint32 - size + 1}).Draw(t, "base")
		drawSet := func() (set RangeSet, bitmap uint64) {
			for range rapid.IntRange(0, 6).Draw(t, "range_count") {
				first := rapid.Uint32Range(0, size-1).Draw(t, "first")
				last := rapid.Uint32Range(first, size-1).Draw(t, "last")
				set, bitmap = set.Add(Range{First: base + first, Last: base + last}), bitmap|(2<<last-1<<first)
			}
			return set, bitmap
		}
		set, bitmap := drawSet()
		removed, removedBitmap := drawSet()
		difference, expected := set.Subtract(removed), bitmap&^removedBitmap
		for offset := range uint32(size) {
			if difference.Contains(base+offset) != (expected>>offset&1 == 1) {
				t.Fatalf("%v minus %v is %v", set, removed, difference)
			}
		}
		if runCount := bits.OnesCount64(expected &^ (expected << 1)); len(difference) != runCount {
			t.Fatalf("%v does not have %d ranges", difference, runCount)
		}
	})
}

func drawRecord(t *rapid.T) Record {
	id := protocol.FrameID{Epoch: rapid.Uint32Range(1, 3).Draw(t, "epoch"), Sequence: rapid.Uint32Range(0, 9).Draw(t, "sequence")}
	drawn := NewMarker(rapid.SampledFrom([]Type{TypeFrame, TypeFrame, TypeEpoch, TypeEnd, TypeSeal, TypeManifest, TypeLoss, TypeMatch, TypeLedgers}).Draw(t, "type"), "", id)
	drawn.Timestamp, drawn.Payload = time.Duration(id.Sequence)*time.Second, []byte("{}")
	drawn.Reference = rapid.Uint32Range(0, 9).Draw(t, "reference")
	ledgers := cluster.LedgerSet{}.Append(id.Epoch, id.Sequence, []cluster.Member{{Node: "a"}})
	switch drawn.Type {
	case TypeLedgers:
		return NewLedgers("", ledgers)
	case TypeMatch:
		match := cluster.MatchRecord{RecordVersion: uint64(id.Sequence), KeepVersion: drawn.Reference}
		match.Epoch, match.Archives, match.Ledgers = id.Epoch, []string{"a"}, ledgers
		return NewMatch(&match)
	}
	if drawn.Type == TypeManifest {
		set := cluster.ReplicaSet{Archives: []string{fmt.Sprint(drawn.Reference)}, Version: drawn.Reference}
		return NewManifest("", Manifest{ReplicaSet: set, LastFrame: id, EndedAt: time.Unix(rapid.Int64Range(1, 3).Draw(t, "ended_at"), 0).UTC()})
	}
	return drawn
}

func TestSummaryIsIndependentOfOrderAndPartition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOf(rapid.Custom(drawRecord)).Draw(t, "records")
		if rapid.IntRange(0, 4).Draw(t, "deletion") == 4 {
			records = append(records, Record{Type: TypeTombstone})
		}
		var expected Summary
		var replicas [2]Summary
		for index, shuffled := range rapid.Permutation(records).Draw(t, "order") {
			expected.Add(&records[index])
			replicas[rapid.IntRange(0, 1).Draw(t, "replica")].Add(&shuffled)
		}
		if replicas[0].Merge(&replicas[1]); !reflect.DeepEqual(replicas[0], expected) {
			t.Fatalf("union is %+v; expected %+v", replicas[0], expected)
		}
	})
}

func TestEmptyEpochWithASealIsNoSignOfAnAbsentSegment(t *testing.T) {
	held := Summary{Epochs: []EpochSummary{{Epoch: 1}, {Epoch: 2, Frames: RangeSet{{First: 1, Last: 9}}, LastTimestamp: 9}}}
	held.Manifest.LastFrame = held.GetLastFrame()
	for limit, expected := range map[protocol.Microseconds]bool{0: true, 1: false, 5: true} {
		held.Epochs[0].TimestampLimit = limit
		if actual := held.HasUnprovenGap(); actual != expected {
			t.Errorf("HasUnprovenGap is %t with timestamp limit %d", actual, limit)
		}
	}
}

func TestHashOfAFrameCanBeInverted(t *testing.T) {
	for _, expected := range [][2]uint32{{0, 0}, {1, 2}, {108_000, 0xdeadbeef}, {math.MaxUint32, math.MaxUint32}} {
		if sequence, checksum := InvertHash(HashFrame(expected[0], expected[1])); [2]uint32{sequence, checksum} != expected {
			t.Errorf("the inverse is %d and %d; expected %v", sequence, checksum, expected)
		}
	}
}
