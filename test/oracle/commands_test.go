package oracle_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	model "tidewater/test/editmodel"
	. "tidewater/test/harness"
)

func sortedIDs[T any](byID map[string]T) []string { return slices.Sorted(maps.Keys(byID)) }

func editLine(op model.Op, id string, row model.Row) string {
	switch op {
	case model.Patch:
		return fmt.Sprintf(`{"op":"patch","id":%q,"set":%s}`+"\n", id, storedRow("", row))
	case model.Delete:
		return fmt.Sprintf(`{"op":"delete","id":%q}`+"\n", id)
	}
	return fmt.Sprintf(`{"op":"put","doc":%s}`+"\n", storedRow(id, row))
}

// refused reports whether a command was refused, which it must be exactly if it is bad input. At sea it may also be
// unable to tell. The step's end checks that the head has stayed.
func (w *world) refused(f *folder, s step, err error, isBad bool) bool {
	switch {
	case err == nil && isBad:
		w.Fatal("it should have been refused")
	case errors.Is(err, ErrBadInput) && isBad, errors.Is(err, ErrUnreachable) && w.context(f, s) == offline,
		errors.Is(err, ErrCollected) && w.collected && (s.verb == "revert" || s.has("on")):
		w.met[s.verb+" is refused"]++
		f.wrote = []string{"refused"}
	default:
		Check(w, err)
	}
	return err != nil
}

func (w *world) edit(f *folder, s step) {
	c, o := model.Commit{Kind: model.ByEdit, Past: f.Head, Edits: map[string]model.Edit{}}, CommitOptions{}
	if s.has("on") {
		parent := w.labelled(s.options["on"], f.Head.Union(w.shore.Head))
		if parent == nil {
			return
		}
		c.Past, o.Parent = parent.Version(), w.rootOf(parent)
	}
	text, isBad := "", false
	for _, id := range sortedIDs(s.rows) {
		c.Edits[id] = model.Edit{Op: model.Op(s.verb), Row: s.rows[id]}
		text += editLine(model.Op(s.verb), id, s.rows[id])
		isBad = isBad || s.verb != "put" && w.Root(c.Past)[id].View().Shown == nil
	}
	if s.has("old") {
		if !isBad {
			w.commitOld(f, s, model.ByEdit)
		}
	} else if result, err := f.Commit(w.context(f, s), strings.NewReader(text), o); !w.refused(f, s, err, isBad) {
		w.newCommit(f, result.Root, c)
	}
}

// commitOld writes a commit with no header, as earlier versions did.
func (w *world) commitOld(f *folder, s step, kind model.Kind) {
	c, db := model.Commit{Kind: kind, Old: true, Edits: map[string]model.Edit{}}, f.Core().DB
	command := head.Command{Parent: db.Head(), Edits: func(add func(record.Edit) error) (err error) {
		for _, id := range sortedIDs(s.rows) {
			e := Must(new(record.Parser).Edit([]byte(editLine(model.Op(s.verb), id, s.rows[id]))))
			if kind == model.ByImport {
				e.Op = record.Import
			}
			err = errors.Join(err, add(e))
		}
		return err
	}}
	if command.Writer = head.NewWriter; kind == model.ByImport {
		command.Writer = head.ImportWriter
	}
	for id, row := range s.rows {
		c.Edits[id] = model.Edit{Op: model.Op(s.verb), Row: row}
	}
	w.newCommit(f, Must(db.Write(Patient, command))[0].Hash.String(), c)
}

