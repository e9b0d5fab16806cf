package boat

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/keep"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
)

const (
	// prefetchTimeout is how long a prefetch may get nowhere beside the call. Finish fetches whatever is left.
	prefetchTimeout = 10 * time.Second
	// roomForTheCall is the free space below which a prefetch waits until the head
	// has moved. On a disk that it had filled, the call could not store its result.
	roomForTheCall = 512 << 20
	roomInterval   = 100 * time.Millisecond
)

// A Prefetcher fetches a query's data while the boat uploads and the shore
// settles, when the downlink would be idle. The call never waits for it, and
// never hears of its failures.
type Prefetcher struct {
	data     *keep.Prefetch
	foreseen *index.Selection
	next     chan history.Root // the latest that has not been started on
	done     chan struct{}
	cancel   context.CancelFunc
	advances atomic.Int64
}

// StartPrefetch returns a prefetcher for b's calls, which must be closed.
func (b Boat) StartPrefetch(ctx context.Context, data *keep.Prefetch) *Prefetcher {
	p := &Prefetcher{data: data, foreseen: data.Foreseen(), next: make(chan history.Root, 1), done: make(chan struct{})}
	ctx, p.cancel = context.WithCancel(op.WithAdvances(briefly(ctx), func() { p.advances.Add(1) }))
	hasRoom := func() bool { return b.X.Store.Free() >= roomForTheCall }
	go func() {
		for hasRoom() && op.Sleep(ctx, roomInterval) == nil {
		}
		p.cancel()
	}()
	go func() {
		defer close(p.done)
		defer p.cancel()
		for {
			select {
			case root := <-p.next:
				if root.Hash.IsZero() || !hasRoom() {
					return
				}
				_ = data.Fetch(ctx, root) // Finish fetches what this leaves
			case <-ctx.Done():
				return
			}
		}
	}()
	return p
}

// prefetch starts on the root that is nearest to the one that the call will end
// with: the station's head, unless the call will leave the boat's where it is.
// Each attempt does so, which resumes a prefetch that the same outage ended.
func (c *call) prefetch(ctx context.Context, root history.Root) {
	var err error
	if c.NoWait {
		root, err = history.LoadRoot(ctx, c.X.Store, c.hello.Bases[0])
	}
	if err == nil && root.Valid() {
		c.Prefetcher.offer(root)
	}
}

// briefly also keeps a prefetch's progress from being taken for the call's.
func briefly(ctx context.Context) context.Context {
	return op.WithProgress(op.Within(ctx, prefetchTimeout), func(op.Progress) {})
}

// offer has root fetched next, in place of any that is waiting. The zero root ends the work. p may be nil.
func (p *Prefetcher) offer(root history.Root) {
	if p == nil {
		return
	}
	select {
	case <-p.next:
	default:
	}
	p.next <- root
}

// Finish fetches what the query still lacks at the head, once the sync has moved
// it. It lets a fetch under way end first, as all that is in flight would otherwise be sent twice.
func (p *Prefetcher) Finish(ctx context.Context) error {
	op.Report(ctx, op.Progress{Stage: "fetching the query's data"})
	p.offer(history.Root{})
	<-p.done
	return p.data.FetchHead(op.WithProgress(ctx, func(op.Progress) {}))
}

// beside runs a step that shares the link with the prefetch, which may be nil. On a slow link its answers can wait behind
// the prefetch's for a whole timeout. So if it fails while that gets somewhere, it is run again once that has ended.
func (p *Prefetcher) beside(step func() error) error {
	if p == nil {
		return step()
	}
	before := p.advances.Load()
	if err := step(); !errors.Is(err, op.ErrUnreachable) || p.advances.Load() == before {
		return err
	}
	p.offer(history.Root{})
	<-p.done
	return step()
}

// Close stops whatever is under way.
func (p *Prefetcher) Close() {
	p.cancel()
	<-p.done
}
