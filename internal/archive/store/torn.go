package store

import (
	"bytes"

	"tuvalo.example/spectator/internal/archive/record"
)

// sectorSize is the least unit that a disk writes atomically.
const sectorSize = 512

// findCorruptEntry returns the first entry of damage if a torn write cannot explain it. The part of
// an append that has not reached the disk is either beyond the end of the file, or reads as zeros
// up to the end of a sector. The separator that proves a sync is not synced, so it may be absent.
func (d segmentDirectory) findCorruptEntry(id uint32, damage byteRange) (entry byteRange, isFound bool) {
	file, err := d.fileSystem.Open(d.getPath(id))
	if err != nil {
		return entry, false
	}
	defer file.Close()
	header, offset := make([]byte, record.HeaderSize), damage.start+separatorSize
	if count, _ := file.ReadAt(header, offset); count < len(header) {
		return entry, false
	}
	size, err := record.ParseSize(header)
	if entry = (byteRange{damage.start, offset + int64(size)}); err != nil || entry.end > damage.end {
		return entry, false
	}
	data := make([]byte, size)
	if count, _ := file.ReadAt(data, offset); count < size {
		return entry, false
	}
	for len(data) > 0 {
		sector := data[:min(len(data), sectorSize-int(offset%sectorSize))]
		if suffix := sector[max(len(sector)-separatorSize, 0):]; bytes.Count(suffix, []byte{0}) == len(suffix) {
			return entry, false
		}
		data, offset = data[len(sector):], offset+int64(len(sector))
	}
	return entry, true
}
