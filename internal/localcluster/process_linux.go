package localcluster

import "syscall"

// newProcessAttributes gives the child its own process group, so that Ctrl-C reaches
// only the parent, which stops its children in order. Pdeathsig also ends a paused
// child, which cannot read the end of its standard input.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
