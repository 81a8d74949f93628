package replicator

import (
	"context"
	"fmt"
	"math/bits"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/origin/frameorder"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxWriterBytes bounds one match's unsaved frames: 2 minutes at 8 Mbit/s.
	maxWriterBytes = 128 << 20
	// entryOverhead approximates the memory of an entry beyond its record.
	entryOverhead = 200
	// The last 1/reserveDivisor of the budget is closed to writers whose oldest frame
	// has waited for stallAge, so that matches without a quorum do not stop the others.
	reserveDivisor = 8
	stallAge       = time.Second
)

// Hooks report a writer's progress. One goroutine calls all hooks of a Replicator
// in order, with no lock held. They must not block, may be nil, and may still be
// called just after Writer.Close.
type Hooks struct {
	OnSaved func(protocol.Saved)
	// OnFenced says that a later epoch has begun, or the match was deleted. The writer is closed.
	OnFenced func()
	// OnRefused says why the publisher contradicts the stored frames. The writer is closed.
	OnRefused func(error)
	// OnReplicaSet passes on the writer's replica set after each change.
	OnReplicaSet func(cluster.ReplicaSet)
}

// entry is an encoded record on its way to the nodes.
type entry struct {
	prefix, payload []byte
	recordType      record.Type
	sequence        uint32
	createdAt       time.Duration
	votes           uint8 // a union of replica.voteBit
	// decision is nodeapi.VerdictDecided or VerdictFinalGap once a node's decision covers the entry, which then needs no vote.
	decision   nodeapi.Verdict
	isReleased bool // saved, or abandoned by its writer
}

func newEntry(source record.Record) *entry {
	return &entry{
		prefix:  source.AppendPrefix(nil),
		payload: source.Payload, recordType: source.Type, sequence: source.Sequence, createdAt: clock.Now(),
	}
}

func (e *entry) getMemorySize() int64 { return int64(cap(e.prefix) + cap(e.payload) + entryOverhead) }

// Writer saves the frames of one epoch of one match.
type Writer struct {
	replicator *Replicator
	assignment cluster.Assignment
	config     protocol.StreamConfig
	hooks      Hooks
	start      record.Record
	replicas   []*replica
	done       chan struct{} // closed with the writer, after result is set

	unsaved        []*entry // without a quorum, in order of arrival
	unsavedBytes   int64
	newestSequence uint32
	sequencer      *Sequencer
	history        frameorder.History
	// lastSaved is the last run of saved frames that no loss record names, and lastSavedLedger has saved its last frame.
	lastSaved       record.Range
	lastSavedLedger cluster.Ledger
	// set merges the grant's replica set with all that the writer has learned since.
	set cluster.ReplicaSet
	// informedDisks has, by node, the disks that have stored the last ledger. isActive is the result of IsActive for them.
	informedDisks map[string]string
	isActive      bool
	verification
	// end is nil until Flush. It is sent only once flushed is closed, so an End on any one node proves that its frames have a quorum.
	end                  *entry
	flushed              chan struct{}
	isFlushed, isEndSent bool
	isClosed             bool
	result               error
}

