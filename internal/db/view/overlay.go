package view

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A record can be read at sea, without its state in the base, if its pending edits leave nothing of that to show.

// A Coverage says how far a document's pending edits cover its state in the base. The zero value is that of no edits.
type Coverage struct {
	edited   bool // some edit counts
	put      bool // all of that state is removed, for good
	imported bool // or it is hidden, until that import is taken back
	writes   bool // some edit is more than a delete of all that state
	Replaces bool // some edit may have removed values of that state
	deleted  deletion
}

// cover adds some edits of one document to c, or all of them. It reports whether one may take an import back.
func (v *View) cover(c *Coverage, steps []settle.Step, all bool) (undoes bool) {
	undoes = slices.ContainsFunc(steps, isUndoing)
	// An undone row may count beside a record of old commits that its import had not seen.
	mayCount := func(s settle.Step) bool { return s.Edit.Op == record.Import && s.Exact && !v.holdsBase(&s) }
	if undoes && all && !v.conflicts && !slices.ContainsFunc(steps, mayCount) {
		steps = v.withoutWithdrawn(steps)
	}
	alone := slices.ContainsFunc(steps, mayEndRow)
	behind := v.lastBehind(steps)
	for i := range steps {
		s := &steps[i]
		holding := v.holdsBase(s) && (s.Part == nextPart || !slices.ContainsFunc(behind, func(d record.Dot) bool { return !v.batch.Saw(s, d) }))
		c.edited, c.put = true, c.put || holding && s.Edit.Op == record.Put
		c.writes = c.writes || !holding || s.Edit.Op != record.Delete || deletesAlone(*s)
		if holding && s.Edit.Op == record.Import && !v.conflicts && (alone || !undoes || v.stands(s, steps)) {
			c.imported = true
		}
	}
	c.Replaces = c.Replaces || (v.ForCommit || alone) && v.mayReplace(steps)
	if alone && all && c.imported && !c.put {
		c.deleted, c.imported = v.judgeRow(steps, c.Replaces)
	}
	return undoes || alone
}

// lastBehind returns the last step of each part that doesn't hold the base. The base may have a copy of such a step, and then
// decides what is left of it. So only an edit that has seen them all covers anything.
func (v *View) lastBehind(steps []settle.Step) (last []record.Dot) {
	for i := range steps {
		if s := &steps[i]; !v.holdsBase(s) && (i+1 == len(steps) || steps[i+1].Part != s.Part) {
			last = append(last, s.Dot)
		}
	}
	return last
}

func (v *View) holdsBase(s *settle.Step) bool { return s.Part == nextPart || v.holding[s.Part] }

func isUndoing(s settle.Step) bool {
	return s.Edit.Op == record.Restore || s.Edit.Op == record.Withdraw
}

// withoutWithdrawn drops each withdraw, with the import that it takes back, if that removed nothing. The record then shows
// what it would without the two: the hiders that the import leaves do nothing without its stamp. A restore that
// brings the stamp back is among the steps that are left, and needs the base itself.
func (v *View) withoutWithdrawn(steps []settle.Step) []settle.Step {
	imports := map[record.Dot][]int{} // by origin
	for i, s := range steps {
		if s.Edit.Op == record.Import {
			imports[s.Origin()] = append(imports[s.Origin()], i)
		}
	}
	dropped := make([]bool, len(steps))
	for i, s := range steps {
		if s.Edit.Op != record.Withdraw {
			continue
		}
		if named := imports[s.Edit.Withdrawn()]; len(named) == 1 && v.cancels(&steps[i], &steps[named[0]]) {
			dropped[i], dropped[named[0]] = true, true
		}
	}
	var left []settle.Step
	for i, s := range steps {
		if !dropped[i] {
			left = append(left, s)
		}
	}
	return left
}

// cancels reports whether a withdraw leaves nothing of the import that it names. The base may hold the original of a copy.
func (v *View) cancels(withdraw, imp *settle.Step) bool {
	_, listed := record.CutReplaced(imp.Edit.Fields)
	if imp.Old || len(listed) > 0 || withdraw.Part != nextPart && !v.batch.Saw(withdraw, imp.Dot) {
		return false
	}
	return imp.Origin().Writer == imp.Writer || !v.settled.Has(imp.Origin()) && v.settled.Err() == nil
}

