package overload

import (
	"slices"
	"time"
)

// journal/bugs/bp123-slow-viewers-shed-fast-viewers.md explains these values.
const (
	// A load is proven once minProvenSentShare of it has been sent for proofTime without a sign of a policer.
	proofTime          = 2500 * time.Millisecond
	minProvenSentShare = 0.5
	// Beyond unprovenLoadRatio times the proven load, a policer is likely, and witnesses may bypass it
	// on another route. Only minUnprovenWitnessShare of them then refute it.
	unprovenLoadRatio       = 1.15
	minUnprovenWitnessShare = 0.3
	// A policer passes minPolicerShare of the proven load. Its bucket can have supplied the rest.
	minPolicerShare = 0.85
)

// loadProof remembers the highest load that the uplink has carried. A policer's losses follow a growth
// beyond that load, whereas the viewers' own links slow down at any load.
type loadProof struct {
	// The rates are peak rates, which do not fall when viewers struggle.
	provenRate int64
	// recentRates are those of the latest loss windows, and 0 for one that proves nothing.
	recentRates [proofTime / lossWindow]int64
	windowCount int
}

// addWindow takes one loss window. load is that of all subscribers.
func (p *loadProof) addWindow(start, end UplinkCounters, load demand, isSuspect bool) {
	if isSuspect || float64(end.SentBytes-start.SentBytes) < minProvenSentShare*float64(load.presentRate)*(end.At-start.At).Seconds() {
		load.peakRate = 0
	}
	p.recentRates[p.windowCount%len(p.recentRates)] = load.peakRate
	p.windowCount++
	p.provenRate = max(p.provenRate, slices.Min(p.recentRates[:]))
}

func (p *loadProof) isExceeded(load demand) bool {
	return float64(load.peakRate) > unprovenLoadRatio*float64(p.provenRate)
}

// getMinPolicerRate returns a lower bound for the rate of a policer that load has just outgrown, or else 0.
// The first windows can measure a third too little, because they mostly retransmit bytes that were counted before.
func (p *loadProof) getMinPolicerRate(load demand) float64 {
	if !p.isExceeded(load) {
		return 0
	}
	return minPolicerShare * float64(p.provenRate) * float64(load.presentRate) / float64(load.peakRate)
}
