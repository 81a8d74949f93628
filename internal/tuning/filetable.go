// Package tuning adjusts how the kernel treats this process. Each setting affects only
// speed, so a caller may continue after an error.
package tuning

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// maxReservedCount descriptors take about 512 KiB of kernel memory.
const maxReservedCount = 1 << 16

// ReserveFileTable grows the table of file descriptors to RLIMIT_NOFILE or
// maxReservedCount entries, whichever is less.
//
// Linux doubles the table on demand and never shrinks it. Each doubling blocks every
// thread that needs a descriptor for an RCU grace period, and a burst of connections
// causes several in a row. See journal/reconnection-storm.md.
func ReserveFileTable() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	file, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer file.Close()
	highest := int(min(limit.Cur, maxReservedCount)) - 1
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, highest)
	if err != nil {
		return fmt.Errorf("allocate file descriptor %d: %w", highest, err)
	}
	return unix.Close(duplicate)
}
