package settle

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// jobRows reads a job's rows for one worker, as far as they have arrived. Some segments are several times as large as
// the mean, and a stage would last as long as it takes to fetch one's rows and then to apply them.
type jobRows struct {
	sets   []*extsort.Set
	await  func(prolly.Span) (prolly.Span, error) // nil if all rows are there
	groups Groups
	span   prolly.Span // that is being read
	held   prolly.Span // the keys whose rows had all arrived when groups began to read
	err    error
}

func (j Job) newRows(ctx context.Context) *jobRows {
	r := &jobRows{sets: j.Rows}
	if j.Await != nil {
		r.await = func(span prolly.Span) (prolly.Span, error) { return j.Await(ctx, span) }
		r.groups.refill = r.refill
	}
	return r
}

// seek moves on to a later span.
func (r *jobRows) seek(span prolly.Span) error {
	r.span = span
	r.readFrom(span.Lo)
	return r.err
}

// refill waits for more of the span, and reports false if there is none.
func (r *jobRows) refill() bool {
	if r.failure() != nil || r.held.Covers(r.span) {
		return false
	}
	r.readFrom(r.held.Hi)
	return r.err == nil
}

func (r *jobRows) readFrom(key []byte) {
	first := prolly.Span{Lo: key, Hi: append(slices.Clip(key), 0)}
	anew := r.groups.it == nil || !r.held.Covers(first)
	if anew && r.await != nil {
		if r.held, r.err = r.await(first); r.err != nil {
			return
		}
	}
	part := prolly.Span{Lo: key, Hi: r.span.Hi}
	if !r.held.Covers(part) {
		part.Hi = r.held.Hi
	}
	if !anew {
		r.groups.Seek(part)
		return
	}
	r.close()
	r.groups.it, r.groups.started = extsort.Merge(r.sets, part.Lo, part.Hi), false
}

// failure returns why the rows have ended early, if they have.
func (r *jobRows) failure() error { return cmp.Or(r.err, r.groups.it.Err()) }

func (r *jobRows) close() {
	if r.groups.it != nil {
		r.groups.it.Close()
	}
}
