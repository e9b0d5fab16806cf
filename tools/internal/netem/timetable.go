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
}

func (t *timetable) add(a arrival) {
	t.mu.Lock()
	defer t.mu.Unlock()
	heap.Push(&t.waiting, a)
}

// next removes the first arrival, if it is due.
func (t *timetable) next(now time.Time) (arrival, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 || t.waiting[0].due.After(now) {
		return arrival{}, false
	}
	return heap.Pop(&t.waiting).(arrival), true
}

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
