package atlas

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A PendingRecord is a record that the head's unsettled commits touch.
type PendingRecord struct {
	ID    []byte
	State record.State
	// Edits are lines which, committed on the head's base, do to the record what those commits did.
	Edits  [][]byte
	Last   record.Dot
	LastOp record.Op

	wipes []record.Dot  // of the edits that leave nothing of what they had seen: its puts, and its deletes if it is still deleted
	steps []settle.Step // nil if they were too many
}

// EachPending passes f the head's pending records, and those of this member's orphans, in order of id. Each is valid during the call.
func EachPending(ctx context.Context, db *DB, f func(PendingRecord) error) error {
	head, release := db.HoldHead()
	defer release()
	o, err := db.readOrphans(ctx, head)
	if err != nil {
		return err
	}
	defer o.close()
	pass := func(r PendingRecord) error { r.setDeleteApart(); return f(r) }
	if err := db.eachPending(ctx, head, func(r PendingRecord) error { return o.upTo(&r, pass) }); err != nil {
		return err
	}
	return o.upTo(nil, pass)
}

// setDeleteApart gives a last plain delete a commit of its own. In one with the plain lines before it, it would take their place.
func (r *PendingRecord) setDeleteApart() {
	e, last := record.Edit{Op: record.Delete, ID: r.ID}, len(r.Edits)-1
	if last > 0 && r.LastOp == record.Delete && bytes.Equal(r.Edits[last], e.AppendJSON(nil)) && !bytes.HasPrefix(r.Edits[last-1], []byte(rescuePrefix)) {
		r.Edits[last] = Rescue{After: true}.line(e)
	}
}

func (db *DB) eachPending(ctx context.Context, head history.Version, f func(PendingRecord) error) error {
	v, err := db.view(ctx, head)
	if err != nil {
		return err
	}
	defer v.close()
	pasts := history.Pasts(ctx, db.reader, v.parts)
	credits, err := v.credits(ctx)
	if err != nil {
		return err
	}
	var steps []settle.Step
	return v.eachState(ctx, nil, func(e edited, state record.State) (err error) {
		r := PendingRecord{ID: index.ID(e.key), State: state}
		if steps, err = v.batch.Steps(steps[:0], r.ID, e.rows); err != nil {
			return err
		}
		if len(steps) == 0 { // they were too many to hold
			state.Dots(func(d record.Dot) { r.Last = d })
			r.wipes = append(r.wipes, r.Last)
			if r.LastOp, r.Edits = record.Put, [][]byte{record.Edit{Op: record.Put, ID: r.ID, Fields: state.AppendKept(nil)}.AppendJSON(nil)}; !state.Live() {
				r.LastOp, r.Edits = record.Delete, append(r.Edits, record.Edit{Op: record.Delete, ID: r.ID}.AppendJSON(nil))
			}
			if !state.Live() && state.Crowded() { // its summary has no fields
				if r.Edits, err = v.tombstoneLines(ctx, e.key); err != nil {
					return err
				}
			}
			if state.HasConflict() {
				sides, err := v.conflictLines(ctx, e.key)
				if r.Edits = append(r.Edits, sides...); err != nil {
					return err
				}
			}
			return f(r)
		}
		plain, err := v.isPlain(ctx, e.key, steps, pasts)
		if err != nil {
			return err
		}
		plain = plain && !slices.ContainsFunc(steps, func(s settle.Step) bool { return credits[s.Part] != credit.Credit{} })
		r.steps = slices.Clone(steps)
		for _, s := range steps {
			if s.Edit.Op == record.Put || s.Edit.Op == record.Delete && !state.Live() {
				r.wipes = append(r.wipes, s.Dot)
			}
			if r.Last, r.LastOp = s.Dot, s.Edit.Op; plain {
				r.Edits = append(r.Edits, s.Edit.AppendJSON(nil))
			}
		}
		if !plain {
			r.Edits = v.rescueLines(steps, state, credits)
		}
		return f(r)
	})
}

