//go:build !linux

package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// identifyFile returns the inode number, which a copy does not keep.
func identifyFile(path string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fmt.Sprint(status.Ino), err
}
