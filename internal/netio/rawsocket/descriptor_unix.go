//go:build unix

package rawsocket

import "golang.org/x/sys/unix"

const hasNonBlockingCalls = true

func duplicateDescriptor(descriptor uintptr) (int, error) {
	return unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
}

func closeDescriptor(descriptor int) error { return unix.Close(descriptor) }
