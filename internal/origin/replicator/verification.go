package replicator

import (
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// verification checks a publisher against the frames that earlier writers, also of other origins,
// have saved. No frame is saved before a quorum of each open ledger has answered, which holds them all.
type verification struct {
	savedThrough, sentThrough uint32
	// states holds the answers by node. One is nil if the node gave none. The map is nil once the writer is verified.
	states map[string]*nodeapi.EpochState
}

func (v *verification) isVerified() bool { return v.states == nil }

// getStart returns the entry that precedes the writer's others on a connection.
func (w *Writer) getStart() *entry {
	start := w.start
	start.Reference = max(w.newestSequence, w.sentThrough) + 1 // the first frame that no earlier ledger can have
	if !w.isVerified() {
		start.Sequence = w.savedThrough + 1 // asks for the node's state
	}
	return newEntry(start)
}

// hasComparedFrames is false while node could store a frame that was not compared with the saved ones.
func (v *verification) hasComparedFrames(node string) bool {
	state, hasAnswered := v.states[node]
	return v.isVerified() || hasAnswered && (state == nil || v.savedThrough == 0 || state.GOPFrames.Contains(v.savedThrough))
}

func (w *Writer) addState(node string, state *nodeapi.EpochState) {
	if w.isVerified() {
		return
	}
	err := w.addStoredFrames(state)
	w.states[node] = state
	// An active ledger has the answers of a quorum of each earlier open one.
	answers := slices.DeleteFunc(slices.Clone(ListCurrentNodes(w.set)), func(node string) bool {
		_, hasAnswered := w.states[node]
		return !hasAnswered
	})
	if err == nil && len(answers) >= nodeapi.Quorum && (w.isActive || w.isFinal()) {
		err = w.checkSavedThrough()
		w.states = nil
	}
	if err != nil {
		w.refusePublisher(err)
	}
	for _, target := range w.replicas {
		target.sendUnsaved()
	}
}

func (w *Writer) checkSavedThrough() error {
	gop := record.Range{First: 1, Last: w.savedThrough}
	var held record.RangeSet
	isIntact, lastAbsent := true, w.savedThrough
	for _, state := range w.states {
		if state == nil || w.savedThrough == 0 {
			return nil
		}
		gop.First, isIntact = max(gop.First, state.Keyframe), isIntact && state.IsIntact
		held, lastAbsent = held.Union(state.GOPFrames), min(lastAbsent, state.LastAbsent)
	}
	w.sequencer.AddEarlierGap(lastAbsent)
	if missing := (record.RangeSet{gop}).Subtract(held); len(missing) > 0 && isIntact {
		return protocol.Errorf(protocol.CodeBadRequest, "Activate has saved_through %d, but frame %d of epoch %d was never saved",
			w.savedThrough, missing[0].First, w.assignment.Epoch)
	} else if len(missing) > 0 {
		w.sequencer.RequireKeyframe() // the archive may have lost the frame, so the publisher may be right
	}
	if held.GetLast() < w.savedThrough {
		w.prependLoss(record.Range{First: held.GetLast() + 1, Last: w.savedThrough})
	}
	return nil
}

// declareSavedFrames names the last saved frames in a loss record, if fewer than a quorum of the processes that could
// vote on them are still voters. The others may have returned without their last commits, which no node can tell.
func (w *Writer) declareSavedFrames() {
	last, remainingCount := w.set.Ledgers.GetLast(), 0
	for _, member := range w.lastSavedLedger.Members {
		if last.IsVoter(member.Node, member.Process) {
			remainingCount++
		}
	}
	if w.lastSaved.Last > 0 && remainingCount < nodeapi.Quorum && !last.IsClosing() {
		w.prependLoss(w.lastSaved)
		w.lastSaved = record.Range{}
	}
}

// prependLoss makes a quorum store, before any later frame is saved, that sequences are lost if no node holds them.
// Only the publisher and its origin know of the frames that were saved after a backup.
func (w *Writer) prependLoss(sequences record.Range) {
	loss := newEntry(record.NewLoss(w.assignment.Key(), w.assignment.Epoch, sequences))
	w.unsaved = slices.Insert(w.unsaved, 0, loss)
	w.addUnsavedBytes(loss.getMemorySize())
	for _, target := range w.replicas {
		target.isSending = false
	}
}

func (w *Writer) addStoredFrames(state *nodeapi.EpochState) error {
	if state == nil {
		return nil
	}
	if state.Ended {
		if err := w.history.AddStoredEnd(state.EndSequence); err != nil {
			return err
		}
	}
	for _, frame := range state.Boundaries {
		if err := w.history.AddStoredFrame(frame); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) refusePublisher(err error) {
	if w.hooks.OnRefused != nil {
		w.replicator.queueHook(func() { w.hooks.OnRefused(err) })
	}
	w.closeWithResult(err)
}
