package timeline

import (
	"math"
	"slices"
)

// liveClock has the earliest and the latest time at which a frame of a live input can have been captured.
type liveClock struct{ earliest, latest float64 }

// findLiveClock reports whether the recent groups have arrived in real time.
func (t *Timeline) findLiveClock(frame *pendingFrame) (clock liveClock, isLive bool) {
	const maxRelativeJitter = 0.25
	recent := t.groups[:t.current+1]
	clock = liveClock{earliest: math.Inf(1), latest: math.Inf(-1)}
	for index := range recent {
		captureTime := frame.arrival - recent[index].getLatency()
		clock = liveClock{min(clock.earliest, captureTime), max(clock.latest, captureTime)}
	}
	if len(t.groups) == 1 { // the input's clock has never advanced, so there is no other reference
		return clock, t.arrival-recent[0].arrival > maxWait
	}
	duration := recent[t.current].output - recent[0].output
	return clock, t.current >= minNeighborCount && clock.latest-clock.earliest <= maxRelativeJitter*duration
}

// isEarlyPause reports whether the step to frame is a pause that neither the arrival times nor the audio confirm.
// The latency may have fallen to its lowest value during a pause, as it does when an encoder drops frames.
func (t *Timeline) isEarlyPause(frame *pendingFrame, clock liveClock) bool {
	const maxLead = 1 // a frame that is this far ahead of the clock may just have had a lower latency
	current := &t.groups[t.current]
	// Audio that was ahead before the step confirms it only by advancing further.
	isConfirmed := t.isPauseWithAudio(frame) && frame.Seconds+t.offset+current.audioLead <= t.audio.end+maxAudioOverlap
	return current.isPlausible() && current.isLong(getMedianInterval(t.groups[:t.current])) &&
		frame.Seconds+t.offset > max(clock.latest, frame.arrival-t.minLatency)+maxLead && !isConfirmed
}

// adoptNextArrival reports whether a pause has passed between frame and the next one, as it does if the sender
// waits after each frame instead of before it. The frame's group then takes that later arrival.
func (t *Timeline) adoptNextArrival(frame *pendingFrame, clock liveClock) bool {
	if len(t.pending) < 2 || frame.isRepeat || !t.groups[t.current+1].isPlausible() {
		return false
	}
	delayed := *frame
	delayed.arrival = t.pending[1].arrival
	if clock.latest += delayed.arrival - frame.arrival; t.isEarlyPause(&delayed, clock) {
		return false
	}
	t.groups[t.current+1].arrival = delayed.arrival
	return true
}

// compareWithClock judges the step of a live input. Only an early pause needs the next frame.
func (t *Timeline) compareWithClock(frame *pendingFrame, clock liveClock) (replacement float64, isKept bool) {
	current, candidate := &t.groups[t.current], frame.Seconds+t.offset
	interval := getMedianInterval(t.groups[:t.current])
	if previous := &t.groups[max(t.current-1, 0)]; frame.isRepeat && previous.hasRepeats && previous.isPlausible() {
		// An input that is stamped in bursts is spread over the time until its next burst.
		interval = min(interval, previous.step/float64(previous.frameCount))
		clock.latest += previous.step
	}
	replacement = min(max(t.seconds+interval, clock.earliest), clock.latest)
	if replacement > t.seconds+DefaultMaxPause {
		replacement = t.seconds + interval
	}
	switch {
	case !current.isPlausible():
		return replacement, t.isContinued(interval)
	case t.isEarlyPause(frame, clock):
		return replacement, t.adoptNextArrival(frame, clock)
	}
	return replacement, !current.hasRepeats || candidate >= min(t.seconds, clock.earliest-tolerance)
}

// hasLookahead reports whether compareWithNeighbors has the later groups that it needs for frame.
func (t *Timeline) hasLookahead(frame *pendingFrame) bool {
	current, laterCount := &t.groups[t.current], len(t.groups)-t.current-2
	isOverdue := t.arrival-frame.arrival > maxWait && (current.hasRepeats || laterCount >= minNeighborCount)
	return laterCount >= neighborCount || isOverdue || t.isConfirmedPause(frame) || t.isPassedByAudio(frame)
}

