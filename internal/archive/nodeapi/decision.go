package nodeapi

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// ProposeDecision returns the decision on every ledger of match but the last. It is final, and covers the last too, if that
// is a closing ledger and the match has an End. match must be a result of MergeRecord, with NeedsDecision. The answers
// of nodes that are not fenced are ignored. The caller sets each Digest, and commits the result only if HasQuorumCopies.
func ProposeDecision(match *cluster.MatchRecord, replicas []Replica) (cluster.Decision, error) {
	last := match.Ledgers.GetLast()
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica Replica) bool { return !replica.knowsLedger(last.LedgerID) })
	builder := newDecisionBuilder(match, replicas)
	fenced := match.Ledgers.Open[:max(len(match.Ledgers.Open), 1)-1]
	if len(fenced) == 0 && !last.IsClosing() {
		return match.Decision, errors.New("the match has no fenced ledger")
	}
	isFinal := last.IsClosing() && (match.IsFinished() || last.Epoch == match.Epoch && builder.union.GetEpoch(match.Epoch).Ended)
	for index, ledger := range fenced {
		if isFinal && ledger.IsClosing() {
			continue
		}
		// The decision activates the last ledger, so a reader of this one must be able to find a successor.
		if !isFinal && countAnswers(match, ledger, replicas).informedCount < Quorum {
			builder.addError(fmt.Errorf("fewer than %d nodes of ledger %d are fenced", Quorum, ledger.Number))
		}
		builder.addLedger(index)
	}
	if isFinal {
		builder.next.Through, builder.next.Floor = last.LedgerID, cluster.FinalFloor
	} else if last.Floor.Compare(builder.next.Floor) > 0 { // the last ledger may have saved frames below the floor of its set
		builder.next.Floor = last.Floor
	}
	return builder.finish(isFinal)
}

// ReadDecision returns the decision of match, extended by what replicas hold of its open ledgers. After an error, another
// node may hold further saved frames above match.Decision.Floor. match must be a result of MergeRecord.
// The result keeps that floor, unless it is final because a confirmed End follows a confirmed frame for every sequence above it.
func ReadDecision(match *cluster.MatchRecord, replicas []Replica) (cluster.Decision, error) {
	if match.Decision.IsFinal() {
		return readFinalDecision(match, replicas)
	}
	builder := newDecisionBuilder(match, replicas)
	if len(match.Ledgers.Open) == 0 {
		builder.addError(errors.New("no answer names a ledger of the match"))
	}
	isComplete := true
	for index, ledger := range match.Ledgers.Open {
		if !builder.hasEnd || !ledger.IsClosing() {
			isComplete = builder.addLedger(index) && isComplete
		}
	}
	hasUnconfirmedFrames := func(epoch cluster.DecidedEpoch) bool {
		confirmed := ListConfirmedFrames(match, replicas, epoch.Epoch).Union(listFramesAtClosing(match, replicas, epoch.Epoch))
		return len(epoch.Frames.Subtract(confirmed)) > 0
	}
	if isComplete && builder.hasEnd && builder.err == nil &&
		(match.Ledgers.HasOnlyLegacyVotes() || !slices.ContainsFunc(builder.next.Epochs, hasUnconfirmedFrames)) {
		builder.next.Floor = cluster.FinalFloor
	}
	return builder.finish(builder.hasEnd)
}

// readFinalDecision needs no answer, unless an epoch has followed the End. Each frame that it has saved
// is then on one of any Quorum of nodes that no longer vote, so MergeRecord has added it to the decision.
func readFinalDecision(match *cluster.MatchRecord, replicas []Replica) (cluster.Decision, error) {
	decision, fencedCount := match.Decision, 0
	for _, node := range match.Archives {
		if replica := FindReplica(replicas, node); replica.IsRemoved || replica.Summary.Ledgers.Floor == cluster.FinalFloor {
			fencedCount++
		}
	}
	if decision.EpochAfterEnd == 0 || fencedCount >= Quorum {
		return decision, nil
	}
	decision.Floor = protocol.FrameID{Epoch: match.Epoch + 1}
	return decision, fmt.Errorf("epoch %d was granted after the End, and %d of archive nodes %v show that they no longer save it; %d are required",
		decision.EpochAfterEnd, fencedCount, match.Archives, Quorum)
}

// HasQuorumCopies reports whether two of replicas hold each frame that next adds to previous.
func HasQuorumCopies(previous, next *cluster.Decision, replicas []Replica) bool {
	return !slices.ContainsFunc(next.Epochs, func(epoch cluster.DecidedEpoch) bool {
		added := epoch.Frames.Subtract(previous.GetEpoch(epoch.Epoch).Frames)
		return len(added) > 0 && len(added.Subtract(ListReplicatedFrames(replicas, epoch.Epoch))) > 0
	})
}