// Open returns a writer for the frames after savedThrough, which an earlier
// writer of the epoch has reported saved. Earlier writers may have received the frames up to sentThrough.
func (r *Replicator) Open(
	assignment cluster.Assignment, config protocol.StreamConfig, savedThrough, sentThrough uint32, hooks Hooks,
) *Writer {
	config.Epoch = assignment.Epoch
	w := &Writer{
		replicator: r, assignment: assignment, config: config, hooks: hooks, done: make(chan struct{}),
		flushed: make(chan struct{}), set: assignment.ReplicaSet, informedDisks: map[string]string{},
		sequencer:    NewSequencer(savedThrough),
		verification: verification{savedThrough: savedThrough, sentThrough: sentThrough, states: map[string]*nodeapi.EpochState{}},
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	w.updateReplicas(false)
	return w
}

// Append is Insert for a publisher that sends no backfill. After a skipped sequence or a
// full buffer, saving continues at a keyframe.
func (w *Writer) Append(frame *protocol.Frame) {
	w.Abandon(frame.Sequence - 1)
	w.Insert(frame)
}

// Insert takes ownership of the payload of frame and never blocks. It takes frames in any
// order, and ignores duplicates. A frame for which there is no capacity remains missing.
func (w *Writer) Insert(frame *protocol.Frame) {
	added := newEntry(record.Record{
		Type: record.TypeFrame, Match: w.assignment.Key(), Frame: *frame, ReceivedAt: time.Now().UnixMicro(),
	})
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	switch {
	case w.isClosed || w.end != nil || !w.sequencer.IsMissing(frame.Sequence):
	case w.hasCapacity(added.createdAt, added.getMemorySize()) && w.sequencer.Add(&frame.FrameHeader):
		if err := w.history.AddFrame(record.NewOutline(frame)); err != nil {
			w.refusePublisher(err)
		} else {
			w.addEntry(added)
		}
	default:
		w.replicator.droppedFrames.Inc()
	}
}

// Abandon makes a gap of the missing frames up to the sequence through.
func (w *Writer) Abandon(through uint32) {
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	if !w.isClosed {
		w.sequencer.Abandon(through)
		w.reportSaved()
	}
}

// FindMissing returns the first range of sequences that Insert has not taken. hasCapacity is false
// while the archive is behind, so that a backlog stays in the publisher's memory.
func (w *Writer) FindMissing() (missing record.Range, hasCapacity bool) {
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	now := clock.Now()
	return w.sequencer.FindMissing(), !w.isStalled(now) && w.hasCapacity(now, protocol.MaxFrameSize)
}

func (w *Writer) isStalled(now time.Duration) bool {
	return len(w.unsaved) > 0 && now-w.unsaved[0].createdAt > stallAge
}

func (w *Writer) hasCapacity(now time.Duration, size int64) bool {
	budget := w.replicator.config.BudgetBytes
	if w.isStalled(now) {
		budget -= budget / reserveDivisor
	}
	return w.unsavedBytes+size <= maxWriterBytes && w.replicator.unsavedBytes+size <= budget
}

func (w *Writer) addEntry(added *entry) {
	w.unsaved = append(w.unsaved, added)
	w.addUnsavedBytes(added.getMemorySize())
	isLive := added.sequence > w.newestSequence
	w.newestSequence = max(w.newestSequence, added.sequence)
	for _, target := range w.replicas {
		// Backfill takes whatever a link can carry, so it does not show that the link is too slow.
		if target.link.addedBytes += added.getMemorySize(); isLive {
			target.link.lag.addedBytes += added.getMemorySize()
		}
		if target.isSending {
			target.link.enqueue(target, added)
		}
	}
}

func (w *Writer) releaseOldest() *entry {
	oldest := w.unsaved[0]
	w.unsaved[0], w.unsaved = nil, w.unsaved[1:]
	oldest.isReleased = true
	w.addUnsavedBytes(-oldest.getMemorySize())
	return oldest
}

func (w *Writer) addUnsavedBytes(byteCount int64) {
	w.unsavedBytes += byteCount
	w.replicator.unsavedBytes += byteCount
}

// Flush accepts no further frame, and returns nil once each earlier one has a quorum or is abandoned.
// last is the match's final frame. It may be called again after ctx ends.
func (w *Writer) Flush(ctx context.Context, last protocol.FrameID) error {
	if last.Epoch != w.assignment.Epoch {
		last = protocol.FrameID{Epoch: w.assignment.Epoch} // this epoch has no frame
	}
	w.replicator.mutex.Lock()
	if !w.isClosed && w.end == nil {
		w.end = newEntry(record.NewMarker(record.TypeEnd, w.assignment.Key(), last))
		if err := w.history.AddEnd(last.Sequence); err != nil {
			w.refusePublisher(err)
		}
		w.releaseSaved(clock.Now())
	}
	w.replicator.mutex.Unlock()
	return w.waitFor(ctx, w.flushed)
}

// Finish calls Flush, and then sends the End. It returns nil once that is saved and OnSaved has
// returned for all buffered frames. It may be called again after ctx ends.
func (w *Writer) Finish(ctx context.Context, last protocol.FrameID) error {
	if err := w.Flush(ctx, last); err != nil {
		return err
	}
	w.replicator.mutex.Lock()
	if !w.isClosed && !w.isEndSent {
		w.isEndSent, w.end.createdAt = true, clock.Now()
		w.addEntry(w.end)
	}
	w.replicator.mutex.Unlock()
	return w.waitFor(ctx, nil)
}

// waitFor returns nil once event is closed, and the writer's result once the writer is.
func (w *Writer) waitFor(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-w.done:
		return w.result
	case <-w.replicator.ctx.Done():
		return errClosed
	case <-ctx.Done():
		return fmt.Errorf("save the end of match %s: %w", w.assignment.Match, ctx.Err())
	}
}

