package exchange

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// A bulk walk takes most of a megabyte while it runs, and a whole side may want the same station's segments. So stations'
// walks take turns, those for the oldest work first. The first are then soon done, and a waiting one costs little. While
// the walks ahead move, the source says so, and the asker waits. Otherwise that tries another holder too, and
// withdraws the walk if that is quicker. See journal/busy-is-an-answer.md.
const (
	// walkPlaces are more than a link or a core can keep busy, as some wait for their askers.
	walkPlaces = 48
	// ownWalkPlaces is the most that one asker holds, so that one which has stopped reading holds up only itself.
	ownWalkPlaces    = 8
	mostWaitingWalks = 2048
	// Word that the walks ahead move comes after firstWord, and then every wordInterval. It holds for wordLife.
	firstWord, wordInterval = custodianStall / 3, 2 * time.Second
	wordLife                = 5 * time.Second
	// oldest is the age of work that gives way to nothing.
	oldest = time.Hour
)

// errSwamped matches the refusal of a source that has too many walks waiting. It says nothing of what that has.
const errSwamped op.Reason = "swamped"

// turns lets walks run. The zero value is ready.
type turns struct {
	moves atomic.Int64 // nodes that the running ones have sent

	mu      sync.Mutex
	waiting []*turn // oldest first
	running int
	of      map[member.ID]int // those that run, by asker
}

type turn struct {
	asker member.ID
	since time.Time // its work began
	come  chan struct{}
}

// take waits for a place for work that is so old, unless ctx ends first. Meanwhile it calls sayBusy now and then, if the walks ahead move.
func (q *turns) take(ctx context.Context, asker member.ID, age time.Duration, sayBusy func()) (giveBack func(), err error) {
	t := q.join(asker, age)
	if t == nil {
		return nil, errSwamped.For(op.Unreachable("too many walks are waiting; try again later"))
	}
	word := time.NewTimer(firstWord)
	defer word.Stop()
	for seen := q.moves.Load(); ; {
		select {
		case <-t.come:
			return func() { q.leave(t) }, nil
		case <-ctx.Done():
			q.leave(t)
			return nil, context.Cause(ctx)
		case <-word.C:
		}
		if moves := q.moves.Load(); moves == seen {
			word.Reset(firstWord)
		} else {
			sayBusy()
			seen = moves
			word.Reset(wordInterval)
		}
	}
}

// join returns nil if there is no room to wait.
func (q *turns) join(asker member.ID, age time.Duration) *turn {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == mostWaitingWalks {
		return nil
	} else if q.of == nil {
		q.of = map[member.ID]int{}
	}
	t := &turn{asker, time.Now().Add(-min(max(age, 0), oldest)), make(chan struct{})}
	q.waiting = slices.Insert(q.waiting, sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].since.After(t.since) }), t)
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
