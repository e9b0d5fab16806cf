package peers

import (
	"sync"
	"time"
)

// LongestStall is the most that a station counts against the others of a time in which it stood still itself.
const LongestStall = time.Second

// A Watch is a timer for another station's silence. It runs in steps, so that a stall of this station uses up only one.
type Watch struct {
	expired func()

	mu   sync.Mutex
	step *time.Timer // nil while it is stopped
}

// NewWatch calls expired once d has passed. That must not use the watch.
func NewWatch(d time.Duration, expired func()) *Watch {
	w := &Watch{expired: expired}
	w.Reset(d)
	return w
}

// Reset starts it afresh.
func (w *Watch) Reset(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stop()
	w.run(d)
}

// Stop stops it, until it is reset.
func (w *Watch) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stop()
}

func (w *Watch) stop() {
	if w.step != nil {
		w.step.Stop()
		w.step = nil
	}
}

func (w *Watch) run(left time.Duration) {
	var step *time.Timer
	step = time.AfterFunc(min(left, LongestStall), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case w.step != step: // it was stopped or reset as this fired
		case left > LongestStall:
			w.run(left - LongestStall)
		default:
			w.expired()
		}
	})
	w.step = step
}
