package tuning

import (
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// UseHugePages asks for transparent huge pages for the next byteCount bytes by which the
// heap grows. They become resident only when they are used.
func UseHugePages(byteCount int) error {
	defer runtime.GC() // returns the block to the allocator
	pageSize := os.Getpagesize()
	block := make([]byte, byteCount+pageSize)
	padding := -uintptr(unsafe.Pointer(&block[0])) % uintptr(pageSize)
	if err := unix.Madvise(block[padding:], unix.MADV_HUGEPAGE); err != nil {
		return fmt.Errorf("request huge pages for %d bytes: %w", byteCount, err)
	}
	return nil
}
