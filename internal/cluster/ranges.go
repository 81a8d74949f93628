package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
)

// Range is the sequences from First to Last inclusive.
type Range struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// RangeSet is a set of sequences as sorted ranges that neither overlap nor adjoin.
type RangeSet []Range

// FindIndex returns the index of the first range that ends at or after sequence.
func (s RangeSet) FindIndex(sequence uint32) int {
	return sort.Search(len(s), func(index int) bool { return s[index].Last >= sequence })
}

// Contains reports whether sequence is in the set.
func (s RangeSet) Contains(sequence uint32) bool {
	index := s.FindIndex(sequence)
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
	start := s.FindIndex(max(added.First, 1) - 1)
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
		for _, removed := range other[other.FindIndex(remainder.First):] {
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

// Intersect returns a new set of the sequences that are in both s and other.
func (s RangeSet) Intersect(other RangeSet) RangeSet { return s.Subtract(s.Subtract(other)) }

// Union returns a new set of the sequences that are in s or other.
func (s RangeSet) Union(other RangeSet) (union RangeSet) {
	for len(s) > 0 || len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].First < s[0].First {
			s, other = other, s
		}
		union, s = union.Add(s[0]), s[1:]
	}
	return union
}

// NewRangeSet returns the sequences from first to last. It is empty if first exceeds last.
func NewRangeSet(first, last uint32) RangeSet {
	if first > last {
		return nil
	}
	return RangeSet{{first, last}}
}

// MarshalJSON returns the differences between consecutive bounds, so that {1-100, 131-160} is [1,99,31,29].
func (s RangeSet) MarshalJSON() ([]byte, error) {
	differences, previous := make([]uint32, 0, 2*len(s)), uint32(0)
	for _, sequences := range s {
		differences, previous = append(differences, sequences.First-previous, sequences.Last-sequences.First), sequences.Last
	}
	return json.Marshal(differences)
}

// UnmarshalJSON also reads a list of Range objects, which the indexes of segment formats 1 and 2 hold.
func (s *RangeSet) UnmarshalJSON(data []byte) error {
	if bytes.ContainsRune(data, '{') {
		return s.unmarshalObjects(data)
	}
	var differences []uint32
	if err := json.Unmarshal(data, &differences); err != nil {
		return err
	} else if len(differences)%2 != 0 {
		return fmt.Errorf("a range set has %d bounds; expected an even number", len(differences))
	}
	*s = nil
	for pair := range slices.Chunk(differences, 2) {
		first := uint64(s.GetLast()) + uint64(pair[0])
		last := first + uint64(pair[1])
		if last > math.MaxUint32 {
			return fmt.Errorf("a range set has the sequence %d; the limit is %d", last, uint32(math.MaxUint32))
		}
		*s = s.Add(Range{uint32(first), uint32(last)})
	}
	return nil
}

func (s *RangeSet) unmarshalObjects(data []byte) error {
	var ranges []Range
	err := json.Unmarshal(data, &ranges)
	*s = nil
	for _, sequences := range ranges {
		if sequences.First > sequences.Last {
			return fmt.Errorf("a range has first %d above last %d", sequences.First, sequences.Last)
		}
		*s = s.Add(sequences)
	}
	return err
}
