// Package prefetch loads memory that will be needed soon into the cache.
//
// A loop over thousands of connections finds none of their state in the cache, and
// following its pointers takes one cache miss after another. The misses of independent
// reads overlap. See journal/event-loops.md.
package prefetch

import "unsafe"

// cacheLineSize is the least on amd64 and arm64.
const cacheLineSize = 64

// Region is the memory of one object, which it keeps reachable. The zero value is empty.
type Region struct {
	start unsafe.Pointer
	size  uintptr
}

// GetRegion returns the memory of *object, which is empty if object is nil.
func GetRegion[T any](object *T) Region {
	if object == nil {
		return Region{}
	}
	return Region{unsafe.Pointer(object), unsafe.Sizeof(*object)}
}

// Load reads each cache line of the region. It discards the values, so another
// goroutine may write the region meanwhile.
func (r Region) Load() {
	if r.size > 0 {
		r.readLines()
	}
}

// readLines returns a sum and is not inlined, so that the compiler keeps the reads.
//
//go:noinline
//go:norace
func (r Region) readLines() (sum byte) {
	for offset := uintptr(0); offset < r.size; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(r.start, offset))
	}
	return sum + *(*byte)(unsafe.Add(r.start, r.size-1))
}
