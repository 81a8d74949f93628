package nodeapi

import (
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Resumption is the first frame that a voter of Ledger has received fresh from the encoder.
// Every frame that an earlier ledger of that epoch has saved precedes it.
type Resumption struct {
	Ledger   cluster.LedgerID `json:"ledger"`
	Sequence uint32           `json:"sequence"`
}

// MergeRecord returns match with everything that replicas know of its record and its ledgers.
// The caller must also ask every holder of the result that it has not asked yet.
func MergeRecord(match cluster.MatchRecord, replicas []Replica) cluster.MatchRecord {
	for index := range replicas {
		if stored := replicas[index].Summary.Record; stored != nil {
			match = cluster.MergeRecords(match, *stored)
		}
	}
	for index := range replicas {
		held := &replicas[index].Summary
		match.Ledgers = match.Ledgers.MergeReport(held.Ledgers) // an origin passes on no decision
		for _, epoch := range held.Epochs {
			match.AddEpochAfterEnd(cluster.DecidedEpoch{Epoch: epoch.Epoch, Frames: epoch.Frames, Lost: epoch.Undeniable})
		}
	}
	return match
}

// ledgerAnswers counts the answers of one ledger's nodes.
type ledgerAnswers struct {
	// voterCount counts the processes that vote in the ledger, and originalDiskCount the disks that hold their votes.
	voterCount, originalDiskCount int
	// informedCount counts the nodes that know the ledger or a later one, or were removed.
	informedCount int
	// absentNodes have not answered, or do not know yet whether their disks have lost records.
	absentNodes []string
	// hasVoterOfEachPair is true if the answers include a voter of every saved frame, and would show an unknown successor.
	hasVoterOfEachPair bool
}

func countAnswers(match *cluster.MatchRecord, ledger cluster.Ledger, replicas []Replica) (answers ledgerAnswers) {
	stoppedVoterCount := 0
	for _, member := range ledger.Members {
		replica := FindReplica(replicas, member.Node)
		if replica.knowsLedger(ledger.LedgerID) {
			answers.informedCount++
		}
		if replica.Node == "" || replica.IsStarting {
			answers.absentNodes = append(answers.absentNodes, member.Node)
			continue
		}
		if ledger.IsVoter(replica.Node, replica.Process) {
			answers.voterCount++
		} else if member.HasVotesOn(replica.Disk) && slices.Contains(replica.StoppedVoters, member.Process) {
			stoppedVoterCount++
		}
		isLegacy := ledger.LedgerID == cluster.LegacyLedgerID
		if isLegacy && replica.provesLegacyVotes(match, replicas) || !isLegacy && member.HasVotesOn(replica.Disk) {
			answers.originalDiskCount++
		}
	}
	// Each of only two voters has every saved frame, and the disk of a stopped voter has all its votes.
	// Neither need know of an active successor, so these rules require a known one.
	isFenced := match.Ledgers.GetLast().Compare(ledger.LedgerID) > 0 && answers.informedCount >= Quorum
	knownCount := answers.voterCount + stoppedVoterCount
	answers.hasVoterOfEachPair = answers.voterCount >= Quorum || isFenced && knownCount > 0 && countVoters(ledger)-knownCount < Quorum
	return answers
}

func countVoters(ledger cluster.Ledger) (count int) {
	for _, member := range ledger.Members {
		if member.Process != "" {
			count++
		}
	}
	return count
}

// provesLegacyVotes is HasLegacyVotes, unless the disk may be a backup from an interruption after which match continued.
// If the match began just before the upgrade, so that no node has a record of it, the disks that it began with count.
func (r *Replica) provesLegacyVotes(match *cluster.MatchRecord, replicas []Replica) bool {
	if !slices.ContainsFunc(replicas, func(other Replica) bool { return other.Summary.HasLegacyRecords() }) {
		return r.HasLegacyVotes || slices.ContainsFunc(match.LegacyDisks, func(prefix string) bool { return strings.HasPrefix(r.Disk, prefix) })
	} else if !r.IsManifestOnly || r.Summary.HasEnd() {
		return r.HasLegacyVotes
	}
	manifest, endedAt := &r.Summary.Manifest, match.EndedAt
	if !match.LegacyInterruptedAt.IsZero() && (!match.HasOnlyLegacyLedger() || endedAt.IsZero()) {
		endedAt = match.LegacyInterruptedAt
	}
	hasLaterFrame := func(other Replica) bool {
		return other.Summary.OmitLaterEpochs().GetLastFrame().Compare(manifest.LastFrame) > 0
	}
	return !endedAt.IsZero() && !endedAt.After(manifest.EndedAt) && !slices.ContainsFunc(replicas, hasLaterFrame)
}

// provesAbsence reports whether a frame that none of the answers names was never saved in ledger. Two voters overlap
// with every pair that saved a frame. A restarted process may have an old disk, so all nodes must then answer.
func (a ledgerAnswers) provesAbsence(ledger cluster.Ledger) bool {
	if ledger.IsClosing() {
		return a.informedCount >= Quorum
	}
	return a.hasVoterOfEachPair || len(a.absentNodes) == 0 && a.originalDiskCount >= max(Quorum, len(ledger.Members)-1)
}

func (r *Replica) knowsLedger(id cluster.LedgerID) bool {
	known := r.Summary.Ledgers // a final floor fences every ledger
	return r.IsRemoved || r.Node != "" && (known.GetLast().Compare(id) >= 0 || known.Floor == cluster.FinalFloor)
}

// listUnsavedFrames returns those of frames of epoch that so many voters of ledger have never held that the others are no Quorum.
func listUnsavedFrames(ledger cluster.Ledger, replicas []Replica, epoch uint32, frames record.RangeSet) record.RangeSet {
	var absentOnce, absentTwice record.RangeSet
	for index := range replicas {
		if replica := &replicas[index]; ledger.IsVoter(replica.Node, replica.Process) {
			held := replica.Summary.GetEpoch(epoch)
			absent := frames.Subtract(held.Frames).Subtract(held.Unreadable)
			absentTwice, absentOnce = absentTwice.Union(absentOnce.Intersect(absent)), absentOnce.Union(absent)
		}
	}
	if countVoters(ledger) == Quorum {
		return absentOnce
	}
	return absentTwice
}

// listUnsavedCorruptFrames returns the frames of epoch that an answering node could not read, and that ledger
// has not saved. It omits those of any other loss record, because an origin writes one for frames that were saved.
func listUnsavedCorruptFrames(ledger cluster.Ledger, replicas []Replica, epoch uint32) record.RangeSet {
	var corrupt record.RangeSet
	for index := range replicas {
		corrupt = corrupt.Union(replicas[index].Summary.GetEpoch(epoch).Unreadable)
	}
	return listUnsavedFrames(ledger, replicas, epoch, corrupt)
}

// ListUnfencedVoters returns those of replicas that vote in the last ledger of match, and have stored it.
// A frame above the floor that a Quorum of them holds is in every later decision. match must be a result of MergeRecord.
func ListUnfencedVoters(match *cluster.MatchRecord, replicas []Replica) []Replica {
	last := match.Ledgers.GetLast()
	return slices.DeleteFunc(slices.Clone(replicas), func(replica Replica) bool {
		return !last.IsVoter(replica.Node, replica.Process) || replica.Summary.Ledgers.GetLast().LedgerID != last.LedgerID
	})
}

// ListReplicatedFrames returns the frames of epoch that a Quorum of replicas holds.
func ListReplicatedFrames(replicas []Replica, epoch uint32) (replicated record.RangeSet) {
	var seen record.RangeSet
	for index := range replicas {
		held := replicas[index].Summary.GetEpoch(epoch).Frames
		replicated, seen = replicated.Union(seen.Intersect(held)), seen.Union(held)
	}
	return replicated
}

// ListConfirmedFrames returns the sequences of epoch that are in every later decision, if a node holds them.
func ListConfirmedFrames(match *cluster.MatchRecord, replicas []Replica, epoch uint32) record.RangeSet {
	confirmed := match.Decision.GetEpoch(epoch).ListEligible()
	if epoch == match.Ledgers.GetLast().Epoch {
		accepted := cluster.ListAboveFloor(epoch, match.Ledgers.Floor)
		confirmed = confirmed.Union(ListReplicatedFrames(ListUnfencedVoters(match, replicas), epoch).Intersect(accepted))
	}
	return confirmed
}

// listFramesAtClosing returns the frames of epoch that two voters held when the last ledger of match, a closing one, fenced them.
// Every proof for their ledger includes one of these voters, so the pending decision has those frames.
func listFramesAtClosing(match *cluster.MatchRecord, replicas []Replica, epoch uint32) record.RangeSet {
	open := match.Ledgers.Open
	if len(open) < 2 || !match.Ledgers.GetLast().IsClosing() || open[len(open)-2].Epoch != epoch {
		return nil
	}
	fenced := open[len(open)-2]
	voters := slices.DeleteFunc(slices.Clone(replicas), func(replica Replica) bool {
		isTracking := replica.Summary.Ledgers.DecidedThrough.Compare(fenced.LedgerID) < 0
		return replica.HasLateCopies || !isTracking || !fenced.IsVoter(replica.Node, replica.Process)
	})
	return ListReplicatedFrames(voters, epoch).Intersect(cluster.ListAboveFloor(epoch, match.Ledgers.Floor))
}

// FindConfirmedEnd returns the last frame of match if no later epoch can overrule its End: the coordinators have recorded
// it, or a Quorum of the last ledger's nodes holds it, so that every fence finds it. match must be a result of MergeRecord.
func FindConfirmedEnd(match *cluster.MatchRecord, replicas []Replica) (last protocol.FrameID, isConfirmed bool) {
	if match.IsFinished() {
		return protocol.FrameID{Epoch: match.Epoch, Sequence: match.LastSequence}, true
	}
	ledger, holderCount := match.Ledgers.GetLast(), 0
	if ledger.IsClosing() { // repair may have copied the End after the fence
		return protocol.FrameID{}, false
	}
	last.Epoch = max(match.Epoch, ledger.Epoch)
	for _, member := range ledger.Members {
		replica := FindReplica(replicas, member.Node)
		if epoch := replica.Summary.GetEpoch(last.Epoch); epoch.Ended && !replica.IsStarting { // its disk may lack a fence
			last.Sequence, holderCount = epoch.EndSequence, holderCount+1
		}
	}
	return last, holderCount >= Quorum
}
