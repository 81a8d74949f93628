package runner

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListCores returns the cores on which this process may run.
func ListCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // On failure the set is empty, and nothing is pinned.
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// PinThread restricts a thread, 0 for the calling one, and its future children to
// cores. With no cores it does nothing.
func PinThread(threadID int, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("pin to cores %v: %w", cores, err)
	}
	return nil
}

// PinProcess applies PinThread to every thread of this process. The second pass
// covers threads that were created during the first.
func PinProcess(cores []int) error {
	for range 2 {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := PinThread(thread.PID, cores); err != nil {
				return err
			}
		}
	}
	return nil
}

// lowerThreadPriority adds niceIncrement to the nice value of the calling thread and
// its future children. That needs no privilege, and cannot be undone without one.
func lowerThreadPriority(niceIncrement int) error {
	const niceBias = 20 // the system call returns niceBias minus the nice value
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err == nil {
		err = unix.Setpriority(unix.PRIO_PROCESS, 0, niceBias-priority+niceIncrement)
	}
	if err != nil {
		return fmt.Errorf("add %d to the nice value: %w", niceIncrement, err)
	}
	return nil
}

// growPipe lets a pipe hold about a second of an encoder worker's log, so that the
// worker does not wait for a busy parent. A user's pipe quota may refuse that.
func growPipe(descriptor int) {
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, 1<<20)
}
