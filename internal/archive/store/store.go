// Package store keeps the records of all of a node's matches in shared append-only
// segments, with group commit. The segments are the source of truth. A Pebble
// index is checkpointed once per segment, and the records after the checkpoint are
// indexed in memory, so neither memory nor restart time grows with the total stored.
// internal/archive/README.md specifies the format.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
)

const (
	// defaultSegmentBytes bounds a restart, which scans at most two segments.
	defaultSegmentBytes = 128 << 20
	// maxQueuedBytes bounds the records that wait for a commit.
	maxQueuedBytes = 48 << 20
	// congestedLatency is the commit latency above which other work yields for
	// congestionPeriod. It is half the target for save latency.
	congestedLatency = 50 * time.Millisecond
	congestionPeriod = 500 * time.Millisecond
	// congestedBytesPerSecond is what replay, repair and compaction then share. It is
	// not 0, so that a loaded node still catches up.
	congestedBytesPerSecond = 32 << 20
	throttleBurstBytes      = 4 << 20
	// stalledCommitDuration is what a full queue takes at 24 MiB/s.
	stalledCommitDuration = 2 * time.Second
)

// The refusals that Source.Submit reports instead of a vote. Each is described by the nodeapi.Verdict of its name.
var (
	ErrFenced        = errors.New("the epoch is replaced or the match is deleted")
	ErrNotVoter      = errors.New("the process does not vote on the record in that ledger")
	ErrDecided       = errors.New("the decision already has the record")
	ErrFrameConflict = errors.New("the node holds a different frame with that ID")
	ErrFinalGap      = errors.New("the frame is in a decided gap")
	ErrTooManyGaps   = errors.New("the match has reached the limit of gaps")
)

// Other errors that callers distinguish.
var (
	ErrDiskFull = errors.New("the archive disk is full")
	ErrClosed   = errors.New("the archive store is closed")
	ErrNotHeld  = errors.New("the frame is not on this node")
)

// Options configures a Store. Only Directory is required.
type Options struct {
	// Node is the ID by which replica sets name this node.
	Node       string
	Directory  string
	FileSystem vfs.FS
	// IdentifyFile returns a string that differs for a copy of the file. It is required with a FileSystem.
	IdentifyFile func(path string) (string, error)
	Logger       *slog.Logger
	// SegmentBytes is the size after which a segment is closed.
	SegmentBytes int64
	// ReserveBytes is the free space that frames may not use. It is left for the
	// index, markers, deletion and compaction.
	ReserveBytes uint64
	// OnCorruption is called when a frame of match was found unreadable and forgotten.
	// It must not block or call the store.
	OnCorruption func(match cluster.MatchKey)
	// OnCommit is called with the latency of the oldest record of each commit.
	OnCommit func(latency time.Duration)

	// Tests lower these.
	fileCheckCount, inventoryBatchSize int
	readErrorTimeout                   time.Duration
}

// Store is safe for concurrent use, except that nothing may be called during or
// after Close.
type Store struct {
	options       Options
	directoryLock io.Closer
	segments      segmentDirectory
	index         *index
	committer     committer
	goroutines    sync.WaitGroup

	queueCapacity *semaphore.Weighted
	queueReady    chan struct{}
	queueMutex    sync.Mutex
	queue         []submission // guarded by queueMutex
	isClosed      bool         // guarded by queueMutex

	// mutex guards the tables. It is never held during a sync.
	mutex sync.RWMutex
	// active indexes the records after the latest checkpoint. frozen is that
	// checkpoint's table, which may not have reached the index yet.
	active, frozen *table
	inventory      inventory
	// logEnd follows the last durable record.
	logEnd position
	// unsyncedLedgers holds those that the disk could not store.
	unsyncedLedgers map[cluster.MatchKey]cluster.LedgerSet
	resumptions     map[cluster.MatchKey]nodeapi.Resumption
	// lateCopies holds the matches with nodeapi.Replica.HasLateCopies.
	lateCopies map[cluster.MatchKey]bool
	arrivals   arrivalLog

	// hasSegmentIDGap is true if a segment was compacted or lost before Open.
	hasSegmentIDGap bool
	// identity and hasNewDisk change only until FinishStart, which then sets member.
	identity   identity
	hasNewDisk bool
	member     atomic.Pointer[cluster.Member]
	// hasAllRecords is true after MarkRecordsComplete.
	hasAllRecords atomic.Bool

	failure        atomic.Pointer[failure]
	commitDeadline atomic.Int64 // when the current commit counts as stalled, or 0
	congestedUntil atomic.Int64
	throttle       *rate.Limiter
	// maintenanceMutex lets one goroutine at a time remove segments.
	maintenanceMutex sync.Mutex
	// damaged holds the blocks of each segment that waits for copies of its unreadable frames.
	damaged map[uint32]blockSet // guarded by maintenanceMutex
	// incompleteMatch is the last that mayLackFrames has checked, which saves it the next search.
	incompleteMatch cluster.MatchKey // guarded by maintenanceMutex
	// suspects holds the segments that are absent or truncated, or that a start could not sync or read.
	suspects         sync.Map // uint32 -> struct{}
	fileCheckLimiter rate.Sometimes
	nextCheckedID    uint32 // guarded by fileCheckLimiter
	readErrors       readErrors

	// isServing is true while a write of the index may wait for space. A start or a stop must not.
	isServing    atomic.Bool
	ballastMutex sync.Mutex
	ballastBytes int64 // what this process has allocated; guarded by ballastMutex
}

