// Package prefetch asks the processor to load memory that will be needed soon.
//
// A loop over thousands of connections finds none of their state in the cache, and
// following its pointers takes one cache miss after another. Requested ahead, the misses
// overlap. See journal/event-loops.md.
package prefetch

import "unsafe"

// Region is a range of addresses. It is only a hint: it keeps nothing alive, and loading
// one that was freed has no effect on the program. The zero value is empty.
type Region struct{ start, end uintptr }

// GetRegion returns the memory of *object, which should be on the heap.
func GetRegion[T any](object *T) Region {
	start := uintptr(unsafe.Pointer(object))
	return Region{start, start + unsafe.Sizeof(*object)}
}

// Load starts to load the region into the cache, and does not wait for it.
func (r Region) Load() { loadLines(r.start, r.end) }