// readScopes gives a commit's patches and deletes the scopes that they got, which depend on what was aboard.
// One must have all that the record showed in the fields that the edit writes.
func (w *world) readScopes(f *folder, tip history.Tip, c model.Commit) {
	Must(f.Core().DB.Commits.ReadCommit(offline, tip, func(real record.Edit) error {
		id, scope := string(real.ID), real.Scope()
		if _, listed := record.CutReplaced(real.Fields); real.Op == record.Import && c.Kind == model.ByEdit {
			var writers []string
			for _, writer := range listed {
				writers = append(writers, string(writer[:]))
			}
			var ok bool
			if c.Edits[id], ok = f.Replacing(id, c.Edits[id], writers); !ok {
				w.Fatalf("the import of %s lists the writers %v", id, listed)
			}
		}
		if e := c.Edits[id]; len(scope.Spared) > 0 {
			w.met["patch spares values"]++
			e.Spared = w.spared(c.Past, scope)
			c.Edits[id] = e
		}
		if real.Op == record.Restore || len(scope.Origins) == 0 {
			return nil
		}
		e := c.Edits[id]
		e.Undoes, e.Hides, e.Scope = scope.Undoes, scope.Hides, slices.DeleteFunc(w.Commits(w.Originals(c.Past)), func(d *model.Commit) bool {
			return !slices.ContainsFunc(scope.Origins, func(o record.Dot) bool { return modelDot(o) == d.Dot }) &&
				!slices.ContainsFunc(scope.Writers, func(o record.Writer) bool { return string(o[:]) == d.Dot.Writer })
		})
		w.met[string(e.Op)+" has a scope"]++
		if c.Edits[id] = e; e.PickedBy != "" {
			return nil // noteCorrection judges it
		}
		return w.Root(c.Past)[id].CheckScope(e)
	}))
}

// readRows gives a commit's patches their rows, which they must have named unless their parent may have been collected.
func (w *world) readRows(f *folder, tip history.Tip, c model.Commit) {
	Must(f.Core().DB.Commits.ReadCommit(offline, tip, func(real record.Edit) error {
		id, got := string(real.ID), real.Scope().Rows
		e := c.Edits[id]
		if real.Op != record.Patch || c.Old || w.collected && !got.Any() {
			return nil
		}
		var want record.Rows
		e.Rows = w.Root(c.Past)[id].RowsOf(e)
		for _, row := range e.Rows {
			want = want.With(record.RowNameOf(record.Dot{Time: row.Dot.Time, Writer: record.Writer([]byte(row.Dot.Writer)), Seq: row.Dot.Seq}))
		}
		if c.Edits[id] = e; got != want {
			return fmt.Errorf("the patch of %s names the rows %x, and the model %x", id, got.List(), want.List())
		}
		return nil
	}))
}

// opsOf reads what a command chose to write.
func (w *world) opsOf(f *folder, root string) map[string]model.Op {
	names := map[record.Op]model.Op{
		record.Put: model.Put, record.Patch: model.Patch, record.Delete: model.Delete, record.Import: model.Import,
		record.Restore: model.Restore, record.Withdraw: model.Withdraw, record.Seen: model.Seen,
	}
	ops := map[string]model.Op{}
	Must(f.Core().DB.Commits.ReadCommit(offline, w.tipOf(f, root), func(e record.Edit) error {
		ops[string(e.ID)] = names[e.Op]
		return nil
	}))
	return ops
}

// chosen returns the model's edits for those that a command has written, each of which must be among the allowed.
func (w *world) chosen(f *folder, s step, root string, allowed map[string][]model.Edit) map[string]model.Edit {
	edits, ops := map[string]model.Edit{}, w.opsOf(f, root)
	for _, id := range ids {
		choices := allowed[id]
		if len(choices) == 0 {
			choices = []model.Edit{{}}
		}
		at := slices.IndexFunc(choices, func(e model.Edit) bool { return e.Op == ops[id] })
		if at < 0 {
			w.Fatalf("for %s it wrote %q, and the model %q", id, ops[id], choices[0].Op)
		} else if w.met[fmt.Sprintf("%s writes %q", s.verb, ops[id])]++; ops[id] != "" {
			edits[id] = choices[at]
		}
	}
	return edits
}

func (w *world) add(f *folder, s step) {
	id := sortedIDs(s.rows)[0]
	allowed, isFree := f.PlanAdd(id, s.rows[id])
	if _, err := shownRow(offline, f, id, ""); err != nil && w.context(f, s) == offline {
		allowed, isFree = []model.Edit{{Op: model.Import, Row: s.rows[id]}}, true
	}
	result, err := f.Commit(w.context(f, s), strings.NewReader(editLine(model.Put, id, s.rows[id])), CommitOptions{Add: true})
	if !w.refused(f, s, err, !isFree) {
		edits := w.chosen(f, s, result.Root, map[string][]model.Edit{id: allowed})
		w.newCommit(f, result.Root, model.Commit{Kind: model.ByEdit, Edits: edits})
	}
}