var errClosed = protocol.Errorf(protocol.CodeUnavailable, "the archive writer was closed before the end of the match was saved")

// Close abandons the unsaved frames. It is idempotent.
func (w *Writer) Close() {
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	w.closeWithResult(errClosed)
}

func (w *Writer) closeWithResult(result error) {
	if w.isClosed {
		return
	}
	w.isClosed, w.result = true, result
	for len(w.unsaved) > 0 {
		w.releaseOldest()
	}
	for _, target := range w.replicas {
		target.detach()
	}
	w.replicas = nil
	w.replicator.queueHook(func() { close(w.done) })
}

func (w *Writer) closeAsFenced() {
	if w.hooks.OnFenced != nil {
		w.replicator.queueHook(w.hooks.OnFenced)
	}
	w.closeWithResult(protocol.Errorf(protocol.CodeEncoderReplaced,
		"epoch %d of match %s was replaced or deleted", w.assignment.Epoch, w.assignment.Match))
}

// isSettled reports whether pending has a quorum in an active ledger, or can get no further vote.
func (w *Writer) isSettled(pending *entry) bool {
	return w.isActive && bits.OnesCount8(pending.votes) >= nodeapi.Quorum || pending.decision != 0 ||
		pending.recordType == record.TypeLoss && w.isFinal()
}

// releaseSaved releases the longest prefix of the unsaved entries that is settled.
func (w *Writer) releaseSaved(now time.Duration) {
	if w.isClosed || !w.isVerified() {
		return
	}
	isEndSaved := false
	for len(w.unsaved) > 0 && w.isSettled(w.unsaved[0]) {
		switch oldest := w.releaseOldest(); {
		case oldest.recordType != record.TypeFrame:
			isEndSaved = oldest.recordType == record.TypeEnd
		case oldest.decision == nodeapi.VerdictFinalGap:
			w.sequencer.MarkExcluded(oldest.sequence)
			w.replicator.droppedFrames.Inc()
		default:
			w.sequencer.MarkDurable(oldest.sequence)
			w.replicator.savedFrames.Inc()
			w.replicator.saveLatency.Observe((now - oldest.createdAt).Seconds())
		}
	}
	if w.reportSaved(); isEndSaved {
		w.closeWithResult(nil)
	} else if w.end != nil && !w.isFlushed && len(w.unsaved) == 0 {
		w.isFlushed = true
		close(w.flushed)
	}
}

func (w *Writer) reportSaved() {
	for _, sequences := range w.sequencer.TakeSaved() {
		if w.lastSaved.Last == 0 || sequences.First > w.lastSaved.Last+1 {
			w.lastSaved.First = sequences.First
		}
		w.lastSaved.Last, w.lastSavedLedger = sequences.Last, w.set.Ledgers.GetLast()
		if w.hooks.OnSaved != nil {
			w.replicator.queueHook(func() {
				w.hooks.OnSaved(protocol.Saved{Epoch: w.assignment.Epoch, First: sequences.First, Last: sequences.Last})
			})
		}
	}
}
