//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes is the Linux version without a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
