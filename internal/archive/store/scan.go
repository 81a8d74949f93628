package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/archive/record"
)

const (
	scanBufferSize = 2 * record.MaxSize
	// searchWindowSize is the step of the search for a separator.
	searchWindowSize = 64 << 10
	// diskBlockSize is the unit in which the page cache fails a read.
	diskBlockSize = 4 << 10
)

// tolerantReader returns zeros for each unreadable block, so that only the records
// that overlap it fail their checksums.
type tolerantReader struct {
	file      io.ReaderAt
	hasFailed bool
	// failedOffset is in the last unreadable block.
	failedOffset int64
}

func (r *tolerantReader) ReadAt(buffer []byte, offset int64) (int, error) {
	total, err := r.file.ReadAt(buffer, offset)
	if !isMediumError(err) {
		return total, err
	}
	for total < len(buffer) {
		position := offset + int64(total)
		block := buffer[total:min(len(buffer), total+diskBlockSize-int(position%diskBlockSize))]
		if size, err := r.file.ReadAt(block, position); isMediumError(err) {
			clear(block)
			r.hasFailed, r.failedOffset = true, position
		} else if err != nil {
			return total + size, err
		}
		total += len(block)
	}
	return total, nil
}

func isMediumError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// scanResult says where the last valid record of a segment ends, and whether
// invalid bytes precede it. Invalid bytes after it are a torn tail.
type scanResult struct {
	end       int64
	isDamaged bool
	// hasReadError is true if a block was unreadable, even after end. That can be temporary.
	hasReadError bool
	failedOffset int64
	// syncedDamage holds the runs of invalid bytes that a sync has covered. They are
	// not the effect of a power loss, and their records may have had votes.
	syncedDamage, laterDamage []byteRange
}

type byteRange struct{ start, end int64 }

// addEntry records a valid entry of size bytes, or with size 0 a separator without a valid record.
func (r *scanResult) addEntry(offset int64, size int, followsSync bool) {
	if offset != r.end {
		r.isDamaged, r.laterDamage = true, append(r.laterDamage, byteRange{r.end, offset})
	}
	r.end = offset + int64(size)
	if followsSync {
		r.syncedDamage, r.laterDamage = append(r.syncedDamage, r.laterDamage...), nil
	}
}

// scanSegment calls visit for every valid record that starts after offset start.
// The payload is valid during the call.
func (d segmentDirectory) scanSegment(
	id uint32, start int64, visit func(found *record.Record, offset int64) error,
) (result scanResult, err error) {
	file, err := d.fileSystem.Open(d.getPath(id), vfs.SequentialReadsOption)
	if err != nil {
		return scanResult{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return scanResult{}, err
	}
	reader := &tolerantReader{file: file}
	defer func() { result.hasReadError, result.failedOffset = reader.hasFailed, reader.failedOffset }()
	content := io.NewSectionReader(reader, 0, info.Size())
	newSource := func(offset int64) *bufio.Reader {
		return bufio.NewReaderSize(io.NewSectionReader(content, offset, content.Size()), scanBufferSize)
	}
	separator, isHeaderValid, err := readSegmentHeader(content)
	if err == nil && !isHeaderValid {
		separator, err = inferSeparator(newSource(int64(segmentHeaderSize)))
	}
	if err != nil {
		return scanResult{}, fmt.Errorf("%s: %w", d.getPath(id), err)
	}
	position := max(start, int64(segmentHeaderSize))
	result, source := scanResult{end: position, isDamaged: !isHeaderValid}, newSource(position)
	if len(separator) == 0 {
		return result, nil
	}
	for syncSeparator := invertSeparator(separator); ; {
		entry, _ := source.Peek(separatorSize) // peekRecord reports the error
		followsSync := bytes.Equal(entry, syncSeparator)
		found, err := peekRecord(source)
		size := separatorSize + found.Size()
		switch {
		case err == nil:
			result.addEntry(position, size, followsSync)
			if err := visit(&found, position+separatorSize); err != nil {
				return result, err
			}
			_, err = source.Discard(size)
		case errors.Is(err, record.ErrCorrupt) || errors.Is(err, io.EOF):
			if followsSync {
				result.addEntry(position, 0, true)
			}
			size, err = skipToSeparator(source, separator[:separatorSize-1])
		}
		if errors.Is(err, io.EOF) {
			return result, nil
		} else if err != nil {
			return result, err
		}
		position += int64(size)
	}
}

// readSegmentHeader fails for an intact header of an unknown version. A damaged
// header is not an error, because the records have their own checksums.
func readSegmentHeader(file io.ReaderAt) (separator []byte, isValid bool, err error) {
	header := make([]byte, segmentHeaderSize)
	if _, err := file.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, false, err
	}
	isValid = crc32.ChecksumIEEE(header[:checksumOffset]) == binary.BigEndian.Uint32(header[checksumOffset:])
	version := binary.BigEndian.Uint32(header[len(segmentMagic):])
	if isValid && (version < 1 || version > segmentVersion) {
		return nil, false, fmt.Errorf("segment format version is %d; this release reads versions 1 to %d",
			version, segmentVersion)
	}
	return header[separatorOffset:checksumOffset], isValid, nil
}

// inferSeparator returns the separator of a segment whose header is damaged, or none if
// no record is valid. It is the one that precedes the most bytes of valid records, because
// records that a publisher has embedded are visible only within a damaged record.
func inferSeparator(source *bufio.Reader) ([]byte, error) {
	coveredBytes, best := map[string]int{}, ""
	for coveredBytes[best] <= 2*record.MaxSize {
		header, err := source.Peek(separatorSize + record.HeaderSize)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		size := 1
		if record.HasKnownType(header[separatorSize:]) {
			separator := string(header[:separatorSize])
			if found, err := peekRecord(source); err == nil {
				size = separatorSize + found.Size()
				coveredBytes[separator] += size
				if coveredBytes[separator] > coveredBytes[best] {
					best = separator
				}
			}
		}
		_, _ = source.Discard(size) // these bytes are buffered
	}
	return []byte(best), nil
}

func peekRecord(source *bufio.Reader) (record.Record, error) {
	data, err := source.Peek(separatorSize + record.HeaderSize)
	if err != nil {
		return record.Record{}, err
	}
	size, err := record.ParseSize(data[separatorSize:])
	if err != nil {
		return record.Record{}, err
	}
	data, err = source.Peek(separatorSize + size)
	if err != nil {
		return record.Record{}, err
	}
	return record.Parse(data[separatorSize:])
}

// skipToSeparator discards at least one byte, up to the next separator.
func skipToSeparator(source *bufio.Reader, separator []byte) (skippedSize int, err error) {
	for {
		window, err := source.Peek(searchWindowSize)
		index := bytes.Index(window[min(1, len(window)):], separator)
		if index >= 0 {
			size, err := source.Discard(1 + index)
			return skippedSize + size, err
		} else if err != nil {
			return skippedSize, err
		}
		size, _ := source.Discard(len(window) - separatorSize) // these bytes are buffered
		skippedSize += size
	}
}

// isDataLoss distinguishes bytes that are gone from errors such as a lack of file descriptors.
func isDataLoss(err error) bool {
	return errors.Is(err, record.ErrCorrupt) || errors.Is(err, io.EOF) ||
		errors.Is(err, fs.ErrNotExist) || isMediumError(err)
}
