package report

import (
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/testing/bench/checker"
)

// IsInvalidOnlyByOverload reports whether the run is invalid, and only because the load generator fell behind.
func (r *Report) IsInvalidOnlyByOverload() bool {
	return !slices.ContainsFunc(strings.Split(r.InvalidReason, "\n"), func(reason string) bool {
		// The second text is the lag of the load generator's delay line for kernel links.
		return !strings.Contains(reason, "fell behind") && !strings.Contains(reason, "packets were delayed")
	})
}

// IsClockDependent reports whether a load generator that falls behind can cause violation.
func IsClockDependent(violation checker.Violation) bool {
	return slices.Contains([]checker.Violation{checker.Late, checker.FastFrameLoss, checker.BitrateDecrease}, violation)
}
