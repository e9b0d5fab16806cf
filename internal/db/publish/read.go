package publish

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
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

// matches are the source's records that pass a filter, as if they were new.
func (r *run) matches(ctx context.Context, q view.Query) changes {
	q.UnderRows = true
	return func(f func(change) error) error {
		_, err := r.db.Views.Query(ctx, r.Source.Version, q, func(key []byte, s record.State) (err error) {
			if s, err = r.db.Views.Uncut(ctx, r.Source.Version, index.ID(key), s); err != nil {
				return err
			}
			return f(change{id: index.ID(key), after: s})
		})
		return err
	}
}

// since are the records that differ from an earlier version's, be it only in their conflicts or their credits.
func (r *run) since(ctx context.Context, earlier history.Version) changes {
	return func(f func(change) error) error {
		q := view.DiffQuery{From: earlier, To: r.Source.Version, Unshown: true}
		return r.db.Views.Diff(ctx, q, func(d view.Difference) error { return f(change{d.ID, d.Before, d.After}) })
	}
}

// readWhole assumes nothing of the public atlas.
func (r *run) readWhole(ctx context.Context) error {
	r.whole = true
	all := r.matches(ctx, view.Query{Range: index.Documents})
	err := r.occasions.startAfresh()
	if err == nil {
		err = r.protect(ctx, all)
	}
	if err == nil {
		err = r.judge(ctx, all)
	}
	if err == nil {
		r.result.Idle, err = r.taxa.idle(ctx)
		r.result.Idle = append(r.policy.idle(), r.result.Idle...)
	}
	if err != nil {
		return err
	}
	w := r.was.NewWriter()
	var buffer []byte
	err = r.To.Each(ctx, func(id, fields []byte) error {
		buffer = row{kind: shown, cell: cellOfPublic(id, fields), fields: fields}.append(buffer[:0])
		return w.Add(id, buffer)
	})
	if err == nil {
		r.markRecredited(ctx, w)
	}
	return cmp.Or(err, w.Close())
}

// markRecredited finds the records whose credit is new since the last publication, which the public records don't show.
// If that root has been collected, one that is otherwise unchanged keeps its old credit.
func (r *run) markRecredited(ctx context.Context, w *extsort.Writer) {
	earlier, release, err := r.resolve(ctx, r.last.Source)
	defer release()
	if err != nil {
		return
	}
	_ = r.since(ctx, earlier).inBatches(func(batch []change) error {
		err := r.origins.learn(ctx, batch)
		for _, c := range batch {
			if err == nil && c.before.Live() && c.after.Live() && r.origins.of(c.before).group != r.origins.of(c.after).group {
				mark := row{kind: recredited}.append(nil)
				err = cmp.Or(w.Add(c.id, mark), w.Add(r.policy.hasher.recordID(c.id), mark))
			}
		}
		return err
	})
}

// resolve fails with errWhole unless an earlier root can still be read.
func (r *run) resolve(ctx context.Context, root string) (_ history.Version, release func(), err error) {
	if root == "" {
		return history.Version{}, func() {}, errWhole
	}
	named, release, err := r.db.Roots.ResolveToRead(ctx, root)
	if err != nil {
		err = errWhole
	}
	return named.Version, release, err
}

