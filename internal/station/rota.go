package station

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"tidewater/internal/op"
)

// longestPause bounds how long a step of large work waits for small work, so that it goes on under any load.
const longestPause = 50 * time.Millisecond

// A rota shares a station's processors between large calls and small. Go has no
// priorities, so large work takes short steps, and pauses between them while small work runs.
type rota struct {
	turns  chan struct{} // bounds the steps running for streams, of which there may be hundreds
	urgent atomic.Int32
	calm   bell
	alone  bool // there is one processor
}

func newRota() *rota {
	return &rota{turns: make(chan struct{}, op.Workers()), alone: op.Workers() == 1}
}

// hurry holds large work back until done is called. It is for work that doesn't wait for other peers.
func (r *rota) hurry() (done func()) {
	r.urgent.Add(1)
	return func() {
		if r.urgent.Add(-1) == 0 {
			r.calm.ring()
		}
	}
}

// pause is called by large work between its steps.
func (r *rota) pause(ctx context.Context) {
	if r.alone {
		runtime.Gosched() // or each goroutine that a small request passes through would wait for a preemption
	}
	if r.urgent.Load() > 0 {
		if calm := r.calm.listen(); r.urgent.Load() > 0 {
			await(ctx, longestPause, calm, nil)
		}
	}
}

// do runs one step of a stream's work, which must not wait for another peer.
func (r *rota) do(ctx context.Context, large bool, step func() error) error {
	if !large {
		return step()
	}
	select {
	case r.turns <- struct{}{}:
		defer func() { <-r.turns }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	r.pause(ctx)
	return step()
}