// credits returns the credit of each part. Only a sealed run of one commit can have one.
func (v *view) credits(ctx context.Context) ([]credit.Credit, error) {
	credits := make([]credit.Credit, len(v.parts))
	for i, p := range v.parts {
		if p.First != p.Last || v.open != nil && p.Writer == v.open.info.Writer && p.First >= v.open.info.First {
			continue
		}
		run, err := v.db.LoadRun(ctx, p.Info)
		if err != nil {
			return nil, err
		}
		credits[i], _ = credit.Parse(run.Commits[0].Message)
	}
	return credits, nil
}

func unsetsAField(e record.Edit) bool {
	for it := record.Iterate(e.Fields); e.Op == record.Patch && it.Next(); {
		if it.Value.IsNull() {
			return true
		}
	}
	return false
}

// isPlain reports whether a record's steps can be the lines of one commit on the base:
// each had seen the base and the step before, none is an import, and each found its record.
func (v *view) isPlain(ctx context.Context, key []byte, steps []settle.Step, pasts []*history.Past) (bool, error) {
	size, afterPut := 0, false
	for i, s := range steps {
		// Folded into a put, the unsetting of a field would leave nothing to conflict with.
		if afterPut = s.Edit.Op == record.Put || afterPut && s.Edit.Op == record.Patch; afterPut && unsetsAField(s.Edit) {
			return false, nil
		}
		// Together they may be too large for one edit.
		if size += s.Edit.Size(); !v.holding[s.Part] || s.Edit.Op == record.Import || i > 0 && size > record.MaxSize/2 {
			return false, nil
		}
		if i == 0 {
			continue
		}
		before := steps[i-1]
		if before.Edit.Op == record.Delete && s.Edit.Op != record.Put || before.Dot.Writer != s.Dot.Writer && !pasts[s.Part].Has(before.Dot) {
			return false, pasts[s.Part].Err()
		}
	}
	if steps[0].Edit.Op == record.Put {
		return true, nil
	}
	// A revert patches a record that is deleted, and a repair may have given up the commit that put it.
	// Lines with a side do for any record, so also for one that isn't aboard.
	prior, err := v.db.baseStates(Offline(ctx), v.base, prolly.Keys{key})
	if errors.Is(err, op.ErrUnreachable) {
		return false, nil
	}
	return err == nil && prior[0].Live(), err
}

// rescueLines returns the lines that make again what is left of each step in a record's state.
func (v *view) rescueLines(steps []settle.Step, state record.State, credits []credit.Credit) (lines [][]byte) {
	shares, err := state.Shares()
	crowded := err != nil // all its steps then count, which can only make more conflicts
	type part struct {
		root   string
		credit credit.Credit
		edit   record.Edit
	}
	var parts, absent, deletes, emptied []part
	slices.SortFunc(steps, func(a, b settle.Step) int { return a.Dot.Compare(b.Dot) })
	for _, s := range steps {
		p := part{edit: s.Edit, credit: credits[s.Part]}
		if !v.holding[s.Part] {
			p.root = v.parts[s.Part].Parent.Bases[0].String()
		}
		if e := leftOut(s, state); e.Fields != nil {
			absent = append(absent, part{root: p.root, edit: e})
		}
		if !crowded {
			i := slices.IndexFunc(shares, func(share record.Share) bool { return share.Dot == s.Dot })
			// A put that is all written over has still removed what it found.
			if i < 0 && !s.Edit.Op.Whole() {
				continue
			}
			_, writers := record.CutReplaced(s.Edit.Fields)
			if p.edit.Fields = nil; i >= 0 {
				p.edit.Fields = shares[i].Fields
			}
			if p.edit = p.edit.Replacing(writers...); i < 0 {
				same := func(o part) bool {
					return o.root == p.root && o.credit == p.credit && o.edit.Op == p.edit.Op && bytes.Equal(o.edit.Fields, p.edit.Fields)
				}
				if slices.ContainsFunc(emptied, same) { // which removes just as much
					continue
				}
				emptied = append(emptied, p)
			}
		}
		if !state.Live() && s.Edit.Op == record.Delete {
			deletes = append(deletes, p)
			continue
		}
		if n := len(parts) - 1; n >= 0 && parts[n].root == p.root && parts[n].credit == p.credit {
			if both, ok := joinPatches(parts[n].edit, p.edit); ok {
				parts[n].edit = both
				continue
			}
		}
		parts = append(parts, p)
	}
	parts = append(parts, absent...)
	for i, p := range append(parts, deletes...) {
		how := Rescue{Side: i, Root: p.root, Credit: p.credit, After: i >= len(parts) && len(parts) > 0}
		if p.edit.Op == record.Import {
			how.Import = replacedBy(p.edit)
		}
		lines = append(lines, how.line(p.edit))
	}
	return lines
}

