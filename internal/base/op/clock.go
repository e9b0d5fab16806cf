package op

import (
	"context"
	"sync"
	"time"
)

// Each command has one clock, which shows the time that it has lost since it last got somewhere. All its waits
// count against one timeout on that clock.
//
//   - The clock runs while the command waits for peers. Local work doesn't run it, nor does a timer that fires late.
//   - Only what is new sets it back to zero: data that a wait was for, or work that passes its mark (see Reached).
//   - Work that is done again never sets it back. While such work moves, the clock stands still.
//   - Whatever else comes, a silent peer has one timeout in all (see Patience).
//   - It goes with the command to another process, and comes back (see Reading).

const (
	// grace is how much lost time a command is let off.
	grace = 500 * time.Millisecond
	// lastWord is what a wait has although the timeout is spent, to try another way or to ask why.
	lastWord = 750 * time.Millisecond
	// overrun bounds those two together. It leaves some of the 1.5 s by which a command may be late.
	overrun = grace + lastWord
	// moment is the least time between two waits in which local work makes up for the first having failed.
	moment = 500 * time.Millisecond
	// longestStep is the most time for which one step of repeated work stops the clock. The rest was a wait.
	longestStep = time.Second
)

// A clock is one command's. The methods of a nil clock do nothing.
type clock struct {
	timeout time.Duration
	marks   *Furthest[any]

	mu      sync.Mutex
	lost    time.Duration       // in waits that have ended
	running map[*start]struct{} // the waits that have not

	waited  time.Duration // see Patience
	tallied time.Time     // up to when

	stuck   time.Time // when the first of its waits in vain began; zero if none has ended since it was set back
	failed  time.Time // when it last lost time
	counted bool      // it has done new local work since then, but so far only for a moment
}

func newClock(timeout time.Duration) *clock {
	return &clock{timeout: timeout, marks: new(Furthest[any]), running: map[*start]struct{}{}}
}

// A start is how a wait began, or how it stood when the clock was last set back.
type start struct {
	at          time.Time
	limit, lost time.Duration
}

// shows returns what the clock shows if the wait is in vain. Time that it shares with other waits thus counts once.
func (s *start) shows() time.Duration { return s.lost + min(time.Since(s.at), s.limit) }

// Begin starts a command's clock, unless ctx has one or has no timeout. All waits count against it, also where a step
// sets a timeout of its own. It is apart from WithTimeout, whose context may serve many commands.
func Begin(ctx context.Context) context.Context {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	if t.clock != nil || t.full <= 0 {
		return ctx
	}
	t.clock = newClock(t.full)
	return context.WithValue(ctx, timeoutKey{}, t)
}

// Reached notes that some work of a command has come as far as mark, which is at least 1. If the command has never had
// that work so far, its clock is set back and Reached reports true. So a retry, or the same answer again, renews nothing.
// The name must be comparable, and of a type of the caller's own. It is kept until the command ends.
//
// A wait that is under way keeps its limit: see Watchdog.Advanced. Without a clock, Reached reports false.
func Reached(ctx context.Context, name any, mark int64) (isNew bool) {
	c := clockOf(ctx)
	if c == nil {
		return false
	}
	isNew, step := c.marks.move(name, mark)
	if isNew {
		c.set(0)
	} else {
		c.stoodFor(min(step, longestStep))
	}
	return isNew
}

// HasReached reports whether Reached has been told of some work.
func HasReached(ctx context.Context, name any) bool {
	c := clockOf(ctx)
	return c != nil && c.marks.has(name)
}

// Spend runs the clock until stop is called, for a wait that needs no Watchdog to end it.
func Spend(ctx context.Context) (stop func()) {
	c := clockOf(ctx)
	if c == nil {
		return func() {}
	}
	s := c.run(c.timeout + overrun)
	return func() { c.stop(s) }
}

// Charge puts time on the clock that turns out afterwards to have been lost. It begins the command if need be.
func Charge(ctx context.Context, lost time.Duration) context.Context {
	ctx = Begin(ctx)
	if c := clockOf(ctx); c != nil && lost > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.credit()
		c.lost += min(lost, c.allows())
		c.failed, c.counted = time.Now(), false
	}
	return ctx
}

// A Reading is a clock as it is sent to another process.
type Reading struct{ Timeout, Lost time.Duration }

// Left returns what is left of the timeout, which is negative once that is overrun.
func (r Reading) Left() time.Duration { return r.Timeout - r.Lost }

