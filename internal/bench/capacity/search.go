package capacity

import "math"

const (
	// A search ends when the lowest failure is within searchTolerance of the highest pass.
	searchTolerance = 1.06
	// The ratio between the first two trials: coarseStep from a blind guess, and
	// fineStep from an earlier result. It doubles with each trial up to coarseStep.
	coarseStep = 1.5
	fineStep   = 1.05
	// viewerCountStep divides every count that is tried.
	viewerCountStep = 10
)

// searchLargest returns the largest viewer count that passes, or 0 if none does. It
// never tries a count above one that failed, so noise can only lower the result.
func searchLargest(guess int, step float64, passes func(viewerCount int) (bool, error)) (int, error) {
	highestPass, lowestFailure := 0, maxViewerCount+viewerCountStep
	for next := float64(guess); lowestFailure > max(int(searchTolerance*float64(highestPass)), highestPass+viewerCountStep); {
		count := int(math.Round(next/viewerCountStep)) * viewerCountStep
		count = min(max(count, highestPass+viewerCountStep), lowestFailure-viewerCountStep)
		passed, err := passes(count)
		if err != nil {
			return 0, err
		}
		if passed {
			highestPass, next = count, float64(count)*step
		} else {
			lowestFailure, next = count, float64(count)/step
		}
		if highestPass > 0 && lowestFailure <= maxViewerCount {
			next = math.Sqrt(float64(highestPass * lowestFailure))
		}
		step = min(step*step, coarseStep)
	}
	return highestPass, nil
}
