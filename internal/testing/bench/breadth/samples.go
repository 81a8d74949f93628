package breadth

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Names of the samples.
const (
	heartbeatSample   = "heartbeat"
	startSample       = "start"
	endSample         = "end"
	updateDelaySample = "update_delay"
)

// phaseSamples holds what one phase has measured, by name.
type phaseSamples struct {
	durations                 map[string][]time.Duration
	failureCounts, byteCounts map[string]int
}

// sampleSet is safe for concurrent use after its first takeSamples.
type sampleSet struct {
	mutex sync.Mutex
	phaseSamples
}

// addResult records an operation that began at startedAt, and ends now with err.
func (s *sampleSet) addResult(name string, startedAt time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.durations == nil {
		return
	}
	if s.durations[name] = append(s.durations[name], time.Since(startedAt)); err != nil {
		s.failureCounts[name]++
	}
}

func (s *sampleSet) addBytes(name string, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byteCounts != nil {
		s.byteCounts[name] += byteCount
	}
}

// takeSamples returns the samples since its previous call. Those before the first call are discarded.
func (s *sampleSet) takeSamples() phaseSamples {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.phaseSamples
	s.phaseSamples = phaseSamples{map[string][]time.Duration{}, map[string]int{}, map[string]int{}}
	return taken
}

// report calls addValue for each figure. limit is 0 for one that has none.
func (s phaseSamples) report(addValue func(name string, value, limit float64)) {
	const noFailure = 0.5 // a limit of 0 would be none
	for _, name := range slices.Sorted(maps.Keys(s.durations)) {
		sorted := slices.Sorted(slices.Values(s.durations[name]))
		addValue(name+"_p99_ms", 1000*sorted[len(sorted)*99/100].Seconds(), 0)
		if name == updateDelaySample {
			addValue(name+"_max_ms", 1000*sorted[len(sorted)-1].Seconds(), 1000*maxUpdateDelay.Seconds())
		} else {
			addValue(name+"_failures", float64(s.failureCounts[name]), noFailure)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.byteCounts)) {
		addValue(name+"_mib", float64(s.byteCounts[name])/(1<<20), 0)
	}
}
