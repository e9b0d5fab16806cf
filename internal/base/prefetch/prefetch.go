// Package prefetch asks the processor for memory that will soon be read. Unlike a load, that holds nothing up.
package prefetch

import "unsafe"

// Slice starts to bring s into the cache. It only ever saves time, and on some processors does nothing.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}
