//go:build !linux

package runner

// ListCores returns nothing, because only Linux can pin processes.
func ListCores() []int { return nil }

// PinThread does nothing on this operating system.
func PinThread(int, []int) error { return nil }

// PinProcess does nothing on this operating system.
func PinProcess([]int) error { return nil }

func lowerThreadPriority(int) error { return nil }

func growPipe(int) {}
