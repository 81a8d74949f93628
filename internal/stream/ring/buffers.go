package ring

import (
	"math/bits"
	"sync"
)

const (
	// Each doubling of the size has 1<<sizeClassBits classes, so a buffer wastes at most a ninth.
	sizeClassBits = 3
	// maxRetiredCount bounds the buffers that wait for a ring without readers. Further ones
	// are left to the garbage collector.
	maxRetiredCount = 8
)

// bufferPools holds unused buffers for Frame.Wire, as *[]byte, by size class. Without reuse
// they are most of a node's garbage, and each collection delays a full relay's frames.
// See journal/event-loops.md.
var bufferPools [bits.UintSize << sizeClassBits]sync.Pool

// getSizeClass returns the class of a positive size, and the largest size of that class.
func getSizeClass(size int) (class, capacity int) {
	shift := max(bits.Len(uint(size-1))-1-sizeClassBits, 0)
	steps := (size - 1) >> shift
	return shift<<sizeClassBits + steps, (steps + 1) << shift
}

// acquireBuffer returns an empty buffer with room for size bytes.
func acquireBuffer(size int) *[]byte {
	class, capacity := getSizeClass(size)
	if buffer, ok := bufferPools[class].Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, 0, capacity))
}

// BeginRead is Snapshot for a caller that reads Frame.Wire, which stays valid until its
// call of EndRead. A reader never delays the writer. It only prevents the reuse of buffers.
func (r *Ring) BeginRead() *Snapshot {
	r.readerCount.Add(1)
	return r.Snapshot()
}

// EndRead ends one BeginRead.
func (r *Ring) EndRead() { r.readerCount.Add(-1) }

func (r *Ring) retireBuffer(evicted *Frame) {
	if r.reusesBuffers && len(r.retired) < maxRetiredCount {
		r.retired = append(r.retired, evicted.buffer)
	}
}

// publishSnapshot takes a snapshot that holds no retired buffer. If there is no reader
// after it is stored, every later reader gets this snapshot or a newer one.
func (r *Ring) publishSnapshot(next *Snapshot) {
	if r.snapshot.Store(next); r.readerCount.Load() > 0 {
		return
	}
	for _, buffer := range r.retired {
		class, _ := getSizeClass(cap(*buffer))
		bufferPools[class].Put(buffer)
	}
	clear(r.retired)
	r.retired = r.retired[:0]
}
