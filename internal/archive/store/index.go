package store

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// The first byte of an index key. Integers are big-endian, and a match key ends with a zero byte.
const (
	prefixBatch       = 'b' // number u64 -> nothing
	prefixCheckpoint  = 'c' // -> checkpoint
	prefixTombstone   = 'd' // match -> nothing
	prefixMarkers     = 'e' // match -> (segment, size u32)...
	prefixFrames      = 'f' // match, epoch u32, block u32, segment u32, offset u32 -> (sequence, offset u32, optional size u8, size u24)...
	prefixShardSum    = 'g' // shard u16 -> shardSum
	prefixChecksums   = 'h' // match, epoch u32, block u32 -> (sequence, content checksum u32)...
	prefixIdentity    = 'i' // -> identity
	prefixKeyframe    = 'k' // match, epoch u32, timestamp u64 -> sequence u32, indexed_at i64 (optional)
	prefixLargeRecord = 'l' // match -> extent
	prefixSummary     = 'm' // match -> record.Summary
	prefixSamples     = 'p' // match, epoch u32, block u32 -> record.SampleList
	prefixScrub       = 'r' // -> scrubProgress
	prefixSegment     = 's' // segment u32 -> segmentUsage
	prefixTrust       = 't' // match -> legacyTrust
	prefixPending     = 'u' // as prefixCopy, for the pending ones
	prefixCopy        = 'v' // shard u16, match without its zero byte -> fingerprint u64, frame bytes u64, pending u8
	prefixInventory   = 'w' // -> inventoryProgress
)

const (
	// blockFrameCount is the number of consecutive sequences that share a key prefix.
	blockFrameCount   = 256
	framesKeyTailSize = 16
	locationSize      = 12
	locationSizeBits  = 24
	indexCacheBytes   = 32 << 20
	// verifiedBatchCount is the number of recent batches whose presence a start verifies.
	verifiedBatchCount = 1 << 16
	indexName          = "index"
	// rebuildMarkerName is a file that makes the next start discard the index.
	rebuildMarkerName = "rebuild-index"
)

// position is an offset in a segment.
type position struct {
	Segment uint32 `json:"segment"`
	Offset  int64  `json:"offset"`
}

// checkpoint says that the index covers all records before End.
type checkpoint struct {
	End         position `json:"end"`
	StoredBytes int64    `json:"stored_bytes"`
	// BatchCount is the number of the last key with prefixBatch. Earlier releases wrote none.
	BatchCount uint64 `json:"batch_count,omitempty"`
}

// segmentUsage counts the bytes of a segment and of its deleted records.
type segmentUsage struct {
	Size         int64 `json:"size"`
	DeletedBytes int64 `json:"deleted_bytes"`
}

// index is the on-disk index.
type index struct {
	database *pebble.DB
	// health is cancelled by fail, with the error that makes the index unusable.
	health context.Context
	fail   context.CancelCauseFunc

	// mutex serializes changes to the checkpoint and to segment usage.
	mutex       sync.Mutex
	end         position
	batchCount  uint64
	storedBytes atomic.Int64
	// shrunkSegments holds those in which checkpoints have deleted frames since Reclaim last ran. It is guarded by mutex.
	shrunkSegments map[uint32]bool
	// isReclaimed is true if Reclaim has compacted all other segments that need it.
	isReclaimed atomic.Bool
}

func (x *index) getEnd() position {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.end
}

// errCorruptIndex marks the errors after which the index is rebuilt.
var errCorruptIndex = errors.New("the archive index is corrupt and will be rebuilt at the next start")

func isIndexCorrupt(err error) bool {
	return errors.Is(err, errCorruptIndex) || pebble.IsCorruptionError(err)
}

// isResourceError reports whether err would also prevent a rebuild.
func isResourceError(err error) bool {
	return slices.ContainsFunc([]error{
		fs.ErrPermission, syscall.EROFS, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN,
	}, func(target error) bool { return errors.Is(err, target) })
}

