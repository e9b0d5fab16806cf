package op

import (
	"context"
	"sync"
	"time"
)

const (
	// overslept is how late a timer is if the process has stood still.
	overslept = 250 * time.Millisecond
	// awakening is how long such a process then has to read the answers that came meanwhile.
	awakening = 500 * time.Millisecond
)

// An alarm is a timer for a wait for peers. When a process wakes, its timers fire before it has read
// what is waiting. So one that is found to have overslept rings a moment later, but only once.
type alarm struct {
	mu      sync.Mutex
	timer   *time.Timer
	due     time.Time
	snoozed bool
	stopped bool
}

func newAlarm(d time.Duration, ring func()) *alarm {
	a := &alarm{due: time.Now().Add(d)}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer = time.AfterFunc(d, func() {
		if a.rings() {
			ring()
		}
	})
	return a
}

func (a *alarm) rings() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	late := time.Since(a.due)
	if late < overslept || a.snoozed || a.stopped {
		return late >= 0 // or it was reset as it fired
	}
	a.snoozed, a.due = true, time.Now().Add(awakening)
	a.timer.Reset(awakening)
	return false
}

func (a *alarm) Reset(d time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.due = time.Now().Add(d)
	a.timer.Reset(d)
}

// Stop reports whether it was still to ring.
func (a *alarm) Stop() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stopped = true
	return a.timer.Stop()
}

// Limit is context.WithTimeout for a question to peers: a process that has stood still gets a moment to read the answer.
func Limit(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	a := newAlarm(d, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() { a.Stop(); cancel(context.Canceled) }
}
