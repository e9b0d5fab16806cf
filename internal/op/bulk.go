package op

import (
	"context"
	"runtime"
)

type bulkKey struct{}

// AsBulk marks work that is long enough to give way to whatever else the peer is asked.
func AsBulk(ctx context.Context) context.Context { return context.WithValue(ctx, bulkKey{}, true) }

// GiveWay makes the calling goroutine yield the processor to all others for the
// rest of its life, if ctx is that of bulk work. Go has no priorities, so the
// goroutine gets a thread of its own, which ends with it.
func GiveWay(ctx context.Context) {
	if canLowerPriority && ctx.Value(bulkKey{}) != nil {
		runtime.LockOSThread()
		lowerPriority()
	}
}

// A Crew runs short pieces of bulk work for goroutines that mostly wait for the
// network. Those can't give way themselves: each would hold one of the runtime's
// processors while the system kept it waiting, and there are hundreds.
type Crew struct {
	ctx  context.Context
	jobs chan func()
}

// NewCrew returns a crew of n threads, which last as long as ctx.
func NewCrew(ctx context.Context, n int) *Crew {
	c := &Crew{ctx: ctx, jobs: make(chan func())}
	for range n {
		go c.work()
	}
	return c
}

func (c *Crew) work() {
	GiveWay(AsBulk(c.ctx))
	for {
		select {
		case job := <-c.jobs:
			job()
		case <-c.ctx.Done():
			return
		}
	}
}

// Do returns the result of f, which must not wait for another peer. If ctx is
// that of bulk work, f waits its turn with the crew.
func (c *Crew) Do(ctx context.Context, f func() error) error {
	if ctx.Value(bulkKey{}) == nil {
		return f()
	}
	done := make(chan error, 1)
	select {
	case c.jobs <- func() { done <- f() }:
		return <-done
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}