// failure is a disk error that stops writes until a clock reading.
type failure struct {
	err   error
	until time.Duration
}

// Open opens or creates the store in options.Directory. It rebuilds a missing or
// corrupt index from the segments.
func Open(options Options) (*Store, error) {
	if options.FileSystem == nil {
		options.FileSystem, options.IdentifyFile = vfs.Default, identifyFile
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.fileCheckCount = cmp.Or(options.fileCheckCount, defaultFileCheckCount)
	options.inventoryBatchSize = cmp.Or(options.inventoryBatchSize, defaultInventoryBatchSize)
	options.readErrorTimeout = cmp.Or(options.readErrorTimeout, defaultReadErrorTimeout)
	s, err := openOnce(options)
	if isIndexCorrupt(err) {
		options.Logger.Error("cannot use the archive index", "error", err)
		return openOnce(options) // finds the rebuild marker
	}
	return s, err
}

func openOnce(options Options) (*Store, error) {
	s := &Store{
		options: options, active: newTable(), frozen: newTable(), damaged: map[uint32]blockSet{},
		segments:      segmentDirectory{options.FileSystem, options.FileSystem.PathJoin(options.Directory, "segments")},
		queueCapacity: semaphore.NewWeighted(maxQueuedBytes), queueReady: make(chan struct{}, 1),
		throttle:        rate.NewLimiter(congestedBytesPerSecond, throttleBurstBytes),
		unsyncedLedgers: map[cluster.MatchKey]cluster.LedgerSet{}, resumptions: map[cluster.MatchKey]nodeapi.Resumption{},
		lateCopies:       map[cluster.MatchKey]bool{},
		readErrors:       readErrors{bySegment: map[uint32]readError{}},
		fileCheckLimiter: rate.Sometimes{Interval: fileCheckInterval},
	}
	s.committer.store = s
	if err := s.recoverState(); err != nil {
		if s.index != nil {
			err = cmp.Or(context.Cause(s.index.health), err)
		}
		return nil, errors.Join(fmt.Errorf("open the archive in %s: %w", options.Directory, err), s.closeFiles())
	}
	s.arrivals = arrivalLog{openedAt: clock.Now(), matches: map[cluster.MatchKey]nodeapi.ArrivalLog{}}
	s.growBallast()
	s.isServing.Store(true)
	s.goroutines.Go(s.committer.run)
	if err := s.rewriteSuspectSegments(context.Background()); err != nil {
		options.Logger.Error("cannot rewrite a segment yet", "error", err) // Reclaim repeats it
	}
	return s, nil
}

// Close commits the queued records and writes a checkpoint.
func (s *Store) Close() error {
	s.queueMutex.Lock()
	s.isClosed = true
	close(s.queueReady)
	s.queueMutex.Unlock()
	s.goroutines.Wait()
	s.committer.checkpointer.Wait()
	s.isServing.Store(false)
	return errors.Join(s.storeStop(), s.closeFiles())
}

func (s *Store) closeFiles() (err error) {
	s.committer.checkpointer.Wait()
	s.isServing.Store(false)
	if s.index != nil {
		err = s.index.database.Close()
	}
	if s.directoryLock != nil {
		err = errors.Join(err, s.directoryLock.Close())
	}
	return err
}

// Usage is the use of the disk in bytes.
type Usage struct {
	// Stored is the size of all segments.
	Stored int64
	// Free excludes the reserve.
	Free uint64
}

// GetUsage returns the current use of the disk.
func (s *Store) GetUsage() Usage {
	s.mutex.RLock()
	usage := Usage{Stored: s.index.storedBytes.Load()}
	for _, unindexed := range []*table{s.active, s.frozen} {
		if !unindexed.isIndexed.Load() {
			usage.Stored += unindexed.frameBytes
		}
	}
	s.mutex.RUnlock()
	disk, _ := s.options.FileSystem.GetDiskUsage(s.options.Directory) // 0 on error
	usage.Free = disk.AvailBytes - min(disk.AvailBytes, s.options.ReserveBytes)
	return usage
}

// CheckProgress fails while a commit has been waiting for the disk too long. The store still queues records.
func (s *Store) CheckProgress() error {
	if deadline := s.commitDeadline.Load(); deadline != 0 && int64(clock.Now()) > deadline {
		return fmt.Errorf("a write or sync of the archive disk has not returned for %v", stalledCommitDuration)
	}
	return nil
}

// WaitForIndexFailure returns nil when ctx ends, or the error after which the store
// must be opened again.
func (s *Store) WaitForIndexFailure(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-s.index.health.Done():
	}
	return context.Cause(s.index.health)
}

// yieldToSaving delays size bytes of other disk work while commits are slow.
func (s *Store) yieldToSaving(ctx context.Context, size int) error {
	if int64(clock.Now()) >= s.congestedUntil.Load() {
		return ctx.Err()
	}
	return s.throttle.WaitN(ctx, min(size, throttleBurstBytes))
}
