package capacity

import "math"

const (
	// A search ends when the lowest failure is within searchTolerance of the highest pass.
	searchTolerance = 1.03
	// The ratio between the first two trials: coarseStep from a blind guess, and
	// fineStep from an earlier result. It doubles with each trial up to coarseStep.
	coarseStep = 1.5
	fineStep   = 1.05
	// viewerCountStep divides every count that is tried.
	viewerCountStep = 10
)

// searchLargest returns the largest viewer count that passed, or 0 if none did. The failure
// that would end the search is repeated once, because a shared machine can be a quarter
// slower for half a minute. See journal/load-generator.md.
func searchLargest(guess int, step float64, passes func(viewerCount int) (bool, error)) (int, error) {
	// failures decreases. Its first entry is never tried.
	highestPass, failures := 0, []int{maxViewerCount + viewerCountStep}
	for next := float64(guess); highestPass < maxViewerCount; step = min(step*step, coarseStep) {
		lowestFailure := failures[len(failures)-1]
		if highestPass > 0 && len(failures) > 1 {
			next = math.Sqrt(float64(highestPass * lowestFailure))
		}
		count := int(math.Round(next/viewerCountStep)) * viewerCountStep
		count = min(max(count, highestPass+viewerCountStep), lowestFailure-viewerCountStep)
		isRepeat := len(failures) > 1 && lowestFailure <= max(int(searchTolerance*float64(highestPass)), highestPass+viewerCountStep)
		if isRepeat {
			count, failures, step = lowestFailure, failures[:len(failures)-1], fineStep
		}
		switch passed, err := passes(count); {
		case err != nil:
			return 0, err
		case passed:
			highestPass, next = count, float64(count)*step
		case isRepeat:
			return highestPass, nil
		default:
			failures, next = append(failures, count), float64(count)/step
		}
	}
	return highestPass, nil
}
