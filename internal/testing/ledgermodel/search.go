package ledgermodel

import (
	"fmt"
	"slices"
)

// Kinds of fault.
const (
	FaultWipe      = 'w' // a node starts on an empty disk
	FaultRollback  = 'r' // a node starts on an earlier state of its disk, and nothing detects that
	FaultDuplicate = 'd' // a second process of a node starts on an empty disk
	FaultClone     = 'c' // a second process of a node starts on an undetected copy, or on an empty disk
	FaultEtcd      = 'e' // etcd returns to the record with the first ledger
)

// Config bounds a search, and selects the protocol's variant.
type Config struct {
	// NodeCount is 3, or 4 to replace nodes. LedgerLimit is at most 3. VersionCount is 2 for a faulty publisher.
	NodeCount, LedgerLimit, VersionCount int
	// OmittedNodes, unless nil, has the only node that each ledger after the first may omit.
	OmittedNodes []int
	// OmitsRestarts leaves out the restarts that are part of no fault.
	OmitsRestarts bool
	// Faults holds the kinds of fault, of which at most FaultLimit occur.
	Faults     string
	FaultLimit int
	// ChecksReads also checks the replays of open ledgers without a coordinator.
	ChecksReads bool
	// IsEnd makes the record an End, which readers accept from any two unfenced processes of a ledger's nodes.
	IsEnd bool
	// ListsAtClosing lets a relay list a frame that two voters held at their fence. It needs a LedgerLimit of 2.
	ListsAtClosing bool
	// FencesInMemory lets a process learn a ledger without storing it.
	FencesInMemory bool
	// StartsWithoutRecord lets a process answer before it has merged the coordinators' record.
	StartsWithoutRecord bool
	// HasCleanStops lets a process record on its disk that it has stopped.
	HasCleanStops bool
	// HasNonVoter gives the first ledger only two voters.
	HasNonVoter bool
	// Mutation names a rule to remove.
	Mutation string
}

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Violation is empty if all invariants hold. Otherwise Steps is a shortest way to it.
	Violation string
	Steps     []string
}

// Search visits the states breadth first. It identifies them by 64-bit hashes.
func (c *Config) Search() Result {
	initial := state{ledgerCount: 1, members: [maxLedgerCount]nodeMask{7}, record: matchRecord{known: 1}}
	for node := range maxNodeCount {
		initial.processes[node] = process{known: 1, stored: 1, voterIn: 7 >> node & 1, diskIn: 7 >> node & 1}
	}
	if c.HasNonVoter {
		initial.nonVoters, initial.processes[2].voterIn = 1<<2, 0
	}
	states, parents, visited := []state{initial}, []int32{-1}, map[uint64]struct{}{initial.hash(): {}}
	for index := 0; index < len(states); index++ {
		current := states[index]
		if violation := c.findViolation(&current); violation != "" {
			return Result{len(states), violation, c.listSteps(states, parents, int32(index))}
		}
		c.visitSuccessors(&current, func(next state, _ string, _ int) {
			hash := next.hash()
			if _, isVisited := visited[hash]; !isVisited {
				visited[hash], states, parents = struct{}{}, append(states, next), append(parents, int32(index))
			}
		})
	}
	return Result{StateCount: len(states)}
}

func (c *Config) listSteps(states []state, parents []int32, index int32) (steps []string) {
	for ; parents[index] >= 0; index = parents[index] {
		var found string
		c.visitSuccessors(&states[parents[index]], func(next state, step string, argument int) {
			if next == states[index] {
				found = fmt.Sprintf("%s(%d)", step, argument)
			}
		})
		steps = append(steps, found)
	}
	slices.Reverse(steps)
	return steps
}
