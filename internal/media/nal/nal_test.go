package nal

import (
	"bytes"
	"testing"

	"github.com/Eyevinn/mp4ff/bits"
)

func FuzzUnitRoundTrip(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 1, 0, 0, 3, 0, 0}, uint16(300), int16(-7))
	f.Fuzz(func(t *testing.T, data []byte, unsigned uint16, signed int16) {
		var writer Writer
		writer.WriteAligned(data)
		writer.WriteUnsigned(int(unsigned))
		writer.WriteSigned(int(signed))
		unit := writer.AppendUnit(nil, 3, TypeSPS)[len(StartCode):]
		for last := range byte(3) {
			if bytes.Contains(unit, []byte{0, 0, last}) {
				t.Fatalf("unit %x contains 0000%02x", unit, last)
			}
		}
		reader := bits.NewEBSPReaderFromSlice(unit[1:])
		for index, expected := range data {
			if actual := reader.Read(8); actual != uint(expected) {
				t.Fatalf("byte %d is %d, expected %d", index, actual, expected)
			}
		}
		if reader.ReadExpGolomb() != uint(unsigned) || reader.ReadSignedGolomb() != int(signed) || reader.AccError() != nil {
			t.Errorf("unit %x does not end in %d and %d", unit, unsigned, signed)
		}
		if reader.Read(9); reader.AccError() == nil {
			t.Error("a read beyond the unit did not fail")
		}
	})
}
