package capacity

import "math"

const (
	// A search ends when the lowest failure is within searchTolerance of the highest pass.
	searchTolerance = 1.03
	// The ratio between the first two trials: coarseStep from the scenario's own count, and fineStep
	// from an earlier result. It is squared with each trial up to maxStep.
	coarseStep = 1.25
	fineStep   = 1.055
	maxStep    = 1.5
	// viewerCountStep divides every count that is tried.
	viewerCountStep = 10
	// maxViewerCount keeps a server within 20,000 descriptors.
	maxViewerCount = 19_000
)

// search finds the largest viewer count that passes. The failure that would end it is repeated once,
// because a shared machine can be a quarter slower for half a minute. See journal/decisions/load-generator.md.
type search struct {
	// highestPass is the result, or 0 if no count has passed.
	highestPass int
	// failures decreases. Its first entry is never tried.
	failures []int
	// guess is the next count while the search lacks a pass or a failure.
	guess, step float64
	isDone      bool
}

func newSearch(guess, step float64) *search {
	return &search{failures: []int{maxViewerCount + viewerCountStep}, guess: guess, step: step}
}

func (s *search) getLowestFailure() int { return s.failures[len(s.failures)-1] }

// getNextCount returns the viewer count of the next trial.
func (s *search) getNextCount() int {
	next, lowestFailure := s.guess, s.getLowestFailure()
	if len(s.failures) > 1 {
		if lowestFailure <= max(int(searchTolerance*float64(s.highestPass)), s.highestPass+viewerCountStep) {
			return lowestFailure
		}
		if s.highestPass > 0 {
			next = math.Sqrt(float64(s.highestPass * lowestFailure))
		}
	}
	count := int(math.Round(next/viewerCountStep)) * viewerCountStep
	return min(max(count, s.highestPass+viewerCountStep), lowestFailure-viewerCountStep)
}

// recordTrial takes the outcome of the trial with getNextCount viewers.
func (s *search) recordTrial(passed bool) {
	count := s.getNextCount()
	isRepeat := count == s.getLowestFailure()
	if isRepeat {
		s.failures, s.step = s.failures[:len(s.failures)-1], fineStep
	}
	if passed {
		s.highestPass, s.guess, s.isDone = count, float64(count)*s.step, count == maxViewerCount
	} else {
		s.failures, s.guess, s.isDone = append(s.failures, count), float64(count)/s.step, isRepeat
	}
	s.step = min(s.step*s.step, maxStep)
}