// stands reports whether an import still hides all that it saw after the other steps, and the base decides nothing else.
func (v *View) stands(imp *settle.Step, steps []settle.Step) bool {
	own := record.StampsOf(record.Written(imp.Commit, imp.Edit))
	// The base may decide whether a restored value is displaced, or idle.
	unsure := func(s record.Share) bool {
		return len(s.Hiders) > 0 && !own.Displaces(s.Source) || s.Behind != record.Dot{}
	}
	return !slices.ContainsFunc(steps, func(s settle.Step) bool {
		if !isUndoing(s) || s.Part != nextPart && v.batch.Saw(imp, s.Dot) {
			return false
		}
		r, isRestore := s.Edit.Restoration()
		return !isRestore || mayUncover(s.Edit) || slices.ContainsFunc(r.Shares, unsure)
	})
}

// mayUncover reports whether a restore may let the base decide what a record shows, although an import had hidden that.
func mayUncover(restore record.Edit) bool {
	effect := record.EffectOf(record.Commit{}, restore)
	return effect.Stamps || effect.Undoes || len(effect.Origins) > 0
}

// ReadsBase reports whether an edit on the head can make a document need its state in the base.
func ReadsBase(e record.Edit) bool {
	return e.Op == record.Patch || e.Op == record.Restore || e.Op == record.Withdraw
}

// nextPart is the part of a step that is yet to be committed, on the whole version.
const nextPart = -1

var nextCommit = record.Commit{Dot: record.Dot{Seq: 1}, Exact: true}

// A NextEdit is a restore or a withdraw that is yet to be committed. Its dot may be zero, unless a later one names it.
type NextEdit struct {
	record.Edit
	Dot record.Dot
}

// ReadableAfter reports, for each record of some edits, whether the store alone could still answer for it if they were
// committed on this version. Every query reads all pending edits, so at sea one that is not would stop them all.
// The edits must ascend by id, and then be in order.
func (s *Snapshot) ReadableAfter(ctx context.Context, edits []NextEdit) ([]bool, error) {
	if len(edits) == 0 {
		return nil, nil
	}
	var keys prolly.Keys
	var next [][]settle.Step
	for i, e := range edits {
		if i == 0 || !bytes.Equal(e.ID, edits[i-1].ID) {
			keys, next = append(keys, index.DocKey(nil, e.ID)), append(next, nil)
		}
		step := settle.Step{Part: nextPart, Commit: nextCommit, Edit: e.Edit}
		if e.Dot.Seq > 0 {
			step.Dot = e.Dot
		}
		next[len(keys)-1] = append(next[len(keys)-1], step)
	}
	v, readable := s.With(SnapshotOptions{}).view, make([]bool, len(keys))
	place := func(key []byte) int { i, _ := slices.BinarySearchFunc(keys, key, bytes.Compare); return i }
	err := v.EachEdited(keys, func(batch []Edited) error {
		for _, e := range batch {
			steps, err := v.batch.Steps(nil, index.ID(e.key), e.rows)
			if err != nil {
				return err
			}
			var c Coverage
			v.cover(&c, append(steps, next[place(e.key)]...), true)
			readable[place(e.key)] = !c.edited || c.put || c.imported || e.put
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	held, _, err := v.db.HeldKeys(core.Offline(ctx), v.Base, slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return readable[place(key)] }))
	for _, key := range held {
		readable[place(key)] = true
	}
	return readable, err
}

func (e Edited) mayUncoverBase() bool { return e.deleted != notDeleted }

func (v *View) wantsHeldBase(e Edited) bool {
	return e.mayUncoverBase() || v.UnderRows && e.imported && !e.put
}

// readBaseIfHeld has the wanted documents of a batch need their base, if that takes no call from a boat.
func (v *View) readBaseIfHeld(ctx context.Context, batch []Edited, wanted func(Edited) bool) (err error) {
	var keys prolly.Keys
	for _, e := range batch {
		if !e.needsBase && wanted(e) {
			keys = append(keys, e.key)
		}
	}
	if len(keys) > 0 && !v.db.cfg.Ashore {
		keys, _, err = v.db.HeldKeys(core.Offline(ctx), v.Base, keys)
	}
	for _, key := range keys {
		if i, ok := slices.BinarySearchFunc(batch, key, func(e Edited, key []byte) int { return bytes.Compare(e.key, key) }); ok {
			batch[i].needsBase = true
		}
	}
	return err
}
