package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// identifyFile returns the inode number and the time of creation, which no copy keeps. Unlike
// the ctime, they survive a change of the owner, which Kubernetes makes at each mount of a volume.
func identifyFile(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	return fmt.Sprintf("%d-%d.%d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