// readDifference reads what has changed since the last publication, and the occasions whose protection that has changed.
func (r *run) readDifference(ctx context.Context) error {
	if n := r.last; n.Root != r.To.Root || n.Reading != reading || !r.sameRules() || !slices.Equal(n.Holding, r.policy.holding) {
		return errWhole
	}
	earlier, release, err := r.resolve(ctx, r.last.Source)
	defer release()
	if err != nil {
		return err
	}
	newest, release, err := r.resolve(ctx, r.last.Newest)
	defer release()
	if err != nil || !r.db.Views.SameTaxa(ctx, earlier, r.Source.Version) || !r.db.Views.SameTaxa(ctx, newest, r.Newest.Version) {
		return errWhole
	}
	changed, mates := r.db.Config().Space.NewSet(), r.db.Config().Space.NewSet()
	defer changed.Close()
	defer mates.Close()
	if err := spill(changed, r.since(ctx, earlier)); err != nil {
		return errWhole // as when some of the earlier root has been collected
	}
	if err := r.protect(ctx, spilled(changed)); errors.Is(err, op.ErrBadInput) {
		return errWhole // other records may say where the new names lie
	} else if err != nil {
		return err
	}
	filters := r.occasions.changedFilters()
	if len(filters) > mostSearches {
		return errWhole
	}
	for _, f := range filters {
		if err := spill(mates, r.matches(ctx, view.Query{Filter: f})); err != nil {
			return err
		}
	}
	r.result.Totals = r.last.Totals
	if err := r.judge(ctx, spilled(changed)); err != nil {
		return err
	}
	return r.judge(ctx, unchanged(spilled(mates), changed))
}

// mostSearches take about as long as to read a few million records.
const mostSearches = 5000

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

// protect counts the protected records of each occasion.
func (r *run) protect(ctx context.Context, each changes) error {
	if len(r.Rules.Generalize) == 0 {
		return nil
	}
	err := each.inBatches(func(batch []change) error {
		if err := r.taxa.learn(ctx, batch); err != nil {
			return err
		}
		for _, c := range batch {
			r.occasions.count(c.before, r.taxa.cellOf(c.before), -1)
			r.occasions.count(c.after, r.taxa.cellOf(c.after), +1)
		}
		return nil
	})
	if err == nil {
		r.result.Unplaced, err = r.taxa.check(ctx)
	}
	return err
}

// judge adds the public forms of some changes to was and want.
func (r *run) judge(ctx context.Context, each changes) error {
	was, want := r.was.NewWriter(), r.want.NewWriter()
	var buffer []byte
	add := func(w *extsort.Writer, id []byte, value row) {
		buffer = value.append(buffer[:0])
		_ = w.Add(id, buffer) // a writer's failure sticks
	}
	err := each.inBatches(func(batch []change) error {
		if err := r.origins.learn(ctx, batch); err != nil {
			return err
		}
		for _, c := range batch {
			if c.before.Live() {
				id, before := r.policy.publicForm(c.id, c.before, r.origins.of(c.before), r.cellOf(c.before).was)
				if r.result.Totals.add(before, -1); before.kind == shown {
					add(was, id, before)
				}
			}
			if c.after.Live() {
				r.judgeRecord(c, func(id []byte, value row) { add(want, id, value) })
			}
		}
		r.result.Read += int64(len(batch))
		op.Report(ctx, op.Progress{Stage: "applying the rules", Unit: "records", Done: r.result.Read})
		return context.Cause(ctx)
	})
	return cmp.Or(err, was.Close(), want.Close())
}

// judgeRecord passes add a record's public form, and a hidden row for any id under which it must no longer be.
func (r *run) judgeRecord(c change, add func(id []byte, value row)) {
	cell := r.cellOf(c.after)
	id, after := r.policy.publicForm(c.id, c.after, r.origins.of(c.after), cell.now)
	if r.result.Totals.add(after, +1); after.kind == shown {
		after.breaches = r.breachesOf(c)
	}
	if add(id, after); !bytes.Equal(id, c.id) {
		add(c.id, row{kind: hidden})
	} else if cell.was > 0 || c.before.Live() && r.cellOf(c.before).was > 0 {
		add(r.policy.hasher.recordID(c.id), row{kind: released})
	}
}

// cellOf returns a record's cells. One that has neither an event nor a position is of no occasion, and goes by its own taxon.
func (r *run) cellOf(s record.State) cells {
	c, ofSome := r.occasions.cellOf(s)
	if !ofSome && len(r.Rules.Generalize) > 0 {
		own := r.taxa.cellOf(s)
		return cells{own, own}
	}
	return c
}

func (t *Totals) add(r row, n int64) {
	if r.kind != shown {
		t.Withheld += n
	} else if t.Records += n; r.cell > 0 {
		t.Generalized += n
	}
}
