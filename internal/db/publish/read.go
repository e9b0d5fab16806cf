package publish

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// readWhole assumes nothing of the public atlas.
func (r *run) readWhole(ctx context.Context) error {
	r.whole, r.members.afresh = true, true
	all := r.matches(ctx, r.Source.Version, view.Query{Range: index.Documents})
	err := r.occasions.startAfresh()
	if err == nil {
		err = r.policy.datasets.learn(ctx, r.db, func([]byte) {}, history.Settled(r.db.Empty().Hash), r.Source.Version, r.Newest.Version)
	}
	if err == nil {
		err = r.protect(ctx, concat(all, r.later(ctx, r.Source.Version, r.Newest.Version, false)), func() error { return nil })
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
		err = r.markRecredited(ctx, w)
	}
	return cmp.Or(err, w.Close())
}

// markRecredited finds the records whose credit is new since the last publication, which the public records don't show.
// If that root has been collected, one that is otherwise unchanged keeps its old credit.
func (r *run) markRecredited(ctx context.Context, w *extsort.Writer) error {
	earlier, release, err := r.resolve(ctx, r.last.Source)
	defer release()
	if err != nil {
		return nil
	}
	err = r.between(ctx, earlier, r.Source.Version).inBatches(func(batch []change) error {
		err := r.origins.learn(ctx, batch)
		for _, c := range batch {
			if err == nil && c.before.Live() && c.after.Live() && r.origins.of(c.before) != r.origins.of(c.after) {
				mark := row{kind: recredited}.append(nil)
				err = cmp.Or(w.Add(c.id, mark), w.Add(r.policy.hasher.recordID(c.id), mark))
			}
		}
		return err
	})
	if errors.Is(r.db.Roots.Explain(ctx, err, earlier), core.ErrCollected) {
		return nil
	}
	return err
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
	later, pending := r.db.Config().Space.NewSet(), r.db.Config().Space.NewSet()
	defer later.Close()
	defer pending.Close()
	if spill(changed, r.between(ctx, earlier, r.Source.Version)) != nil || spill(later, r.later(ctx, earlier, newest, true)) != nil {
		return errWhole // as when some of an earlier root has been collected
	}
	if err := r.findMembers(ctx, earlier, mates); err != nil {
		return err
	}
	touched := concat(spilled(changed), unchanged(spilled(mates), changed))
	guarding := concat(touched, spilled(later), r.later(ctx, r.Source.Version, r.Newest.Version, false))
	if err := r.protect(ctx, guarding, func() error { return r.findMates(ctx, mates, pending) }); errors.Is(err, op.ErrBadInput) {
		return errWhole // other records may say where the new names lie
	} else if err != nil {
		return err
	}
	r.result.Totals = r.last.Totals
	return r.judge(ctx, touched)
}

// findMembers adds to a set the records that new commits have put in a rule's data set. Those need not have changed.
func (r *run) findMembers(ctx context.Context, earlier history.Version, records *extsort.Set) error {
	keys := r.db.Config().Space.NewSet()
	defer keys.Close()
	w := keys.NewWriter()
	joined := func(id []byte) { _ = w.Add(index.DocKey(nil, id), nil) } // a writer's failure sticks
	err := r.policy.datasets.learn(ctx, r.db, joined, earlier, r.Source.Version, r.Newest.Version)
	if err = cmp.Or(err, w.Close()); err != nil || keys.Rows() == 0 {
		return err
	}
	source, err := r.db.Views.Snapshot(ctx, r.Source.Version, view.SnapshotOptions{UnderRows: true})
	if err != nil {
		return err
	}
	defer source.Close()
	return spill(records, func(f func(change) error) error {
		return view.EachKeys(keys, func(some prolly.Keys) error {
			states, err := source.States(ctx, some)
			for i := 0; i < len(states) && err == nil; i++ {
				c := change{id: index.ID(some[i])}
				if c.after, err = r.db.Views.Uncut(ctx, r.Source.Version, c.id, states[i]); err == nil {
					err = f(c)
				}
			}
			return err
		})
	})
}

// findMates adds to a set the records of the occasions whose cells have changed.
//
// Each search of a pending root would apply all its pending edits again. So only its settled part is searched, and the
// records that those edits change are all taken for mates. The first call that searches puts them in pending.
func (r *run) findMates(ctx context.Context, mates, pending *extsort.Set) error {
	filters := r.occasions.changedFilters()
	if len(filters) > mostSearches || r.occasions.err != nil {
		return errWhole
	} else if len(filters) == 0 {
		return nil
	}
	settled := history.Version{Bases: r.Source.Version.Bases}
	if pending.Rows() == 0 {
		if err := spill(pending, r.between(ctx, settled, r.Source.Version)); err != nil {
			return err
		} else if err = spill(mates, spilled(pending)); err != nil {
			return err
		}
	}
	found := r.db.Config().Space.NewSet()
	defer found.Close()
	for _, f := range filters {
		if err := spill(found, r.matches(ctx, settled, view.Query{Filter: f})); err != nil {
			return err
		}
	}
	return spill(mates, unchanged(spilled(found), pending))
}

// mostSearches take about as long as to read a few million records.
const mostSearches = 5000

// protect counts the guards of each occasion, in three steps. After each, more is called, and may add to the changes.
func (r *run) protect(ctx context.Context, each changes, more func() error) error {
	if len(r.Rules.Generalize) == 0 {
		return nil
	}
	err := each.inBatches(func(batch []change) error {
		if err := r.taxa.learn(ctx, batch); err != nil {
			return err
		}
		for _, c := range batch {
			r.occasions.count(c.before, whereabouts.eachEvent, r.taxa.cellOf(c.before), -1)
			r.occasions.count(c.after, whereabouts.eachEvent, r.taxa.cellOf(c.after), +1)
			r.occasions.noteSpellings(c.after)
		}
		return nil
	})
	if err == nil {
		r.result.Unplaced, err = r.taxa.check(ctx)
	}
	step := func(by kinds, guards occasionsFunc) error {
		if err := more(); err != nil {
			return err
		}
		return each(func(c change) error {
			r.occasions.count(c.before, guards, r.cellOf(c.before, by).was, -1)
			r.occasions.count(c.after, guards, r.cellOf(c.after, by).now, +1)
			return nil
		})
	}
	if err == nil {
		err = step(byEvent, whereabouts.eachPlace)
	}
	if err == nil {
		err = step(byPlace, whereabouts.ownEvent)
	}
	if err != nil {
		return err
	}
	return more()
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
				id, before := r.policy.publicForm(c.id, c.before, r.origins.of(c.before), r.cellOf(c.before, byAll).was, r.members.had)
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
	cell := r.cellOf(c.after, byAll)
	id, after := r.policy.publicForm(c.id, c.after, r.origins.of(c.after), cell.now, r.members.has)
	if r.result.Totals.add(after, +1); after.kind == shown {
		after.breaches = r.breachesOf(c)
	}
	if add(id, after); !bytes.Equal(id, c.id) {
		add(c.id, row{kind: hidden})
	} else if cell.was > 0 || c.before.Live() && r.cellOf(c.before, byAll).was > 0 {
		add(r.policy.hasher.recordID(c.id), row{kind: released})
	}
}

// cellOf returns a record's cells by some kinds of occasion. One with no event, or nothing at all, goes by its own taxon.
func (r *run) cellOf(s record.State, by kinds) cells {
	if len(r.Rules.Generalize)+len(r.occasions.was) == 0 || !s.Live() {
		return cells{}
	}
	c, ofSome := r.occasions.cellOf(s, by)
	if !ofSome && by != byPlace {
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
