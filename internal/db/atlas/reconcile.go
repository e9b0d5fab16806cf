package atlas

// A commit that was given up may settle after all, by way of another peer, and so may the originals of those
// that were committed again. The copies are concurrent with both, so values that had been replaced come back.
// A copy can't name a lost commit as its past, or it could not settle without it. So each copy has a note of
// what it stands for, and once the head holds any of that, one more commit replaces those values again.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

const copiedPrefix = "copied/"

// A copied is the note of a run that was committed again.
type copied struct {
	Copy, Original history.Stretch
	Lacks          []history.Stretch // what the original had seen, and the copy has not
	// Beside is set for edits that were left out of the head. It is the copy of the original's other edits.
	Beside history.Tip `cbor:",omitzero"`
	// Checked is how many of the awaited commits the head held when the records were last looked at.
	Checked uint64
}

func copyPrefix(s history.Stretch) string {
	return fmt.Sprintf("%s%s/%012x/", copiedPrefix, s.Writer, s.From)
}

func (c copied) key() string { return copyPrefix(c.Copy) + c.Original.Writer.String() }

// noteCopy saves a note as part of b. If the original was itself a copy, the new one stands for that one's originals too.
func (db *DB) noteCopy(b *chunk.Batch, c copied) error {
	b.Set(c.key(), history.Marshal(c))
	return history.SkipUnreadable(history.ScanMeta(db.store, copyPrefix(c.Original), func(_ string, earlier copied) error {
		earlier.Copy, earlier.Checked = c.Copy, 0
		b.Set(earlier.key(), history.Marshal(earlier))
		return nil
	}))
}

// setAside returns the carried tips that are this peer's own copies, which a repair has left out of the head.
func (db *DB) setAside(h Holdings) []history.Tip {
	if len(h.Carried) == 0 {
		return nil
	}
	copies := map[record.Writer]bool{}
	_ = history.ScanMeta(db.store, copiedPrefix, func(_ string, c copied) error { copies[c.Copy.Writer] = true; return nil }) // the others are still carried
	return slices.DeleteFunc(slices.Clone(h.Carried), func(t history.Tip) bool { return !copies[t.Writer] || h.Head.Seq(t.Writer) > 0 })
}

// awaited returns the commits that may bring values back when they join the head.
func (c copied) awaited() []history.Stretch {
	awaited := append(slices.Clip(c.Lacks), c.Original)
	if c.Beside.Seq > 0 {
		awaited = append(awaited, c.Copy)
	}
	return awaited
}

func holdsDot(s history.Stretch, d record.Dot) bool {
	return d.Writer == s.Writer && s.From <= d.Seq && d.Seq <= s.To && d.Twin == 0
}

// Reconcile replaces the values that are back only because commits were given up, and have turned up since.
// It returns a zero root if there are none, and leaves all for later if it fails. If some records are out of reach,
// it repairs the others, and returns both their root and that error.
func (db *DB) Reconcile(ctx context.Context) (root chunk.Hash, err error) {
	if notes, _, err := db.dueCopies(ctx, db.Head()); err != nil || len(notes) == 0 {
		return root, err
	}
	if op.Timeout(ctx) == 0 {
		ctx = op.WithTimeout(ctx, importTimeout)
	}
	if ctx, err = db.importMu.Take(ctx); err != nil {
		return root, err
	}
	defer db.importMu.Unlock()
	defer db.Work()()
	sealed, err := db.sealedHoldings(ctx)
	if err != nil {
		return root, err
	}
	head := sealed.Head
	defer db.Hold(head.Bases...)()
	notes, complete, err := db.dueCopies(ctx, head)
	if err != nil {
		return root, err
	}
	r := reconciler{rescue: newRescue(db), held: history.NewPast(ctx, db.reader, head), time: db.cfg.Now().UnixMilli()}
	defer r.close()
	if err := r.prove(ctx, head, notes); err != nil {
		return root, err
	}
	if err := cmp.Or(r.plan(ctx, head, notes), r.held.Err(), r.prepare(ctx, nil, nil)); err != nil {
		return root, err
	}
	f := editFolder{db: db, in: newInput(db.cfg.Space), rescue: r.rescue, folded: true}
	defer f.in.close()
	unlock, err := f.takeTurn(ctx, &head)
	if err != nil {
		return root, err
	}
	defer unlock()
	if len(r.sides) > 0 {
		if root, err = r.commit(ctx, head, "Replace again the values that came back with commits that repair had given up", r.time, f.in); err != nil {
			return chunk.Hash{}, err
		}
	}
	if r.unreached != nil {
		return root, r.unreached
	}
	var b chunk.Batch
	for _, c := range notes {
		if complete {
			b.Delete(c.key())
		} else {
			b.Set(c.key(), history.Marshal(c))
		}
	}
	return root, db.persist(&b)
}

