package ledgermodel

import "strings"

// visitor gets a successor, and the name and the argument of the step that leads to it.
type visitor func(next state, step string, argument int)

func (c *Config) visitSuccessors(s *state, visit visitor) {
	emit := func(next state, step string, argument int) { c.recordVotes(&next); visit(next, step, argument) }
	for index := range s.countProcesses() {
		if index >= c.NodeCount && index != cloneIndex {
			continue
		}
		c.visitMessages(s, index, emit)
		c.visitAnswer(s, index, emit)
		if index != cloneIndex {
			c.visitNodeFaults(s, index, emit)
		}
	}
	if s.answers != (answers{}) {
		next := *s
		next.answers = answers{}
		emit(next, "restart-coordinator", 0)
		if record, isAllowed := c.planDecision(s); isAllowed {
			next.record = record
			emit(next, "decide", int(record.decision))
		}
	}
	c.visitNewLedgers(s, emit)
	if c.hasFault(FaultEtcd) && int(s.faultCount) < c.FaultLimit && s.lostRecord.known == 0 && s.record.known != 1 {
		next := *s
		next.record, next.lostRecord, next.answers, next.faultCount = matchRecord{known: 1}, s.record, answers{}, s.faultCount+1
		emit(next, "roll-back-etcd", 0)
	}
}

func (c *Config) hasFault(kind rune) bool { return strings.ContainsRune(c.Faults, kind) }

// visitMessages lets a process store the frame, or learn any set of ledgers that a party can have.
func (c *Config) visitMessages(s *state, index int, emit visitor) {
	current := s.processes[index]
	for version := uint8(1); current.version == 0 && int(version) <= c.VersionCount; version++ {
		next := *s
		next.processes[index].version = version
		next.processes[index].hasLateCopy = c.ListsAtClosing && current.known != 1 && !current.knowsDecision
		emit(next, "store-version-"+string('0'+version), index)
	}
	if c.ListsAtClosing && s.record.decided != 0 && current.known == s.record.known {
		next := *s
		next.processes[index].hasLateCopy, next.processes[index].knowsDecision = false, true
		emit(next, "learn-decision", index)
	}
	for set := ledgerMask(1); set < 1<<s.ledgerCount; set += 2 {
		isPrefix := set&(set+1) == 0
		if set&^current.known == 0 || !isPrefix && s.lostRecord.known == 0 {
			continue
		}
		next := *s
		next.processes[index].known |= set
		if c.FencesInMemory {
			emit(next, "learn-in-memory", index)
		}
		next.processes[index].stored = next.processes[index].known
		emit(next, "learn-ledgers-"+string('0'+set), index)
	}
}

// visitAnswer lets a fenced process answer the coordinator, which starts again if it learns a ledger.
func (c *Config) visitAnswer(s *state, index int, emit visitor) {
	p, nodeBit, next := s.processes[index], s.getNodeBit(index), *s
	if countBits(s.record.known&^s.record.decided) < 2 || s.record.known&^p.known != 0 || s.answers.nodes&nodeBit != 0 {
		return
	} else if p.known != s.record.known && c.Mutation != "ignore-unknown-ledger" {
		next.record.known, next.answers = p.known, answers{}
		emit(next, "merge-record-of", index)
		return
	}
	collected := &next.answers
	collected.nodes, collected.versions = collected.nodes|nodeBit, collected.versions|p.version
	for ledger := range maxLedgerCount {
		if !hasBit(s.listFenced(), ledger) {
			continue
		}
		collected.originalDisks[ledger] |= nodeBit * (p.diskIn >> ledger & 1)
		collected.voters[ledger] |= nodeBit * ((p.voterIn | p.stoppedIn) >> ledger & 1)
		if hasBit(p.voterIn, ledger) && p.version != 0 && c.VersionCount > 1 {
			collected.holders[p.version-1] |= nodeBit
		}
	}
	emit(next, "answer", index)
}

