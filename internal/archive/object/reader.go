package object

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"github.com/maypok86/otter/v2"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	// These bound the memory of a Library.
	indexCacheSize = 64 << 20
	tableCacheSize = 64 << 20
	// maxIndexSize holds the keyframes of a day of video that has no other frames.
	maxIndexSize = 512 << 20
	// maxTableSize allows for a size and the longest entry of a record.SampleList for each frame.
	maxTableSize   = 64 * maxPageFrameCount
	readBufferSize = 32 << 10
	loadTimeout    = 20 * time.Second
)

// ErrDeleted says that the bucket has a tombstone of a match, and ErrAbsent that it knows nothing of it.
var (
	ErrDeleted = protocol.Errorf(protocol.CodeUnknownMatch, "the match was deleted")
	ErrAbsent  = protocol.Errorf(protocol.CodeUnknownMatch, "the object store has no such match")
)

// Library opens the matches of a bucket, and caches their indexes. It is safe for concurrent use.
type Library struct {
	bucket  *bucket.Bucket
	readers *otter.Cache[cluster.MatchKey, *Reader]
	tables  *otter.Cache[tableKey, *table]
}

type tableKey struct {
	name   string
	offset int64
}

type table struct {
	// offsets has that of each frame of a page, and then that of the end of the last.
	offsets []int64
	samples record.SampleList
}

// NewLibrary makes no request.
func NewLibrary(source *bucket.Bucket) *Library {
	return &Library{
		bucket: source,
		readers: otter.Must(&otter.Options[cluster.MatchKey, *Reader]{
			MaximumWeight: indexCacheSize,
			// A larger weight would evict the index at once, and each read would load it again.
			Weigher: func(_ cluster.MatchKey, reader *Reader) uint32 {
				return uint32(min(reader.memorySize, indexCacheSize/4))
			},
		}),
		tables: otter.Must(&otter.Options[tableKey, *table]{
			MaximumWeight: tableCacheSize,
			Weigher: func(key tableKey, loaded *table) uint32 {
				return uint32(len(key.name) + 8*cap(loaded.offsets) + cap(loaded.samples))
			},
		}),
	}
}