// Read returns what the command's clock shows, with the waits that are under way.
func Read(ctx context.Context) Reading {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	r := Reading{Timeout: t.left()}
	if c := t.clock; c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.credit()
		r.Lost = c.lost
		for s := range c.running {
			r.Lost = max(r.Lost, s.shows())
		}
	}
	return r
}

// Stuck returns for how long the command has got nowhere. Unlike its clock, that includes the local work between its waits.
func Stuck(ctx context.Context) time.Duration {
	lost := Read(ctx).Lost
	if c := clockOf(ctx); c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.stuck.IsZero() {
			return max(lost, time.Since(c.stuck))
		}
	}
	return lost
}

// Resume has a command go on from what its clock showed in another process. It begins the command if need be.
func Resume(ctx context.Context, r Reading) context.Context {
	ctx = Begin(WithTimeout(ctx, r.Timeout))
	clockOf(ctx).set(max(r.Lost, 0))
	return ctx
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

// Last returns a context for a command's last step, which ends when the command would otherwise be late.
func Last(ctx context.Context) (context.Context, context.CancelFunc) {
	r := Read(ctx)
	if r.Timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return Limit(ctx, max(r.Left()+overrun, grace/2))
}

// Afresh returns a context with the whole timeout and a clock of its own, for a short step that must not be left out.
// What the command has heard before is not new to that clock either.
func Afresh(ctx context.Context) context.Context {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	old := t.clock
	t.clock = nil
	ctx = Begin(context.WithValue(ctx, timeoutKey{}, t))
	if c := clockOf(ctx); c != nil && old != nil {
		c.marks = old.marks
	}
	return ctx
}

// Aside returns a context for a step whose answers bring the command no nearer to its end. The step's waits have what is
// left of the timeout, and its progress renews only those. When done is called, the time that it has lost goes on the clock.
func Aside(ctx context.Context) (_ context.Context, done func()) {
	if clockOf(ctx) == nil {
		return ctx, func() {}
	}
	aside := Afresh(WithTimeout(ctx, Timeout(ctx)))
	return aside, func() { Charge(ctx, Read(aside).Lost) }
}

func clockOf(ctx context.Context) *clock {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	return t.clock
}

// allows returns the longest that the next wait may be. That is never 0, which would mean no timeout. c.mu must be held.
func (c *clock) allows() time.Duration {
	left := c.timeout - c.lost
	return max(min(c.timeout, max(left+grace, min(left+overrun, lastWord))), time.Millisecond)
}

// next returns what the next wait has for its first advance, and the time lost in earlier ones.
func (t timeout) next() (limit, lost time.Duration) {
	c := t.clock
	if c == nil || t.full <= 0 {
		return t.left(), 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.credit()
	c.counted = false
	return min(t.left(), c.allows()), c.lost
}

// A stage names the work that Report is told of.
type stage string

// count notes local work. A moment of it between two vain waits is no progress, even if it is new.
func (c *clock) count(p Progress) {
	if c != nil && c.marks.Passes(stage(p.Stage), p.Done) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.counted = true
		c.credit()
	}
}

// credit sets the clock back if new local work has had more than a moment. c.mu must be held.
func (c *clock) credit() {
	if c.counted && time.Since(c.failed) >= moment {
		c.setLocked(0)
	}
}

func (c *clock) set(lost time.Duration) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.setLocked(lost)
	}
}

func (c *clock) setLocked(lost time.Duration) {
	now := time.Now()
	if c.lost, c.counted, c.stuck = lost, false, (time.Time{}); lost > 0 {
		c.failed = now
	}
	for s := range c.running {
		*s = start{now, max(s.limit, c.timeout), lost}
	}
}

// stoodFor takes the last d off the waits that are under way.
func (c *clock) stoodFor(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.running {
		s.at = s.at.Add(min(d, time.Since(s.at)))
	}
}

// run notes a wait, which can lose at most limit.
func (c *clock) run(limit time.Duration) *start {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &start{time.Now(), limit, c.lost}
	c.tally()
	c.running[s] = struct{}{}
	return s
}

// stop leaves a wait's time on the clock.
func (c *clock) stop(s *start) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.tally()
		delete(c.running, s)
		if c.stuck.IsZero() {
			c.stuck = s.at
		}
		c.lost = max(c.lost, s.shows())
		c.failed, c.counted = time.Now(), false
	}
}

// answered ends a wait that has got what it was for.
func (c *clock) answered(s *start) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.tally()
		delete(c.running, s)
		c.setLocked(0)
	}
}