// listFenced returns the ledgers that the coordinator's next decision covers.
func (s *state) listFenced() ledgerMask {
	return s.record.known &^ s.record.decided &^ (1 << s.findLast(s.record.known))
}

// hasTwoVoters reports whether each voter of ledger has all its saved frames.
func (c *Config) hasTwoVoters(s *state, ledger int) bool {
	return ledger == 0 && s.nonVoters != 0 || c.Mutation == "one-of-three-voters"
}

// hasProof reports whether the answers prove an absence in ledger, for a party that knows the ledgers in known.
func (c *Config) hasProof(s *state, known ledgerMask, ledger int, answered, voters, originalDisks nodeMask) bool {
	members := s.members[ledger]
	isFenced := ledger != s.findLast(known) || c.Mutation == "one-voter-of-last-ledger"
	if c.Mutation == "any-two-disks" {
		return countBits(originalDisks) >= 2
	} else if c.hasTwoVoters(s, ledger) && isFenced && voters != 0 && countBits(members&answered) >= 2 {
		return true
	}
	return countBits(voters) >= 2 || members&^answered == 0 && countBits(originalDisks) >= 2
}

// planDecision returns the record after a decision on all fenced ledgers.
func (c *Config) planDecision(s *state) (record matchRecord, isAllowed bool) {
	record, collected, isProven := s.record, s.answers, true
	for ledger := range maxLedgerCount {
		members := s.members[ledger]
		if hasBit(s.listFenced(), ledger) && !c.hasProof(s, record.known, ledger, collected.nodes, collected.voters[ledger], collected.originalDisks[ledger]) {
			if isProven = false; members&^collected.nodes != 0 {
				return record, false
			}
		}
	}
	last := s.findLast(record.known)
	record.decided = s.earlier[last] & record.known
	if record.isFinal {
		return record, true
	}
	record.isFinal = hasBit(s.withFloor, last) || c.Mutation == "floor-of-set" && s.withFloor&record.known != 0
	versions := collected.versions
	for index, holders := range collected.holders {
		if countBits(holders) >= 2 {
			versions = 1 << index
		}
	}
	if c.Mutation == "no-checksum" && versions == decidedLost {
		versions = 1
	}
	if record.decision |= versions; !isProven && (record.decision == decidedAbsent || c.VersionCount > 1) {
		record.decision = decidedLost
	}
	needsCopy := record.decision != s.record.decision && record.decision != decidedLost && c.Mutation != "no-copy"
	return record, !needsCopy || s.countCopies(record.decision) >= 2
}

func (s *state) countCopies(version uint8) (count int) {
	for _, p := range s.processes[:maxNodeCount] {
		if p.version == version {
			count++
		}
	}
	return count
}

// visitNewLedgers appends a ledger to the record. Its ID may precede that of a ledger that etcd has lost.
func (c *Config) visitNewLedgers(s *state, emit visitor) {
	ledger := int(s.ledgerCount)
	for omitted := range maxNodeCount {
		isAllowed := c.NodeCount == maxNodeCount || omitted == c.NodeCount
		if ledger == c.LedgerLimit || !isAllowed || c.OmittedNodes != nil && c.OmittedNodes[ledger-1] != omitted {
			continue
		}
		next := *s
		next.ledgerCount, next.members[ledger], next.answers = s.ledgerCount+1, allNodes&^(1<<omitted), answers{}
		next.record.known |= 1 << ledger
		for node := range maxNodeCount {
			if node != omitted {
				next.processes[node].voterIn |= 1 << ledger
				next.processes[node].diskIn |= 1 << ledger
			}
		}
		for _, earlier := range []ledgerMask{1<<ledger - 1, s.record.known} {
			next.earlier[ledger] = earlier
			for later := range ledger {
				if !hasBit(earlier, later) {
					next.earlier[later] |= 1 << ledger
				}
			}
			if next.withFloor = s.withFloor; s.withFloor&s.record.known == 0 {
				emit(next, "open-ledger-without", omitted)
			}
			next.withFloor |= 1 << ledger
			emit(next, "open-ledger-with-floor-without", omitted)
		}
	}
}