// getCached lets the load outlast a request that times out, so that its repetition finds the result.
func getCached[K comparable, V any](ctx context.Context, cache *otter.Cache[K, V], key K, load otter.LoaderFunc[K, V]) (V, error) {
	if value, isCached := cache.GetIfPresent(key); isCached {
		return value, nil
	}
	var value, zero V
	select {
	case err := <-wait.StartCall(func() (err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
		defer cancel()
		value, err = cache.Get(ctx, key, load)
		return err
	}):
		return value, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// Open returns the reader of the match with key, ErrDeleted or ErrAbsent. It may return a match that has just been deleted.
func (l *Library) Open(ctx context.Context, key cluster.MatchKey) (*Reader, error) {
	return getCached(ctx, l.readers, key, l.loadReader)
}

// OpenCurrent is Open, but also rules out a deletion.
func (l *Library) OpenCurrent(ctx context.Context, key cluster.MatchKey) (*Reader, error) {
	reader, isCached := l.readers.GetIfPresent(key)
	if !isCached {
		return l.Open(ctx, key)
	}
	isDeleted, err := l.bucket.HasTombstone(ctx, key, reader.match.Object.Directory)
	if isDeleted {
		l.readers.Invalidate(key)
		return nil, ErrDeleted
	}
	return reader, err
}

func (l *Library) loadReader(ctx context.Context, key cluster.MatchKey) (*Reader, error) {
	found, err := l.bucket.FindByKey(ctx, key)
	if found == nil && err == nil { // its cluster may be new to the bucket
		if err = l.bucket.RefreshDirectories(ctx); err == nil {
			found, err = l.bucket.FindByKey(ctx, key)
		}
	}
	if err != nil {
		return nil, err
	} else if found == nil {
		return nil, l.explainAbsence(ctx, key)
	}
	stored := &found.Object
	r := &Reader{library: l, match: found.MatchRecord, name: bucket.FormatFramesName(key, stored)}
	encoded, err := r.readCompressed(ctx, stored.IndexOffset, stored.Size-trailerSize-stored.IndexOffset, maxIndexSize)
	if err != nil {
		return nil, err
	} else if err := json.Unmarshal(encoded, &r.index); err != nil && r.index.Version <= formatVersion {
		return nil, fmt.Errorf("decode the index of %q: %w", r.name, err)
	} else if r.index.Version != formatVersion {
		return nil, fmt.Errorf("the index of %q has version %d; this release reads version %d", r.name, r.index.Version, formatVersion)
	}
	r.memorySize = len(encoded) + r.index.Summary.EstimateSize()
	return r, nil
}

func (l *Library) explainAbsence(ctx context.Context, key cluster.MatchKey) error {
	directories, err := l.bucket.ListDirectories(ctx)
	if err != nil {
		return err
	}
	isDeleted, err := l.bucket.HasTombstone(ctx, key, directories...)
	if isDeleted {
		return ErrDeleted
	}
	return cmp.Or[error](err, ErrAbsent)
}

// Reader answers the queries of nodeapi about one object. It is safe for concurrent use.
type Reader struct {
	library    *Library
	match      cluster.MatchRecord
	name       string
	index      index
	memorySize int
}

func (r *Reader) readRange(ctx context.Context, offset, size int64, read func(io.Reader) error) error {
	if offset < 0 || size <= 0 || size > r.match.Object.Size-offset {
		return fmt.Errorf("%w: %d bytes at offset %d are outside %q", record.ErrCorrupt, size, offset, r.name)
	}
	err := r.library.bucket.Client.ReadRange(ctx, r.name, offset, size, read)
	if errors.Is(err, objectstore.ErrNotFound) && r.memorySize > 0 { // the match is deleted, or has another object
		r.library.readers.Invalidate(r.match.Key())
	}
	return err
}

func (r *Reader) readCompressed(ctx context.Context, offset, size, maxSize int64) (plain []byte, err error) {
	err = r.readRange(ctx, offset, size, func(compressed io.Reader) error {
		decompressor, err := gzip.NewReader(compressed)
		if err == nil {
			plain, err = io.ReadAll(io.LimitReader(decompressor, maxSize+1))
		}
		if err != nil || int64(len(plain)) > maxSize {
			return fmt.Errorf("the %d bytes at offset %d of %q are no gzip of at most %d bytes (%w)",
				size, offset, r.name, maxSize, cmp.Or(err, record.ErrCorrupt))
		}
		return nil
	})
	return plain, err
}

// findPage returns the page that has a frame, and its table.
func (r *Reader) findPage(ctx context.Context, epoch, sequence uint32) (*page, *table, error) {
	pages := r.index.Pages
	position := sort.Search(len(pages), func(position int) bool {
		return cmp.Or(cmp.Compare(pages[position].Epoch, epoch), cmp.Compare(pages[position].Last, sequence)) >= 0
	})
	if position == len(pages) || pages[position].Epoch != epoch || pages[position].First > sequence {
		return nil, nil, protocol.Errorf(protocol.CodeUnavailable, "%q lacks frame %d of epoch %d", r.name, sequence, epoch)
	}
	found := &pages[position]
	load := func(ctx context.Context, _ tableKey) (*table, error) {
		encoded, err := r.readCompressed(ctx, found.TableOffset, found.TableSize, maxTableSize)
		if err != nil {
			return nil, err
		}
		return parseTable(found, encoded)
	}
	loaded, err := getCached(ctx, r.library.tables, tableKey{r.name, found.TableOffset}, load)
	return found, loaded, err
}

func parseTable(described *page, encoded []byte) (*table, error) {
	frameCount := int64(described.Last-described.First) + 1
	if int64(len(encoded)) < 4*frameCount {
		return nil, fmt.Errorf("%w: a table of %d bytes cannot describe %d frames", record.ErrCorrupt, len(encoded), frameCount)
	}
	parsed := &table{offsets: make([]int64, frameCount+1), samples: slices.Clone(encoded[4*frameCount:])}
	parsed.offsets[0] = described.Offset
	for position := range frameCount {
		parsed.offsets[position+1] = parsed.offsets[position] + int64(binary.BigEndian.Uint32(encoded[4*position:]))
	}
	return parsed, nil
}

// GetReplica returns the answer of a node that holds exactly the recording. It must not be modified.
func (r *Reader) GetReplica() nodeapi.Replica {
	replica := nodeapi.Replica{Summary: r.index.Summary, LastFrames: r.index.LastFrames}
	replica.Summary.Record, replica.Summary.Ledgers = &r.match, r.match.Ledgers
	return replica
}

// ReadFrames calls visit with the encoding of the frames from query.First on, with one request. It ends with the
// frame that reaches query.MaxBytes, with query.Last, or with a page.
func (r *Reader) ReadFrames(ctx context.Context, query nodeapi.FramesQuery, visit func(encoded []byte) error) error {
	found, loaded, err := r.findPage(ctx, query.Epoch, query.First)
	if err != nil || query.Last < query.First {
		return err
	}
	offsets := loaded.offsets[query.First-found.First : min(query.Last, found.Last)-found.First+2]
	if end, _ := slices.BinarySearch(offsets, offsets[0]+int64(query.MaxBytes)); query.MaxBytes > 0 && end < len(offsets) {
		offsets = offsets[:end+1]
	}
	return r.readRange(ctx, offsets[0], offsets[len(offsets)-1]-offsets[0], func(content io.Reader) error {
		source := bufio.NewReaderSize(content, readBufferSize)
		var encoded []byte
		for position := range len(offsets) - 1 {
			size := int(min(offsets[position+1]-offsets[position], record.MaxSize))
			encoded = slices.Grow(encoded[:0], size)[:size]
			_, err := io.ReadFull(source, encoded)
			if err == nil {
				_, err = record.Parse(encoded)
			}
			if err != nil {
				return fmt.Errorf("read the frame at offset %d of %q: %w", offsets[position], r.name, err)
			} else if err := visit(encoded); err != nil {
				return err
			}
		}
		return nil
	})
}

// ListSamples returns the samples from query.First on, through query.Last or the end of a page.
func (r *Reader) ListSamples(ctx context.Context, query nodeapi.FramesQuery) (list record.SampleList, err error) {
	_, loaded, err := r.findPage(ctx, query.Epoch, query.First)
	if err != nil {
		return nil, err
	}
	for sequence, sample := range loaded.samples.All() {
		if sequence > query.Last {
			break
		} else if sequence >= query.First {
			list = list.Add(sequence, sample)
		}
	}
	return list, nil
}

// FindKeyframe answers on nodeapi.KeyframePath.
func (r *Reader) FindKeyframe(_ context.Context, query nodeapi.KeyframeQuery) (sequence uint32, _ error) {
	keyframes := r.index.Keyframes[query.Epoch]
	end := sort.Search(len(keyframes), func(position int) bool { return keyframes[position].Timestamp > query.Timestamp })
	if end == 0 {
		return 0, nil
	}
	return keyframes[end-1].Sequence, nil
}

// ListKeyframes answers on nodeapi.KeyframeListPath.
func (r *Reader) ListKeyframes(_ context.Context, query nodeapi.KeyframeQuery) ([]record.Keyframe, error) {
	keyframes := r.index.Keyframes[query.Epoch]
	first := sort.Search(len(keyframes), func(position int) bool { return keyframes[position].Timestamp >= query.Timestamp })
	return record.SortKeyframes(slices.Clone(keyframes[first:min(len(keyframes), first+nodeapi.MaxKeyframeCount)])), nil
}

// GetVariant answers on nodeapi.BitratePath.
func (r *Reader) GetVariant(context.Context, cluster.MatchKey) (nodeapi.Variant, error) {
	return r.index.Variant, nil
}
