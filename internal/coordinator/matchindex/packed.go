package matchindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

const (
	// maxLeafSize bounds the bytes that a change copies, and that a search scans.
	maxLeafSize = 2048
	// itemHeaderSize bytes with its size precede each item of a leaf.
	itemHeaderSize = 2
)

// packedSet is an ordered set of strings that are shorter than maxLeafSize. It concatenates them in immutable leaves, so
// the garbage collector follows two pointers for each leaf, and none for an item.
type packedSet struct {
	// leaves holds each leaf under its first item. None is empty.
	leaves *btree.Map[string, string]
}

func newPackedSet() packedSet { return packedSet{new(btree.Map[string, string])} }

// clone is copy-on-write.
func (s packedSet) clone() packedSet { return packedSet{s.leaves.Copy()} }

func cutItem(leaf string) (item, rest string) {
	end := itemHeaderSize + int(leaf[0])<<8 + int(leaf[1])
	return leaf[itemHeaderSize:end], leaf[end:]
}

// skipItems returns the part of leaf that begins with its first item that is not less than pivot.
func skipItems(leaf, pivot string) string {
	for leaf != "" {
		item, rest := cutItem(leaf)
		if item >= pivot {
			break
		}
		leaf = rest
	}
	return leaf
}

// findLeaf returns the leaf that has or would get item, and its first item. Both are empty if the set is.
func (s packedSet) findLeaf(item string) (first, leaf string) {
	first, leaf, _ = s.leaves.Min()
	s.leaves.Descend(item, func(candidateFirst, candidate string) bool {
		first, leaf = candidateFirst, candidate
		return false
	})
	return first, leaf
}

// listFrom yields the items that are not less than pivot. Each shares the memory of its leaf.
func (s packedSet) listFrom(pivot string) iter.Seq[string] {
	return func(yield func(string) bool) {
		first, _ := s.findLeaf(pivot)
		s.leaves.Ascend(first, func(_, leaf string) bool {
			var item string
			for leaf = skipItems(leaf, pivot); leaf != ""; {
				if item, leaf = cutItem(leaf); !yield(item) {
					return false
				}
			}
			return true
		})
	}
}

// findPrefix returns the first item that starts with prefix.
func (s packedSet) findPrefix(prefix string) (item string, isFound bool) {
	for item := range s.listFrom(prefix) {
		return item, strings.HasPrefix(item, prefix)
	}
	return "", false
}

// addItem requires that the set lacks item.
func (s packedSet) addItem(item string) {
	first, leaf := s.findLeaf(item)
	tail, header := skipItems(leaf, item), binary.BigEndian.AppendUint16(nil, uint16(len(item)))
	s.leaves.Delete(first)
	s.addLeaf(leaf[:len(leaf)-len(tail)] + string(header) + item + tail)
}

// removeItem requires that the set has item.
func (s packedSet) removeItem(item string) {
	first, leaf := s.findLeaf(item)
	tail := skipItems(leaf, item)
	_, rest := cutItem(tail)
	s.leaves.Delete(first)
	s.addLeaf(leaf[:len(leaf)-len(tail)] + rest)
}

// addLeaf splits a leaf that exceeds maxLeafSize.
func (s packedSet) addLeaf(leaf string) {
	if leaf == "" {
		return
	}
	first, tail := cutItem(leaf)
	if len(leaf) <= maxLeafSize || tail == "" {
		s.leaves.Set(first, leaf)
		return
	}
	for _, rest := cutItem(tail); len(rest) > len(leaf)/2; _, rest = cutItem(tail) {
		tail = rest
	}
	s.addLeaf(strings.Clone(leaf[:len(leaf)-len(tail)]))
	s.addLeaf(strings.Clone(tail))
}

// packedSetBuilder collects distinct items in any order.
type packedSetBuilder struct {
	data  []byte
	spans []itemSpan
}

// itemSpan locates an item in packedSetBuilder.data.
type itemSpan struct {
	// prefix has the first bytes of the item. Sorting by it avoids a cache miss for each comparison.
	prefix     uint64
	start, end int
}

// addItem adds the bytes that appendItem appends.
func (b *packedSetBuilder) addItem(appendItem func([]byte) []byte) {
	var prefix [8]byte
	start := len(b.data)
	b.data = appendItem(b.data)
	copy(prefix[:], b.data[start:])
	b.spans = append(b.spans, itemSpan{binary.BigEndian.Uint64(prefix[:]), start, len(b.data)})
}

func (b *packedSetBuilder) buildSet() packedSet {
	slices.SortFunc(b.spans, func(first, second itemSpan) int {
		if first.prefix != second.prefix {
			return cmp.Compare(first.prefix, second.prefix)
		}
		return bytes.Compare(b.data[first.start:first.end], b.data[second.start:second.end])
	})
	set, leaf := newPackedSet(), make([]byte, 0, maxLeafSize)
	for _, span := range b.spans {
		item := b.data[span.start:span.end]
		if len(leaf)+itemHeaderSize+len(item) > maxLeafSize {
			set.addLeaf(string(leaf))
			leaf = leaf[:0]
		}
		leaf = append(binary.BigEndian.AppendUint16(leaf, uint16(len(item))), item...)
	}
	set.addLeaf(string(leaf))
	return set
}
