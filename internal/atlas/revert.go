package atlas

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/credit"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
	"tidewater/internal/sheet"
)

// Revert commits, on the head, the undoing of the commit or import that returned a root. It reads each of
// its records before it, after it and at the head. It passes leftAlone the fields that have been written
// since, which it doesn't touch. If there is nothing to undo, it commits nothing, and the root is zero.
func Revert(ctx context.Context, db *DB, target history.Named, message string, leftAlone func(id string, fields []string)) (Written, error) {
	if err := db.mayWrite(message); err != nil {
		return Written{}, err
	}
	head, release := db.holdHead()
	defer release()
	r := reverter{db: db, authors: NewAuthors(db), leftAlone: leftAlone, touched: db.cfg.Space.NewSet(), restored: credit.Tally{}}
	defer r.touched.Close()
	first, last, err := r.readCommits(ctx, target)
	if err != nil {
		return Written{}, err
	}
	if inHead := history.NewPast(ctx, db.reader, head); !inHead.Has(last.Dot) {
		return Written{}, cmp.Or(inHead.Err(), op.BadInput("this peer's head doesn't hold commit %s yet; sync first", last.Hash.Short()))
	}
	after := last.parent.With(last.tip())
	views, closeViews, err := openViews(ctx, db, first.parent, after, head)
	if err != nil {
		return Written{}, err
	}
	defer closeViews()
	r.past = history.NewPast(ctx, db.reader, after)
	lines := db.cfg.Space.NewSet()
	defer lines.Close()
	w := lines.NewWriter()
	err = eachKeys(r.touched, func(keys prolly.Keys) error { return r.undo(ctx, views, keys, w) })
	if err := cmp.Or(err, w.Close(), r.past.Err()); err != nil || lines.Rows() == 0 {
		return Written{}, err
	}
	// Restored records get this commit's dot, so its message takes over their credits.
	credits, err := credit.Finder{Reader: db.reader, FindRuns: db.FindRuns}.Find(ctx, r.restored)
	if err != nil {
		return Written{}, err
	}
	message = credits.Joined().Message(cmp.Or(message, fmt.Sprintf("Revert %.12s", target.Hash)))
	// The log goes first. If the commit then fails, the next import merely compares those rows with their records.
	if err := forgetImported(ctx, db, lines, last.Dot.Writer); err != nil {
		return Written{}, err
	}
	it := lines.Read(nil, nil)
	defer it.Close()
	// On the head that was read, so that whatever is written meanwhile conflicts, and isn't replaced.
	return db.Commit(ctx, &valueReader{it: it}, &head, message)
}

func (c Logged) tip() history.Tip {
	return history.Tip{Writer: c.Dot.Writer, Seq: c.Dot.Seq, Hash: c.Hash}
}

type reverter struct {
	db        *DB
	authors   *Authors
	leftAlone func(id string, fields []string)
	touched   *sheet.Set    // the keys of the documents that the commits edit
	restored  credit.Tally  // the records that come back from being deleted
	past      *history.Past // of the last of them, itself included
}

// readCommits fills touched, and returns the first and last commit to undo: the same one, unless it is a large import.
func (r *reverter) readCommits(ctx context.Context, target history.Named) (first, last Logged, err error) {
	tip, err := r.commitOf(ctx, target)
	if err != nil {
		return first, last, err
	}
	w := r.touched.NewWriter()
	defer func() { err = cmp.Or(err, w.Close()) }()
	for tip.Seq > 0 {
		runs, err := r.db.FindRuns(ctx, []history.Stretch{history.StretchTo(tip.Seq-1, tip)})
		parts, found := history.Cover(runs, tip.Seq-1, tip)
		if err != nil || !found {
			return first, last, cmp.Or(err, op.Unreachable("no peer in reach has commit %s", tip.Hash.Short()))
		}
		if !last.Hash.IsZero() {
			// The commits of an import have one time and message, and all but the last are full.
			run, err := r.db.loadRun(ctx, parts[0].Info)
			if err != nil || len(run.Blocks) != importBlocks || len(run.Commits) != 1 || run.Commits[0].Time != last.Time || run.Commits[0].Message != last.Message {
				return first, last, err
			}
		}
		imported := true
		commits, err := r.db.readLogged(ctx, parts[0].Info, func(d record.Dot, e record.Edit) error {
			if d.Seq != tip.Seq {
				return nil
			}
			imported = imported && e.Op != record.Patch
			return w.Add(index.DocKey(nil, e.ID), nil)
		})
		if err != nil {
			return first, last, err
		}
		if first = commits[tip.Seq-commits[0].Dot.Seq]; last.Hash.IsZero() {
			last = first
		}
		if !imported || len(commits) > 1 {
			break
		}
		tip = first.parent.Tip(tip.Writer)
	}
	return first, last, nil
}

// commitOf returns the commit that a root stands for. The only station of an atlas
// settles an import at once, so that may be a settled root: of one station's commit and its past.
// Any other settled root is that of a sync, and its newest commit need not be the one that is meant.
func (r *reverter) commitOf(ctx context.Context, target history.Named) (history.Tip, error) {
	if i := slices.IndexFunc(target.Version.Tips, func(t history.Tip) bool { return t.Hash == target.Hash }); i >= 0 {
		return target.Version.Tips[i], nil
	}
	newest, err := r.db.Log(ctx, target.Version, 1)
	if errors.Is(err, ErrPartial) {
		err = errNotAboard
	}
	if len(newest) == 1 && r.authors.Of(ctx, newest[0].Dot).Role != member.Boat {
		c := newest[0]
		if all, err := history.NewPast(ctx, r.db.reader, c.parent.With(c.tip())).HasVersion(target.Version); all || err != nil {
			return c.tip(), err
		}
	}
	return history.Tip{}, cmp.Or(err, op.BadInput("root %s is not that of one commit or import; find the one to undo with log", target.Hash.Short()))
}

