package partial

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Least is the length from which a start is worth its file and its Prefix.
	Least = 512
	// What a good link brings within firstSave is never written twice. After that, a process that is killed loses saveInterval.
	firstSave, saveInterval = time.Second, 250 * time.Millisecond
)

// A Saver is given what has arrived so far, and how much of that it has taken before. It reports whether it has it all now.
type Saver func(soFar []byte, from int) bool

// Saver returns one that saves under key.
func (s *Store) Saver(key Key) Saver {
	return func(soFar []byte, from int) bool { return s.Save(key, from, soFar[from:]) }
}

// An Arrival follows one long thing while it arrives, and has its start saved if it is slow or breaks off.
type Arrival struct {
	soFar atomic.Pointer[[]byte]
	save  Saver

	mu    sync.Mutex
	timer *time.Timer // nil once it has ended
	saved int
}

// Follow begins an arrival, which must end with Whole or Broken.
func Follow(save Saver) *Arrival {
	a := &Arrival{save: save}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer = time.AfterFunc(firstSave, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.timer != nil {
			a.flush()
			a.timer.Reset(saveInterval)
		}
	})
	return a
}

// Grew notes what has arrived so far. Those bytes must not change any more.
func (a *Arrival) Grew(soFar []byte) { a.soFar.Store(&soFar) }

func (a *Arrival) flush() {
	if soFar := a.soFar.Load(); soFar != nil && len(*soFar) > max(a.saved, Least-1) {
		if a.save(*soFar, a.saved) {
			a.saved = len(*soFar)
		} else {
			a.saved = 0
		}
	}
}

// Whole ends an arrival that needs no more saving.
func (a *Arrival) Whole() {
	a.soFar.Store(nil)
	a.Broken()
}

// Broken ends an arrival, and saves what it has brought.
func (a *Arrival) Broken() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer.Stop()
	a.timer = nil
	a.flush()
}
