package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/archive/record"
)

// A segment is a header, then a separator and a record any number of times.
//
//	"TUVALOSG" | version u32 | separator 8 bytes | CRC-32 (IEEE) of the preceding bytes
//
// The separator is random for each segment. A scan finds the next record after
// damage by it, and cannot mistake a payload that contains an encoded record for one.
// The first separator of each commit has its last byte inverted: all earlier bytes were synced.
// It is written right after that sync, so a segment can end with a separator.
// Every record of an earlier version is a record of this one with the same meaning.
const (
	segmentMagic      = "TUVALOSG"
	segmentVersion    = 3
	separatorOffset   = len(segmentMagic) + 4
	separatorSize     = 8
	checksumOffset    = separatorOffset + separatorSize
	segmentHeaderSize = checksumOffset + 4
	segmentSuffix     = ".segment"

	// writeBufferSize is the amount after which a large commit starts the writeback, so
	// that the disk works while the rest is copied.
	writeBufferSize = 1 << 20
)

// invertSeparator returns the form of separator that follows a sync.
func invertSeparator(separator []byte) []byte {
	return append(slices.Clone(separator[:separatorSize-1]), ^separator[separatorSize-1])
}

// segmentDirectory names, creates and scans segment files. IDs start at 1.
type segmentDirectory struct {
	fileSystem vfs.FS
	path       string
}

func (d segmentDirectory) getPath(id uint32) string {
	return d.fileSystem.PathJoin(d.path, fmt.Sprintf("%010d%s", id, segmentSuffix))
}

// getModificationTime returns the current time if the file has no plausible one.
func (d segmentDirectory) getModificationTime(id uint32) time.Time {
	now := time.Now()
	if info, err := d.fileSystem.Stat(d.getPath(id)); err == nil && info.ModTime().Unix() > 0 && info.ModTime().Before(now) {
		return info.ModTime()
	}
	return now
}

func (d segmentDirectory) listIDs() ([]uint32, error) {
	names, err := d.fileSystem.List(d.path)
	var ids []uint32
	for _, name := range names {
		number, isSegment := strings.CutSuffix(name, segmentSuffix)
		if id, err := strconv.ParseUint(number, 10, 32); isSegment && err == nil {
			ids = append(ids, uint32(id))
		}
	}
	slices.Sort(ids)
	return ids, err
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// segmentWriter appends to one segment. After any error it must be discarded.
type segmentWriter struct {
	id        uint32
	file      vfs.File
	separator [separatorSize]byte
	buffer    []byte
	// size includes the buffer. syncedSize is the size at the last successful sync.
	// Neither counts the separator that follows a sync before it has a record.
	size, syncedSize int64
}

func (d segmentDirectory) createSegment(id uint32) (*segmentWriter, error) {
	file, err := d.fileSystem.Create(d.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := syncDirectory(d.fileSystem, d.path); err != nil {
		return nil, errors.Join(err, file.Close(), d.fileSystem.Remove(d.getPath(id)))
	}
	w := &segmentWriter{id: id, file: file, size: int64(segmentHeaderSize)}
	_, _ = rand.Read(w.separator[:]) // documented never to fail
	w.buffer = append(binary.BigEndian.AppendUint32([]byte(segmentMagic), segmentVersion), w.separator[:]...)
	w.buffer = binary.BigEndian.AppendUint32(w.buffer, crc32.ChecksumIEEE(w.buffer))
	return w, nil
}

// appendRecord returns the offset of the record, which follows its separator.
func (w *segmentWriter) appendRecord(appended *record.Record) (offset int64, err error) {
	if w.size != w.syncedSize {
		w.buffer = append(w.buffer, w.separator[:]...)
	}
	offset = w.size + separatorSize
	w.size = offset + int64(appended.Size())
	w.buffer = appended.Append(w.buffer)
	if len(w.buffer) < writeBufferSize {
		return offset, nil
	}
	err = w.flush()
	if err == nil {
		_, err = w.file.SyncTo(w.size)
	}
	return offset, err
}

func (w *segmentWriter) flush() error {
	_, err := w.file.Write(w.buffer)
	w.buffer = w.buffer[:0]
	return err
}

func (w *segmentWriter) sync() error {
	if err := w.flush(); err != nil {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	// This tells damage to the commit from a torn write, without waiting for the next commit.
	w.buffer = append(w.buffer, invertSeparator(w.separator[:])...)
	if err := w.flush(); err != nil {
		return err
	}
	w.syncedSize = w.size
	return nil
}

// discardUnsynced closes a segment after an error. After a failed sync the kernel
// may keep pages that are marked clean and are not on the disk, so the unsynced
// bytes are overwritten, or a restart would recover them and vote for them.
func (d segmentDirectory) discardUnsynced(w *segmentWriter) error {
	if w.syncedSize == 0 {
		return errors.Join(w.file.Close(), d.fileSystem.Remove(d.getPath(w.id)))
	}
	info, err := w.file.Stat()
	if err == nil && info.Size() > w.syncedSize {
		_, err = w.file.WriteAt(make([]byte, info.Size()-w.syncedSize), w.syncedSize)
	}
	return errors.Join(err, w.file.Close())
}
