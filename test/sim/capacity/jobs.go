package main

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/prolly"
	"tidewater/internal/station/epoch"
)

// A job fetches, pulls, builds and copies as one of package station does, but only counts.
type job struct {
	*station
	attempt  epoch.Attempt
	order    *epoch.Order
	flight   *flight
	priority priority
	tasks    []*task
	rows     []float64 // by call
	dropped  bool

	began, movedAt, pulled, ended time.Duration

	fetching int
	arrived  map[epoch.Name]float64 // for each input that is not all here, the share that is
	complete bool                   // the owner has said that all rows are here
	next     int                    // task to build
	building bool
	reported bool
	unsafe   int // tasks that are not yet on a second disk
	couriers map[courier]*stream
}

type courier struct {
	to       *station
	priority priority
}

func (st *station) newJob(a epoch.Fetch) *job {
	w, f := st.w, st.w.named[a.Order.Epoch]
	j := &job{station: st, began: st.now, attempt: a.Attempt, order: a.Order, flight: f, arrived: map[epoch.Name]float64{}, couriers: map[courier]*stream{}}
	if f == nil { // its epoch is over
		j.dropped = true
		return j
	} else if a.Order.Large {
		j.priority = bulk
	}
	j.tasks = f.tasksOf(a.Order)
	j.rows, j.unsafe, j.fetching = f.rowsByCall(j.tasks), len(j.tasks), 1
	for _, in := range a.Order.Inputs {
		j.arrived[in.Name] = 0
	}
	for _, t := range j.tasks {
		if old := w.custodians(t.key[:oldKeyBytes]); t.moved > 0 && !slices.Contains(old[:], st) {
			j.fetching++
			from := old[w.dice.IntN(len(old))]
			// One round trip is for the inner nodes.
			st.after(2*st.delay+from.delay, func() {
				from.streamTo(st, j.priority).send(t.moved*w.costs.EntryBytes, t.moved*w.costs.MoveEntry, j.fetched)
			})
		}
	}
	st.after(st.wait(), j.fetched)
	return j
}

func (j *job) fetched() {
	if j.moved(); j.dropped {
		return
	} else if j.fetching--; j.fetching == 0 {
		j.step(epoch.Fetched{Attempt: j.attempt})
		j.build()
	}
}

func (j *job) moved() {
	if j.now-j.movedAt >= time.Second && !j.dropped {
		j.movedAt = j.now
		j.step(epoch.Moved{Attempt: j.attempt})
	}
}

func (j *job) pull(a epoch.Pull) {
	if j.dropped {
		return
	}
	holder, rows := j.w.station(a.Holder), 0.0
	for _, name := range a.Names {
		for _, p := range j.flight.inputs[name] {
			rows += j.rows[p.call] * float64(p.amount)
		}
	}
	blocks := int(rows/blockRows) + 1
	got := func(block int) {
		// The rows count after 1, 4, 16 ... blocks, and at the end.
		if power := math.Log2(float64(block)) / 2; power == math.Floor(power) || block == blocks {
			for _, name := range a.Names {
				if j.arrived[name] = float64(block) / float64(blocks); block == blocks {
					delete(j.arrived, name)
				}
			}
			j.build()
		}
		if j.moved(); block == blocks && !j.dropped {
			j.step(epoch.Pulled{Attempt: j.attempt, Pull: a.Pull, Done: true})
		}
	}
	j.streamTo(holder, j.priority).send(keyBytes*float64(len(j.tasks)), j.costs.Pull, func() {
		back, each := holder.streamTo(j.station, j.priority), rows/float64(blocks)
		for block := range blocks {
			back.send(each*j.costs.RowBytes, each*j.costs.MoveRow, func() { got(block + 1) })
		}
	})
}

func (j *job) allThere() {
	j.complete, j.pulled = true, j.now
	j.after(0, j.build)
}

// mayBuild reports whether the next task has its rows, and its old segment.
func (j *job) mayBuild() bool {
	if !j.complete && (j.w.design.lateBuilder || j.fetching > 0) {
		return false
	}
	for _, share := range j.arrived {
		if !j.complete && share < float64(j.next+1)/float64(len(j.tasks)) {
			return false
		}
	}
	// This holds up only machines that start a stage before the same stage of the last epoch has ended.
	left := j.tasks[j.next:]
	if i := slices.IndexFunc(left, (*task).hasOld); i == 0 || i > 0 && j.complete {
		left[0], left[i] = left[i], left[0]
		return true
	}
	j.building = true
	j.after(epoch.TickInterval, func() {
		j.building = false
		j.moved()
		j.build()
	})
	return false
}

