package op

import (
	"context"
	"sync/atomic"
	"time"
)

// grace is what an operation may spend on a preliminary, on top of its timeout.
const grace = 500 * time.Millisecond

// Share returns how much of d an operation can spare for an answer that it can do without: a quarter of its timeout, or the grace.
func Share(ctx context.Context, d time.Duration) time.Duration {
	if timeout := Timeout(ctx); timeout > 0 {
		return min(d, timeout, max(timeout/4, grace))
	}
	return d
}

// Charge takes time that an operation has spent on a preliminary, less the grace, off its timeout.
// The timeout is whole again once a wait has advanced, or ended in time.
func Charge(ctx context.Context, spent time.Duration) context.Context {
	if min(spent, Timeout(ctx)) <= grace {
		return ctx
	}
	t, _ := ctx.Value(timeoutKey{}).(timeout)
	owed := new(atomic.Int64)
	owed.Store(int64(t.left() - max(Timeout(ctx)-spent, 0) - grace))
	t.owed = owed
	return context.WithValue(ctx, timeoutKey{}, t)
}

// lessCharge returns what the next wait has for its first advance.
func (t timeout) lessCharge() time.Duration {
	left := t.left()
	if t.owed == nil {
		return left
	}
	return max(left-time.Duration(t.owed.Load()), min(left, grace))
}

func (p *Patience) forgive() {
	if p.owed != nil {
		p.owed.Store(0)
	}
}
