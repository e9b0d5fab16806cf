package exchange

import (
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// A bulk walk takes most of a megabyte while it runs, and a whole side may want the same station's segments. So stations'
// walks take turns, in the order in which they came. The first are then soon done, and a waiting one costs little: its
// asker tries another holder meanwhile, and withdraws it if that is quicker. See journal/full-size-stall.md.
const (
	// walkPlaces are more than a link or a core can keep busy, as some wait for their askers.
	walkPlaces = 48
	// ownWalkPlaces is the most that one asker holds, so that one which has stopped reading holds up only itself.
	ownWalkPlaces    = 8
	mostWaitingWalks = 2048
)

// errSwamped matches the refusal of a source that has too many walks waiting. It says nothing of what that has.
const errSwamped op.Reason = "swamped"

// turns lets walks run. The zero value is ready.
type turns struct {
	mu      sync.Mutex
	waiting []*turn // oldest first
	running int
	of      map[member.ID]int // those that run, by asker
}

type turn struct {
	asker member.ID
	come  chan struct{}
}

// take waits for a place, unless ctx ends first.
func (q *turns) take(ctx context.Context, asker member.ID) (giveBack func(), err error) {
	t := q.join(asker)
	if t == nil {
		return nil, errSwamped.For(op.Unreachable("too many walks are waiting; try again later"))
	}
	select {
	case <-t.come:
		return func() { q.leave(t) }, nil
	case <-ctx.Done():
		q.leave(t)
		return nil, context.Cause(ctx)
	}
}

// join returns nil if there is no room to wait.
func (q *turns) join(asker member.ID) *turn {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == mostWaitingWalks {
		return nil
	} else if q.of == nil {
		q.of = map[member.ID]int{}
	}
	t := &turn{asker, make(chan struct{})}
	q.waiting = append(q.waiting, t)
	q.admit()
	return t
}

// leave ends a turn, whether or not it has come.
func (q *turns) leave(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.waiting, t); i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
		return
	}
	q.running--
	q.of[t.asker]--
	q.admit()
}

// admit starts the oldest walk that may run. One is enough, as each change frees one place at most.
func (q *turns) admit() {
	if q.running == walkPlaces {
		return
	}
	if i := slices.IndexFunc(q.waiting, func(t *turn) bool { return q.of[t.asker] < ownWalkPlaces }); i >= 0 {
		t := q.waiting[i]
		q.waiting = slices.Delete(q.waiting, i, i+1)
		q.running++
		q.of[t.asker]++
		close(t.come)
	}
}
