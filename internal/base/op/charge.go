package op

import (
	"context"
	"sync"
	"time"
)

// A command's timeout bounds its time without progress, however many waits that falls into. So the
// waits of one command share a debt: the time that it has lost since it last got somewhere.
// Local work adds nothing to that, and nor does a timer that fires late on a busy machine.

const (
	// grace is how much of its debt a command is let off.
	grace = 500 * time.Millisecond
	// lastWord is what a wait has although the timeout is spent, to try another way or to ask why.
	lastWord = 750 * time.Millisecond
	// overrun bounds those two together.
	overrun = grace + lastWord
	// moment is the least time between two waits in which counted work makes up for the first having failed.
	moment = 500 * time.Millisecond
)

// A debt is one command's. The methods of a nil debt do nothing.
type debt struct {
	timeout time.Duration
	memory  *sync.Map

	mu    sync.Mutex
	lost  time.Duration
	moved time.Time // when the command last got somewhere

	failed  time.Time // when it last lost time
	counted bool      // it has done some work since then, but so far only for a moment
}

// Begin marks the start of a command, unless ctx is already that of one. Its waits then share its timeout, also
// where a step sets one of its own. It is apart from WithTimeout, whose context may serve many commands.
func Begin(ctx context.Context) context.Context {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	if t.owed != nil || t.full <= 0 {
		return ctx
	}
	t.owed = &debt{timeout: t.full, memory: new(sync.Map)}
	return context.WithValue(ctx, timeoutKey{}, t)
}

// Share returns how much of d an operation can spare for an answer that it can do without: a quarter of its timeout, or the grace.
func Share(ctx context.Context, d time.Duration) time.Duration {
	if timeout := Timeout(ctx); timeout > 0 {
		return min(d, timeout, max(timeout/4, grace))
	}
	return d
}

// Spare returns how much of d a step that the command can do without may wait, if half of the timeout is to be left for the rest.
func Spare(ctx context.Context, d time.Duration) time.Duration {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	if t.full <= 0 {
		return d
	}
	_, lost := t.next()
	return max(min(d, t.left()/2-lost), 0)
}

// Afresh returns a context with the whole timeout and a debt of its own, for a short step that must not be left out.
func Afresh(ctx context.Context) context.Context {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	old := t.owed
	t.owed = nil
	ctx = Begin(context.WithValue(ctx, timeoutKey{}, t))
	if d := debtOf(ctx); d != nil && old != nil {
		d.memory = old.memory
	}
	return ctx
}

// Charge adds to a command's debt some time that it has lost outside a Wait. It begins the command if need be.
func Charge(ctx context.Context, lost time.Duration) context.Context {
	ctx = Begin(ctx)
	if d := debtOf(ctx); d != nil && lost > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.credit()
		d.lost += min(lost, d.allows())
		d.failed, d.counted = time.Now(), false
	}
	return ctx
}

// Moved notes that a command has got somewhere between its waits, which clears its debt.
func Moved(ctx context.Context) { debtOf(ctx).clear() }

// Memory returns where a command notes what it has heard, so that the same again is no progress. Outside one with a timeout it is nil.
func Memory(ctx context.Context) *sync.Map {
	if d := debtOf(ctx); d != nil {
		return d.memory
	}
	return nil
}

func debtOf(ctx context.Context) *debt {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	return t.owed
}

// allows returns the longest that the next wait may be. That is never 0, which would mean no timeout. d.mu must be held.
func (d *debt) allows() time.Duration {
	left := d.timeout - d.lost
	return max(min(d.timeout, max(left+grace, min(left+overrun, lastWord))), time.Millisecond)
}

// next returns what the next wait has for its first advance, and the debt so far.
func (t timeout) next() (limit, lost time.Duration) {
	d := t.owed
	if d == nil || t.full <= 0 {
		return t.left(), 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.credit()
	d.counted = false
	return min(t.left(), d.allows()), d.lost
}

// count notes work that is counted. A moment of it between two vain waits is no progress.
func (d *debt) count() {
	if d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.counted = true
		d.credit()
	}
}

// credit clears the debt if counted work has had more than a moment. d.mu must be held.
func (d *debt) credit() {
	if d.counted && time.Since(d.failed) >= moment {
		d.lost, d.moved, d.counted = 0, time.Now(), false
	}
}

func (d *debt) clear() {
	if d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.lost, d.moved = 0, time.Now()
	}
}

// A start is how a wait began.
type start struct {
	at          time.Time
	limit, lost time.Duration
}

// addVain notes a wait that has failed. Time that it shared with other waits counts once.
func (d *debt) addVain(s start) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.moved.After(s.at) {
		s = start{at: d.moved, limit: d.timeout}
	}
	d.lost = max(d.lost, s.lost+min(time.Since(s.at), s.limit))
	d.failed, d.counted = time.Now(), false
}