func (c *Config) visitNodeFaults(s *state, node int, emit visitor) {
	original := s.processes[node]
	start := func(next state, started process, step string) {
		if c.Mutation != "restart-keeps-vote" {
			started.voterIn, started.hasLateCopy = 0, false
		}
		if started.known = started.stored; !c.StartsWithoutRecord {
			started.known |= s.record.known
		}
		if !c.FencesInMemory {
			started.stored = started.known
		}
		started.diskIn |= s.nonVoters >> node & 1
		next.processes[node] = started
		emit(next, step, node)
	}
	if !c.OmitsRestarts {
		start(*s, original, "restart")
	}
	if stopped := original; c.HasCleanStops {
		if stopped.stoppedIn |= original.voterIn; original.version == 0 {
			stopped.stoppedEmptyIn = stopped.stoppedIn
		}
		start(*s, stopped, "stop-and-start")
	}
	for _, kind := range c.Faults {
		next, isDuplicate := *s, kind == FaultClone || kind == FaultDuplicate
		if kind == FaultEtcd || int(s.faultCount) >= c.FaultLimit || isDuplicate && s.clonedNode != 0 {
			continue
		} else if next.faultCount++; isDuplicate {
			next.processes[cloneIndex], next.clonedNode = original, uint8(node+1)
		}
		if kind != FaultRollback {
			start(next, process{stored: 1}, "empty-disk")
		}
		for stored := ledgerMask(1); stored <= original.stored && (kind == FaultRollback || kind == FaultClone); stored = stored<<1 | 1 {
			for _, version := range []uint8{0, original.version} {
				restored := process{version: version, stored: stored & original.stored, voterIn: original.voterIn, diskIn: original.diskIn}
				if restored.stoppedIn, restored.stoppedEmptyIn = original.stoppedIn, original.stoppedEmptyIn; version == 0 {
					restored.stoppedIn = original.stoppedEmptyIn
				}
				start(next, restored, "old-disk")
			}
		}
	}
}

// recordVotes records every possible vote at once, because further votes can only add violations.
func (c *Config) recordVotes(s *state) {
	for index, p := range s.processes[:s.countProcesses()] {
		nodeBit, last := s.getNodeBit(index), s.findLast(p.known)
		for ledger := range int(s.ledgerCount) {
			if hasBit(p.known&p.diskIn, ledger) && ledger != last && c.checksActivation() {
				s.informed[p.known][ledger] |= nodeBit
			}
			isUnfenced := ledger == last || c.Mutation == "count-fenced" || c.ListsAtClosing && c.showsFrameAtFence(p)
			isAboveFloor := s.withFloor&p.known == 0 || c.Mutation == "no-floor"
			isCounted := hasBit(p.voterIn, ledger) || c.IsEnd && s.members[ledger]&nodeBit != 0
			if p.version != 0 && isCounted && isUnfenced && isAboveFloor {
				s.votes[p.known&(s.earlier[ledger]|1<<ledger)][p.version-1] |= nodeBit
			}
		}
	}
	// The members of a quorum have no further effect, which merges equivalent states.
	for set := range s.votes {
		saturateQuorum(&s.votes[set][0])
		saturateQuorum(&s.votes[set][1])
		for ledger := range maxLedgerCount {
			saturateQuorum(&s.informed[set][ledger])
		}
	}
}

// showsFrameAtFence reports whether a relay takes the frame of a fenced voter for one that it held at the fence.
func (c *Config) showsFrameAtFence(p process) bool {
	return (!p.hasLateCopy || c.Mutation == "count-late-copy") && (!p.knowsDecision || c.Mutation == "count-after-decision")
}

func (c *Config) checksActivation() bool { return c.ChecksReads || c.hasFault(FaultEtcd) }

func saturateQuorum(nodes *nodeMask) {
	if countBits(*nodes) >= 2 {
		*nodes = allNodes
	}
}
