// Package nal identifies H.264 NAL units and writes their bit-level syntax (ITU-T
// H.264 sections 7.2, 7.3.1 and 9.1).
package nal

import (
	"bytes"
	"math/bits"
)

// StartCode precedes each NAL unit in an Annex B stream. Its first byte is optional.
const StartCode = "\x00\x00\x00\x01"

// NAL unit types, the low five bits of a unit's first byte.
const (
	TypeSlice     = 1
	TypeIDRSlice  = 5
	TypeSEI       = 6
	TypeSPS       = 7
	TypePPS       = 8
	TypeDelimiter = 9
	TypeFiller    = 12
)

// GetType returns the type of unit, which must not be empty.
func GetType(unit []byte) byte { return unit[0] & 0x1f }

// IsSlice reports whether unit holds picture data.
func IsSlice(unit []byte) bool {
	return len(unit) > 0 && TypeSlice <= GetType(unit) && GetType(unit) <= TypeIDRSlice
}

// JoinUnits returns units in Annex B form.
func JoinUnits(units [][]byte) (data []byte) {
	for _, unit := range units {
		data = append(append(data, StartCode...), unit...)
	}
	return data
}

// AppendEscaped appends data with emulation prevention bytes. buffer must not end
// in a zero byte.
func AppendEscaped(buffer, data []byte) []byte {
	for {
		index := bytes.Index(data, []byte{0, 0})
		if index < 0 || index+2 == len(data) {
			return append(buffer, data...)
		}
		buffer, data = append(buffer, data[:index+2]...), data[index+2:]
		if data[0] <= 3 {
			buffer = append(buffer, 3)
		}
	}
}

// AppendUnescaped appends data without its emulation prevention bytes.
func AppendUnescaped(buffer, data []byte) []byte {
	for {
		index := bytes.Index(data, []byte{0, 0, 3})
		if index < 0 {
			return append(buffer, data...)
		}
		buffer, data = append(buffer, data[:index+2]...), data[index+3:]
	}
}

// Writer builds one NAL unit at a time. The zero value is ready to use.
type Writer struct {
	data         []byte
	pending      uint64
	pendingCount int // low bits of pending that are not in data yet
}

// WriteBits writes value, which must fit in bitCount bits (at most 56).
func (w *Writer) WriteBits(value, bitCount int) {
	w.pending, w.pendingCount = w.pending<<bitCount|uint64(value), w.pendingCount+bitCount
	for w.pendingCount >= 8 {
		w.pendingCount -= 8
		w.data = append(w.data, byte(w.pending>>w.pendingCount))
	}
}

// WriteUnsigned writes ue(v).
func (w *Writer) WriteUnsigned(value int) { w.WriteBits(value+1, 2*bits.Len(uint(value+1))-1) }

// WriteSigned writes se(v).
func (w *Writer) WriteSigned(value int) { w.WriteUnsigned(max(2*value-1, -2*value)) }

// WriteAligned writes zero bits up to a byte boundary, then data.
func (w *Writer) WriteAligned(data []byte) {
	w.WriteBits(0, -w.pendingCount&7)
	w.data = append(w.data, data...)
}

// AppendUnit ends the unit, appends it to buffer in Annex B form, and resets w.
func (w *Writer) AppendUnit(buffer []byte, referenceIDC, unitType byte) []byte {
	w.WriteBits(1, 1) // rbsp_stop_one_bit
	w.WriteAligned(nil)
	buffer = append(append(buffer, StartCode...), referenceIDC<<5|unitType)
	buffer, w.data = AppendEscaped(buffer, w.data), w.data[:0]
	return buffer
}
