//go:build linux

package netem

import (
	"container/heap"
	"sync"
	"time"
)

type arrival struct {
	frame frame
	from  *Port
	due   time.Time
}

// A timetable holds the packets in flight to one port. They come from different distances,
// so they are not due in the order in which they were sent.
type timetable struct {
	mu      sync.Mutex
	waiting arrivalHeap
	earlier chan struct{} // there is a new first arrival
	stopped chan struct{}
}

// tick is the shortest sleep. Waking for each packet of a fast link costs more than
// forwarding it, so packets may be this late.
const tick = 500 * time.Microsecond

func newTimetable() *timetable {
	return &timetable{earlier: make(chan struct{}, 1), stopped: make(chan struct{})}
}

func (t *timetable) add(a arrival) {
	t.mu.Lock()
	first := len(t.waiting) == 0 || a.due.Before(t.waiting[0].due)
	heap.Push(&t.waiting, a)
	t.mu.Unlock()
	if first {
		select {
		case t.earlier <- struct{}{}:
		default:
		}
	}
}

// next removes an arrival that is due, or else says how long to wait.
func (t *timetable) next() (a arrival, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		return a, time.Hour
	}
	if wait := time.Until(t.waiting[0].due); wait > 0 {
		return a, max(wait, tick)
	}
	return heap.Pop(&t.waiting).(arrival), 0
}

// run delivers each arrival when it is due, until stop.
func (t *timetable) run(deliver func(arrival)) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		a, wait := t.next()
		if wait == 0 {
			deliver(a)
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-t.earlier:
		case <-t.stopped:
			return
		}
	}
}

func (t *timetable) stop() { close(t.stopped) }

type arrivalHeap []arrival

func (h arrivalHeap) Len() int           { return len(h) }
func (h arrivalHeap) Less(i, j int) bool { return h[i].due.Before(h[j].due) }
func (h arrivalHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *arrivalHeap) Push(a any)        { *h = append(*h, a.(arrival)) }

func (h *arrivalHeap) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last] = arrival{}
	*h = (*h)[:last]
	return a
}
