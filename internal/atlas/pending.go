package atlas

import (
	"context"

	"tidewater/internal/index"
	"tidewater/internal/record"
	"tidewater/internal/settle"
)

// A PendingRecord is a record that the head's unsettled commits touch.
type PendingRecord struct {
	ID    []byte
	State record.State
	// Edits, committed in order, do to the record what those commits did.
	Edits []record.Edit
	Last  record.Dot
}

// EachPending passes f the head's pending records, in order of id. Each is valid during the call.
func EachPending(ctx context.Context, db *DB, f func(PendingRecord) error) error {
	head, release := db.holdHead()
	defer release()
	v, err := db.view(ctx, head)
	if err != nil {
		return err
	}
	defer v.close()
	var steps []settle.Step
	return v.eachState(ctx, nil, func(e edited, state record.State) (err error) {
		r := PendingRecord{ID: index.ID(e.key), State: state}
		if steps, err = v.batch.Steps(steps[:0], r.ID, e.rows); err != nil {
			return err
		}
		for _, s := range steps {
			// Another boat's edit may have outlived a delete.
			if n := len(r.Edits); n > 0 && r.Edits[n-1].Op == record.Delete && !s.Edit.Op.Whole() {
				r.Edits = r.Edits[:n-1]
			}
			r.Edits, r.Last = append(r.Edits, s.Edit), s.Dot
		}
		if len(steps) == 0 { // they were too many to hold
			state.Dots(func(d record.Dot) { r.Last = d })
			if r.Edits = []record.Edit{{Op: record.Put, ID: r.ID, Fields: state.AppendShown(nil)}}; !state.Live() {
				r.Edits = append(r.Edits, record.Edit{Op: record.Delete, ID: r.ID})
			}
		}
		return f(r)
	})
}
