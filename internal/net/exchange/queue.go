package exchange

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Queue is a station's glances at the same data, one after another. Their slow requests stay open when they end, and a source
// that owes an answer is asked nothing more. So however long a holder is busy, each who waits for it costs it one request.
// See journal/one-gap.md.
type Queue struct {
	x        *Exchange
	ctx      context.Context
	since    time.Time
	advanced func()
	running  sync.WaitGroup
	ends     bell
	rivals   rivals

	mu   sync.Mutex
	owed map[link.Target]int // slow requests that are open
	came map[chunk.Hash]bool
}

// NewQueue returns a queue whose requests end with ctx. It calls advanced for each node that comes for the first time,
// and while a request moves up at a busy source. That serves first the work that began first, or that has no since.
func (x *Exchange) NewQueue(ctx context.Context, since time.Time, advanced func()) *Queue {
	return &Queue{x: x, ctx: ctx, since: since, advanced: advanced, owed: map[link.Target]int{}, came: map[chunk.Hash]bool{}}
}

// Reader is like [Exchange.Glancing], but nodes may still reach the store after it has failed with ErrLate.
func (q *Queue) Reader() fetch.Reader { return fetch.Reader{Store: q.x.Store, Remote: glance{q.x, q}} }

// Wait returns once the queue's context has ended its requests. Its reader must no longer be in use.
func (q *Queue) Wait() { q.running.Wait() }

// lend has a fetch make its requests in the queue.
func (q *Queue) lend(j *job) {
	r, got := j.requests, j.got
	r.queue, r.running, r.ends, r.rivals, j.nearest = q, &q.running, &q.ends, &q.rivals, true
	if q.mu.Lock(); len(q.owed) > 0 { // those may bring its nodes
		r.slow, r.came = map[requestID]bool{}, map[chunk.Hash]bool{}
	}
	q.mu.Unlock()
	j.got = func(c chunk.Chunk) {
		q.mu.Lock()
		again := q.came[c.Hash]
		q.came[c.Hash] = true
		if q.mu.Unlock(); !again {
			q.advanced()
		}
		got(c)
	}
}

// noteSlow counts a request against its source until ended is closed.
func (q *Queue) noteSlow(source link.Target, ended <-chan struct{}) {
	add := func(n int) {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.owed[source] += n; q.owed[source] == 0 {
			delete(q.owed, source)
		}
	}
	add(1)
	q.running.Go(func() {
		<-ended
		add(-1)
		q.ends.ring()
	})
}

func (q *Queue) isOwedBy(source link.Target) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.owed[source] > 0
}

// awaitOwed gives a source as long for the answers that it owes as it would have for a new request. It returns
// what is lacking then, and whether the source may be asked for that.
func (j *job) awaitOwed(ctx context.Context, source link.Target, todo []prolly.Subtree) (_ []prolly.Subtree, mayAsk bool) {
	r := j.requests
	ctx, cancel := context.WithTimeout(ctx, j.stall)
	defer cancel()
	for {
		ended := r.ends.listen()
		owes := r.queue.isOwedBy(source)
		if todo = j.stillLacking(context.WithoutCancel(ctx), todo); len(todo) == 0 || !owes {
			return todo, len(todo) > 0
		}
		select {
		case <-ended:
		case <-ctx.Done():
			r.locked(func() { r.unanswered[source]++ })
			return todo, false
		}
	}
}

// nearestFirst orders custodians by their round trips. Stations that all need one segment then share its holders out among them.
func (x *Exchange) nearestFirst(custodians []member.ID) {
	const unknown = time.Hour
	trips := map[member.ID]time.Duration{}
	for _, id := range custodians {
		if trips[id] = x.Node.RTT(id); trips[id] == 0 {
			trips[id] = unknown
		}
	}
	slices.SortStableFunc(custodians, func(a, b member.ID) int { return cmp.Compare(trips[a], trips[b]) })
}

// A bell wakes all who are listening. The zero value is ready.
type bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// listen returns a channel that the next ring closes.
func (b *bell) listen() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}
