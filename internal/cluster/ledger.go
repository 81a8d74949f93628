package cluster

import (
	"cmp"
	"math"
	"slices"

	"tuvalo.example/spectator/protocol"
)

// QuorumSize is the number of archive nodes that must hold a saved frame.
const QuorumSize = 2

// FinalFloor is the floor of a recording that can get no further frame.
var FinalFloor = protocol.FrameID{Epoch: math.MaxUint32, Sequence: math.MaxUint32}

// LedgerID orders the ledgers of a match. The zero LedgerID precedes them all.
type LedgerID struct {
	// Epoch is that of the ledger's frames.
	Epoch  uint32 `json:"epoch,omitempty"`
	Number uint32 `json:"number"`
	// Nonce is random. It tells apart the ledgers that coordinators open with one Number after etcd has lost a write.
	Nonce uint32 `json:"nonce,omitempty"`
}

// LegacyLedgerID stands for all writes of a match in segment formats 1 and 2, which have no ledgers.
var LegacyLedgerID = LedgerID{Number: 1}

// Compare orders by epoch, then by number.
func (id LedgerID) Compare(other LedgerID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Number, other.Number), cmp.Compare(id.Nonce, other.Nonce))
}

// Member is one archive node of a ledger.
type Member struct {
	Node string `json:"node"`
	// Process is the only process of Node that votes in the ledger. If it is empty, none does.
	Process string `json:"process,omitempty"`
	// Disk is the disk of Process.
	Disk string `json:"disk,omitempty"`
}

// HasVotesOn reports whether disk can be relied on to hold every vote of m, apart from an undetected rollback.
func (m Member) HasVotesOn(disk string) bool { return m.Process == "" || m.Disk == disk }

// Ledger is a part of one epoch's writes with fixed voters. It is immutable.
type Ledger struct {
	LedgerID
	Members []Member `json:"members"`
	// Floor is that of the set to which the ledger was appended. The decision on its predecessors is final up to it.
	Floor protocol.FrameID `json:"floor,omitzero"`
}

// FindMember returns the zero Member if node is none.
func (l Ledger) FindMember(node string) Member {
	if index := slices.IndexFunc(l.Members, func(member Member) bool { return member.Node == node }); index >= 0 {
		return l.Members[index]
	}
	return Member{}
}

// HasNodes reports whether nodes are those of the members, in their order.
func (l Ledger) HasNodes(nodes []string) bool {
	return slices.EqualFunc(l.Members, nodes, func(member Member, node string) bool { return member.Node == node })
}

// IsVoter reports whether that process of node votes in l.
func (l Ledger) IsVoter(node, process string) bool {
	return process != "" && l.FindMember(node).Process == process
}

// IsClosing reports whether l has no voter. Its only purpose is then to fence the earlier ledgers.
func (l Ledger) IsClosing() bool {
	return l.LedgerID != LegacyLedgerID && !slices.ContainsFunc(l.Members, func(member Member) bool { return member.Process != "" })
}

// LedgerSet is what one party knows of a match's ledgers. Its slices are immutable.
type LedgerSet struct {
	// Open holds the ledgers after DecidedThrough, in order. Only the last one is not fenced.
	Open           []Ledger `json:"open,omitempty"`
	DecidedThrough LedgerID `json:"decided_through,omitzero"`
	// Floor is the frame at or below which no ledger accepts anything. It exceeds that of the last one only after etcd has lost a write.
	Floor protocol.FrameID `json:"floor,omitzero"`
}

// GetLast returns the latest ledger. It has no members if it is decided, or if s is empty.
func (s LedgerSet) GetLast() Ledger {
	if len(s.Open) == 0 {
		return Ledger{LedgerID: s.DecidedThrough}
	}
	return s.Open[len(s.Open)-1]
}

// IsEmpty reports whether the match has never had a ledger.
func (s LedgerSet) IsEmpty() bool { return s.GetLast().LedgerID == LedgerID{} }

// HasOnlyLegacyVotes reports whether the legacy ledger is open, and only closing ones follow it.
func (s LedgerSet) HasOnlyLegacyVotes() bool {
	return len(s.Open) > 0 && s.Open[0].LedgerID == LegacyLedgerID &&
		!slices.ContainsFunc(s.Open[1:], func(ledger Ledger) bool { return !ledger.IsClosing() })
}