// ReconcileAtSea is Reconcile with what is at hand. What that can't do is left for the next port call.
func (db *DB) ReconcileAtSea(ctx context.Context) { _, _ = db.Reconcile(briefly(ctx)) }

// dueCopies returns all the notes, brought up to date, if a head holds more of what any awaits. complete says that they await no more.
func (db *DB) dueCopies(ctx context.Context, head history.Version) (notes []copied, complete bool, err error) {
	held, due, complete := history.NewPast(ctx, db.reader, head), false, true
	err = history.ScanMeta(db.store, copiedPrefix, func(_ string, c copied) error {
		var arrived uint64
		for _, s := range c.awaited() {
			last := min(held.Seq(s.Writer), s.To)
			arrived, complete = arrived+max(last+1, s.From)-s.From, complete && last == s.To
		}
		due, c.Checked = due || arrived > c.Checked, arrived
		notes = append(notes, c)
		return nil
	})
	if err = cmp.Or(history.SkipUnreadable(err), held.Err()); err != nil || !due {
		return nil, false, err
	}
	return notes, complete, nil
}

// A reconciler gathers the edits of Reconcile.
type reconciler struct {
	*rescue
	held   *history.Past            // of the head
	proven map[record.Writer]uint64 // each writer's last awaited commit that the head holds
	runs   []copied                 // those that are looked at. One that is no copy has no Original
	// time is that of the earliest value that is written again, so that none hides a correction which is still at sea.
	time int64
	// unreached is why some records were not looked at.
	unreached error
}

// prove goes by hashes, as a clone of a writer may have given the awaited numbers to other commits.
func (r *reconciler) prove(ctx context.Context, head history.Version, notes []copied) error {
	var ends []history.Tip
	for _, c := range notes {
		for _, s := range c.awaited() {
			if r.held.Seq(s.Writer) >= s.To {
				ends = append(ends, history.Tip{Writer: s.Writer, Seq: s.To, Hash: s.End})
			}
		}
	}
	strangers, err := r.db.ancestry.VersionLacks(ctx, head, ends)
	if err != nil {
		return err
	}
	r.proven = map[record.Writer]uint64{}
	for _, t := range history.WithoutTips(ends, strangers) {
		r.proven[t.Writer] = max(r.proven[t.Writer], t.Seq)
	}
	base, err := r.db.base(ctx, head)
	if err != nil {
		return err
	}
	ledger := history.NewLedger(ctx, r.db.reader, base)
	for w, seq := range r.proven {
		if chain, err := ledger.Chain(w); err != nil {
			return err
		} else if chain.Forked() { // a number then stands for several commits
			r.proven[w] = min(seq, chain.Trunk.Seq)
		}
	}
	return nil
}

// write adds an edit that restates some values.
func (r *reconciler) write(e record.Edit, values []record.Value) error {
	for _, v := range values {
		r.time = min(r.time, v.Dot.Time)
	}
	return r.add(side{}, e)
}

// plan looks at each record that the notes' runs edit.
func (r *reconciler) plan(ctx context.Context, head history.Version, notes []copied) error {
	edits := r.db.cfg.Space.NewSet() // a document's key → an index in runs, a commit's number, and its edit
	defer edits.Close()
	w := edits.NewWriter()
	if err := cmp.Or(r.readRuns(ctx, notes, w), w.Close()); err != nil {
		return err
	}
	v, err := r.db.view(ctx, head)
	if err != nil {
		return err
	}
	defer v.close()
	v.conflicts, v.piecemeal = true, true
	it := edits.Read(nil, nil)
	defer it.Close()
	return EachKeys(edits, func(keys prolly.Keys) (err error) {
		var states []record.State
		if r.unreached == nil {
			if states, err = v.states(ctx, keys); errors.Is(err, op.ErrUnreachable) {
				r.unreached = err
			}
		}
		if r.unreached != nil {
			states, _, err = v.heldStates(ctx, keys)
		}
		for i := 0; i < len(keys) && err == nil; i++ {
			if states[i].Live() && !states[i].Crowded() {
				it.Seek(keys[i], append(slices.Clip(keys[i]), 0))
				err = r.check(index.ID(keys[i]), states[i], it)
			}
		}
		return err
	})
}

