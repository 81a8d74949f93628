// Package prefetch asks the CPU to load memory into its cache, without waiting for it. It never faults.
package prefetch

import "unsafe"

// LoadValue prefetches *pointer, unless pointer is nil.
func LoadValue[T any](pointer *T) {
	if pointer != nil {
		loadBytes(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}
