package record

import (
	"cmp"
	"slices"
	"sort"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

type (
	// Range is the sequences from First to Last inclusive.
	Range = cluster.Range
	// RangeSet is a set of sequences.
	RangeSet = cluster.RangeSet
)

// CountFrames returns the number of sequences in frames.
func CountFrames(frames RangeSet) (count uint64) {
	for _, sequences := range frames {
		count += uint64(sequences.Last-sequences.First) + 1
	}
	return count
}

// Keyframe locates a keyframe within its epoch.
type Keyframe struct {
	Sequence  uint32                `json:"sequence"`
	Timestamp protocol.Microseconds `json:"timestamp_us"`
	// IndexedAt is the frame's Record.ReceivedAt, or without one when a node indexed it, in Unix seconds, rounded up.
	// The frame and all before it were captured earlier. It is 0 in an index of release 8af61b8.
	IndexedAt int64 `json:"indexed_at,omitempty"`
}

// SelectKeyframes returns those of keyframes, which are in order, that are among sequences.
func SelectKeyframes(keyframes []Keyframe, sequences Range) []Keyframe {
	first := sort.Search(len(keyframes), func(index int) bool { return keyframes[index].Sequence >= sequences.First })
	end := sort.Search(len(keyframes), func(index int) bool { return keyframes[index].Sequence > sequences.Last })
	return keyframes[first:max(first, end)]
}

// SortKeyframes orders keyframes and keeps the earliest IndexedAt of each, in place.
func SortKeyframes(keyframes []Keyframe) []Keyframe {
	slices.SortFunc(keyframes, func(a, b Keyframe) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.IndexedAt, b.IndexedAt))
	})
	return slices.CompactFunc(keyframes, func(a, b Keyframe) bool { return a.Sequence == b.Sequence })
}