func (w *world) resolve(f *folder, s step) {
	id := sortedIDs(s.rows)[0]
	field, conflicts := sortedIDs(s.rows[id])[0], f.View(id).Conflicts
	e, value := model.Edit{Op: model.Patch, Row: s.rows[id]}, s.rows[id][field]
	if field == model.Mark {
		e = map[string]model.Edit{model.Live: w.Root(f.Head)[id].Keeping(), model.Deleted: {Op: model.Delete}}[value]
	}
	if slices.Contains(f.resolved, id+" "+field) { // a second choice counts as the first one again, unless the conflict is listed anew
		if w.refused(f, s, f.ExplainConflicts(w.context(f, s), ConflictQuery{ID: id}, io.Discard), false) {
			return
		}
	}
	f.resolved = append(f.resolved, id+" "+field)
	result, err := f.Resolve(w.context(f, s), Resolution{ID: id, Field: storedName(field), Value: storedValue(field, value)})
	if !w.refused(f, s, err, conflicts[field] == nil || field != model.Mark && conflicts[model.Mark] != nil) {
		w.newCommit(f, result.Root, model.Commit{Kind: model.ByEdit, Edits: map[string]model.Edit{id: e}})
		left := f.View(id).Conflicts[field]
		if _, whole, err := f.Core().DB.Views.GetWhole(offline, f.Core().DB.Head(), id); err == nil && !whole && w.context(f, s) == offline {
			aboard, err := w.conflictsAt(offline, f, "") // what lies under the row was not shown, and must stay
			if !errors.Is(err, ErrUnreachable) {
				Check(w, err)
			}
			left = aboard[id][field]
		}
		if left != nil {
			w.Fatalf("the conflict of %q is still there", left)
		}
	}
}

// isInDoubt matches the refusal of a file that may be no correction.
var isInDoubt = regexp.MustCompile(`^(no row has|this file would replace) `)

// needsCorrects reports whether an import is refused as such a file, and would overwrite enough for that.
func needsCorrects(err error, overwrites int) bool {
	if strings.HasPrefix(fmt.Sprint(err), "most rows leave several fields empty") {
		return overwrites >= 2*2
	}
	return overwrites > 1 && isInDoubt.MatchString(fmt.Sprint(err))
}

// load imports rows.
func (w *world) load(f *folder, s step) {
	if s.has("old") {
		w.commitOld(f, s, model.ByImport)
		return
	}
	o := model.ImportOptions{Replace: s.has("replace"), Corrects: s.has("corrects"), Table: s.options["table"], MadeIDs: s.has("table")}
	var text string
	var unchanged int64
	var doubted []string
	agreeing, written := map[string]bool{}, map[string]model.Row{}
	var otherTable, others, theirs bool
	allowed, atSea := map[string][]model.Edit{}, w.context(f, s) == offline
	for _, id := range sortedIDs(s.rows) {
		line := string(storedRow(id, s.rows[id])) + "\n"
		if o.MadeIDs {
			line = MadePrefix + line[1:]
		}
		p := f.PlanRow(id, s.rows[id], o)
		if allowed[id] = []model.Edit{p.Edit}; atSea {
			allowed[id] = append(allowed[id], p.Blind)
		}
		if f.copied && atSea && o.Corrects && !o.Replace && p.Unchanged {
			allowed[id], doubted = append(allowed[id], f.PlanRewrite(id, s.rows[id])), append(doubted, id)
		}
		if agreeing[id] = p.Unchanged && p.Edit.Op == model.Import; p.Blind.Op == model.Import && (atSea || !p.Unchanged) {
			written[id] = s.rows[id]
		}
		theirs = theirs || p.Theirs
		if text, otherTable, others = text+line, otherTable || p.OtherTable, others || p.Others; p.Unchanged {
			unchanged++
		}
	}
	result, err := f.Import(w.context(f, s), strings.NewReader(text), ImportOptions{
		Replace: o.Replace, Corrects: o.Corrects, NamedAfter: FileName{Version: o.Table},
	})
	if !o.Replace && !o.Corrects && needsCorrects(err, f.Overwrites(written)) {
		w.met["import needs corrects"]++
		s.options["corrects"] = ""
		w.load(f, s)
		return
	}
	behind := !atSea && unchanged > 0 && f.LacksOwn(w.shore.Head) && strings.Contains(fmt.Sprint(err), "another copy of its folder")
	for _, c := range w.Commits(w.shore.Head.Minus(f.Settled)) {
		for id := range c.Edits {
			behind = behind || !atSea && agreeing[id] && strings.Contains(fmt.Sprint(err), fmt.Sprintf("%q has been edited since", id))
		}
	}
	if w.refused(f, s, err, behind || otherTable || others && (err != nil || result.Unchecked == 0 && theirs)) {
		return
	}
	if n := result.ImportCounts; result.Unchecked > 0 && !atSea || n.Unchanged > unchanged ||
		n.Unchanged+result.Unchecked+int64(len(doubted)) < unchanged || n.New+n.Changed+n.Unchanged+result.Unchecked != result.Records {
		w.Fatalf("it reports %+v with %+v, and the model has %d unchanged", result, n, unchanged)
	}
	c := w.newCommit(f, result.Root, model.Commit{Kind: model.ByImport, Table: o.Table, Edits: w.chosen(f, s, result.Root, allowed)})
	for id, row := range s.rows {
		if !slices.Contains(doubted, id) || c.Edits[id].Op != model.Import {
			Check(w, w.CheckImport(c, id, row, o.Replace))
		}
	}
	if f == w.shore { // which settles an import by itself
		w.settle("")
	}
}