// decisionBuilder extends a match's decision by one open ledger at a time.
type decisionBuilder struct {
	match    *cluster.MatchRecord
	replicas []Replica
	union    record.Summary
	// end is the match's last frame if hasEnd.
	end    protocol.FrameID
	hasEnd bool
	next   cluster.Decision
	// timestampLimits holds, by epoch, the lowest limit of its seals and of the later ones. It is nil until it is needed.
	timestampLimits map[uint32]protocol.Microseconds
	// err is the first reason why another answer could change next.
	err error
}

func newDecisionBuilder(match *cluster.MatchRecord, replicas []Replica) *decisionBuilder {
	b := &decisionBuilder{match: match, replicas: replicas, union: MergeSummaries(replicas), next: match.Decision}
	b.next.Epochs = slices.Clone(b.next.Epochs)
	b.end, b.hasEnd = FindConfirmedEnd(match, replicas)
	if match.Decision.Through != match.Ledgers.DecidedThrough {
		b.addError(fmt.Errorf("no answer has the decision on ledger %d", match.Ledgers.DecidedThrough.Number))
	}
	return b
}

func (b *decisionBuilder) addError(err error) { b.err = cmp.Or(b.err, err) }

func (b *decisionBuilder) addAbsentNodes(nodes []string, subject string) {
	b.addError(fmt.Errorf("the answer of %s is needed for %s", strings.Join(nodes, " or "), subject))
}

// addLedger adds the open ledger at index. isComplete says that the answers hold every frame that it could have accepted.
func (b *decisionBuilder) addLedger(index int) (isComplete bool) {
	ledger := b.match.Ledgers.Open[index]
	if b.isSpuriousLegacyLedger(index) {
		b.next.Through = ledger.LedgerID
		return true
	}
	answers, epochs := countAnswers(b.match, ledger, b.replicas), b.listEpochs(index)
	isComplete = !ledger.IsClosing()
	for _, epoch := range epochs {
		last, isBounded := b.findLastSequence(ledger.LedgerID, epoch)
		isComplete = isComplete && isBounded && len(b.listAbsent(epoch, last)) == 0
	}
	isProven := isComplete || answers.provesAbsence(ledger)
	switch {
	case !isProven && len(answers.absentNodes) > 0:
		b.addAbsentNodes(answers.absentNodes, fmt.Sprintf("ledger %d", ledger.Number))
	case !isComplete && answers.voterCount < Quorum && !ledger.IsClosing() && ledger.LedgerID != cluster.LegacyLedgerID:
		b.next.IsRecovered = true
	}
	for _, epoch := range epochs {
		b.addEpoch(ledger, epoch, !isProven && len(answers.absentNodes) == 0)
	}
	b.next.Through = ledger.LedgerID
	return isComplete
}

// isSpuriousLegacyLedger reports whether the open ledger at index is the legacy one of a match that began with ledgers.
// A restore adds that to a record from which an earlier release's backup command has dropped the ledgers.
// A true legacy ledger has the number 1, so its successor has a higher one.
func (b *decisionBuilder) isSpuriousLegacyLedger(index int) bool {
	open := b.match.Ledgers.Open
	isFirst := func(ledger cluster.Ledger) bool { return ledger.Number == cluster.LegacyLedgerID.Number }
	return open[index].LedgerID == cluster.LegacyLedgerID && slices.ContainsFunc(open[index+1:], isFirst) && !b.union.HasLegacyRecords()
}

// listEpochs returns the epochs in which the open ledger at index can have saved frames.
func (b *decisionBuilder) listEpochs(index int) (epochs []uint32) {
	open := b.match.Ledgers.Open
	switch ledger := open[index]; {
	case ledger.IsClosing():
		return nil
	case ledger.LedgerID != cluster.LegacyLedgerID:
		return []uint32{ledger.Epoch}
	}
	lastEpoch := max(b.match.Epoch, b.union.GetLastEpoch())
	if index+1 < len(open) {
		lastEpoch = open[index+1].Epoch
	}
	for epoch := range lastEpoch {
		epochs = append(epochs, epoch+1)
	}
	return epochs
}

// findLastSequence returns a sequence that no frame of epoch exceeds that was saved in the ledger with id or an earlier one.
// If not isBounded, it returns the last stored one.
func (b *decisionBuilder) findLastSequence(id cluster.LedgerID, epoch uint32) (last uint32, isBounded bool) {
	last, isBounded = new(b.union.GetEpoch(epoch)).FindLastSequence()
	if !isBounded && b.hasEnd && b.end.Epoch == epoch && b.end.Sequence > 0 { // an old record may lack the sequence
		last, isBounded = b.end.Sequence, true
	}
	// Only the nodes of the last ledger can show that no other encoder has overruled an End.
	if id == b.match.Ledgers.GetLast().LedgerID && !b.hasEnd && epoch >= b.match.Epoch {
		return last, false
	}
	for index := range b.replicas {
		resumed := b.replicas[index].Resumed
		if resumed.Ledger.Epoch == epoch && resumed.Ledger.Compare(id) > 0 && (!isBounded || resumed.Sequence <= last) {
			last, isBounded = resumed.Sequence-1, true
		}
	}
	return last, isBounded
}

