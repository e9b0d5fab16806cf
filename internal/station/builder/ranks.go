package builder

import (
	"sync"
	"time"

	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
)

// ranks orders the large epochs of which the station has jobs, by when the first of those came.
type ranks struct {
	mu     sync.Mutex
	epochs map[epoch.Name]*ranked
	last   task.Rank
}

type ranked struct {
	rank  task.Rank
	began time.Time
	jobs  int
}

// givesWay reports whether a job is large work, which takes its turn.
func givesWay(order *epoch.Order) bool { return order.Large && !order.Urgent }

// join counts a job until leave is called. One that doesn't give way comes first, and has no beginning.
func (r *ranks) join(order *epoch.Order) (_ task.Rank, began time.Time, leave func()) {
	if !givesWay(order) {
		return task.First, time.Time{}, func() {}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.epochs == nil {
		r.epochs = map[epoch.Name]*ranked{}
	}
	e := r.epochs[order.Epoch]
	if e == nil {
		r.last++
		e = &ranked{rank: r.last, began: time.Now()}
		r.epochs[order.Epoch] = e
	}
	e.jobs++
	return e.rank, e.began, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if e.jobs--; e.jobs == 0 {
			delete(r.epochs, order.Epoch)
		}
	}
}

// of returns the rank of the pulls that name an epoch, or none.
func (r *ranks) of(name epoch.Name) task.Rank {
	r.mu.Lock()
	defer r.mu.Unlock()
	if name.IsZero() {
		return task.First
	} else if e := r.epochs[name]; e != nil {
		return e.rank
	}
	return task.Last
}
