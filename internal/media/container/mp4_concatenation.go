package container

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

const boxSizeLength, boxHeaderLength, largeBoxHeaderLength = 4, 8, 16

// trailingBoxNames are the boxes that can follow the index of an unfragmented file.
var trailingBoxNames = []string{"mdat", "free", "skip", "wide", "junk", "pnot", "udta", "meta", "uuid", "mfra"}

// readPlainFile reads the samples of an unfragmented file whose moov box ends at boxOffset. If hasNextFile
// is true, the input is at the ftyp or moov box of a concatenated file, which begins at fileStart.
func (d *mp4Demuxer) readPlainFile(boxOffset uint64) (hasNextFile bool, err error) {
	if d.video.hasSamples() { // a pipe cannot return to the header of the mdat box
		boxOffset = d.skipBoxes(boxOffset, min(d.video.getNextOffset(), d.audio.getNextOffset()))
	}
	if err := d.readSamples(); err != nil {
		return false, err
	}
	if d.input.isFile {
		boxOffset = d.skipBoxes(boxOffset, d.samplesEnd)
	}
	fileEnd := max(boxOffset, d.samplesEnd)
	boxesEnd := d.skipBoxes(fileEnd, math.MaxInt64)
	if d.offset != boxesEnd { // the input ends within a box that holds no frame
		return false, nil
	}
	name := d.skipToNextFile()
	if d.offset > boxesEnd {
		d.input.OnWarning(fmt.Sprintf("ignored %d bytes at offset %d, which are no MP4 box", d.offset-boxesEnd, boxesEnd))
	}
	if d.fileStart = d.offset; name == "moov" && d.offset == boxesEnd {
		d.fileStart = fileEnd // without an ftyp box, the skipped boxes hold the next file's frames
	}
	return name != "", nil
}

// skipBoxes returns the offset of the first box from offset on that is not among trailingBoxNames,
// is unreadable, or does not start before limit.
func (d *mp4Demuxer) skipBoxes(offset, limit uint64) uint64 {
	for offset < limit && d.seek(offset) == nil {
		header, err := d.input.Peek(boxHeaderLength)
		if err != nil || !slices.Contains(trailingBoxNames, string(header[boxSizeLength:])) {
			break
		}
		size := readUint(header[:boxSizeLength])
		if size == 1 {
			if header, err = d.input.Peek(largeBoxHeaderLength); err == nil {
				size = readUint(header[boxHeaderLength:])
			}
		}
		if size < boxHeaderLength {
			break
		}
		offset += uint64(size)
	}
	return offset
}

// skipToNextFile discards bytes until an ftyp or moov box, and returns its name, or "" at the end of the input.
func (d *mp4Demuxer) skipToNextFile() (name string) {
	const maxFileTypeSize = 1024
	for {
		header, _ := d.input.Peek(boxHeaderLength) // the last bytes are fewer
		if len(header) == boxHeaderLength {
			size, name := readUint(header[:boxSizeLength]), header[boxSizeLength:]
			isFileType := bytes.Equal(name, []byte("ftyp")) && size <= maxFileTypeSize
			if size > boxHeaderLength && (isFileType || bytes.Equal(name, []byte("moov")) && size <= maxIndexSize) {
				return string(name)
			}
		}
		if _, err := d.input.ReadByte(); err != nil {
			return ""
		}
		d.offset++
	}
}