func (t *task) hasOld() bool {
	return t.previous == nil || !slices.ContainsFunc(t.previous.pieces, func(t *task) bool { return !t.safe })
}

// build takes the job's next step, if it can.
func (j *job) build() {
	switch {
	case j.dropped || j.building || j.reported:
	case j.order.Stage == epoch.Sort: // in place of a holder that was blamed for a stall
		if j.building = j.complete; j.complete {
			j.w.resorted++
			j.compute(j.priority, float64(epoch.Offer{Runs: j.order.Runs}.Edits())*j.costs.SortEdit, j.report)
		}
	case j.next == len(j.tasks):
		if j.complete {
			j.report()
		}
	case j.mayBuild():
		t, row := j.tasks[j.next], j.costs.IndexRow
		if j.building = true; j.order.Stage == epoch.Documents {
			row = j.costs.DocumentEdit
		}
		j.compute(j.priority, j.costs.Task+t.rows*row+t.leaves*j.costs.Leaf, func() {
			if t.builds++; t.builds > 1 {
				j.w.rebuilt++
			}
			j.building, j.next, t.previous = false, j.next+1, nil
			j.ship(t)
			j.moved()
			j.build()
		})
	}
}

// ship sends a custodian that had the old segment what has changed, and any other all of it.
func (j *job) ship(t *task) {
	w, sent, safe := j.w, 0, false
	secured := func() {
		if !safe {
			safe, t.safe, j.unsafe = true, true, j.unsafe-1
			j.reportCopies()
		}
	}
	old := w.custodians(t.key[:oldKeyBytes])
	for _, to := range w.custodians(t.key) {
		if to == j.station {
			continue
		}
		bytes, work, c := t.added*j.costs.EntryBytes+t.leaves*j.costs.DeltaBytes, 0.0, courier{to, j.priority}
		if !slices.Contains(old[:], to) {
			bytes, work = bytes+t.moved*j.costs.EntryBytes, t.moved*j.costs.MoveEntry
		}
		if sent++; sent > w.design.pathCopies {
			c.priority = idle
		}
		if j.couriers[c] == nil {
			j.couriers[c] = j.streamTo(to, c.priority)
		}
		j.couriers[c].send(bytes, work, func() { to.after(to.delay+j.wait(), secured) })
	}
	if w.design.pathCopies == 0 {
		secured()
	}
}

func (j *job) report() {
	if j.dropped {
		return
	}
	result := &epoch.Result{}
	for _, t := range j.order.Tasks {
		result.Segments = append(result.Segments, prolly.Subtree{Anchor: t.Span.Lo})
	}
	if j.order.Stage == epoch.Documents {
		result.Rows = j.derive()
	} else if j.order.Stage == epoch.Sort {
		result.Rows.Name = j.order.Name
	}
	j.reported = true
	j.step(epoch.Built{Attempt: j.attempt, Result: result})
	j.reportCopies()
}

func (j *job) reportCopies() {
	if j.reported && j.unsafe == 0 && !j.dropped {
		j.unsafe, j.ended, j.flight.jobs[j.order.Stage] = -1, j.now, append(j.flight.jobs[j.order.Stage], j)
		j.step(epoch.Copied{Attempt: j.attempt})
	}
}

// derive describes the rows for the indexes. A job has as much of a call's as it had of its edits, spread in the same way.
func (j *job) derive() epoch.Rows {
	var parts []part
	var rows, spots float64
	for i, n := range j.rows {
		if c := j.flight.calls[i]; n > 0 {
			parts, rows = append(parts, part{int32(i), float32(n / float64(c.edits))}), rows+(ranges-1)*n
			spots += min(c.profile.spots[1]*math.Pow(n/usualEdits, 0.39), n) * (ranges - 1)
		}
	}
	if !j.order.Hold {
		j.flight.inline[epoch.Indexes] = append(j.flight.inline[epoch.Indexes], parts...)
		return epoch.Rows{Inline: [][]byte{nothing[:int(rows*j.costs.RowBytes)]}}
	}
	j.flight.inputs[j.order.Name] = parts
	return j.w.heldRows(j.order.Name, rows, spots)
}

// heldRows describes rows that lie in so many places. Their cover has about a byte for each, until neighbours join.
func (w *world) heldRows(name epoch.Name, rows, spots float64) epoch.Rows {
	r := epoch.Rows{Name: name, Sample: make([][]byte, int(rows/sampleEvery))}
	r.Cover.Cells = nothing[:int(min(spots, float64(w.segments)/2))]
	return r
}
