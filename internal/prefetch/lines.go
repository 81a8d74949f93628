//go:build amd64 || arm64

package prefetch

// loadLines prefetches each 64-byte cache line that has an address in [start, end).
// It is in assembly because Go exports no prefetch intrinsic.
func loadLines(start, end uintptr)