// undo adds to out, by id, the line that undoes the commits' edit of each record.
func (r *reverter) undo(ctx context.Context, views []*view, keys prolly.Keys, out *sheet.Writer) (err error) {
	var states [3][]record.State
	for i, v := range views {
		if states[i], err = v.states(ctx, keys); err != nil {
			return err
		}
	}
	for i, key := range keys {
		id, after, now := index.ID(key), states[1][i], states[2][i]
		e, left := inverse(states[0][i], after, now, r.writtenSince(ctx, after, now))
		if e.ID = id; len(left) > 0 {
			r.leftAlone(string(id), left)
		}
		if e.Op == record.Put {
			r.restored.Add(states[0][i])
		}
		if e.Op != 0 {
			if err := out.Add(id, append(e.AppendJSON(nil), '\n')); err != nil {
				return err
			}
		}
	}
	return nil
}

// writtenSince lists the fields that differ from after, or that another member has written without
// being seen by it. This member may have written the same value: that is what reverting a later commit does.
func (r *reverter) writtenSince(ctx context.Context, after, now record.State) (fields []string) {
	if bytes.Equal(after, now) {
		return nil
	}
	if after.Live() != now.Live() {
		return []string{record.DeletedField}
	}
	for _, name := range changedFields(after, now) {
		fields = append(fields, name.String())
	}
	for _, field := range now.Values() {
		if slices.ContainsFunc(field.Values, func(v record.Value) bool {
			// Any edit marks a record as live, so of those marks only a deletion counts. Under a tombstone no field does.
			counts := now.Live()
			if field.Field == record.DeletedField {
				counts = string(v.JSON) == "true"
			}
			return counts && !r.past.Has(v.Dot) && !r.authors.IsOwn(ctx, v.Dot)
		}) {
			fields = append(fields, field.Field)
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// changedFields lists, in stored order, the fields that two records show differently.
func changedFields(a, b record.State) (names []record.Name) {
	for _, s := range []record.State{a, b} {
		for it := record.Iterate(s.AppendShown(nil)); it.Next(); {
			if !a.Lookup(it.Name).Equal(b.Lookup(it.Name)) {
				names = append(names, it.Name)
			}
		}
	}
	slices.SortFunc(names, record.Name.Compare)
	return slices.CompactFunc(names, func(a, b record.Name) bool { return a.Compare(b) == 0 })
}

// inverse returns the edit that takes back the change from before to after, but for the fields
// written since. It has no op if there is nothing to do. left lists what it therefore can't take back.
func inverse(before, after, now record.State, since []string) (e record.Edit, left []string) {
	changed := changedFields(before, after)
	switch {
	case before.Live() == after.Live() && len(changed) == 0, before.Live() == now.Live() && len(changedFields(before, now)) == 0:
		return e, nil
	case len(since) > 0 && (before.Live() != after.Live() || !now.Live()):
		return e, since // to delete a record or bring it back would touch every field
	case slices.Contains(since, record.DeletedField):
		return e, []string{record.DeletedField} // any edit would end the conflict, and so drop the deletion unseen
	case !before.Live():
		return record.Edit{Op: record.Delete}, nil
	case !after.Live():
		return record.Edit{Op: record.Put, Fields: before.AppendShown(nil)}, nil
	}
	for _, name := range changed {
		if !slices.Contains(since, name.String()) {
			e.Op, e.Fields = record.Patch, record.AppendField(e.Fields, name, before.Lookup(name))
		} else if !now.Lookup(name).Equal(before.Lookup(name)) {
			left = append(left, name.String())
		}
	}
	return e, left
}

// forgetImported has the import log no longer hold those of the ids that w imported, so that the rows count when they come again.
func forgetImported(ctx context.Context, db *DB, ids *sheet.Set, w record.Writer) error {
	ctx, err := db.writeMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.writeMu.Unlock()
	defer db.Work()()
	m := &importer{db: db, entries: db.cfg.Space.NewSet()}
	defer m.entries.Close()
	if m.log, err = db.importLog(); err != nil {
		return err
	}
	entries, it := m.entries.NewWriter(), ids.Read(nil, nil)
	defer it.Close()
	for err == nil && it.Next() {
		var entry importEntry
		if entry, err = m.log.get(ctx, it.Key()); entry.writer == w && entry.flags&entryHeld != 0 {
			entry.flags &^= entryHeld
			err = entries.Add(it.Key(), entry.append(nil))
		}
	}
	if err := cmp.Or(err, it.Err(), entries.Close()); err != nil || m.entries.Rows() == 0 {
		return err
	}
	var b chunk.Batch
	if err := m.updateLog(ctx, &b, w); err != nil {
		return err
	}
	return db.persist(&b)
}

// A valueReader reads the values of a set, end to end.
type valueReader struct {
	it   *sheet.Iter
	rest []byte
}

func (r *valueReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		if !r.it.Next() {
			return 0, cmp.Or(r.it.Err(), io.EOF)
		}
		r.rest = r.it.Value()
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
