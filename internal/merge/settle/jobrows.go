package settle

import (
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// jobRows reads a job's rows for one worker, as far as they have arrived. Some segments are several times as large as
// the mean, and a stage would last as long as it takes to fetch one's rows and then to apply them.
//
// It holds a window of the next rows, which may be of several tasks, so that a scout can ask for their leaves together.
type jobRows struct {
	feed      rowFeed
	tasks     []prolly.Task
	draw      func() (int, bool) // the worker's next task
	mostTasks int                // in a window
	reading   int                // the task that feed is in, or -1
	scout     *prolly.Scout      // nil without a store
	groups    Groups             // of the task that is being built

	bytes        []byte
	keys, values [][]byte
	parts        []windowPart // from the task that is being built
	taken        int          // how many rows Next has given
}

// A windowPart is the rows that a window has of one task.
type windowPart struct {
	task, end int
	last      bool // of that task
}

// A window of sparse edits takes some 10 ms to build, which is long beside the three waits for the disk that it needs.
const (
	windowRows  = 512
	windowBytes = 256 << 10
	windowTasks = 128
)

// newRows returns the rows of the tasks that it draws. store may be nil.
func (j Job) newRows(ctx context.Context, store *chunk.Store, draw func() (int, bool)) *jobRows {
	r := &jobRows{feed: rowFeed{sets: j.Rows}, tasks: j.Tasks, draw: draw, reading: -1}
	r.mostTasks = min(windowTasks, 1+len(j.Tasks)/(4*op.Workers())) // so that the workers end together
	if j.Await != nil {
		r.feed.await = func(span prolly.Span) (prolly.Span, error) { return j.Await(ctx, span) }
	}
	if store != nil {
		r.scout = prolly.NewScout(store)
	}
	r.groups.it, r.groups.refill = r, func() bool { return !r.parts[0].last && r.fill() }
	return r
}

// nextTask moves on to the worker's next task, and reports false if there is none, or a failure.
func (r *jobRows) nextTask() (task int, ok bool) {
	if len(r.parts) > 0 {
		if !r.parts[0].last {
			r.reading = -1
		}
		r.taken, r.parts = r.parts[0].end, r.parts[1:]
	}
	if r.groups.started = false; len(r.parts) == 0 && !r.fill() {
		return 0, false
	}
	return r.parts[0].task, true
}

// Next moves to the task's next row, unless that would have to be awaited.
func (r *jobRows) Next() bool {
	for r.taken == r.parts[0].end {
		if r.parts[0].last || !r.feed.ready() || !r.fill() {
			return false
		}
	}
	r.taken++
	return true
}

func (r *jobRows) Key() []byte   { return r.keys[r.taken-1] }
func (r *jobRows) Value() []byte { return r.values[r.taken-1] }

// fill replaces the window, or reports false and leaves it. It waits only for the first rows.
func (r *jobRows) fill() bool {
	if !r.drawTask() || !r.feed.wait() {
		return false
	}
	if cap(r.bytes) > 4*windowBytes {
		r.bytes = nil
	}
	r.bytes, r.keys, r.values, r.parts, r.taken = r.bytes[:0], r.keys[:0], r.values[:0], r.parts[:0], 0
	for r.addPart(); r.reading < 0 && len(r.parts) < r.mostTasks && !r.full() && r.drawTask() && r.feed.ready(); {
		r.addPart()
	}
	if r.scout != nil {
		r.scout.Run()
	}
	return true
}

// drawTask sees that feed is in a task.
func (r *jobRows) drawTask() bool {
	if r.reading < 0 {
		i, ok := r.draw()
		if !ok {
			return false
		}
		r.reading = i
		r.feed.seek(r.tasks[i].Span)
	}
	return true
}

func (r *jobRows) full() bool { return len(r.keys) >= windowRows || len(r.bytes) >= windowBytes }

func (r *jobRows) addPart() {
	first := len(r.keys)
	for !r.full() && r.feed.next() {
		r.keys, r.values = append(r.keys, r.copyOf(r.feed.it.Key())), append(r.values, r.copyOf(r.feed.it.Value()))
	}
	if r.scout != nil {
		r.scout.Add(r.tasks[r.reading].Old, r.keys[first:])
	}
	if r.parts = append(r.parts, windowPart{r.reading, len(r.keys), r.feed.ended}); r.feed.ended {
		r.reading = -1
	}
}

func (r *jobRows) copyOf(b []byte) []byte {
	r.bytes = append(r.bytes, b...) // if that moves them, earlier rows keep the old memory
	return r.bytes[len(r.bytes)-len(b):]
}

// failure returns why the rows have ended early, if they have.
func (r *jobRows) failure() error { return r.feed.err }

func (r *jobRows) close() {
	if r.feed.close(); r.scout != nil {
		r.scout.Close()
	}
}

// A rowFeed reads the rows of ascending spans, a part at a time as they arrive.
type rowFeed struct {
	sets  []*extsort.Set
	await func(prolly.Span) (prolly.Span, error) // nil if all rows are there
	it    *extsort.Iter
	held  prolly.Span // the keys whose rows had all arrived when it was last renewed
	rest  prolly.Span // what is left to read, from the start of the part
	open  bool        // it is in that part
	ended bool        // all of the span has been read
	err   error
}

func (f *rowFeed) seek(span prolly.Span) { f.rest, f.open, f.ended = span, false, false }

func (f *rowFeed) first() prolly.Span {
	return prolly.Span{Lo: f.rest.Lo, Hi: append(slices.Clip(f.rest.Lo), 0)}
}

// ready reports whether the next part has arrived.
func (f *rowFeed) ready() bool {
	return f.err == nil && f.it != nil && (f.open || f.await == nil || f.held.Covers(f.first()))
}

// wait makes f ready, unless it fails.
func (f *rowFeed) wait() bool {
	if f.err != nil || f.ready() {
		return f.err == nil
	}
	if f.await != nil {
		if f.held, f.err = f.await(f.first()); f.err != nil {
			return false
		}
	}
	if part := f.part(); f.it == nil {
		f.it = extsort.Merge(f.sets, part.Lo, part.Hi)
	} else {
		f.it.Renew(part.Lo, part.Hi)
	}
	f.open = true
	return true
}

func (f *rowFeed) part() prolly.Span {
	if f.held.Covers(f.rest) {
		return f.rest
	}
	return prolly.Span{Lo: f.rest.Lo, Hi: f.held.Hi}
}

// next reports false at the end of a part. f must be ready.
func (f *rowFeed) next() bool {
	if !f.open {
		part := f.part()
		f.it.Seek(part.Lo, part.Hi)
	}
	if f.open = f.it.Next(); f.open {
		return true
	}
	f.ended, f.rest.Lo, f.err = f.held.Covers(f.rest), f.held.Hi, f.it.Err()
	return false
}

func (f *rowFeed) close() {
	if f.it != nil {
		f.it.Close()
	}
}
