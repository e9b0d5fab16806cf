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
	// It is counted in naps, so that a process which stands still again loses only one of them.
	naps = 10
)

// An alarm is a timer for a wait for peers. When a process wakes, its timers fire before it has read what is waiting.
// So an alarm that oversleeps, at its time or just before, rings only once the process has run for a moment.
type alarm struct {
	mu        sync.Mutex
	timer     *time.Timer
	look, due time.Time // when the timer fires next, and when it is to ring
	wound     time.Time // when it was last given its time
	napped    int
	off       bool // it has rung, or been stopped
}

func newAlarm(d time.Duration, ring func()) *alarm {
	a := new(alarm)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer = time.AfterFunc(d, func() {
		if a.rings() {
			ring()
		}
	})
	a.wound = time.Now()
	a.set(d)
	return a
}

// set needs a.mu.
func (a *alarm) set(d time.Duration) {
	now := time.Now()
	if a.due = now.Add(d); d > awakening {
		d -= awakening
	}
	a.look = now.Add(d)
	a.timer.Reset(d)
}

func (a *alarm) rings() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	left := time.Until(a.due)
	if a.off {
		return false
	} else if a.napped < naps && (a.napped > 0 || time.Since(a.look) >= overslept) {
		a.napped++
		a.timer.Reset(awakening / naps)
	} else if a.off = left <= 0; !a.off {
		a.set(left)
	}
	return a.off
}

func (a *alarm) Reset(d time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.wound, a.napped = time.Now(), 0
	a.set(d)
}

func (a *alarm) isHalfOver() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.wound) > time.Until(a.due)
}

// Extend is Reset, unless that would have it ring sooner.
func (a *alarm) Extend(d time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Until(a.due) < d {
		a.set(d)
	}
}

// Stop reports whether it was still to ring.
func (a *alarm) Stop() (pending bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer.Stop()
	pending, a.off = !a.off, true
	return pending
}

// Limit is context.WithTimeout for a question to peers: a process that has stood still gets a moment to read the answer.
func Limit(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	a := newAlarm(d, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() { a.Stop(); cancel(context.Canceled) }
}
