package publish

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// A change is one record at the last publication and now. A state that isn't live stands for none.
type change struct {
	id            []byte
	before, after record.State
}

// changes passes f some, each valid during the call.
type changes func(f func(change) error) error

// A batch is large enough that its new names and commits take few lookups.
const batchRecords, batchBytes = 16 << 10, 8 << 20

func (each changes) inBatches(f func([]change) error) error {
	var batch []change
	var arena []byte
	hold := func(b []byte) []byte {
		arena = append(arena, b...)
		return slices.Clip(arena[len(arena)-len(b):])
	}
	err := each(func(c change) (err error) {
		if batch = append(batch, change{hold(c.id), hold(c.before), hold(c.after)}); len(batch) == batchRecords || len(arena) >= batchBytes {
			err = f(batch)
			batch, arena = batch[:0], arena[:0]
		}
		return err
	})
	if err != nil || len(batch) == 0 {
		return err
	}
	return f(batch)
}

// matches are a version's records that pass a filter, as if they were new.
func (r *run) matches(ctx context.Context, version history.Version, q view.Query) changes {
	q.UnderRows = true
	return func(f func(change) error) error {
		_, err := r.db.Views.Query(ctx, version, q, func(key []byte, s record.State) (err error) {
			if s, err = r.db.Views.Uncut(ctx, version, index.ID(key), s); err != nil {
				return err
			}
			return f(change{id: index.ID(key), after: s})
		})
		return err
	}
}

// between are the records that differ in two versions, be it only in their conflicts or their credits.
func (r *run) between(ctx context.Context, from, to history.Version) changes {
	return func(f func(change) error) error {
		if from.Equal(to) {
			return nil
		}
		q := view.DiffQuery{From: from, To: to, Unshown: true}
		return r.db.Views.Diff(ctx, q, func(d view.Difference) error { return f(change{d.ID, d.Before, d.After}) })
	}
}

// later are the records that a newer version than a source has changed, as they are there. They protect, and aren't
// published. If gone is set they are given as removed, and otherwise as new.
func (r *run) later(ctx context.Context, source, newest history.Version, gone bool) changes {
	return func(f func(change) error) error {
		return r.between(ctx, source, newest)(func(c change) error {
			if gone {
				return f(change{id: c.id, before: c.after})
			}
			return f(change{id: c.id, after: c.after})
		})
	}
}

func concat(all ...changes) changes {
	return func(f func(change) error) (err error) {
		for i := 0; i < len(all) && err == nil; i++ {
			err = all[i](f)
		}
		return err
	}
}

// spill adds changes to a set.
func spill(set *extsort.Set, each changes) error {
	w := set.NewWriter()
	var value []byte
	err := each(func(c change) error {
		value = append(wire.AppendBytes(value[:0], c.before), c.after...)
		return w.Add(c.id, value)
	})
	return cmp.Or(err, w.Close())
}

// spilled has one change for each id in a set, in order.
func spilled(set *extsort.Set) changes {
	return func(f func(change) error) (err error) {
		it := set.Read(nil, nil)
		defer it.Close()
		var last []byte
		for err == nil && it.Next() {
			if !bytes.Equal(it.Key(), last) {
				last = append(last[:0], it.Key()...)
				in := wire.NewReader(it.Value())
				before := in.Bytes()
				err = f(change{last, before, in.Take(in.Len())})
			}
		}
		return cmp.Or(err, it.Err())
	}
}

// unchanged has those of some records, in order, that are not in a set of changes. They were as they are.
func unchanged(records changes, changed *extsort.Set) changes {
	return func(f func(change) error) error {
		it := changed.Read(nil, nil)
		defer it.Close()
		more := it.Next()
		err := records(func(c change) error {
			for more && bytes.Compare(it.Key(), c.id) < 0 {
				more = it.Next()
			}
			if more && bytes.Equal(it.Key(), c.id) {
				return nil
			}
			return f(change{c.id, c.after, c.after})
		})
		return cmp.Or(err, it.Err())
	}
}
