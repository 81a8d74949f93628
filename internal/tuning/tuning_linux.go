package tuning

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

var hasUsedHugePages atomic.Bool

// UseHugePages asks for transparent huge pages for the next byteCount bytes by which the
// heap grows. They become resident only when they are used. Only a process's first call
// has an effect, and it should come while the heap is small.
func UseHugePages(byteCount int) error {
	if hasUsedHugePages.Swap(true) {
		return nil
	}
	defer runtime.GC() // returns both blocks to the allocator
	// The runtime clears, and so makes resident, all of a block that overlaps memory used
	// before. filler exceeds the free memory, so that block lies beyond it.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	filler := make([]byte, statistics.HeapIdle+1)
	pageSize := os.Getpagesize()
	block := make([]byte, byteCount+pageSize)
	runtime.KeepAlive(filler)
	padding := -uintptr(unsafe.Pointer(&block[0])) % uintptr(pageSize)
	if err := unix.Madvise(block[padding:], unix.MADV_HUGEPAGE); err != nil {
		return fmt.Errorf("request huge pages for %d bytes: %w", byteCount, err)
	}
	return nil
}
