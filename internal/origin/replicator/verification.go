package replicator

import (
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// verification checks a publisher against the frames that earlier writers, also of other origins,
// have saved. Any quorum of nodes holds them all, and no frame is saved before one has answered.
type verification struct {
	savedThrough uint32
	// states holds the answers by node. One is nil if the node gave none. The map is nil once the writer is verified.
	states map[string]*nodeapi.EpochState
}

func (v *verification) isVerified() bool { return v.states == nil }

// getStart returns the entry that precedes the writer's others on a connection.
func (w *Writer) getStart() *entry {
	start := w.start
	start.Reference = w.newestSequence + 1
	if !w.isVerified() {
		start.Sequence = w.savedThrough + 1 // asks for the node's state
	}
	return newEntry(start)
}

// takesFrames is false while the node could store a frame that was not compared with the saved ones.
func (r *replica) takesFrames() bool {
	w := r.writer
	state, hasAnswered := w.states[r.link.node]
	return w.isVerified() || hasAnswered && (state == nil || w.savedThrough == 0 || state.GOPFrames.Contains(w.savedThrough))
}

func (w *Writer) addState(node string, state *nodeapi.EpochState) {
	waiting := slices.DeleteFunc(slices.Clone(w.replicas), (*replica).takesFrames)
	err := w.addStoredFrames(state)
	w.states[node] = state
	var answers uint8
	for _, target := range w.replicas {
		if _, hasAnswered := w.states[target.link.node]; hasAnswered {
			answers |= target.voteBit
		}
	}
	if err == nil && countVoters(answers) >= nodeapi.Quorum {
		err = w.checkSavedThrough()
		w.states = nil
	}
	if err != nil {
		w.refusePublisher(err)
		return
	}
	for _, target := range waiting {
		target.resendUnsaved()
	}
}

func (w *Writer) checkSavedThrough() error {
	gop := record.Range{First: 1, Last: w.savedThrough}
	var held record.RangeSet
	isIntact, isRecovered := true, false
	for _, state := range w.states {
		if state == nil || w.savedThrough == 0 {
			return nil
		}
		gop.First, isIntact = max(gop.First, state.Keyframe), isIntact && state.IsIntact
		isRecovered = isRecovered || state.IsRecovered
		for _, sequences := range state.GOPFrames {
			held = held.Add(sequences)
		}
	}
	if missing := (record.RangeSet{gop}).Subtract(held); len(missing) > 0 && isIntact {
		return protocol.Errorf(protocol.CodeBadRequest, "Activate has saved_through %d, but frame %d of epoch %d was never saved",
			w.savedThrough, missing[0].First, w.assignment.Epoch)
	} else if len(missing) > 0 {
		w.ledger.RequireKeyframe() // the archive may have lost the frame, so the publisher may be right
	}
	if isRecovered && held.GetLast() < w.savedThrough {
		w.prependLoss(record.Range{First: held.GetLast() + 1, Last: w.savedThrough})
	}
	return nil
}

// prependLoss makes a quorum store the loss of sequences before any later frame is saved. Only
// the publisher knows of the frames that were saved after a backup. No node may have taken a frame yet.
func (w *Writer) prependLoss(sequences record.Range) {
	loss := newEntry(record.NewLoss(w.assignment.Key(), w.assignment.Epoch, sequences))
	w.unsaved = slices.Insert(w.unsaved, 0, loss)
	w.addUnsavedBytes(loss.getMemorySize())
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
