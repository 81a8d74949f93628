package replicator

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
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
	// predecessorShift exceeds nodeapi.ReplicaCount.
	predecessorShift = 4
)

// Hooks report a writer's progress. One goroutine calls all hooks of a Replicator
// in order, with no lock held. They must not block, may be nil, and may still be
// called just after Writer.Close.
type Hooks struct {
	OnSaved func(protocol.Saved)
	// OnFenced says that the epoch was sealed or the match deleted. The writer is closed.
	OnFenced func()
	// OnRefused says why the publisher contradicts the stored frames. The writer is closed.
	OnRefused func(error)
	// OnMoved says that a node has left the replica set. It repeats until SetArchives.
	OnMoved func()
	// OnReplicaSet passes on a node's replica set that is later than the writer's.
	OnReplicaSet func(cluster.ReplicaSet)
}

// entry is an encoded record on its way to the nodes.
type entry struct {
	prefix, payload []byte
	recordType      record.Type
	sequence        uint32
	createdAt       time.Duration
	votes           uint8 // a union of replica.voteBit
	isReleased      bool  // saved, or abandoned by its writer
}

func newEntry(source record.Record) *entry {
	return &entry{
		prefix:  source.AppendPrefix(nil),
		payload: source.Payload, recordType: source.Type, sequence: source.Sequence, createdAt: clock.Now(),
	}
}

func (e *entry) getMemorySize() int64 { return int64(cap(e.prefix) + cap(e.payload) + entryOverhead) }

// replica is the state of one writer on one link.
type replica struct {
	writer *Writer
	link   *link
	// voteBit is that of the node's index in the replica set, shifted by predecessorShift if the node is being replaced.
	voteBit uint8
	// isVoting is true once the node has synced the epoch's start, and so sealed the
	// older epochs, on the current connection.
	isVoting bool
	// wasRefused is true if verdicts were ignored because the node was catching up.
	wasRefused bool
	// isDetached is true once the writer ignores the replica's verdicts.
	isDetached bool
	// diskClaims are those that the node has reported on the current connection.
	diskClaims record.DiskClaims
}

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
	ledger         *Ledger
	history        frameorder.History
	diskClaims     record.DiskClaims
	// latestSet is that of SetArchives, or a later one that a node has reported since.
	latestSet cluster.ReplicaSet
	verification
	isFinishing bool
	// pendingEnd waits until unsaved is empty, so that an End on any one node proves that its frames have a quorum.
	pendingEnd *entry
	isClosed   bool
	result     error
}

// Open returns a writer for the frames after savedThrough, which an earlier
// writer of the epoch has reported saved.
func (r *Replicator) Open(assignment cluster.Assignment, config protocol.StreamConfig, savedThrough uint32, hooks Hooks) *Writer {
	config.Epoch = assignment.Epoch
	w := &Writer{
		replicator: r, assignment: assignment, config: config, hooks: hooks, done: make(chan struct{}),
		ledger: NewLedger(savedThrough), verification: verification{savedThrough: savedThrough, states: map[string]*nodeapi.EpochState{}},
	}
	w.SetArchives(assignment.ReplicaSet)
	return w
}

// SetArchives sends the unsaved frames, and all later ones, to archives. It voids the pending votes.
func (w *Writer) SetArchives(archives cluster.ReplicaSet) {
	start := record.NewEpoch(w.assignment.Key(), w.assignment.Epoch, &record.Descriptor{
		Config: w.config, TimestampBase: w.assignment.TimestampBase, ReplicaSet: archives, Origins: w.assignment.Origins, Nonce: w.assignment.Nonce,
	})
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	if w.isClosed {
		return
	}
	w.detachReplicas()
	w.start, w.latestSet = start, archives
	clear(w.states)
	for index, node := range slices.Compact(slices.Sorted(slices.Values(archives.Archives))) {
		w.addReplica(node, 1<<index)
		// A predecessor votes until its replacement has copied the match.
		if predecessor := archives.Predecessors[node]; slices.Contains(archives.RetiringArchives, predecessor) {
			w.addReplica(predecessor, 1<<(index+predecessorShift))
		}
	}
}

