package oracle_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	. "tidewater"
	"tidewater/internal/model/record"
	model "tidewater/test/editmodel"
	. "tidewater/test/harness"
)

// correction returns what follows the verb of a correction in bulk.
func (d *dealer) correction(f *folder, verb string) (text string) {
	if verb == "fill" {
		for _, id := range ids {
			if f.View(id).Shown != nil || id == "r" {
				text += fmt.Sprintf(" %s:%v", id, d.row())
			}
		}
		return text
	} else if verb == "update" {
		text = fmt.Sprintf(" set:%v", model.Row{d.field(): oneOf(d, d.value(), d.value(), "")})
	}
	if label := d.label(f.Head); label != "" {
		text += d.option(8, "on="+label)
	}
	id, field := d.id(), d.field()
	if value := f.View(id).Shown[field]; value != "" && !isHeavy(value) {
		return fmt.Sprintf("%s +where=%s=%s", text, field, value)
	}
	return text + " +where=" + model.ID + "=" + id
}

// correct updates or deletes by filter, after a dry run that must count the same.
func (w *world) correct(f *folder, s step) {
	field, value, _ := strings.Cut(s.options["where"], "=")
	past, u := f.Head, Update{Set: map[string]json.RawMessage{}}
	if u.Filter = (Filter{Where: []string{field + "=" + value}}); storedName(field) == speciesField {
		u.Filter = Filter{Species: []string{value}}
	}
	if s.has("on") {
		parent := w.labelled(s.options["on"], f.Head)
		if parent == nil {
			return
		}
		past, u.Parent = parent.Version(), w.rootOf(parent)
	}
	e, run := model.Edit{Op: model.Delete}, func() (CorrectionResult, error) { return f.Delete(w.context(f, s), u.Selection) }
	if s.verb == "update" {
		e, run = model.Edit{Op: model.Patch, Row: s.rows["set"]}, func() (CorrectionResult, error) { return f.Update(w.context(f, s), u) }
	}
	for field, value := range e.Row {
		u.Set[storedName(field)] = storedValue(field, value)
	}
	edits, matches := w.Root(past).Correct(field, value, e)
	var result CorrectionResult
	for _, u.DryRun = range []bool{true, false} {
		var err error
		if result, err = run(); w.refused(f, s, err, false) {
			return
		} else if result.Records != matches || result.Changed != int64(len(edits)) {
			w.Fatalf("it reports %+v, and the model edits %v of %d", result, sortedIDs(edits), matches)
		}
	}
	w.noteCorrection(f, s, result.Root, model.Commit{Kind: model.ByEdit, Past: past, Edits: edits}, nil)
}

// fill is an import that updates.
func (w *world) fill(f *folder, s step) {
	var text string
	for id, row := range s.rows {
		text += string(storedRow(id, row)) + "\n"
	}
	edits, isBad := w.Root(f.Head).Fill(s.rows)
	result, err := f.Import(w.context(f, s), strings.NewReader(text), ImportOptions{Update: true})
	if w.refused(f, s, err, isBad) {
		return
	} else if result.Changed != int64(len(edits)) {
		w.Fatalf("it reports %+v, and the model edits %v", result.ImportCounts, sortedIDs(edits))
	}
	var doubted []string
	for _, note := range result.Unjudged {
		doubted = append(doubted, note.Names...)
	}
	w.noteCorrection(f, s, result.Root, model.Commit{Kind: model.ByEdit, Edits: edits}, doubted)
}

// noteCorrection takes the ids that the command has named in a warning, as only those may keep a first value for a doubt.
func (w *world) noteCorrection(f *folder, s step, root string, c model.Commit, doubted []string) {
	w.met[fmt.Sprintf("%s edits %d records", s.verb, len(c.Edits))]++
	made := w.newCommit(f, root, c)
	for id, e := range made.Edits {
		Check(w, w.Root(made.Past)[id].CheckCorrection(e, func(field string, origin, holder *model.Commit) (may, must bool) {
			if s.verb != "fill" {
				return false, false
			}
			may, must = w.corrects(made, id, field, origin, holder)
			atSea := w.context(f, s) == offline
			if origin.Member == f.Member && atSea && f.lost.Has(origin) {
				return true, must // it seems to be another's
			}
			outOfReach := atSea || w.collected
			return may || outOfReach && slices.Contains(doubted, id), must
		}))
	}
	if f == w.shore { // which settles it by itself
		w.settle("")
	}
}

// corrects says whether a sheet with no root may leave a value in conflict, and whether it must. It must leave another
// member's patch or changed row, and any value that has changed. It must replace one whose field no other commit can have written.
func (w *world) corrects(sheet *model.Commit, id, field string, origin, holder *model.Commit) (may, must bool) {
	mayHaveWritten := func(c *model.Commit) bool {
		e := c.Edits[id]
		_, names := e.Row[field]
		return c != origin && (e.Op == model.Put || e.Op == model.Import) && origin.Edits[id].Op != model.Patch || c != origin && names
	}
	was, e := w.Root(origin.Past)[id].View().Shown, origin.Edits[id]
	_, had := was[field]
	anothers := origin.Member != sheet.Member
	must = e.Op == model.Patch && anothers || (had || was != nil && anothers) && was[field] != e.Row[field]
	return must || holder != origin || slices.ContainsFunc(w.Commits(w.Originals(sheet.Past)), mayHaveWritten), must
}

// spared returns a scope's spared values as the model has them.
func (w *world) spared(past model.Set, scope record.Scope) map[*model.Commit][]string {
	fields := map[*model.Commit][]string{}
	for _, origin := range w.Commits(w.Originals(past)) {
		for _, s := range scope.Spared {
			if modelDot(s.Origin) == origin.Dot {
				fields[origin] = append(fields[origin], modelName(s.Name.String()))
			}
		}
	}
	return fields
}
