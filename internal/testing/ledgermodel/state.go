// Package ledgermodel enumerates every reachable state of the archive's ledger protocol for one frame ID.
//
// The protocol treats frame IDs independently, so one ID with two payload versions is sufficient. Any process can
// receive any version at any time, which covers two origins, delayed messages and repair. A process that is down or
// partitioned takes no step. Restarts are unbounded. The compare-and-swap in etcd admits one decision per record, so one
// coordinator that can restart covers concurrent ones. The model omits migration, resumption and liveness.
// See journal/decisions/ledgers.md.
package ledgermodel

import "math/bits"

const (
	maxNodeCount, maxLedgerCount = 4, 3
	// cloneIndex is the index of the earlier process of a node whose disk was copied.
	cloneIndex = maxNodeCount
	allNodes   = 1<<maxNodeCount - 1
	// A decision is one of these values, or a payload version (1 or 2).
	decidedAbsent, decidedLost = 0, 3
)

// ledgerMask has one bit for each ledger, in the order of creation.
type ledgerMask = uint8

// nodeMask has one bit for each node.
type nodeMask = uint8

type process struct {
	version uint8 // 0 if the process lacks the frame
	// known holds the ledgers that the process has learned, and stored those that its disk has.
	known, stored ledgerMask
	// voterIn and diskIn hold the ledgers that name this process, and its disk ID.
	voterIn, diskIn ledgerMask
	// stoppedIn holds the ledgers whose voter has recorded its stop on the disk, and stoppedEmptyIn those in which it lacked the frame then.
	stoppedIn, stoppedEmptyIn ledgerMask
	// hasLateCopy says that a voter has stored the frame after its fence. It is cleared by knowsDecision.
	hasLateCopy, knowsDecision bool
}

// answers is what the coordinator has collected for its current record.
type answers struct {
	nodes                 nodeMask
	voters, originalDisks [maxLedgerCount]nodeMask
	holders               [2]nodeMask // by version; only with two versions
	versions              uint8
}

// matchRecord is the value in etcd.
type matchRecord struct {
	known, decided ledgerMask
	decision       uint8
	isFinal        bool // the frame is at or below the decision's floor
}

type state struct {
	processes   [maxNodeCount + 1]process
	clonedNode  uint8 // node index plus 1, or 0
	ledgerCount uint8
	members     [maxLedgerCount]nodeMask
	// nonVoters are members of the first ledger without a process. Each of their disks counts as original.
	nonVoters nodeMask
	// earlier holds, for each ledger, those that precede it in the order of ledger IDs.
	earlier [maxLedgerCount]ledgerMask
	// withFloor holds the ledgers whose own floor excludes the frame.
	withFloor ledgerMask
	// votes holds, by set of ledgers and by version, the voters of its last ledger that have held the frame while they knew
	// exactly that set. An origin voids its votes when it learns a ledger.
	votes [1 << maxLedgerCount][2]nodeMask
	// informed holds, by set of ledgers and by ledger, the nodes that have known exactly that set on the ledger's disk.
	informed [1 << maxLedgerCount][maxLedgerCount]nodeMask
	record   matchRecord
	// lostRecord is the record before etcd was rolled back. Origins and relays may still have it.
	lostRecord matchRecord
	answers    answers
	faultCount uint8
}

func countBits(mask uint8) int { return bits.OnesCount8(mask) }

func hasBit(mask uint8, index int) bool { return mask>>index&1 == 1 }

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func (s *state) getNodeBit(processIndex int) nodeMask {
	if processIndex == cloneIndex {
		return 1 << (s.clonedNode - 1)
	}
	return 1 << processIndex
}

func (s *state) countProcesses() int { return maxNodeCount + min(int(s.clonedNode), 1) }

// findLast returns the latest ledger of set, which must not be empty.
func (s *state) findLast(set ledgerMask) int {
	for ledger := range maxLedgerCount {
		if hasBit(set, ledger) && set&^s.earlier[ledger] == 1<<ledger {
			return ledger
		}
	}
	panic("the ledgers have no total order")
}

// hash is equal for states that differ only by a permutation of the nodes. It is never 0.
func (s *state) hash() uint64 {
	encodeProcess := func(p process) uint64 {
		return uint64(p.version) | uint64(p.known)<<2 | uint64(p.stored)<<5 | uint64(p.voterIn)<<8 | uint64(p.diskIn)<<11 |
			encodeBool(p.hasLateCopy)<<14 | encodeBool(p.knowsDecision)<<15 | 1<<16
	}
	encodeRecord := func(r matchRecord) uint64 {
		if r.isFinal {
			r.decision |= 4
		}
		return uint64(r.known) | uint64(r.decided)<<3 | uint64(r.decision)<<6
	}
	masks := append(make([]nodeMask, 0, 48), s.nonVoters, s.answers.nodes, s.answers.holders[0], s.answers.holders[1])
	for ledger := range maxLedgerCount {
		masks = append(masks, s.members[ledger], s.answers.voters[ledger], s.answers.originalDisks[ledger])
		for set := 3; set < len(s.informed); set += 2 {
			masks = append(masks, s.informed[set][ledger])
		}
	}
	for set := 1; set < len(s.votes); set += 2 {
		masks = append(masks, s.votes[set][0], s.votes[set][1])
	}
	sum := mixBits(uint64(s.ledgerCount) | uint64(s.withFloor)<<2 | uint64(s.earlier[1])<<5 | uint64(s.faultCount)<<8 |
		uint64(s.answers.versions)<<12 | encodeRecord(s.record)<<16 | encodeRecord(s.lostRecord)<<26 | 1<<60)
	for node := range maxNodeCount {
		signature := encodeProcess(s.processes[node])
		if int(s.clonedNode) == node+1 {
			signature |= encodeProcess(s.processes[cloneIndex]) << 17
		}
		for _, mask := range masks {
			signature = signature<<1 | uint64(mask>>node&1)
		}
		stops := uint64(s.processes[node].stoppedIn) | uint64(s.processes[node].stoppedEmptyIn)<<3 // no search has both stops and clones
		sum += mixBits(mixBits(signature) ^ stops)
	}
	return sum | 1
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