func (w *Writer) addReplica(node string, voteBit uint8) {
	if slices.ContainsFunc(w.replicas, func(other *replica) bool { return other.link.node == node }) {
		return
	}
	added := &replica{writer: w, link: w.replicator.ensureLink(node), voteBit: voteBit}
	w.replicas = append(w.replicas, added)
	added.link.replicas[added] = struct{}{}
	added.link.enqueue(added, w.getStart())
	added.resendUnsaved()
}

// countVoters takes a union of replica.voteBit. A predecessor and its replacement are one voter.
func countVoters(votes uint8) int {
	return bits.OnesCount8((votes | votes>>predecessorShift) & (1<<predecessorShift - 1))
}

func (r *replica) isPredecessor() bool { return r.voteBit>>predecessorShift != 0 }

// setDiskClaims makes the writer forget the node's earlier claims, which may have been lost with its disk.
func (r *replica) setDiskClaims(claims record.DiskClaims) {
	w := r.writer
	r.diskClaims, w.diskClaims = claims, nil
	for _, source := range w.replicas {
		w.diskClaims, _ = w.diskClaims.Merge(source.diskClaims)
	}
}

// isReplaced reports whether a node has said that another disk votes under this replica's ID.
func (r *replica) isReplaced() bool { return r.writer.diskClaims.Excludes(r.link.node, r.link.disk) }

// hasLeftSet reports whether readers no longer ask the node. A removed node may not know that, and still votes.
func (r *replica) hasLeftSet() bool {
	set := &r.writer.latestSet
	return !slices.Contains(set.Archives, r.link.node) && !slices.Contains(set.RetiringArchives, r.link.node)
}

func (r *replica) detach() {
	r.voidVotes()
	r.isDetached = true
	delete(r.link.replicas, r)
}

func (w *Writer) detachReplicas() {
	for _, removed := range w.replicas {
		removed.detach()
	}
	w.replicas = nil
}

// Append is Insert for a publisher that sends no backfill. After a skipped sequence or a
// full buffer, saving continues at a keyframe.
func (w *Writer) Append(frame *protocol.Frame) {
	w.Abandon(frame.Sequence - 1)
	w.Insert(frame)
}

// Insert takes ownership of the payload of frame and never blocks. It takes frames in any
// order, and ignores duplicates. A frame for which there is no room remains missing.
func (w *Writer) Insert(frame *protocol.Frame) {
	added := newEntry(record.Record{
		Type: record.TypeFrame, Match: w.assignment.Key(), Frame: *frame, ReceivedAt: time.Now().UnixMicro(),
	})
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	switch {
	case w.isClosed || w.isFinishing || !w.ledger.IsMissing(frame.Sequence):
	case w.hasCapacity(added.createdAt, added.getMemorySize()) && w.ledger.Add(&frame.FrameHeader):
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
		w.ledger.Abandon(through)
		w.reportSaved()
	}
}

