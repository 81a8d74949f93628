package ledgermodel

// Violations of the invariants.
const (
	ViolationDecision = "a decision omits or alters a saved or listed frame"
	ViolationReplay   = "a replay succeeds without a saved frame"
	ViolationLoss     = "data_loss after at most one fault"
)

// findViolation returns the violated invariant, or "".
func (c *Config) findViolation(s *state) string {
	record := s.record
	for set := ledgerMask(1); set < 1<<s.ledgerCount; set += 2 {
		ledger := s.findLast(set)
		for index, voters := range s.votes[set] {
			version := uint8(index + 1)
			isActive := countBits(voters) >= 2 && c.isActive(s, set)
			// A relay lists the frames of a ledger that is not active yet. That is safe unless etcd has lost the ledger.
			if countBits(voters) < 2 || !isActive && s.lostRecord.known != 0 {
				continue
			}
			isCovered := record.decided != 0 && (s.findLast(record.decided) == ledger || hasBit(s.earlier[s.findLast(record.decided)], ledger))
			if (isCovered || record.isFinal) && record.decision != version && record.decision != decidedLost {
				return ViolationDecision
			} else if c.ChecksReads && isActive && c.canReplayOmit(s, version) {
				return ViolationReplay
			}
		}
	}
	isLost := record.decision == decidedLost || record.decision == 1 && s.countCopies(1) == 0
	if isLost && c.FaultLimit <= 1 && c.VersionCount == 1 {
		return ViolationLoss
	}
	return ""
}

// isActive reports whether an origin that knows set may confirm frames in its last ledger.
func (c *Config) isActive(s *state, set ledgerMask) bool {
	pending := set &^ (1 << s.findLast(set))
	for _, record := range []matchRecord{s.record, s.lostRecord} {
		if record.known&^set == 0 {
			pending &^= record.decided
		}
	}
	for earlier := range maxLedgerCount {
		if countBits(s.informed[set][earlier]) >= 2 {
			pending &^= 1 << earlier
		}
	}
	return pending == 0 || c.Mutation == "no-activation"
}

// canReplayOmit reports whether some answers let a relay with any earlier record succeed without version.
func (c *Config) canReplayOmit(s *state, version uint8) bool {
	for set := ledgerMask(1); set < 1<<s.ledgerCount; set += 2 {
		if set&(set+1) != 0 && s.lostRecord.known == 0 {
			continue
		}
		for _, record := range []matchRecord{{}, s.record, s.lostRecord} {
			open := set &^ record.decided
			isProven := record.known&^set == 0 && open != 0 && record.decision != version && record.decision != decidedLost
			for ledger := 0; ledger < maxLedgerCount && isProven; ledger++ {
				isProven = !hasBit(open, ledger) || c.canProveAbsence(s, set, ledger, version)
			}
			if isProven {
				return true
			}
		}
	}
	return false
}

// canProveAbsence considers the processes that reveal neither version nor a ledger outside set.
func (c *Config) canProveAbsence(s *state, set ledgerMask, ledger int, version uint8) bool {
	var answered, voters, originalDisks nodeMask
	for index, p := range s.processes[:s.countProcesses()] {
		if nodeBit := s.getNodeBit(index); p.version != version && p.known&^set == 0 {
			answered |= nodeBit
			voters |= nodeBit * (p.voterIn >> ledger & 1)
			if ledger != s.findLast(set) || c.Mutation == "stopped-voter-of-last-ledger" {
				voters |= nodeBit * (p.stoppedIn >> ledger & 1)
			}
			originalDisks |= nodeBit * (p.diskIn >> ledger & 1)
		}
	}
	return c.hasProof(s, set, ledger, answered, voters, originalDisks)
}
