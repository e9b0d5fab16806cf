package heartbeat

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

// patience is how long one hearing alone may keep the next waiting.
const patience = time.Second

// A hearingQueue has a station take in the heads of one other at a time. When it is behind, hundreds name the same
// root: the first hearing fetches that, and the others find nothing left to do.
//
// A hearing may never end, as its station may be silent, slow or lying. So the next begins beside those under way
// once the latest has lasted one patience for each of them. Their number grows with the square root of the time.
// Heads that more stations name than name any of those under way go first, after one patience. So a minority that never
// delivers costs a second, however many it is.
// See journal/a-woken-station.md.
type hearingQueue struct {
	mu        sync.Mutex
	waiting   []*hearing // in the order in which they came
	running   []*hearing // in the order in which they began
	byArrival bool       // how the last was chosen
	timer     *time.Timer
}

// A hearing is the taking in of one ping's heads.
type hearing struct {
	from   member.ID
	heads  []history.Root
	cancel context.CancelFunc
	pinged time.Time // when its station last did
	began  time.Time
	turn   chan struct{} // closed when it may begin
}

// A hearFunc is Host.Hear.
type hearFunc func(ctx context.Context, heads []history.Root, from member.ID) error

// do calls hear when it is a station's turn. It ends early, with no error, once the same heads have been heard from
// another, or ctx has ended.
func (q *hearingQueue) do(ctx context.Context, from member.ID, heads []history.Root, hear hearFunc) (err error) {
	needed, cancel := context.WithCancel(ctx)
	defer cancel()
	h := &hearing{from: from, heads: heads, cancel: cancel, pinged: time.Now(), turn: make(chan struct{})}
	q.change(func() { q.waiting = append(q.waiting, h) })
	select {
	case <-h.turn:
	case <-ctx.Done():
	}
	if err = ctx.Err(); err == nil {
		err = hear(needed, heads, from)
	}
	q.change(func() { q.end(h, err == nil) })
	if ctx.Err() != nil || needed.Err() != nil {
		return nil
	}
	return err
}

// end takes a hearing out of the queue. If it has succeeded, those under way for the same heads are stopped.
func (q *hearingQueue) end(h *hearing, heard bool) {
	same := func(other *hearing) bool { return other == h }
	q.waiting, q.running = slices.DeleteFunc(q.waiting, same), slices.DeleteFunc(q.running, same)
	for _, other := range q.running {
		if heard && slices.Equal(other.heads, h.heads) {
			other.cancel()
		}
	}
}

// pinged notes that a station, which may be waiting, is still there.
func (q *hearingQueue) pinged(from member.ID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, h := range q.waiting {
		if h.from == from {
			h.pinged = time.Now()
		}
	}
}

// change runs edit with the lock held, and then begins the next hearing, or sets the timer for when that is due.
func (q *hearingQueue) change(edit func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	edit()
	if q.timer != nil {
		q.timer.Stop()
	}
	for len(q.waiting) > 0 {
		next := q.mostNamed()
		if n := len(q.running); n > 0 {
			patiences := n
			if next >= 0 {
				patiences = 1
			}
			if wait := time.Duration(patiences)*patience - time.Since(q.running[n-1].began); wait > 0 {
				q.timer = time.AfterFunc(wait, func() { q.change(func() {}) })
				return
			}
		}
		if next < 0 {
			next = q.nextInTurn()
		}
		q.begin(next)
	}
}

// mostNamed returns the place of a waiting hearing whose head more stations name than that of any under way, or -1.
func (q *hearingQueue) mostNamed() int {
	if len(q.running) == 0 {
		return -1
	}
	named := map[history.Root]int{}
	for _, h := range slices.Concat(q.running, q.waiting) {
		named[h.head()]++
	}
	best, most := -1, 0
	for _, h := range q.running {
		most = max(most, named[h.head()])
	}
	for i, h := range q.waiting {
		if named[h.head()] > most {
			best, most = i, named[h.head()]
		}
	}
	return best
}

func (h *hearing) head() (first history.Root) {
	if len(h.heads) > 0 {
		first = h.heads[0]
	}
	return first
}

// nextInTurn chooses by turns the station that pinged last, so that a crowd that has fallen silent can't stand in its
// way, and the one that has waited longest, so that those that ping without pause can't either.
func (q *hearingQueue) nextInTurn() (next int) {
	if q.byArrival = !q.byArrival; !q.byArrival {
		for i, h := range q.waiting {
			if h.pinged.After(q.waiting[next].pinged) {
				next = i
			}
		}
	}
	return next
}

func (q *hearingQueue) begin(next int) {
	h := q.waiting[next]
	q.waiting, q.running = slices.Delete(q.waiting, next, next+1), append(q.running, h)
	h.began = time.Now()
	close(h.turn)
}
