// Package task is how the parts of a station start goroutines, wake each other and share the processors.
package task

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/station/epoch"
)

// A Group is a station's goroutines. Unlike a WaitGroup, it may be added to while it is waited for.
type Group struct {
	Ctx  context.Context // ends when the station closes
	busy atomic.Int32

	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup
}

// Spawn runs f until the station closes. It reports false, having done nothing, if it has.
func (g *Group) Spawn(f func(ctx context.Context)) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.running.Go(func() { f(g.Ctx) })
	}
	return !g.closed
}

// Wait lets no more goroutines start, and waits for those that have.
func (g *Group) Wait() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.running.Wait()
}

// Busy reports whether a step of a flight or a job is running.
func (g *Group) Busy() bool { return g.busy.Load() > 0 }

// A Scope is the goroutines of one flight or job.
type Scope struct {
	Ctx     context.Context
	Running sync.WaitGroup

	group  *Group
	cancel context.CancelFunc
	step   func(epoch.Event)
	done   func()
}

// NewScope returns a scope that gives its events to step. It calls done when it has closed.
func (g *Group) NewScope(step func(epoch.Event), done func()) *Scope {
	sc := &Scope{group: g, step: step, done: done}
	sc.Ctx, sc.cancel = context.WithCancel(g.Ctx)
	return sc
}

// Do runs work in the background, and gives the machine the event that it ends in.
func (sc *Scope) Do(work func(context.Context) epoch.Event) {
	sc.Running.Add(1)
	started := sc.group.Spawn(func(context.Context) {
		defer sc.Running.Done()
		sc.group.busy.Add(1)
		defer sc.group.busy.Add(-1)
		sc.step(work(sc.Ctx))
	})
	if !started {
		sc.Running.Done()
	}
}

// Close stops the scope's work, and calls free once that has ended.
func (sc *Scope) Close(free func()) {
	sc.cancel()
	finish := func(context.Context) {
		sc.Running.Wait()
		free()
		sc.done()
	}
	if !sc.group.Spawn(finish) {
		finish(sc.Ctx)
	}
}

// A Bell wakes everyone who is listening. The zero value is ready.
type Bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// Listen returns a channel that the next ring closes. Listen before looking at what the bell is about.
func (b *Bell) Listen() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

// Ring wakes those who are listening.
func (b *Bell) Ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}

// Await waits for either channel, which may be nil, or for d. It reports false if ctx has ended.
func Await(ctx context.Context, d time.Duration, a, b <-chan struct{}) bool {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-a:
	case <-b:
	case <-t.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// CrashOnPanic, if deferred, makes a panic end the process even under a caller that recovers, as the link's handlers do.
// It is for state that all of a station shares: one that went on would be up to the others, and do nothing right.
func CrashOnPanic() {
	if p := recover(); p != nil {
		go panic(fmt.Sprintf("%v\n\n%s", p, debug.Stack()))
		select {}
	}
}

// Signal leaves word in a channel of capacity one.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Counter returns one of the station's metrics.
func Counter(name, help string) prometheus.Counter {
	return prometheus.NewCounter(prometheus.CounterOpts{Name: "tidewater_" + name + "_total", Help: help})
}
