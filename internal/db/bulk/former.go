package bulk

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// formerRoots are the settled roots that this peer has had, as far as they are still aboard. A sheet that was made here
// was read from one of them, so at sea they show what it may be stale against.
type formerRoots struct {
	all     []*formerRoot // the newest first, and nil until they are needed
	row     record.Dot
	lacking []*formerRoot // those that lack row. Neighbours mostly share it
}

type formerRoot struct {
	version  history.Version
	past     *history.Past
	snapshot *view.Snapshot // once it has been read
}

// before returns a record as the newest of them has it that lacks a commit, or nil. ctx must be offline.
func (f *formerRoots) before(ctx context.Context, db *atlas.DB, key []byte, row record.Dot) (_ record.State, err error) {
	if err := f.choose(ctx, db, row); err != nil {
		return nil, err
	}
	for _, root := range f.lacking {
		if root.snapshot == nil {
			if root.snapshot, err = db.Views.Snapshot(ctx, root.version, view.SnapshotOptions{}); err != nil {
				continue
			}
		}
		if states, err := root.snapshot.States(ctx, prolly.Keys{key}); err == nil && states[0].Live() {
			return slices.Clone(states[0]), nil
		}
	}
	return nil, ctx.Err()
}

func (f *formerRoots) choose(ctx context.Context, db *atlas.DB, row record.Dot) error {
	if f.all == nil {
		roots, err := db.Retained()
		if err != nil {
			return err
		}
		slices.SortStableFunc(roots, func(a, b history.Named) int { return cmp.Compare(b.Time, a.Time) })
		for _, root := range roots {
			f.all = append(f.all, &formerRoot{version: root.Version, past: history.NewPast(ctx, db.Reader(), root.Version)})
		}
	}
	if f.row != row {
		mayHave := func(r *formerRoot) bool { return r.past.Has(row) || r.past.Err() != nil }
		f.row, f.lacking = row, slices.DeleteFunc(slices.Clone(f.all), mayHave)
	}
	return nil
}

func (f *formerRoots) close() {
	for _, root := range f.all {
		if root.snapshot != nil {
			root.snapshot.Close()
		}
	}
}