const outOfReach = "_out_of_reach"

func (w *world) revert(f *folder, s step) {
	target := w.labelled(s.words[0], f.Head)
	if target == nil {
		return
	}
	whole := map[string]bool{}
	for id := range target.Edits {
		_, whole[id], _ = f.Core().DB.Views.GetWhole(offline, f.Core().DB.Head(), id)
	}
	result, err := f.Revert(w.context(f, s), RevertOptions{Root: w.rootOf(target), Anyway: target.Old})
	if w.refused(f, s, err, false) {
		return
	}
	listed, allowed := map[string][]string{}, map[string][]model.Edit{}
	for _, left := range result.LeftAlone {
		listed[left.ID] = append([]string{}, left.Fields...)
	}
	for id := range target.Edits {
		u, atSea := f.PlanUndo(id, target), w.context(f, s) == offline
		if atSea && !whole[id] && u.Edit.Op != model.Seen {
			u.Edit = f.PlanUndoOfRow(id, target)
		}
		if u.Edit.Op == "" && listed[id] == nil && f.TellsLedgerOf(target) {
			u.Edit.Op = model.Seen
		}
		switch allowed[id] = []model.Edit{u.Edit}; {
		case slices.Equal(listed[id], []string{outOfReach}):
			w.Fatalf("it undoes only a part, and leaves %s", id)
		case atSea && slices.Contains(listed[id], outOfReach):
			w.met["revert leaves an edited row for port"]++
			allowed[id] = nil
		case listed[id] != nil && w.isCrowded(id, target.Past, target.Version(), f.Head):
			w.met["revert leaves a crowded record"]++
			allowed[id] = nil
		case atSea && u.MayWithdraw && listed[id] == nil:
			allowed[id] = append(allowed[id], model.Edit{Op: model.Withdraw})
		case listed[id] != nil && u.Left == nil:
			w.Fatalf("it lists %v of %s, and the model leaves nothing", listed[id], id)
		}
	}
	c := w.newCommit(f, result.Root, model.Commit{Kind: model.ByRevert, Target: target.Original, Edits: w.chosen(f, s, result.Root, allowed)})
	if f.left = sortedIDs(listed); result.Edits != int64(len(f.wrote)) || result.LeftAloneCount != int64(len(listed)) {
		w.Fatalf("it reports %+v, and wrote %v", result, f.wrote)
	}
	for _, id := range ids {
		Check(w, w.CheckRevert(c, target, id, listed[id]))
	}
}