func openIndex(fileSystem vfs.FS, directory string, logger *slog.Logger, waitForSpace func() bool) (*index, error) {
	path, markerPath := fileSystem.PathJoin(directory, indexName), fileSystem.PathJoin(directory, rebuildMarkerName)
	if _, err := fileSystem.Stat(markerPath); err == nil {
		logger.Warn("discarding the archive index")
		if err := fileSystem.RemoveAll(path); err != nil {
			return nil, err
		}
		if err := errors.Join(syncDirectory(fileSystem, directory), fileSystem.Remove(markerPath)); err != nil {
			return nil, err
		}
	}
	x := &index{shrunkSegments: map[uint32]bool{}}
	var cancel context.CancelCauseFunc
	x.health, cancel = context.WithCancelCause(context.Background())
	x.fail = func(cause error) {
		if isIndexCorrupt(cause) {
			if marker, err := fileSystem.Create(markerPath, vfs.WriteCategoryUnspecified); err == nil {
				_ = marker.Close() // without the marker, the corruption is found again
			}
		}
		cancel(cause)
	}
	failAsCorrupt := func(cause error) { x.fail(fmt.Errorf("%w: %w", errCorruptIndex, cause)) }
	var err error
	x.database, err = openDatabase(path, &pebble.Options{
		FS:     &indexFileSystem{fileSystem, failAsCorrupt, waitForSpace},
		Logger: pebbleLogger{logger}, CacheSize: indexCacheBytes,
		// From this version on, Pebble tells a corrupt log from a torn one.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			failAsCorrupt(info.Details)
		}},
	})
	switch {
	case err == nil:
		return x, nil
	case errors.Is(err, syscall.ENOSPC):
		return nil, fmt.Errorf("%w: remove other files from its file system or enlarge it: %w", ErrDiskFull, err)
	case isResourceError(err):
		return nil, fmt.Errorf("open the index in %s: %w", path, err)
	default:
		failAsCorrupt(err)
		return nil, context.Cause(x.health)
	}
}

// openDatabase is pebble.Open, except that it fails if the initial flush finds no space. Pebble repeats
// that flush until it succeeds and cannot be cancelled, so the process must exit after such an error.
func openDatabase(path string, options *pebble.Options) (*pebble.DB, error) {
	opening, finish := context.WithCancelCause(context.Background())
	defer finish(nil)
	options.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		if errors.Is(info.Err, syscall.ENOSPC) {
			finish(info.Err)
		}
	}
	var database *pebble.DB
	opened := make(chan error, 1)
	go func() {
		var err error
		database, err = pebble.Open(path, options)
		opened <- err
	}()
	select {
	case err := <-opened:
		return database, err
	case <-opening.Done():
		return nil, context.Cause(opening)
	}
}

// loadCheckpoint also verifies that the index has every earlier batch. Pebble takes damage to the
// end of its manifest for a torn write, and then drops a table but keeps the later batches of its log.
func (x *index) loadCheckpoint(segments []indexedSegment) error {
	var loaded, found checkpoint
	if err := x.readJSON([]byte{prefixCheckpoint}, &loaded); err != nil {
		return err
	}
	x.end, x.batchCount = loaded.End, loaded.BatchCount
	x.storedBytes.Store(loaded.StoredBytes)
	for _, segment := range segments {
		found.StoredBytes += segment.Size
	}
	found.End, found.BatchCount = loaded.End, loaded.BatchCount-min(loaded.BatchCount, verifiedBatchCount)
	err := x.visitKeys(newBatchKey(found.BatchCount+1), newBatchKey(loaded.BatchCount+1), func(_, _ []byte) error {
		found.BatchCount++
		return nil
	})
	if err == nil && found != loaded {
		err = fmt.Errorf("%w: it has %d of %d batches, and covers %d of %d stored bytes",
			errCorruptIndex, found.BatchCount, loaded.BatchCount, found.StoredBytes, loaded.StoredBytes)
		x.fail(err)
	}
	return err
}

