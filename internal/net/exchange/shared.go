package exchange

import (
	"context"
	"sync"

	"tidewater/internal/store/chunk"
)

// A shared does the same work once for all who want it at the same time. The zero value is ready.
//
// Unlike a singleflight group, it shares only success: the work runs under its
// first caller's context, and that caller's hanging up must not fail the others.
type shared[T any] struct {
	mu      sync.Mutex
	running map[chunk.Hash]*outcome[T]
}

type outcome[T any] struct {
	ended chan struct{}
	value T
	err   error
}

func (s *shared[T]) do(ctx context.Context, key chunk.Hash, work func() (T, error)) (value T, err error) {
	s.mu.Lock()
	o, joined := s.running[key]
	if !joined {
		if s.running == nil {
			s.running = map[chunk.Hash]*outcome[T]{}
		}
		o = &outcome[T]{ended: make(chan struct{})}
		s.running[key] = o
	}
	s.mu.Unlock()
	if !joined {
		o.value, o.err = work()
		s.mu.Lock()
		delete(s.running, key)
		s.mu.Unlock()
		close(o.ended)
		return o.value, o.err
	}
	select {
	case <-o.ended:
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
	if o.err != nil {
		return work()
	}
	return o.value, nil
}
