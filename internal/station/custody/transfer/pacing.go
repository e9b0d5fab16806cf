package transfer

import (
	"context"
	"runtime"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/station/custody/pace"
)

// Background copies come last in a station's order of service. All that it sends and receives of them queue together, a message
// at a time, so they take no more of it however many streams there are. Whenever nothing else wants the station, they run freely.
//
//	                                  a large epoch's work   queries     small calls' work   nothing
//	until the deadline                crawl                  crawl       go slowly           free
//	after it                          crawl                  go slowly   go slowly           free
//	far behind, or large calls wait   crawl                  free        free                free
//
// They are never hurried past a large epoch. If they fall behind, the sequencer cuts none until they have caught up. It can't
// hold back queries or small calls, which may keep a station busy for good. That is why late copies do more than crawl beside those.
// journal/copies-come-last.md has the measurements.

const (
	// These are bytes a second, for each processor. With what the system spends on them, they take about a fiftieth
	// and a third of a small machine.
	crawlRate, busyRate = 256 << 10, 4 << 20
	// farBehind is how long after its deadline a copy is so. Its epoch and its builders' lists last a minute more, or longer.
	farBehind = 90 * time.Second
	// busyInterval is how often a copy that waits in the queue says so.
	busyInterval = copyStall / 4
)

// A queuer is one end of one copy.
type queuer struct {
	deadline time.Time // from which it is overdue; zero if a job waits for it, and it doesn't queue
	sending  bool
	waiting  func()    // hears now and then that it is in the queue
	told     time.Time // when that last did
}

func (t *queuer) wait() {
	if time.Since(t.told) >= busyInterval {
		t.told = time.Now()
		t.waiting()
	}
}

// A queue is one station's. It is safe for concurrent use.
type queue struct {
	// lines has the copies whose steps are next or under way. Those that may wait for different things don't stand behind each other.
	lines [2][2]chan struct{}

	mu   sync.Mutex
	last time.Time // when a step last began
	owed int       // the bytes that had not had their time by then
}

func newQueue() *queue {
	line := func() chan struct{} { return make(chan struct{}, op.Workers()) }
	return &queue{lines: [2][2]chan struct{}{{line(), line()}, {line(), line()}}}
}

func (q *queue) lineOf(t *queuer) chan struct{} {
	lines := q.lines[0]
	if t.sending {
		lines = q.lines[1]
	}
	if time.Now().Before(t.deadline) {
		return lines[0]
	}
	return lines[1]
}

// begin reports whether the earlier steps have had their time at some rate, and if so lets the next begin. A rate of 0 is no limit.
// They may run a little ahead, or each small one would wait for a whole pace.Step.
func (q *queue) begin(rate int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	owed := 0
	if rate *= op.Workers(); rate > 0 {
		owed = int(max(float64(q.owed)-float64(rate)*time.Since(q.last).Seconds(), 0))
		if owed > rate/int(time.Second/pace.Step) {
			return false
		}
	}
	q.last, q.owed = time.Now(), owed+bundleBytes
	return true
}

// end takes the bytes that a step has moved, in place of the bundle that it was taken to move.
func (q *queue) end(bytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.owed = max(q.owed-bundleBytes, 0) + bytes
}

// Press says that large calls will wait for the copies for some time.
func (cp *Copier) Press(d time.Duration) { cp.pressed.Store(new(time.Now().Add(d))) }

// isUrgent reports whether a copy must have its fair part of the station, beside all but a large epoch.
func (cp *Copier) isUrgent(deadline time.Time) bool {
	pressed := cp.pressed.Load()
	return time.Since(deadline) > farBehind || pressed != nil && time.Now().Before(*pressed)
}

// rate returns what the station can now spare for a copy, or 0 for no limit.
func (cp *Copier) rate(deadline time.Time) int {
	crunching, answering := cp.awaited.Load() > 0 || cp.host.Crunching(), cp.host.Answering()
	switch {
	case crunching && cp.host.InLargeEpoch():
		return crawlRate
	case !crunching && !answering, cp.isUrgent(deadline):
		return 0
	case answering && time.Now().Before(deadline):
		return crawlRate
	}
	return busyRate
}

// inTurn runs a step of a copy, which must not wait for another station.
func (cp *Copier) inTurn(ctx context.Context, t *queuer, step func() (bytes int, err error)) error {
	if t.deadline.IsZero() {
		_, err := step()
		return err
	}
	line := cp.queue.lineOf(t)
	for placed := false; !placed; {
		select {
		case line <- struct{}{}:
			placed = true
		case <-time.After(busyInterval):
			t.wait()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	defer func() { <-line }()
	if cp.rate(t.deadline) == 0 && !cp.isUrgent(t.deadline) {
		runtime.Gosched() // work that has just come is not seen until it has run
	}
	for !cp.queue.begin(cp.rate(t.deadline)) {
		if t.wait(); op.Sleep(ctx, pace.Step) != nil {
			return context.Cause(ctx)
		}
	}
	bytes, err := step()
	cp.queue.end(bytes)
	return err
}
