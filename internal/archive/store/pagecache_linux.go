package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPageCache drops the clean pages of file, so that later reads return what the disk holds.
// It ignores errors, because a file system that refuses the call must not prevent a start.
func evictPageCache(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
	}
}
