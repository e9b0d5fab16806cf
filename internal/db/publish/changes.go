package publish

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/atlas"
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
	// sides are after, and for each commit that has a value in conflict with it, the record with that commit's values.
	// Only withSides sets them.
	sides []record.State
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
		held := change{id: hold(c.id), before: hold(c.before), after: hold(c.after)}
		for i, side := range c.sides {
			if i == 0 {
				side = held.after
			}
			held.sides = append(held.sides, side) // the others are not used again
		}
		if batch = append(batch, held); len(batch) == batchRecords || len(arena) >= batchBytes {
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

// recordsOf are all of a version's, as if they were new.
func recordsOf(ctx context.Context, db *atlas.DB, version history.Version) changes {
	return func(f func(change) error) error {
		q := view.Query{Range: index.Documents, UnderRows: true}
		_, err := db.Views.Query(ctx, version, q, func(key []byte, s record.State) (err error) {
			if s, err = db.Views.Uncut(ctx, version, index.ID(key), s); err != nil {
				return err
			}
			return f(change{id: index.ID(key), after: s})
		})
		return err
	}
}

// between are the records that differ in two versions, be it only in their conflicts or their credits. They come with their sides.
func (r *run) between(ctx context.Context, from, to history.Version) changes {
	return r.withSides(ctx, to, func(f func(change) error) error {
		if from.Equal(to) {
			return nil
		}
		q := view.DiffQuery{From: from, To: to, Unshown: true}
		return r.db.Views.Diff(ctx, q, func(d view.Difference) error { return f(change{id: d.ID, before: d.Before, after: d.After}) })
	})
}

func (r *run) withSides(ctx context.Context, version history.Version, each changes) changes {
	return func(f func(change) error) error {
		return each(func(c change) error {
			if !c.after.Live() {
				return f(c)
			} else if c.sides = []record.State{c.after}; !c.after.HasConflict() {
				return f(c)
			}
			patches := map[record.Dot]record.Edit{}
			err := r.db.Views.EachUnshown(ctx, version, c.id, c.after, func(name record.Name, v record.Value) {
				patches[v.Dot] = patches[v.Dot].With(name, record.TextOfJSON(v.JSON))
			})
			for _, patch := range patches {
				c.sides = append(c.sides, c.after.Showing(patch.Fields))
			}
			if err != nil {
				return err
			}
			return f(c)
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
		value = wire.AppendBytes(value[:0], c.before)
		for _, side := range c.sides {
			value = wire.AppendBytes(value, side)
		}
		return w.Add(c.id, value)
	})
	return cmp.Or(err, w.Close())
}

// spilled are the changes in a set, in order of id.
func spilled(set *extsort.Set) changes {
	return func(f func(change) error) (err error) {
		it := set.Read(nil, nil)
		defer it.Close()
		for err == nil && it.Next() {
			in := wire.NewReader(it.Value())
			c := change{id: it.Key(), before: in.Bytes()}
			for in.Len() > 0 {
				c.sides = append(c.sides, bytes.Clone(in.Bytes()))
				c.after = c.sides[0]
			}
			err = f(c)
		}
		return cmp.Or(err, it.Err())
	}
}
