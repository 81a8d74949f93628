package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	// minCommitInterval bounds the rate of syncs on a fast disk.
	minCommitInterval = 4 * time.Millisecond
	// failureBackoff is how long the store refuses writes after a disk error.
	failureBackoff = time.Second
	// submissionOverhead approximates the memory of a submission beyond its record.
	submissionOverhead = 200
)

// operation says why a submission was made, and so which checks apply.
type operation uint8

const (
	operationVote       operation = iota // a record from an origin; see Source
	operationMerge                       // a record from a peer or a coordinator
	operationReplace                     // a frame that replaces the held one
	operationRelocate                    // a record of a segment that will be removed; written although held
	operationCheckpoint                  // no record: wait for a checkpoint
	operationRotate                      // no record: close the segment, then as operationCheckpoint
)

type submission struct {
	record      record.Record
	operation   operation
	source      *Source // only for operationVote
	onResult    func(error)
	submittedAt time.Duration
	// The committer sets these. offset is 0 if nothing was written, and start is nil unless the source has sent one.
	offset int64
	start  *epochStart
	err    error
}

func (s *submission) getMemorySize() int64 { return int64(s.record.Size() + submissionOverhead) }

// propagateDiskError returns the first disk error of the submission's source, which may be err.
func (s *submission) propagateDiskError(err error) error {
	if s.source == nil {
		return err
	}
	s.source.diskError = cmp.Or(s.source.diskError, err)
	return s.source.diskError
}

// Merge makes records durable regardless of fences. Frames yield to saving.
func (s *Store) Merge(ctx context.Context, records ...record.Record) error {
	if slices.ContainsFunc(records, func(merged record.Record) bool { return merged.Type == record.TypeTombstone }) {
		s.releaseBallast(s.getBallastSize())
	}
	return s.execute(ctx, operationMerge, records)
}

// rotateSegment closes the current segment and waits until the index covers it.
func (s *Store) rotateSegment(ctx context.Context) error {
	return s.execute(ctx, operationRotate, make([]record.Record, 1))
}

// awaitCheckpoint waits until the index covers every durable record.
func (s *Store) awaitCheckpoint(ctx context.Context) error {
	return s.execute(ctx, operationCheckpoint, make([]record.Record, 1))
}

func (s *Store) execute(ctx context.Context, operation operation, records []record.Record) error {
	var pending sync.WaitGroup
	var submitError, commitError error
	onResult := func(err error) {
		commitError = cmp.Or(commitError, err)
		pending.Done()
	}
	for index := 0; index < len(records) && submitError == nil; index++ {
		if records[index].Type == record.TypeFrame {
			submitError = s.yieldToSaving(ctx, records[index].Size())
		}
		pending.Add(1)
		next := submission{record: records[index], operation: operation, onResult: onResult}
		if err := s.enqueue(ctx, next); err != nil {
			submitError = err
			pending.Done()
		}
	}
	pending.Wait()
	return cmp.Or(submitError, commitError)
}

func (s *Store) enqueue(ctx context.Context, queued submission) error {
	queued.submittedAt = clock.Now()
	if err := s.queueCapacity.Acquire(ctx, queued.getMemorySize()); err != nil {
		return err
	}
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if s.isClosed {
		s.queueCapacity.Release(queued.getMemorySize())
		return ErrClosed
	}
	s.queue = append(s.queue, queued)
	wait.Notify(s.queueReady)
	return nil
}

// committer is the state of the one goroutine that writes segments.
type committer struct {
	store         *Store
	segment       *segmentWriter // nil until a record needs one
	lastSegmentID uint32
	checkpointer  sync.WaitGroup
	batchNonces   map[epochKey]uint32 // of the starts in the current batch
}

func (c *committer) run() {
	var batch []submission
	for range c.store.queueReady {
		startedAt := clock.Now()
		c.store.queueMutex.Lock()
		batch, c.store.queue = c.store.queue, batch[:0]
		c.store.queueMutex.Unlock()
		if len(batch) > 0 {
			c.store.commitDeadline.Store(int64(startedAt + stalledCommitDuration))
			c.commitBatch(batch)
			c.store.commitDeadline.Store(0)
			clear(batch)
			time.Sleep(startedAt + minCommitInterval - clock.Now())
		}
	}
	c.closeSegmentFile()
	if c.store.checkIndexSpace() == nil { // or else the next start scans the segment
		c.startCheckpoint()
	}
}

func (c *committer) commitBatch(batch []submission) {
	s := c.store
	diskError := c.writeBatch(batch)
	if diskError != nil {
		diskError = c.handleDiskError(diskError)
	} else {
		c.indexBatch(batch)
	}
	c.reportLatency(clock.Now() - batch[0].submittedAt)
	var memorySize int64
	for index := range batch {
		finished := &batch[index]
		if finished.operation >= operationCheckpoint && finished.err == nil {
			if finished.operation == operationRotate {
				c.closeSegment()
			}
			c.startCheckpoint()
			c.checkpointer.Wait()
			finished.err = context.Cause(s.index.health)
		}
		if diskError != nil {
			finished.err = finished.propagateDiskError(diskError)
		}
		memorySize += finished.getMemorySize()
		finished.onResult(finished.err)
	}
	s.queueCapacity.Release(memorySize)
	if c.segment != nil && c.segment.size >= s.options.SegmentBytes {
		c.closeSegment()
	} else if s.active.recordCount >= maxTableRecords || c.isCheckpointDue() {
		c.startCheckpoint()
	}
}

