package replicator

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/origin/frameorder"
	"tuvalo.example/spectator/protocol"
)

// replica is the state of one writer on one link, while one ledger is the writer's last.
type replica struct {
	writer *Writer
	link   *link
	// voteBit is that of the node's index among the writer's current nodes, or 0 if only an earlier ledger names it.
	voteBit uint8
	// isSending is true if each unsaved entry has the node's vote, or is on its way on the current connection.
	isSending bool
	// refused holds the entries to send again after the start. needsStart is true while the link has to repeat that.
	refused    []*entry
	needsStart bool
	// isDetached is true once the writer ignores the replica's verdicts.
	isDetached bool
	// isSuperseded is true if the replica's queued entries are of no use, because another replica sends them again.
	isSuperseded bool
}

// isVoter reports whether the connected process votes in the writer's last ledger.
func (r *replica) isVoter() bool {
	last := r.writer.set.Ledgers.GetLast()
	return last.Epoch == r.writer.assignment.Epoch && last.IsVoter(r.link.node, r.link.process)
}

// takesEntries reports whether the node can confirm an entry. Every node can do so once the recording is final.
func (r *replica) takesEntries() bool {
	return (r.isVoter() || r.writer.isFinal()) && r.writer.hasComparedFrames(r.link.node)
}

func (r *replica) sendStart() {
	r.link.enqueue(r, r.writer.getStart())
	r.sendUnsaved()
}

// sendUnsaved queues the entries that lack the replica's vote, as soon as the node takes them.
func (r *replica) sendUnsaved() {
	if r.isSending || r.link.failure != nil || !r.takesEntries() {
		return
	}
	r.isSending = true
	for _, unsaved := range r.writer.unsaved {
		if unsaved.votes&r.voteBit == 0 {
			r.link.enqueue(r, unsaved)
		}
	}
}

// repeatRefused sends the start and the refused entries again. While the writer can save, its voters
// report any successor, so a node that is no voter gets nothing.
func (r *replica) repeatRefused(now time.Duration) {
	r.needsStart = false
	switch {
	case r.isDetached:
	case len(r.refused) == 0 && r.writer.isActive && r.writer.countHealthyVoters(now) >= nodeapi.Quorum:
		r.scheduleRepetition()
	default:
		r.sendStart()
		for _, refused := range slices.DeleteFunc(r.refused, func(e *entry) bool { return e.isReleased }) {
			r.link.enqueue(r, refused)
		}
		r.refused = nil
	}
}

func (r *replica) scheduleRepetition() {
	if !r.needsStart {
		r.needsStart, r.link.refused = true, append(r.link.refused, r)
	}
}

// voidVotes forgets the pending votes, so that each saved frame was on two running voters at one time.
func (r *replica) voidVotes() {
	r.isSending, r.refused, r.needsStart = false, nil, false
	for _, unsaved := range r.writer.unsaved {
		unsaved.votes &^= r.voteBit
	}
}

func (r *replica) detach() {
	r.voidVotes()
	r.isDetached = true
	delete(r.link.replicas, r)
}

func (r *replica) handleVerdict(now time.Duration, subject *entry, verdict nodeapi.Verdict, state *nodeapi.EpochState) {
	w := r.writer
	switch {
	case r.isDetached:
	case verdict == nodeapi.VerdictFenced:
		w.closeAsFenced()
	case verdict == nodeapi.VerdictFrameConflict:
		w.refusePublisher(frameorder.NewConflictError(subject.sequence))
	case verdict == nodeapi.VerdictTooManyGaps:
		w.refusePublisher(protocol.Errorf(protocol.CodeBadRequest,
			"the match has reached the limit of %d gaps, of which an epoch counts for %d, at frame %d; start another match",
			record.MaxRangeCount, record.EpochRangeCount, subject.sequence))
	case subject.recordType == record.TypeEpoch:
		r.handleStoredStart(now, verdict, state)
	case verdict == nodeapi.VerdictFinalGap && w.isFinal() && subject.recordType == record.TypeFrame:
		w.refusePublisher(protocol.Errorf(protocol.CodeMatchEnded,
			"the match has ended without frame %d, so that frame can no longer be saved", subject.sequence))
	case verdict == nodeapi.VerdictFinalGap && subject.recordType == record.TypeEnd:
		w.refusePublisher(protocol.Errorf(protocol.CodeMatchEnded,
			"the match has ended with another frame than %d; publish under a new match ID", subject.sequence))
	case verdict == nodeapi.VerdictFinalGap || verdict == nodeapi.VerdictDecided:
		subject.decision = verdict
		w.releaseSaved(now)
	case verdict == nodeapi.VerdictSynced && r.isVoter():
		subject.votes |= r.voteBit
		w.releaseSaved(now)
	default:
		r.refused = append(r.refused, subject)
		r.scheduleRepetition()
	}
}

func (r *replica) handleStoredStart(now time.Duration, verdict nodeapi.Verdict, state *nodeapi.EpochState) {
	w := r.writer
	// The node can learn of a successor, and no frame would make it say so.
	if verdict != nodeapi.VerdictSynced && r.voteBit != 0 && !w.isFinal() {
		r.scheduleRepetition()
	}
	w.informedDisks[r.link.node] = r.link.disk
	w.isActive = w.isActive || w.set.Ledgers.IsActive(w.informedDisks)
	w.addState(r.link.node, state)
	w.releaseSaved(now)
}
