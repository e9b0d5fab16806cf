package boat

import (
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
)

func TestAStepThatAPrefetchHasHeldUpIsTriedAgainAfterIt(t *testing.T) {
	for _, moving := range []bool{true, false} {
		p := &Prefetcher{next: make(chan history.Root, 1), done: make(chan struct{})}
		go func() { <-p.next; close(p.done) }()
		err := p.beside(func() error {
			select {
			case <-p.done:
				return nil
			default:
			}
			if moving {
				p.advances.Add(1)
			}
			return op.ErrUnreachable
		})
		if p.offer(history.Root{}); (err == nil) != moving {
			t.Errorf("beside a prefetch that was moving (%t), the step ended with: %v", moving, err)
		}
	}
}
