package op

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A Lock is a lock whose holder may wait for peers. Whoever queues behind it is
// then waiting for those peers too, and so must not outlast its own timeout.
// Behind a holder that is getting somewhere, it waits as long as that takes.
// The zero value is free.
type Lock struct {
	once   sync.Once
	taken  chan struct{}
	holder atomic.Pointer[holder] // nil while it is free
}

// A holder is how an operation's waits have gone while it has had a turn.
type holder struct {
	outer    *holder // of a turn that it took before
	waits    atomic.Int64
	advances atomic.Int64
}

type holderKey struct{}

// ErrQueued reports that an operation has spent its timeout behind a holder that was getting nowhere.
var ErrQueued = Unreachable("other work on this peer must end first, and is waiting for peers; try again later")

// turnTick is how often those in a queue look at the holder.
const turnTick = 50 * time.Millisecond

func (t *Lock) slot() chan struct{} {
	t.once.Do(func() { t.taken = make(chan struct{}, 1) })
	return t.taken
}

// Unlock gives up the turn.
func (t *Lock) Unlock() {
	t.holder.Store(nil)
	<-t.slot()
}

// Take waits for the turn, and returns the context to work under while it is held.
// Time lost behind a holder that was getting nowhere comes off the operation's
// timeout until it has given up all its turns, or a queue would multiply that timeout.
func (t *Lock) Take(ctx context.Context) (context.Context, error) {
	var lost time.Duration
	select {
	case t.slot() <- struct{}{}:
	default:
		var err error
		if lost, err = t.queue(ctx); err != nil {
			return ctx, err
		}
	}
	h := new(holder)
	h.outer, _ = ctx.Value(holderKey{}).(*holder)
	t.holder.Store(h)
	return context.WithValue(charge(ctx, lost), holderKey{}, h), nil
}

// queue takes the turn, and returns for how long its holders had been getting nowhere.
func (t *Lock) queue(ctx context.Context) (lost time.Duration, err error) {
	limit := cmp.Or(Timeout(ctx), outageTimeout)
	_, shown := Wait(ctx) // to those who queue for the turns that this operation has already
	defer shown.End()
	defer shown.GiveUp() // to come to its turn is no progress
	ticker := time.NewTicker(turnTick)
	defer ticker.Stop()
	var last *holder
	var advances int64
	for lost < limit {
		select {
		case t.slot() <- struct{}{}:
			return lost, nil
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-ticker.C:
		}
		h := t.holder.Load()
		switch {
		case h != nil && h == last && h.advances.Load() != advances:
			lost = 0
			shown.Advanced()
		case h != nil && h.waits.Load() > 0:
			lost += turnTick
		default: // a moment of local work between two vain waits is no progress, but a long time is
			if lost = max(lost-turnTick, 0); lost == 0 {
				shown.Advanced()
			}
		}
		if last = h; h != nil {
			advances = h.advances.Load()
		}
	}
	return 0, ErrQueued
}

// A timeout is what WithTimeout set.
type timeout struct {
	full  time.Duration
	lost  *atomic.Int64 // in queues; nil outside a turn, as the context may serve many operations
	clock *clock        // nil outside a command
}

// left keeps a quarter, so that an operation which comes to its turn late still gets to try.
func (t timeout) left() time.Duration {
	if t.lost == nil {
		return t.full
	}
	return max(t.full-time.Duration(t.lost.Load()), t.full/4)
}

func charge(ctx context.Context, lost time.Duration) context.Context {
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	if t.lost == nil {
		t.lost = new(atomic.Int64)
		ctx = context.WithValue(ctx, timeoutKey{}, t)
	}
	t.lost.Add(int64(lost))
	return ctx
}

// Waits returns a context to work under, and a function that reports whether that work is waiting for peers or for a turn.
func Waits(ctx context.Context) (_ context.Context, waiting func() bool) {
	h := new(holder)
	h.outer, _ = ctx.Value(holderKey{}).(*holder)
	return context.WithValue(ctx, holderKey{}, h), func() bool { return h.waits.Load() > 0 }
}

// Watch returns a context to work under, and a function that reports whether
// that work is waiting for peers, and has got nothing from them since the last call.
func Watch(ctx context.Context) (_ context.Context, stalled func() bool) {
	h, last := new(holder), int64(0)
	h.outer, _ = ctx.Value(holderKey{}).(*holder)
	return context.WithValue(ctx, holderKey{}, h), func() bool {
		before := last
		last = h.advances.Load()
		return h.waits.Load() > 0 && last == before
	}
}

// Waiting shows a wait that has a limit of its own to those who Watch, or queue behind it, until done is called.
func Waiting(ctx context.Context) (done func()) {
	first, _ := ctx.Value(holderKey{}).(*holder)
	add := func(n int64) {
		for h := first; h != nil; h = h.outer {
			h.waits.Add(n)
		}
	}
	add(1)
	return func() { add(-1) }
}

// Repeating is Waiting for work that has failed and is tried again. What that does under the returned context is no progress to them.
func Repeating(ctx context.Context) (_ context.Context, done func()) {
	return context.WithValue(ctx, holderKey{}, (*holder)(nil)), Waiting(ctx)
}

// EndIfStuck returns a context that ends with why once its work has only waited for the timeout, while hopeless reports true
// of that time. It is for work with many waits that have limits of their own (see Waiting).
func EndIfStuck(ctx context.Context, hopeless func(since time.Time) bool, why error) (context.Context, context.CancelFunc) {
	timeout := Timeout(ctx)
	ctx, waiting := Waits(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	h, _ := ctx.Value(holderKey{}).(*holder)
	go func() {
		for lost := time.Duration(0); timeout > 0 && Sleep(ctx, turnTick) == nil; {
			if h.advances.Swap(0) > 0 {
				lost = 0
			} else if !waiting() {
				lost = max(lost-turnTick, 0)
			} else if lost = min(lost+turnTick, timeout+grace); lost == timeout+grace && hopeless(time.Now().Add(-timeout)) {
				cancel(why)
			}
		}
	}()
	return ctx, func() { cancel(context.Canceled) }
}