// isCheckpointDue holds if a failed commit has closed a segment, whose removal a start
// detects only through the index. It is false while writes fail, because Pebble would exit the process.
func (c *committer) isCheckpointDue() bool {
	return c.segment != nil && len(c.store.active.segmentSizes) > 1 && c.store.checkReserve() == nil
}

func (c *committer) reportLatency(latency time.Duration) {
	if latency > congestedLatency {
		c.store.congestedUntil.Store(int64(clock.Now() + congestionPeriod))
	}
	if c.store.options.OnCommit != nil {
		c.store.options.OnCommit(latency)
	}
}

// writeBatch writes and syncs the admitted records of batch.
func (c *committer) writeBatch(batch []submission) (err error) {
	c.closeSuspectSegment()
	c.batchNonces = map[epochKey]uint32{}
	duplicates := newDuplicateChecker(c.store)
	frameError := c.store.CheckWritable()
	var reserveError, relocationError error
	if frameError != nil {
		reserveError = c.store.checkReserve()
		relocationError = cmp.Or(reserveError, c.store.checkRelocationSpace(0))
	}
	for index := range batch {
		next := &batch[index]
		next.err = reserveError
		if next.record.Type == record.TypeFrame && next.operation == operationRelocate {
			next.err = relocationError
		} else if next.record.Type == record.TypeFrame {
			next.err = frameError
		}
		next.err = next.propagateDiskError(next.err)
		if next.err != nil || next.operation >= operationCheckpoint {
			continue
		}
		if !duplicates.checkSubmission(next, c.admitRecord(next)) {
			continue
		}
		if c.segment == nil {
			c.lastSegmentID++
			c.segment, err = c.store.segments.createSegment(c.lastSegmentID)
			if err != nil {
				return err
			}
		}
		next.offset, err = c.segment.appendRecord(&next.record)
		if err != nil {
			return err
		}
	}
	if c.segment == nil || c.segment.size == c.segment.syncedSize {
		return nil
	}
	return c.segment.sync()
}

// admitRecord reports whether a record must be written. If not, it is either
// refused with next.err or already durable.
func (c *committer) admitRecord(next *submission) bool {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	state, err := c.store.loadMatch(next.record.Match)
	next.err = err
	if err != nil {
		return false
	}
	summary := &state.summary
	if next.operation == operationRelocate || next.operation == operationReplace {
		return !summary.Deleted || next.record.Type == record.TypeTombstone
	}
	if next.operation == operationVote {
		next.err = c.admitVote(next, summary)
	}
	return next.err == nil && !summary.Contains(&next.record)
}

func (c *committer) indexBatch(batch []submission) {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	for index := range batch {
		next := &batch[index]
		if next.offset != 0 {
			c.store.noteArrival(&next.record)
			next.err = c.store.indexRecord(&next.record, position{c.segment.id, next.offset}, time.Now(), next.operation == operationReplace)
		}
		if next.start != nil {
			c.store.castVote(next)
		}
	}
}

// handleDiskError abandons the segment: a sync that failed is never repeated. Origins
// send the records again, and they go to a new segment.
func (c *committer) handleDiskError(cause error) error {
	err := fmt.Errorf("write to the archive disk: %w", cause)
	if errors.Is(cause, syscall.ENOSPC) {
		err = fmt.Errorf("%w: %w", ErrDiskFull, cause)
	}
	var discardError error
	if c.segment != nil {
		discardError = c.store.segments.discardUnsynced(c.segment)
		c.segment = nil
	}
	c.store.options.Logger.Error("commit failed", "error", err, "discard_error", discardError)
	c.store.failure.Store(&failure{err: err, until: clock.Now() + failureBackoff})
	return err
}

func (c *committer) closeSegment() {
	c.closeSegmentFile()
	c.startCheckpoint()
}

func (c *committer) closeSegmentFile() {
	if c.segment != nil {
		_ = c.segment.file.Close() // every record is synced
		c.segment = nil
	}
}

// startCheckpoint freezes the active table and writes it to the index in the background.
func (c *committer) startCheckpoint() {
	s := c.store
	c.checkpointer.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.active.matches)+len(s.active.segmentSizes) == 0 || s.index.health.Err() != nil {
		return
	}
	s.refreshInventory()
	frozen := s.active
	s.frozen, s.active = frozen, newTable()
	c.checkpointer.Go(func() {
		if err := s.index.writeCheckpoint(frozen); err != nil {
			s.index.fail(fmt.Errorf("write an index checkpoint: %w", err))
		}
	})
}
