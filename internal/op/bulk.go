package op

import (
	"context"
	"os"
	"runtime"
)

// maxWorkers bounds the memory of one piece of work on a large machine.
const maxWorkers = 16

// Workers is how many goroutines a piece of work keeps busy.
func Workers() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxWorkers) }

// SpareProcessors gives the runtime more processors than a round's builders and a
// crew can hold, so that they may give way. It is for a program's main function to
// call. A limit that the operator or a container has set stays.
func SpareProcessors() {
	if now := runtime.GOMAXPROCS(0); canLowerPriority && os.Getenv("GOMAXPROCS") == "" && now == runtime.NumCPU() {
		runtime.GOMAXPROCS(max(now, 2*Workers()+1))
	}
}

type bulkKey struct{}

// AsBulk marks work that is long enough to give way to whatever else the peer is asked.
func AsBulk(ctx context.Context) context.Context { return context.WithValue(ctx, bulkKey{}, true) }

// GiveWay makes the calling goroutine yield the processor to all others for the
// rest of its life, if ctx is that of bulk work. Go has no priorities, so the
// goroutine gets a thread of its own, which ends with it.
//
// A thread that the system keeps waiting still holds one of the runtime's
// processors. Unless there are some to spare, nothing gives way.
func GiveWay(ctx context.Context) {
	if canLowerPriority && ctx.Value(bulkKey{}) != nil && runtime.GOMAXPROCS(0) > 2*Workers() {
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

// NewCrew returns a crew whose threads last as long as ctx.
func NewCrew(ctx context.Context) *Crew {
	c := &Crew{ctx: ctx, jobs: make(chan func())}
	for range Workers() {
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