// readRuns adds to w the edits of the copies that the head holds, and of this peer's commits that came after any that it left out.
func (r *reconciler) readRuns(ctx context.Context, notes []copied, w *extsort.Writer) error {
	read := func(c copied, info history.Info) error {
		at := binary.BigEndian.AppendUint64(nil, uint64(len(r.runs)))
		r.runs = append(r.runs, c)
		_, _, err := r.db.merger.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
			if !holdsDot(c.Copy, d) || !r.held.Has(d) {
				return nil
			}
			return w.Add(index.DocKey(nil, e.ID), e.Append(binary.BigEndian.AppendUint64(slices.Clip(at), d.Seq)))
		})
		return err
	}
	var aside []copied
	for _, c := range notes {
		if r.held.Seq(c.Copy.Writer) < c.Copy.To {
			continue
		}
		runs, err := r.db.FindRuns(ctx, []history.Stretch{c.Copy})
		for _, info := range runs {
			err = cmp.Or(err, read(c, info))
		}
		if err != nil {
			return err
		} else if c.Beside.Seq > 0 {
			aside = append(aside, c)
		}
	}
	if len(aside) == 0 {
		return nil
	}
	return r.db.runIndex.Each(func(info history.Info) error {
		later := copied{Copy: history.StretchTo(info.First-1, info.LastTip())}
		for _, c := range aside {
			if info.Parent.Seq(c.Beside.Writer) >= c.Beside.Seq {
				later.Lacks = append(later.Lacks, c.Copy, c.Original)
			}
		}
		if len(later.Lacks) == 0 || r.held.Seq(info.Writer) < info.First {
			return nil
		}
		if run, err := r.db.LoadRun(ctx, info); err != nil || run.Author != r.db.cfg.Signer.PublicKey() {
			return err
		}
		return read(later, info)
	})
}

// check adds an edit if a record shows, or has as a conflict, a value that the edits in rows were to replace.
// It leaves alone whatever would be a conflict without those values too.
func (r *reconciler) check(id []byte, state record.State, rows *extsort.Iter) error {
	all, kept := state.Values(), valuesOf(state)
	for rows.Next() {
		row := rows.Value()
		e, err := record.DecodeEdit(row[16:])
		if err != nil {
			return err
		}
		r.strike(kept, all, r.runs[binary.BigEndian.Uint64(row)], binary.BigEndian.Uint64(row[8:]), e)
	}
	marks := kept[record.DeletedField]
	if rows.Err() != nil || len(marks) == 0 || differ(marks) {
		return rows.Err()
	} else if string(marks[0].JSON) == "true" {
		return r.write(record.Edit{Op: record.Delete, ID: id}, marks)
	}
	e, restated := record.Edit{Op: record.Patch, ID: id}, slices.Clip(marks)
	for _, field := range all[1:] {
		left, want := kept[field.Field], record.Value{JSON: []byte("null")}
		if len(left) > 0 {
			want = left[0]
		}
		if !differ(left) && !want.Displaced && differ(append(field.Values, want)) {
			e.Fields = record.AppendField(e.Fields, record.NameOf(field.Field), textOf(want.JSON))
			restated = append(restated, left...)
		}
	}
	if len(e.Fields) == 0 && !differ(all[0].Values) || e.Validate() != nil {
		return nil
	}
	return r.write(e, restated)
}

// strike takes out of kept the values that would be gone if commit seq of a copy, which made e, were its original. all is what the record has.
func (r *reconciler) strike(kept map[string][]record.Value, all []record.Conflict, c copied, seq uint64, e record.Edit) {
	ours := history.Stretch{Writer: c.Copy.Writer, From: seq, To: seq}
	at := c.Original.From + seq - c.Copy.From
	theirs, before := history.Stretch{Writer: c.Original.Writer, From: at, To: at}, history.Stretch{Writer: c.Original.Writer, From: c.Original.From, To: at - 1}
	twice := c.Original.To > 0 && r.proven[theirs.Writer] >= at
	fields, own := record.CutReplaced(e.Fields)
	written := map[string]bool{record.DeletedField: true}
	for it := record.Iterate(fields); it.Next(); {
		written[it.Name.String()] = true
	}
	for _, field := range all {
		has := func(s history.Stretch) bool {
			return slices.ContainsFunc(field.Values, func(v record.Value) bool { return holdsDot(s, v.Dot) })
		}
		kept[field.Field] = slices.DeleteFunc(kept[field.Field], func(v record.Value) bool {
			if holdsDot(ours, v.Dot) || holdsDot(theirs, v.Dot) { // whoever has replaced the one meant both
				return twice && has(ours) != has(theirs)
			}
			seen := holdsDot(before, v.Dot) || slices.ContainsFunc(c.Lacks, func(s history.Stretch) bool { return holdsDot(s, v.Dot) })
			if seen = seen && v.Dot.Seq <= r.proven[v.Dot.Writer]; e.Op == record.Import {
				isLiveMark := field.Field == record.DeletedField && string(v.JSON) == "false"
				return seen && (isLiveMark || v.Dot.Writer == theirs.Writer || slices.Contains(own, v.Dot.Writer))
			}
			return seen && (e.Op == record.Put || written[field.Field])
		})
	}
}

// textOf returns the stored form of a Value's JSON.
func textOf(json []byte) record.Text {
	if content, isString := bytes.CutPrefix(json, []byte(`"`)); isString {
		return record.Text{Bytes: content[:len(content)-1], Quoted: true}
	} else if string(json) == "null" {
		return record.Text{}
	}
	return record.Text{Bytes: json}
}
