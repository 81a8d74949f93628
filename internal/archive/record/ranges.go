package record

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"tuvalo.example/spectator/protocol"
)

// Range is the sequences from First to Last inclusive.
type Range struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// RangeSet is a set of sequences as sorted ranges that neither overlap nor adjoin.
type RangeSet []Range

// findIndex returns the index of the first range that ends at or after sequence.
func (s RangeSet) findIndex(sequence uint32) int {
	return sort.Search(len(s), func(index int) bool { return s[index].Last >= sequence })
}

// Contains reports whether sequence is in the set.
func (s RangeSet) Contains(sequence uint32) bool {
	index := s.findIndex(sequence)
	return index < len(s) && s[index].First <= sequence
}

// GetLast returns the highest sequence, or 0 for an empty set.
func (s RangeSet) GetLast() uint32 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last
}

// All yields the sequences in order.
func (s RangeSet) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, sequences := range s {
			for sequence := uint64(sequences.First); sequence <= uint64(sequences.Last); sequence++ {
				if !yield(uint32(sequence)) {
					return
				}
			}
		}
	}
}

// Add returns the union of s and added. It reuses the memory of s.
func (s RangeSet) Add(added Range) RangeSet {
	start := s.findIndex(max(added.First, 1) - 1)
	end := start
	for ; end < len(s) && uint64(s[end].First) <= uint64(added.Last)+1; end++ {
		added = Range{min(added.First, s[end].First), max(added.Last, s[end].Last)}
	}
	return slices.Replace(s, start, end, added)
}

// Subtract returns a new set of the sequences that are in s and not in other.
func (s RangeSet) Subtract(other RangeSet) RangeSet {
	var difference RangeSet
	for _, remainder := range s {
		isCovered := false
		for _, removed := range other[other.findIndex(remainder.First):] {
			if removed.First > remainder.Last {
				break
			}
			if removed.First > remainder.First {
				difference = append(difference, Range{remainder.First, removed.First - 1})
			}
			remainder.First, isCovered = removed.Last+1, removed.Last >= remainder.Last
		}
		if !isCovered {
			difference = append(difference, remainder)
		}
	}
	return difference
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