// FindMissing returns the first range of sequences that Insert has not taken. hasRoom is false
// while the archive is behind, so that a backlog stays in the publisher's memory.
func (w *Writer) FindMissing() (missing record.Range, hasRoom bool) {
	w.replicator.mutex.Lock()
	defer w.replicator.mutex.Unlock()
	now := clock.Now()
	return w.ledger.FindMissing(), !w.isStalled(now) && w.hasCapacity(now, protocol.MaxFrameSize)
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
		if target.takesFrames() {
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

// Finish records that last is the match's final frame. It returns nil once that
// marker is saved and OnSaved has returned for all buffered frames. It may be
// called again after ctx ends.
func (w *Writer) Finish(ctx context.Context, last protocol.FrameID) error {
	if last.Epoch != w.assignment.Epoch {
		last = protocol.FrameID{Epoch: w.assignment.Epoch} // this epoch has no frame
	}
	w.replicator.mutex.Lock()
	if !w.isClosed && !w.isFinishing {
		w.isFinishing = true
		if err := w.history.AddEnd(last.Sequence); err != nil {
			w.refusePublisher(err)
		} else {
			w.pendingEnd = newEntry(record.NewMarker(record.TypeEnd, w.assignment.Key(), last))
			w.sendPendingEnd()
		}
	}
	w.replicator.mutex.Unlock()
	select {
	case <-w.done:
		return w.result
	case <-w.replicator.ctx.Done():
		return errClosed
	case <-ctx.Done():
		return fmt.Errorf("save the end of match %s: %w", w.assignment.Match, ctx.Err())
	}
}

func (w *Writer) sendPendingEnd() {
	if end := w.pendingEnd; end != nil && len(w.unsaved) == 0 {
		w.pendingEnd, end.createdAt = nil, clock.Now()
		w.addEntry(end)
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
	w.detachReplicas()
	w.replicator.queueHook(func() { close(w.done) })
}

// resendUnsaved queues the entries that lack the replica's vote.
func (r *replica) resendUnsaved() {
	for _, unsaved := range r.writer.unsaved {
		if unsaved.votes&r.voteBit == 0 && r.takesFrames() {
			r.link.enqueue(r, unsaved)
		}
	}
}

// voidVotes forgets the pending votes, because the node may return with another disk.
func (r *replica) voidVotes() {
	r.isVoting, r.wasRefused = false, false
	r.setDiskClaims(nil)
	for _, unsaved := range r.writer.unsaved {
		unsaved.votes &^= r.voteBit
	}
}

func (r *replica) handleVerdict(now time.Duration, subject *entry, verdict nodeapi.Verdict, state *nodeapi.EpochState) {
	w := r.writer
	isStart := subject.recordType == record.TypeEpoch
	switch {
	case r.isDetached:
	case verdict == nodeapi.VerdictFenced:
		if w.hooks.OnFenced != nil {
			w.replicator.queueHook(w.hooks.OnFenced)
		}
		w.closeWithResult(protocol.Errorf(protocol.CodeEncoderReplaced,
			"epoch %d of match %s was replaced or deleted", w.assignment.Epoch, w.assignment.Match))
	case verdict == nodeapi.VerdictFrameConflict:
		w.refusePublisher(frameorder.NewConflictError(subject.sequence))
	case verdict == nodeapi.VerdictFinalGap:
		w.refusePublisher(protocol.Errorf(protocol.CodeMatchEnded,
			"the match has ended without frame %d, so that frame can no longer be saved", subject.sequence))
	case verdict == nodeapi.VerdictTooManyGaps:
		w.refusePublisher(protocol.Errorf(protocol.CodeBadRequest,
			"the match has reached the limit of %d gaps and epochs at frame %d; start another match", record.MaxRangeCount, subject.sequence))
	case verdict == nodeapi.VerdictMoved && r.isPredecessor():
		r.detach()
		w.replicas = slices.DeleteFunc(w.replicas, func(other *replica) bool { return other == r })
	case verdict != nodeapi.VerdictSynced && !r.isVoting && !isStart: // the link already repeats the start
	case verdict != nodeapi.VerdictSynced:
		r.isVoting, r.wasRefused = false, true
		r.link.refused = append(r.link.refused, r)
		if verdict == nodeapi.VerdictMoved && w.hooks.OnMoved != nil {
			w.replicator.queueHook(w.hooks.OnMoved)
		}
	case isStart:
		r.isVoting = true
		if r.wasRefused {
			r.resendUnsaved()
		}
		if !w.isVerified() {
			w.addState(r.link.node, state)
		}
	case r.isVoting:
		subject.votes |= r.voteBit
		w.releaseSaved(now)
	}
}

// releaseSaved releases the longest prefix of the unsaved entries that has a quorum.
func (w *Writer) releaseSaved(now time.Duration) {
	isEndSaved, voidVotes := false, uint8(0)
	for _, target := range w.replicas {
		if target.isReplaced() || target.hasLeftSet() {
			voidVotes |= target.voteBit
		}
	}
	for len(w.unsaved) > 0 && countVoters(w.unsaved[0].votes&^voidVotes) >= nodeapi.Quorum {
		oldest := w.releaseOldest()
		if isEndSaved = oldest.recordType == record.TypeEnd; oldest.recordType == record.TypeFrame {
			w.ledger.MarkDurable(oldest.sequence)
			w.replicator.savedFrames.Inc()
			w.replicator.saveLatency.Observe((now - oldest.createdAt).Seconds())
		}
	}
	if w.reportSaved(); isEndSaved {
		w.closeWithResult(nil)
	}
	w.sendPendingEnd()
}

func (w *Writer) reportSaved() {
	for _, sequences := range w.ledger.TakeSaved() {
		if w.hooks.OnSaved != nil {
			w.replicator.queueHook(func() {
				w.hooks.OnSaved(protocol.Saved{Epoch: w.assignment.Epoch, First: sequences.First, Last: sequences.Last})
			})
		}
	}
}
