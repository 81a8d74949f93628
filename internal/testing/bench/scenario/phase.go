package scenario

import "time"

// failoverDuration covers the viewers' move and the replacement of their standbys.
const failoverDuration = 10 * time.Second

// PhaseNames are the parts of a run, in order: the warmup, the time until the first fault,
// failoverDuration from that fault, and the rest.
var PhaseNames = [...]string{"join", "steady", "failover", "recovered"}

// PhaseCount is the length of PhaseNames.
const PhaseCount = len(PhaseNames)

// PhaseEnds holds the run time at which each phase ends. A phase that a run lacks ends with its predecessor.
type PhaseEnds [PhaseCount]time.Duration

// GetPhaseEnds divides the run into its phases.
func (s *Scenario) GetPhaseEnds() PhaseEnds {
	firstFault := s.Duration
	for _, fault := range s.Faults {
		firstFault = min(firstFault, fault.At)
	}
	return PhaseEnds{min(s.Warmup, firstFault), firstFault, min(firstFault+failoverDuration, s.Duration), s.Duration}
}

// FindIndex returns the index of the phase that contains the run time at. Later times are in the last phase.
func (e *PhaseEnds) FindIndex(at time.Duration) (index int) {
	for index < PhaseCount-1 && at >= e[index] {
		index++
	}
	return index
}
