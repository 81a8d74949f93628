// Package checker judges a run by what encoders sent and viewers received. It
// shares no decision logic with the servers or the client. scenarios/README.md defines
// the violations. All times are run times: durations since the run's start.
//
// Hosts exchange nothing during a run, so checking has two stages. First each
// worker checks its viewers' frames as they arrive (Recorder, giving a Result), and
// each encoder host reduces its logs (Summarize, giving MatchSummary values). Then
// Judge combines these with the fault records.
package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// The limits of the promises. They repeat constants of package protocol on
// purpose: changing the product must not change what is checked.
const (
	maxFrameAge        = 2 * time.Second
	minKeyframeSpacing = 500 * time.Millisecond
)

// maxExampleCount examples are kept of each violation.
const maxExampleCount = 10

// Violation is the name of a counter in the report.
type Violation string

// The violations.
const (
	Undecodable        Violation = "undecodable"
	Corrupt            Violation = "corrupt"
	OutOfOrder         Violation = "out_of_order"
	Late               Violation = "late"
	FastFrameLoss      Violation = "fast_frame_loss"
	BitrateDecrease    Violation = "bitrate_decrease"
	DuplicateEncode    Violation = "duplicate_encode"
	KeyframeSpacing    Violation = "keyframe_spacing"
	SavedWithoutQuorum Violation = "saved_without_quorum"
	SavedFrameLost     Violation = "saved_frame_lost"
	Early              Violation = "early"
)

// AllViolations lists the counters in the order of scenarios/README.md.
var AllViolations = []Violation{
	Undecodable, Corrupt, OutOfOrder, Late, FastFrameLoss,
	BitrateDecrease, DuplicateEncode, KeyframeSpacing, SavedWithoutQuorum, SavedFrameLost, Early,
}

// Example describes one event well enough to find it in the nodes' logs.
type Example struct {
	AtSeconds float64 `json:"at_seconds"`
	Match     string  `json:"match"`
	Viewer    string  `json:"viewer,omitempty"`
	Relay     string  `json:"relay,omitempty"`
	Detail    string  `json:"detail"`
}

// Findings are violation counts with the earliest examples. The zero value is empty.
type Findings struct {
	Counts   map[Violation]int
	Examples map[Violation][]Example
}

// add counts a violation. It calls describe only if it keeps the example.
func (f *Findings) add(violation Violation, count int, describe func() Example) {
	f.allocateMaps()
	f.Counts[violation] += count
	if len(f.Examples[violation]) < maxExampleCount {
		f.Examples[violation] = append(f.Examples[violation], describe())
	}
}

func (f *Findings) merge(other *Findings) {
	f.allocateMaps()
	for _, violation := range slices.Sorted(maps.Keys(other.Counts)) {
		f.Counts[violation] += other.Counts[violation]
		f.Examples[violation] = MergeExamples(f.Examples[violation], other.Examples[violation])
	}
}

func (f *Findings) allocateMaps() {
	if f.Counts == nil {
		f.Counts, f.Examples = map[Violation]int{}, map[Violation][]Example{}
	}
}

// MergeExamples returns the earliest examples of both lists.
func MergeExamples(first, second []Example) []Example {
	examples := slices.Concat(first, second)
	slices.SortStableFunc(examples, func(a, b Example) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
	return examples[:min(len(examples), maxExampleCount)]
}
