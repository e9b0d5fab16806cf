package task

import (
	"context"
	"math"
	"slices"
	"sync"
)

// A Rank is an epoch's place in the order of service. The lowest goes first.
type Rank uint64

const (
	First Rank = 0 // of work that gives way to nothing
	Last  Rank = math.MaxUint64
)

// One turn in so many goes to the step that has waited longest, whatever its rank. So every stream moves, and its
// other end can tell a busy station from a stuck one.
const fairTurn = 8

// turns gives the processors to steps by rank, and knows who is building.
type turns struct {
	places int

	mu       sync.Mutex
	running  int
	waiting  []*turn // oldest first
	handed   int     // how often a place has gone from one step to the next
	builders []Rank
}

type turn struct {
	rank Rank
	come chan struct{}
}

// take waits for a place, unless ctx ends first.
func (q *turns) take(ctx context.Context, rank Rank) error {
	q.mu.Lock()
	if q.running < q.places {
		q.running++
		q.mu.Unlock()
		return nil
	}
	t := &turn{rank, make(chan struct{})}
	q.waiting = append(q.waiting, t)
	q.mu.Unlock()
	select {
	case <-t.come:
	case <-ctx.Done():
		if q.withdraw(t) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// withdraw reports false if the turn has come already.
func (q *turns) withdraw(t *turn) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.waiting, t)
	if i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
	return i >= 0
}

// giveBack passes a place on, and reports whether it is free instead.
func (q *turns) giveBack() (free bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.running--
		return true
	}
	next := 0
	if q.handed++; q.handed%fairTurn != 0 {
		for i, t := range q.waiting {
			if t.rank < q.waiting[next].rank {
				next = i
			}
		}
	}
	close(q.waiting[next].come)
	q.waiting = slices.Delete(q.waiting, next, next+1)
	return false
}

func (q *turns) isTaken() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.running > 0
}

func (q *turns) addBuilder(rank Rank) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.builders = append(q.builders, rank)
}

func (q *turns) removeBuilder(rank Rank) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.builders, rank)
	q.builders = slices.Delete(q.builders, i, i+1)
}

// isFullBefore reports whether steps, and the builders of earlier ranks, have work for every processor.
func (q *turns) isFullBefore(rank Rank) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.running
	for _, other := range q.builders {
		if other < rank {
			taken++
		}
	}
	return taken >= q.places
}