func newMatchKey(prefix byte, match cluster.MatchKey, fields ...uint32) []byte {
	key := append(make([]byte, 0, len(match)+2+framesKeyTailSize), prefix)
	return appendUint32s(append(append(key, match...), 0), fields...)
}

// newMatchEndKey returns the exclusive upper bound of the keys of match.
func newMatchEndKey(prefix byte, match cluster.MatchKey) []byte {
	key := newMatchKey(prefix, match)
	key[len(key)-1]++
	return key
}

func newKeyframeKey(match cluster.MatchKey, epoch uint32, timestamp protocol.Microseconds) []byte {
	return binary.BigEndian.AppendUint64(newMatchKey(prefixKeyframe, match, epoch), uint64(timestamp))
}

func newBatchKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixBatch}, number)
}

func newSegmentKey(id uint32) []byte { return appendUint32s([]byte{prefixSegment}, id) }

func appendUint32s(buffer []byte, fields ...uint32) []byte {
	for _, field := range fields {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}

// readJSON leaves value unchanged if key does not exist.
func (x *index) readJSON(key []byte, value any) error {
	data, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(json.Unmarshal(data, value), closer.Close())
}

func writeJSON(writer pebble.Writer, key []byte, value any, options *pebble.WriteOptions) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writer.Set(key, data, options)
}

// runIndexWrite must enclose every write to the database. Pebble panics after a failed write of its log, and is
// then unusable. net/http would recover that on a handler's goroutine, so write runs on one of its own.
func runIndexWrite(write func() error) error {
	result := make(chan error, 1)
	go func() { result <- write() }()
	return <-result
}

// visitKeys calls visit for the keys from lower until before upper.
func (x *index) visitKeys(lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// appendMatchKeys returns the first limit of keys and of the matches that the index names from lower until before upper, in order.
func (x *index) appendMatchKeys(keys []cluster.MatchKey, lower, upper []byte, limit int) ([]cluster.MatchKey, error) {
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	iterator.First()
	for count := 0; count < limit && iterator.Valid(); iterator.Next() {
		if key := iterator.Key(); string(iterator.Value()) != "{}" { // a refused record leaves an empty summary
			keys, count = append(keys, cluster.MatchKey(key[1:len(key)-1])), count+1
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), limit)], iterator.Close()
}

// visitLocations decodes a range of keys with prefixFrames.
func (x *index) visitLocations(lower, upper []byte, visit func(match cluster.MatchKey, found location)) error {
	return x.visitKeys(lower, upper, func(key, value []byte) error {
		tail := key[len(key)-framesKeyTailSize:]
		match := cluster.MatchKey(key[1 : len(key)-len(tail)-1])
		found := location{segment: binary.BigEndian.Uint32(tail[8:])}
		found.Epoch = binary.BigEndian.Uint32(tail)
		for ; len(value) >= locationSize; value = value[locationSize:] {
			found.Sequence = binary.BigEndian.Uint32(value)
			found.offset = binary.BigEndian.Uint32(value[4:])
			found.optionalSize, found.size = value[8], binary.BigEndian.Uint32(value[8:])&(1<<locationSizeBits-1)
			visit(match, found)
		}
		return nil
	})
}

// findKeyframe returns the last keyframe at or before timestamp, or 0.
func (x *index) findKeyframe(
	match cluster.MatchKey, epoch uint32, timestamp protocol.Microseconds,
) (sequence uint32, err error) {
	iterator, err := x.database.NewIter(&pebble.IterOptions{
		LowerBound: newKeyframeKey(match, epoch, 0), UpperBound: append(newKeyframeKey(match, epoch, timestamp), 0),
	})
	if err != nil {
		return 0, err
	}
	if iterator.Last() {
		sequence = binary.BigEndian.Uint32(iterator.Value())
	}
	return sequence, iterator.Close()
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.logger.Debug("archive index", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error("archive index", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it after a failed write to its log.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	panic("archive index: " + fmt.Sprintf(format, args...))
}