// leftOut returns a patch that unsets the fields which a step wrote, and a later import left out. A rescue makes those concurrent,
// and the import then has no value to set against the step's. On the step's own root, the patch replaces only what the step does.
func leftOut(s settle.Step, state record.State) record.Edit {
	e := record.Edit{Op: record.Patch, ID: s.Edit.ID}
	if s.Edit.Op == record.Import || state.Live() && !state.HasConflict() { // an import replaces less than a patch would
		return e
	}
	for _, field := range state.Values() {
		wrote := slices.ContainsFunc(field.Values, func(v record.Value) bool { return v.Dot == s.Dot })
		if wrote && field.Values[len(field.Values)-1].Displaced {
			e.Fields = record.AppendField(e.Fields, record.NameOf(field.Field), record.Text{})
		}
	}
	return e
}

// replacedBy returns Rescue.Import for an import's edit.
func replacedBy(e record.Edit) *string {
	digits := ""
	_, writers := record.CutReplaced(e.Fields)
	for _, w := range writers {
		digits += w.String()
	}
	return &digits
}

// conflictLines returns lines that make a record's conflicts again, beside a put of what it shows.
func (v *view) conflictLines(ctx context.Context, key []byte) (lines [][]byte, err error) {
	err = v.withCrowd(ctx, key, func(c *settle.Crowd) error {
		return c.EachConflict(func(field string, value record.Value) error {
			e := record.Edit{Op: record.Patch, ID: index.ID(key)}
			switch text := string(value.JSON); {
			case field == record.DeletedField && text == "true":
				e.Op = record.Delete
			case field == record.DeletedField:
				return nil
			case text == "null":
				e.Fields = record.AppendField(nil, record.NameOf(field), record.Text{})
			default:
				e.Fields = record.AppendField(nil, record.NameOf(field), record.Text{Bytes: value.JSON})
			}
			lines = append(lines, Rescue{Side: -len(lines)}.line(e)) // the value that is shown comes first, and the greatest side is shown
			return nil
		})
	})
	return lines, err
}

// tombstoneLines returns lines that make a deleted record again, with just the values that it keeps.
func (v *view) tombstoneLines(ctx context.Context, key []byte) ([][]byte, error) {
	id := index.ID(key)
	lines := [][]byte{Rescue{}.line(record.Edit{Op: record.Put, ID: id})}
	err := v.withCrowd(ctx, key, func(c *settle.Crowd) error {
		return c.Each(func(s record.Share) error {
			if len(s.Fields) > 0 { // the latest comes first, and the greatest side is shown
				lines = append(lines, Rescue{Side: -len(lines)}.line(record.Edit{Op: record.Patch, ID: id, Fields: s.Fields}))
			}
			return nil
		})
	})
	return append(lines, Rescue{Side: 1, After: true}.line(record.Edit{Op: record.Delete, ID: id})), err
}

// joinPatches returns one patch for two that set different fields.
func joinPatches(a, b record.Edit) (record.Edit, bool) {
	if a.Op != record.Patch || b.Op != record.Patch {
		return a, false
	}
	both, err := record.Fold(a, b)
	return both, err == nil && len(both.Fields) == len(a.Fields)+len(b.Fields)
}