// isPassedByAudio reports whether frame must not wait for later groups, because the audio has reached it.
// A long step still waits for maxAudioAdvance, in which a spike would end.
func (t *Timeline) isPassedByAudio(frame *pendingFrame) bool {
	const maxAudioAdvance = 0.5
	current := &t.groups[t.current]
	return !current.hasRepeats && current.isPlausible() && t.audio.isStarted &&
		(!current.isLong(getMedianInterval(t.groups[:t.current])) || t.isPauseWithAudio(frame) && t.audio.end > frame.audioEnd+maxAudioAdvance)
}

// isConfirmedPause reports whether the step to frame has also passed in real time.
func (t *Timeline) isConfirmedPause(frame *pendingFrame) bool {
	current := &t.groups[t.current]
	return !current.hasRepeats && current.isPlausible() && frame.Seconds+t.offset <= frame.arrival-t.minLatency+tolerance
}

// judgeStep compares the current step with the steps around it.
func (t *Timeline) judgeStep(frame *pendingFrame) verdict {
	neighbors := t.groups[:min(t.current+neighborCount+1, len(t.groups))]
	current, interval := &t.groups[t.current], getMedianInterval(neighbors)
	switch {
	case !current.isPlausible():
		return verdict{interval, t.isContinued(interval)}
	case current.isLong(interval):
		return verdict{interval, t.isConfirmedPause(frame) || !isExcursion(neighbors, t.current, interval)}
	}
	return verdict{interval, !current.hasRepeats || !isStoppedClock(neighbors, t.current, interval)}
}

// compareWithNeighbors is compareWithClock for an input that is not live.
func (t *Timeline) compareWithNeighbors(frame *pendingFrame) (replacement float64, isKept bool) {
	current := &t.groups[t.current]
	if current.verdict.interval == 0 {
		current.verdict = t.judgeStep(frame)
	}
	interval, isKept := current.verdict.interval, current.verdict.isKept
	if isKept && frame.isRepeat { // a burst lasts until the next timestamp
		end := current.Seconds + current.step + t.offset
		interval = (end - t.seconds) / float64(current.frameCount-current.mappedCount+1)
	}
	return t.seconds + interval, isKept
}

// getMedianInterval returns the median duration of a frame.
func getMedianInterval(groups []group) float64 {
	intervals := make([]float64, 0, 2*neighborCount+1)
	for index := range groups {
		if g := &groups[index]; g.isPlausible() {
			intervals = append(intervals, g.step/float64(g.frameCount))
		}
	}
	if len(intervals) == 0 {
		return defaultInterval
	}
	slices.Sort(intervals)
	return intervals[(len(intervals)-1)/2]
}

// getSurplus returns by how much the step exceeds the duration of its frames.
func (g *group) getSurplus(interval float64) float64 { return g.step - float64(g.frameCount)*interval }

// isExcursion reports whether groups[index] is in a run of steps that includes a backward one, and after
// which the timestamps continue regularly as if the run had been regular too.
func isExcursion(groups []group, index int, interval float64) bool {
	for first := range index + 1 {
		surplus, hasBackwardStep := 0.0, false
		for last := first; last < len(groups) && groups[last].isClosed && !groups[last].isBaseChanged; last++ {
			surplus, hasBackwardStep = surplus+groups[last].getSurplus(interval), hasBackwardStep || groups[last].step < 0
			isFollowedByPause := last+1 < len(groups) && groups[last+1].isLong(interval)
			if last >= index && hasBackwardStep && math.Abs(surplus) < 2*interval+tolerance && !isFollowedByPause {
				return true
			}
		}
	}
	return false
}

// isStoppedClock reports whether the frames of groups[index] need much more time than its step, and no
// neighbor has that time to spare, as the pause before or after a burst has.
func isStoppedClock(groups []group, index int, interval float64) bool {
	deficit := -groups[index].getSurplus(interval)
	var surplus float64
	for neighbor := range groups {
		if groups[neighbor].isPlausible() {
			surplus += max(groups[neighbor].getSurplus(interval), 0)
		}
	}
	return deficit > groups[index].step+tolerance && surplus < deficit/2
}
