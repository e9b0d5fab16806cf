package atlas

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
)

// ContestRemovedFields does for rows that were corrected at sea what checkRemovedFields does in port. It is too late to
// refuse them. So where one has brought back a field that a put had removed, it unsets the field concurrently with
// the import, which makes a conflict. It returns a zero root if there is none, and leaves all for later if it fails.
func (db *DB) ContestRemovedFields(ctx context.Context) (root chunk.Hash, err error) {
	if _, some, err := db.store.Meta(uncheckedRowsKey); err != nil || !some {
		return root, err
	}
	if ctx, err = db.importMu.Take(op.WithTimeout(ctx, cmp.Or(op.Timeout(ctx), importTimeout))); err != nil {
		return root, err
	}
	defer db.importMu.Unlock()
	defer db.Work()()
	m, c := db.newImporter(ImportOptions{}), contester{rescue: newRescue(db), earliest: math.MaxInt64}
	defer m.close()
	defer c.close()
	var sealed Holdings
	if m.log, err = db.importLog(); err == nil {
		sealed, err = db.sealedHoldings(ctx)
	}
	if err != nil {
		return root, err
	}
	defer db.Hold(sealed.Head.Bases...)()
	m.was.Head, c.head, c.parents = sealed.Head, sealed.Head, map[string]history.Version{}
	entries := m.entries.NewWriter()
	var keys prolly.Keys
	var writers []record.Writer
	err = m.log.each(ctx, entryUnchecked, func(id []byte, e importEntry) (err error) {
		if keys, writers = append(keys, index.DocKey(nil, id)), append(writers, e.writer); len(keys) == lookupKeys {
			err, keys, writers = c.check(ctx, keys, writers), nil, nil
		}
		e.flags &^= entryUnchecked
		return cmp.Or(err, entries.Add(id, e.append(nil)))
	})
	if err = cmp.Or(err, entries.Close()); err == nil {
		err = c.check(ctx, keys, writers)
	}
	if err = cmp.Or(err, c.prepare(ctx, nil)); err != nil {
		return root, err
	}
	err = m.save(ctx, c.rescue, func() (err error) {
		if len(c.sides) > 0 {
			// They are dated before the imports, so that the files' values are shown, as in any conflict of an import.
			root, err = c.commit(ctx, c.head, "Keep as conflicts the fields that an import at sea brought back", c.earliest-int64(len(c.sides)), m.in)
		}
		var b chunk.Batch
		if err == nil && m.entries.Rows() > 0 {
			err = m.updateLog(ctx, &b, record.Writer{})
		}
		if b.Delete(uncheckedRowsKey); err == nil {
			err = db.persist(&b)
		}
		return err
	})
	return root, err
}

// A contester gathers the edits of ContestRemovedFields, with a side for each commit of an import.
type contester struct {
	*rescue
	head     history.Version // at which the records are looked at
	earliest int64           // of their times
}

// check looks at the records of rows, each of which was imported by the writer at the same index.
func (c *contester) check(ctx context.Context, keys prolly.Keys, writers []record.Writer) error {
	now, err := c.db.wholeStates(ctx, c.head, keys)
	if err != nil {
		return err
	}
	suspects := map[record.Dot][]int{}
	for i, state := range now {
		var dots []record.Dot
		state.Dots(func(d record.Dot) { dots = append(dots, d) })
		for _, d := range dots {
			if d.Writer == writers[i] && len(dots) > 1 && state.Live() {
				suspects[d] = append(suspects[d], i)
			}
		}
	}
	for dot, at := range suspects {
		run, _, err := runOf(ctx, c.db, dot)
		if err != nil {
			return err
		}
		var some prolly.Keys
		for _, i := range at {
			some = append(some, keys[i])
		}
		before, err := c.db.wholeStates(ctx, run.Parent, some)
		var after []record.State
		if err == nil {
			after, err = c.db.wholeStates(ctx, run.Parent.With(history.Tip{Writer: dot.Writer, Seq: run.Last(), Hash: run.Tip}), some)
		}
		if err = c.db.Explain(ctx, err, run.Parent); errors.Is(err, ErrCollected) {
			continue
		} else if err != nil {
			return err
		}
		for n, i := range at {
			e := record.Edit{Op: record.Patch, ID: index.ID(keys[i]), Fields: broughtBack(before[n], after[n], now[i], dot)}
			if len(e.Fields) == 0 {
				continue
			}
			c.parents[run.Tip.String()], c.earliest = run.Parent, min(c.earliest, dot.Time)
			if err := c.add(side{root: run.Tip.String()}, e); err != nil {
				return err
			}
		}
	}
	return nil
}

// broughtBack returns, as nulls, the fields that the import with a dot has given to a record that had been replaced as a whole.
func broughtBack(before, after, now record.State, dot record.Dot) (fields []byte) {
	was, is := valuesOf(before), valuesOf(now)
	if !before.Live() || before.Crowded() || differ(was[record.DeletedField]) {
		return nil // the import has met a delete, which is a conflict already
	}
	// An import removes only the values of earlier ones. If it found any, no put had come between.
	var remaining []record.Dot
	after.Dots(func(d record.Dot) { remaining = append(remaining, d) })
	for field, values := range was {
		if field != record.DeletedField && slices.ContainsFunc(values, func(v record.Value) bool { return !slices.Contains(remaining, v.Dot) }) {
			return nil
		}
	}
	for it := record.Iterate(now.AppendShown(nil)); it.Next(); {
		if name := it.Name.String(); was[name] == nil && len(is[name]) == 1 && is[name][0].Dot == dot {
			fields = record.AppendField(fields, it.Name, record.Text{})
		}
	}
	return fields
}

// wholeStates returns the states of documents, with what pending imports displace. The keys must ascend.
func (db *DB) wholeStates(ctx context.Context, version history.Version, keys prolly.Keys) ([]record.State, error) {
	v, err := db.view(ctx, version)
	if err != nil {
		return nil, err
	}
	defer v.close()
	v.conflicts = true
	return v.states(ctx, keys)
}