// listAbsent returns the undecided sequences of epoch up to last that no answer holds and no seal excludes.
func (b *decisionBuilder) listAbsent(epoch, last uint32) record.RangeSet {
	held := b.union.GetEpoch(epoch)
	candidates := cluster.NewRangeSet(1, last).Intersect(cluster.ListAboveFloor(epoch, b.match.Decision.Floor))
	return held.RemoveUnacknowledged(candidates.Subtract(held.Frames).Subtract(b.next.GetEpoch(epoch).Frames))
}

// addEpoch adds the frames of epoch that the answers hold. If isLost, the nodes that could prove an absence are gone.
func (b *decisionBuilder) addEpoch(ledger cluster.Ledger, epoch uint32, isLost bool) {
	id, decided, held := ledger.LedgerID, b.next.GetEpoch(epoch), b.union.GetEpoch(epoch)
	undecided := cluster.ListAboveFloor(epoch, b.match.Decision.Floor)
	if added := held.RemoveUnacknowledged(held.Frames).Intersect(undecided).Subtract(decided.Frames); len(added) > 0 {
		decided.Frames, decided.Digest = decided.Frames.Union(added), 0
		decided.LastTimestamp = max(decided.LastTimestamp, held.LastTimestamp)
		decided.TimestampLimit = b.findTimestampLimit(&held)
		if held.Descriptor != nil && id != cluster.LegacyLedgerID {
			decided.Nonce = held.Descriptor.Nonce
		}
	}
	unreadable := held.RemoveUnacknowledged(held.Undeniable).Intersect(undecided).Subtract(decided.Frames).Subtract(decided.Lost)
	unreadable = unreadable.Subtract(listUnsavedCorruptFrames(ledger, b.replicas, epoch))
	if next := held.Frames.GetLast() + 1; held.HasUnboundedLoss() && unreadable.GetLast() == next { // it stands for the tail
		unreadable = unreadable.Subtract(cluster.NewRangeSet(next, next))
	}
	if absentNodes := ListAbsentHolders(b.match, b.replicas); len(unreadable) > 0 && len(absentNodes) > 0 {
		b.addAbsentNodes(absentNodes, fmt.Sprintf("frame %d of epoch %d", unreadable[0].First, epoch))
	} else {
		decided.Lost = decided.Lost.Union(unreadable)
	}
	if isLost || id == cluster.LegacyLedgerID && held.HasTailLoss() {
		decided.HasLostTail = true
	} else {
		id = b.next.Through // any lost tail is that of an earlier ledger, so a resumption in this one bounds it
	}
	if decided.HasLostTail {
		last, isBounded := b.findLastSequence(id, epoch)
		decided.Lost, decided.HasLostTail = decided.Lost.Union(b.listAbsent(epoch, last)), !isBounded
	}
	decided.Lost = decided.Lost.Subtract(decided.Frames)
	b.next.SetEpoch(decided)
}

// findTimestampLimit returns the limit of the seals that exclude a stored frame of held, or 0.
func (b *decisionBuilder) findTimestampLimit(held *record.EpochSummary) protocol.Microseconds {
	if b.timestampLimits == nil {
		b.timestampLimits = map[uint32]protocol.Microseconds{}
		var limit protocol.Microseconds
		for _, epoch := range slices.Backward(b.union.Epochs) {
			limit = min(cmp.Or(limit, epoch.TimestampLimit), cmp.Or(epoch.TimestampLimit, limit))
			b.timestampLimits[epoch.Epoch] = limit
		}
	}
	if limit := b.timestampLimits[held.Epoch]; limit <= held.LastTimestamp && !held.HasUnboundedLoss() {
		return limit
	}
	return 0
}

func (b *decisionBuilder) finish(hasEnd bool) (cluster.Decision, error) {
	// Nothing can be missing from a single epoch that runs from its first frame to its End.
	if epochs := b.next.Epochs; hasEnd && len(epochs) == 1 && epochs[0].Epoch == 1 && b.match.Epoch == 1 {
		last, isBounded := b.findLastSequence(b.next.Through, 1)
		b.next.IsRecovered = b.next.IsRecovered && (!isBounded || len(cluster.NewRangeSet(1, last).Subtract(epochs[0].Frames)) > 0)
	}
	return b.next, b.err
}
