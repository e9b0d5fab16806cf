package oracle_test

import (
	"encoding/json"
	"fmt"
	"strings"

	. "tidewater"
	model "tidewater/test/editmodel"
)

// correction returns what follows the verb of a correction in bulk.
func (d *dealer) correction(f *folder, verb string) (text string) {
	if verb == "update" {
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
	edits, changed := w.Root(past).Correct(field, value, e)
	var result CorrectionResult
	for _, u.DryRun = range []bool{true, false} {
		var err error
		if result, err = run(); w.refused(f, s, err, false) {
			return
		} else if result.Records != int64(len(edits)) || result.Changed != changed {
			w.Fatalf("it reports %+v, and the model edits %v and changes %d", result, sortedIDs(edits), changed)
		}
	}
	w.met[fmt.Sprintf("%s edits %d records", s.verb, len(edits))]++
	if w.newCommit(f, result.Root, model.Commit{Kind: model.ByEdit, Past: past, Edits: edits}); f == w.shore {
		w.settle("")
	}
}
