package op

import "sync"

// Furthest remembers how far each of some pieces of work has ever come. An attempt that starts
// one afresh makes progress only once it gets further. The zero value is ready, and safe for concurrent use.
type Furthest[K comparable] struct {
	mu      sync.Mutex
	reached map[K]int64
}

// Passes notes that a piece of work has come to done, and reports whether that is further than ever.
func (f *Furthest[K]) Passes(work K, done int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if done <= f.reached[work] {
		return false
	}
	if f.reached == nil {
		f.reached = map[K]int64{}
	}
	f.reached[work] = done
	return true
}
