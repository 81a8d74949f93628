//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadBytes prefetches each line of 64 bytes that the range touches.
//
//go:noescape
func loadBytes(address unsafe.Pointer, size uintptr)
