package tuning

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var hasUsedHugePages atomic.Bool

// UseHugePages asks for transparent huge pages for the heap, and for the next byteCount
// bytes by which it grows. Those become resident only when they are used.
// Only a process's first call has an effect, and it should come while the heap is small.
func UseHugePages(byteCount int) error {
	if hasUsedHugePages.Swap(true) {
		return nil
	}
	defer runtime.GC() // returns both blocks to the allocator
	// The runtime clears, and so makes resident, all of a block that overlaps memory used
	// before. filler exceeds the free memory, so that block lies beyond it.
	// A collection in between could use and free memory beyond filler.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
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
	return collapseMapping(unsafe.Pointer(&filler[0]))
}

// collapseMapping moves the mapping that holds address to huge pages. It is the
// whole heap of a relay with a few hundred viewers. See journal/wide-tree.md.
func collapseMapping(address unsafe.Pointer) error {
	process, err := procfs.Self()
	if err != nil {
		return fmt.Errorf("find the heap's mapping: %w", err)
	}
	mappings, err := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.StartAddr <= uintptr(address) && uintptr(address) < mapping.EndAddr {
			// Where MADV_COLLAPSE fails, as before Linux 6.1, khugepaged does its work later.
			for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, advice)
			}
		}
	}
	return err
}
