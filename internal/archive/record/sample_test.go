package record

import (
	"maps"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

func TestSampleListMixesEntriesWithAndWithoutOptionalFields(t *testing.T) {
	list := SampleList("\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00\x03\xe8" + "\x00\x00\x00\x09" + "\x02") // as 6194cdb stored it
	expected := map[uint32]isobmff.Sample{
		1: {Timestamp: time.Millisecond, Size: 9, Kind: protocol.T1},
		2: {Timestamp: time.Hour, PresentationOffset: -time.Second, Size: 7, FormatHash: 5},
		3: {Timestamp: time.Second, Size: 3, PacketPrefix: [2]byte{0xf8, 0xff}, Kind: protocol.Audio},
	}
	list = list.Add(2, expected[2]).Add(3, expected[3])
	if actual := maps.Collect(list.All()); !maps.Equal(actual, expected) {
		t.Errorf("the list has %+v; expected %+v", actual, expected)
	}
	if actual := maps.Collect(list[:len(list)-1].All()); len(actual) != 2 {
		t.Errorf("a list whose third entry is truncated has %+v", actual)
	}
}
