// Package op holds what every layer knows about the operation it is working
// for: how a failure is classed, where progress goes, and how long to wait for
// peers.
package op

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	// ErrBadInput marks a request that was refused before it changed anything.
	ErrBadInput = errors.New("bad input")
	// ErrUnreachable marks data or peers that could not be reached in time.
	ErrUnreachable = errors.New("unreachable")
)

// classed is an error that belongs to a class without repeating its name.
type classed struct{ class, cause error }

func (e classed) Error() string   { return e.cause.Error() }
func (e classed) Unwrap() []error { return []error{e.class, e.cause} }

// BadInput formats an error that matches ErrBadInput, unless it wraps an I/O error, or a lack of room or files.
// The input may then be sound.
func BadInput(format string, args ...any) error {
	err := fmt.Errorf(format, args...)
	for _, ofMachine := range []error{syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		if errors.Is(err, ofMachine) {
			return err
		}
	}
	return classed{ErrBadInput, err}
}

// Unreachable formats an error that matches ErrUnreachable.
func Unreachable(format string, args ...any) error {
	return classed{ErrUnreachable, fmt.Errorf(format, args...)}
}

// Progress says how far one stage of a long operation has come.
type Progress struct {
	Stage string `json:"stage"`
	Unit  string `json:"unit"` // "bytes", "records", "segments" or empty
	Done  int64  `json:"done"`
	Total int64  `json:"total"` // 0 if unknown
}

type progressKey struct{}

// WithProgress returns a context whose operations report to f, possibly from
// several goroutines at once.
func WithProgress(ctx context.Context, f func(Progress)) context.Context {
	return context.WithValue(ctx, progressKey{}, f)
}

// Report passes p to the context's listener, if it has one. A stage that gets further than ever sets the command's
// clock back, unless that takes only a moment.
func Report(ctx context.Context, p Progress) {
	if p.Done > 0 {
		clockOf(ctx).count(p)
	}
	if f, ok := ctx.Value(progressKey{}).(func(Progress)); ok {
		f(p)
	}
}

// Without a timeout of its own, an operation gives up soon if nobody answers
// at all, but rides out an outage once it is under way.
const (
	FirstContactTimeout = 15 * time.Second
	outageTimeout       = 2 * time.Minute
)

type timeoutKey struct{}

// WithTimeout sets how long the context's operations wait for peers without
// getting anywhere. It is not a deadline: work that advances may take longer.
func WithTimeout(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, timeoutKey{}, timeout{full: d, clock: clockOf(ctx)})
}

// Timeout returns what WithTimeout set, less what the command has lost since it last got somewhere; or 0.
func Timeout(ctx context.Context) time.Duration {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	limit, _ := t.next()
	return limit
}

// AtMost returns the shorter of d and the operation's timeout, for a wait that has a limit of its own.
func AtMost(ctx context.Context, d time.Duration) time.Duration {
	if timeout := Timeout(ctx); timeout > 0 {
		return min(d, timeout)
	}
	return d
}

// Within gives a step a timeout of d, or the operation's if that is shorter. What the command
// has lost so far shortens the step's waits only until it gets somewhere.
func Within(ctx context.Context, d time.Duration) context.Context {
	if t, _ := ctx.Value(timeoutKey{}).(timeout); t.full > 0 {
		d = min(d, t.left())
	}
	return WithTimeout(ctx, d)
}

// Watchdog watches one wait for peers, and ends it when it stops advancing.
type Watchdog struct {
	timer    *alarm
	limit    time.Duration
	ended    atomic.Bool
	cancel   context.CancelCauseFunc
	listener func()  // may be nil
	holder   *holder // of the turns under which it waits
	clock    *clock  // may be nil
	start    *start  // on that clock
	began    time.Time
	ctx      context.Context
	arrived  Furthest[any]
	advanced atomic.Int64 // when Advanced was last called, as a time since its start; or 0

	forfeited atomic.Bool // since it was last renewed
}

type waitKey struct{}

type advancesKey struct{}

// WithAdvances returns a context whose waits call f each time that they get somewhere, possibly from several goroutines at once.
func WithAdvances(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, advancesKey{}, f)
}

// Wait returns a context that is cancelled, with ErrUnreachable as its cause,
// once the operation's timeout passes with no call of Advanced.
func Wait(ctx context.Context) (context.Context, *Watchdog) {
	first, later := FirstContactTimeout, outageTimeout
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	limit, _ := t.next()
	if t.full > 0 {
		first, later = limit, t.left()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	p := &Watchdog{limit: later, cancel: cancel, ctx: ctx, clock: t.clock, start: t.clock.run(first), began: time.Now()}
	p.listener, _ = ctx.Value(advancesKey{}).(func())
	p.holder, _ = ctx.Value(holderKey{}).(*holder)
	for h := p.holder; h != nil; h = h.outer {
		h.waits.Add(1)
	}
	p.timer = newAlarm(first, func() { cancel(ErrUnreachable) })
	return context.WithValue(ctx, waitKey{}, p), p
}

// justNow is how long after an advance the parts that arrive need not be noted. A fast link brings millions.
const justNow = 100 * time.Millisecond

// Arriving notes that a part of something long has come, for which the context's innermost wait is waiting. On a slow link the
// whole may take longer than the timeout. Only more of it than ever before is progress, and Arriving reports whether the wait is advancing.
func Arriving(ctx context.Context, what any, part int64) bool {
	p, _ := ctx.Value(waitKey{}).(*Watchdog)
	if p == nil {
		return false
	} else if last := time.Duration(p.advanced.Load()); last > 0 && time.Since(p.began)-last < justNow {
		return true
	} else if !p.arrived.Passes(what, part) {
		return false
	}
	p.renew()
	return true
}

// IsHalfOver reports whether the context's innermost wait has less time left than it has gone without an advance.
func IsHalfOver(ctx context.Context) bool {
	p, _ := ctx.Value(waitKey{}).(*Watchdog)
	return p != nil && p.timer.isHalfOver()
}

// Advanced notes that the wait has got something new. That renews its limit, and sets the command's clock back.
func (p *Watchdog) Advanced() {
	p.advanced.Store(int64(time.Since(p.began)))
	p.renew()
}

func (p *Watchdog) renew() {
	p.clock.set(0)
	p.forfeited.Store(false)
	if !p.ended.Load() {
		p.timer.Reset(p.limit)
	}
	if p.listener != nil {
		p.listener()
	}
	for h := p.holder; h != nil; h = h.outer {
		h.advances.Add(1)
	}
}

// Linger keeps the wait from ending before the next step of work that moves, but may well come to nothing. The clock runs
// on. The step has a second, or twice the usual time if that is more.
func (p *Watchdog) Linger(usual time.Duration) {
	if !p.ended.Load() {
		p.timer.Extend(min(max(longestStep, 2*usual), p.limit))
	}
}

// GiveUp notes that the wait is to end although it has got nothing new.
func (p *Watchdog) GiveUp() { p.cancel(context.Canceled) }

// End releases the watch and cancels its context. A wait that ends before its context does has got somewhere.
func (p *Watchdog) End() {
	if p.ended.Swap(true) {
		return
	}
	for h := p.holder; h != nil; h = h.outer {
		h.waits.Add(-1)
	}
	if !p.timer.Stop() || p.ctx.Err() != nil {
		p.clock.stop(p.start)
	} else {
		p.clock.answered(p.start)
	}
	p.cancel(context.Canceled)
}

// Sleep waits for d, and returns the cause if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-t.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