// Append returns s with a successor of its ledgers. epoch must be at least that of the last, and nonce must be random.
// To make a gap final, raise s.Floor first.
func (s LedgerSet) Append(epoch, nonce uint32, members []Member) LedgerSet {
	s.Floor = maxFrameID(s.Floor, protocol.FrameID{Epoch: epoch})
	s.Open = append(slices.Clip(s.Open), Ledger{LedgerID{epoch, s.GetLast().Number + 1, nonce}, members, s.Floor})
	return s
}

// Merge returns everything that s or other knows. It is commutative, associative and idempotent.
func (s LedgerSet) Merge(other LedgerSet) (merged LedgerSet, isChanged bool) {
	merged = LedgerSet{DecidedThrough: s.DecidedThrough, Floor: maxFrameID(s.Floor, other.Floor)}
	if other.DecidedThrough.Compare(s.DecidedThrough) > 0 {
		merged.DecidedThrough = other.DecidedThrough
	}
	all := slices.Concat(s.Open, other.Open)
	if merged.Floor == FinalFloor { // an outdated coordinator may have opened a ledger, which would keep its nodes as holders
		all = nil
	}
	slices.SortFunc(all, func(a, b Ledger) int { return a.Compare(b.LedgerID) })
	for _, ledger := range all {
		if last := merged.GetLast(); ledger.Compare(last.LedgerID) > 0 {
			merged.Open = append(merged.Open, ledger)
		} else if ledger.LedgerID == LegacyLedgerID && len(merged.Open) > 0 { // each party derives its members
			merged.Open[0] = newLegacyLedger(LedgerSet{Open: []Ledger{last, ledger}}.ListNodes())
		}
	}
	isEqual := func(a, b Ledger) bool { return a.LedgerID == b.LedgerID && len(a.Members) == len(b.Members) }
	return merged, merged.DecidedThrough != s.DecidedThrough || merged.Floor != s.Floor || !slices.EqualFunc(merged.Open, s.Open, isEqual)
}

// MergeReport is Merge for a set whose decision is unknown, and may be lost with etcd's data. A ledger
// that s knows then stays open, and no floor becomes final, so that coordinators can make the decision again.
func (s LedgerSet) MergeReport(reported LedgerSet) LedgerSet {
	isDecided := func(ledger Ledger) bool { return ledger.LedgerID == reported.DecidedThrough }
	if reported.DecidedThrough.Compare(s.DecidedThrough) <= 0 || slices.ContainsFunc(s.Open, isDecided) {
		if reported.DecidedThrough = (LedgerID{}); reported.Floor == FinalFloor {
			return s
		}
	}
	merged, _ := s.Merge(reported)
	return merged
}

// ListNodes returns the nodes of the open ledgers, in order and once each.
func (s LedgerSet) ListNodes() (nodes []string) {
	for _, ledger := range s.Open {
		for _, member := range ledger.Members {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// IsActive reports whether an origin may confirm frames in the last ledger, because a reader of any earlier one would
// learn of it. disksByNode has the disks of the nodes that have stored the last ledger and know no ledger that s lacks.
func (s LedgerSet) IsActive(disksByNode map[string]string) bool {
	for _, earlier := range s.Open[:max(len(s.Open), 1)-1] {
		count := 0
		for _, member := range earlier.Members {
			if disk, hasStored := disksByNode[member.Node]; hasStored && member.HasVotesOn(disk) {
				count++
			}
		}
		if count < QuorumSize {
			return false
		}
	}
	return len(s.Open) > 0
}

func newLegacyLedger(nodes []string) Ledger {
	ledger := Ledger{LedgerID: LegacyLedgerID}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		ledger.Members = append(ledger.Members, Member{Node: node})
	}
	return ledger
}

// AddLegacyLedger converts the replica set of a match that a release without ledgers has saved.
func (r *ReplicaSet) AddLegacyLedger() {
	if r.Ledgers.IsEmpty() && len(r.Archives) > 0 {
		r.Ledgers.Open = []Ledger{newLegacyLedger(r.ListHolders())}
	}
}

// NoteLegacyInterruption sets LegacyInterruptedAt. It must precede the change that resumes the match.
func (m *MatchRecord) NoteLegacyInterruption() {
	if m.Abandoned && m.HasOnlyLegacyLedger() {
		m.LegacyInterruptedAt = m.EndedAt
	}
}

func maxFrameID(a, b protocol.FrameID) protocol.FrameID {
	if a.Compare(b) >= 0 {
		return a
	}
	return b
}
