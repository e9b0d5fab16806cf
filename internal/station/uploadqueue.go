package station

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
)

// An upload that comes faster than the station takes it waits in the station's memory, up to a window of 8 MiB.
// So heavy ones take turns, and their boats send next to nothing meanwhile. Each counts by the share of its time in
// which the station, and not the link, is what it waits for. Slow links and stalled callers thus hold up nobody.
const (
	// mostUploads is the load at which no other begins.
	mostUploads = 16
	// An upload is looked at once in each uploadTick, and each look makes up uploadDecay of its load.
	uploadTick  = 50 * time.Millisecond
	uploadDecay = 0.05
)

// An uploadQueue has a station's heavy uploads. The zero value has none.
type uploadQueue struct {
	mu      sync.Mutex
	waiting []*uploadTurn
	running []*uploadTurn
	moves   int64 // how often one that runs has got further
}

type uploadTurn struct {
	load  float64
	begin chan struct{}
}

// join adds an upload, which must leave.
func (q *uploadQueue) join() *uploadTurn {
	t := &uploadTurn{load: 1, begin: make(chan struct{})}
	q.change(func() { q.waiting = append(q.waiting, t) })
	return t
}

func (q *uploadQueue) leave(t *uploadTurn) {
	isIt := func(u *uploadTurn) bool { return u == t }
	q.change(func() { q.waiting, q.running = slices.DeleteFunc(q.waiting, isIt), slices.DeleteFunc(q.running, isIt) })
}

// observe takes one look at an upload that runs.
func (q *uploadQueue) observe(t *uploadTurn, awaitsLink, moved bool) {
	q.change(func() {
		if t.load *= 1 - uploadDecay; !awaitsLink {
			t.load += uploadDecay
		}
		if moved {
			q.moves++
		}
	})
}

// change runs f under the lock, and then begins the uploads that there is room for.
func (q *uploadQueue) change(f func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if f(); len(q.waiting) == 0 {
		return
	}
	load := 0.0
	for _, t := range q.running {
		load += t.load
	}
	for ; len(q.waiting) > 0 && math.Round(load) < mostUploads; load++ {
		close(q.waiting[0].begin)
		q.running, q.waiting = append(q.running, q.waiting[0]), q.waiting[1:]
	}
}

// standing returns an upload's place, from 1, and a number that grows while those before it get anywhere.
func (q *uploadQueue) standing(t *uploadTurn) (place int, moves int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Index(q.waiting, t) + 1, q.moves
}

// awaitTurn holds up a heavy upload, and tells its boat its place. The turn lasts until end is first called.
func (c *call) awaitTurn(ctx context.Context) (end func(), err error) {
	if !c.hello.Heavy {
		return func() {}, nil
	}
	q := &c.s.uploads
	t := q.join()
	_, seen := q.standing(t)
	for err == nil {
		select {
		case <-t.begin:
			return c.useTurn(ctx, t), nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-time.After(noticeInterval):
			place, moves := q.standing(t)
			err, seen = c.stream.Send(exchange.Notice{Place: place, Working: moves > seen}), moves
		}
	}
	q.leave(t)
	return nil, err
}

func (c *call) useTurn(ctx context.Context, t *uploadTurn) (end func()) {
	ctx, end = context.WithCancel(ctx)
	expected := c.stream.ExpectUpload()
	c.background.Go(func() {
		defer expected()
		defer c.s.uploads.leave(t)
		for steps := int64(0); op.Sleep(ctx, uploadTick) == nil; {
			now := c.Steps.Load()
			c.s.uploads.observe(t, c.stream.AwaitsCaller(), now > steps)
			steps = now
		}
	})
	return end
}
