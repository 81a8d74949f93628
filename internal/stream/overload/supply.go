package overload

import (
	"math"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
)

// journal/decisions/stalling-relay.md has the measurements behind these values.
const (
	// maxLostShare keeps utilizations finite.
	maxLostShare = 0.95
	// The CPU is diminished below diminishedShare of the cores for which viewers were admitted.
	diminishedShare = 0.85
	// formerCoreWeight forgets a larger quota with a time constant of 25 s.
	formerCoreWeight = 0.01
	// stallTimeConstant covers the time in which a relay catches up with its parents after a stall.
	stallTimeConstant = time.Second
)

// cpuSupply follows the CPU time that the host grants, which stalls and a changing quota reduce.
type cpuSupply struct {
	// coreCount is that of the latest CPUSample. formerCoreCount follows it up at once, and down slowly.
	coreCount, formerCoreCount float64
	lost                       utilization.WithheldFilter
	// stallTime is the sum of the recent stalls, each of which decays with stallTimeConstant.
	stallTime time.Duration
}

func (s *cpuSupply) addSample(coreCount, lostShare float64) {
	s.coreCount = coreCount
	s.formerCoreCount = max(interpolate(s.formerCoreCount, coreCount, formerCoreWeight), coreCount)
	s.lost.AddSample(min(lostShare, maxLostShare))
}

// addStall takes the time for which the process did not run during elapsed.
func (s *cpuSupply) addStall(elapsed, stall time.Duration) {
	s.stallTime = stall + time.Duration(float64(s.stallTime)*math.Exp(-utilization.GetRatio(elapsed, stallTimeConstant)))
}

// predictStallTime also uses the lost share, because a hypervisor can stop a loop's core without delaying the monitor's timer.
func (s *cpuSupply) predictStallTime() time.Duration {
	return max(s.stallTime, time.Duration(s.lost.Share*float64(stallTimeConstant)))
}

func (s *cpuSupply) getAvailableCoreCount() float64 { return s.coreCount * (1 - s.lost.Share) }

func (s *cpuSupply) isDiminished() bool {
	return s.getAvailableCoreCount() < diminishedShare*s.formerCoreCount
}
