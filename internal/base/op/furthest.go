package op

import (
	"sync"
	"time"
)

// Furthest remembers how far each of some pieces of work has ever come. An attempt that starts
// one afresh makes progress only once it gets further. The zero value is ready, and safe for concurrent use.
type Furthest[K comparable] struct {
	mu    sync.Mutex
	marks map[K]mark
}

type mark struct {
	highest, latest int64
	moved           time.Time // to latest
}

// Passes notes that a piece of work has come to done, and reports whether that is further than ever.
func (f *Furthest[K]) Passes(work K, done int64) bool {
	isNew, _ := f.move(work, done)
	return isNew
}

// move is Passes. If the work has gone forward since it was last noted, it also returns how long that step took.
func (f *Furthest[K]) move(work K, done int64) (isNew bool, step time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	was, now := f.marks[work], time.Now()
	if done == was.latest {
		return false, 0
	} else if done > was.latest && was.latest > 0 {
		step = now.Sub(was.moved)
	}
	if f.marks == nil {
		f.marks = map[K]mark{}
	}
	f.marks[work] = mark{max(was.highest, done), done, now}
	return done > was.highest, step
}

func (f *Furthest[K]) has(work K) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.marks[work].highest > 0
}
