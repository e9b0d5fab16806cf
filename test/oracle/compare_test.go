package oracle_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	. "tidewater"
	model "tidewater/test/editmodel"
	. "tidewater/test/harness"
)

// The field x is stored as the species, so that the index has to follow it.
const speciesField = "scientificName"

func storedName(field string) string { return strings.Replace(field, "x", speciesField, 1) }
func modelName(field string) string  { return strings.Replace(field, speciesField, "x", 1) }

func storedValue(field, value string) json.RawMessage {
	if value == "" || field == model.Mark {
		return json.RawMessage(cmp.Or(value, "null"))
	}
	if isHeavy(value) {
		return json.RawMessage(`"` + value + padding + `"`)
	}
	return Must(json.Marshal(value))
}

// A value that starts with "Z" is stored with so much padding that five of them make a record crowded.
var padding = strings.Repeat(" ", 900<<10)

func isHeavy(value string) bool { return strings.HasPrefix(value, "Z") }

func (w *world) isCrowded(id string, roots ...model.Set) bool {
	return slices.ContainsFunc(roots, func(s model.Set) bool { return w.Root(s)[id].Count(isHeavy) >= 5 })
}

func modelValue(value json.RawMessage) string {
	return strings.Trim(strings.TrimPrefix(string(value), "null"), `" `)
}

// storedRow returns a row as JSON, with its id unless that is empty.
func storedRow(id string, row model.Row) []byte {
	doc := map[string]json.RawMessage{}
	for field, value := range row {
		doc[storedName(field)] = storedValue(field, value)
	}
	if id != "" {
		doc["occurrenceID"] = storedValue("", id)
	}
	return Must(json.Marshal(doc))
}

func modelRow(doc []byte) (id string, row model.Row) {
	var fields map[string]json.RawMessage
	Must(0, json.Unmarshal(doc, &fields))
	row = model.Row{}
	for field, value := range fields {
		row[modelName(field)] = modelValue(value)
	}
	id = row["occurrenceID"]
	delete(row, "occurrenceID")
	return id, row
}

// shownRow returns a record's fields, or nil if there is none.
func shownRow(ctx context.Context, f *folder, id, root string) (model.Row, error) {
	got, err := f.Get(ctx, id, root)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	_, row := modelRow(got.Doc)
	return row, nil
}

// conflictsAt returns the conflicts of a root, by id.
func (w *world) conflictsAt(ctx context.Context, f *folder, root string) (map[string]map[string][]string, error) {
	var out bytes.Buffer
	err := f.ExplainConflicts(ctx, ConflictQuery{Root: root, Unshown: true}, &out)
	all := map[string]map[string][]string{}
	for line := range bytes.Lines(out.Bytes()) {
		var c Conflict
		Check(w, json.Unmarshal(line, &c))
		var values []string
		for _, v := range c.Values {
			values = append(values, modelValue(v.Value))
		}
		if all[c.ID] == nil {
			all[c.ID] = map[string][]string{}
		}
		all[c.ID][modelName(c.Field)] = slices.Compact(slices.Sorted(slices.Values(values)))
	}
	return all, err
}

func (w *world) expectViewOf(f *folder, where, id string, got model.View, commits model.Set) {
	if want := w.Root(commits)[id].View(); got.String() != want.String() {
		w.Fatalf("%s, %s shows %s as %v, and the model as %v", where, f.Member, id, got, want)
	}
}

// compareAboard checks what a peer would answer at sea. It may be unable to, but never wrong.
func (w *world) compareAboard(f *folder) {
	for _, id := range ids {
		row, err := shownRow(offline, f, id, "")
		if errors.Is(err, ErrUnreachable) && f != w.shore {
			w.met["a record is not aboard"]++
			continue
		}
		Check(w, err)
		w.expectViewOf(f, "at sea", id, model.View{Shown: row, Conflicts: f.View(id).Conflicts}, f.Head)
	}
	conflicts, err := w.conflictsAt(offline, f, "")
	if errors.Is(err, ErrUnreachable) && f != w.shore {
		w.met["some conflicts are not aboard"]++
	} else {
		Check(w, err)
	}
	for _, id := range ids {
		if row, whole, failed := f.Core().DB.Views.GetWhole(offline, f.Core().DB.Head(), id); err != nil && failed == nil && !whole {
			w.expectSomeConflicts(f, id, conflicts[id], row.HasConflict())
		} else if err == nil || conflicts[id] != nil {
			shown := f.View(id).Shown
			if shown == nil && conflicts[id] != nil {
				shown = model.Row{}
			}
			w.expectViewOf(f, "at sea", id, model.View{Shown: shown, Conflicts: conflicts[id]}, f.Head)
		}
	}
}

// expectSomeConflicts checks those of a row whose record is not aboard, in a list that says it is partial. It must be
// listed if what is aboard has a conflict, and each with the value that is shown and another.
func (w *world) expectSomeConflicts(f *folder, id string, listed map[string][]string, hasConflict bool) {
	want := f.View(id)
	if hasConflict != (listed != nil) {
		w.Fatalf("at sea, %s lists %q for the row of %s, which is %v", f.Member, listed, id, want)
	}
	for field, values := range listed {
		isForeign := func(v string) bool { return !slices.Contains(want.Conflicts[field], v) }
		if shown, has := want.Shown[field]; len(values) < 2 || has && !slices.Contains(values, shown) || slices.ContainsFunc(values, isForeign) {
			w.Fatalf("at sea, %s lists %q for %s of %s, which is %v", f.Member, values, field, id, want)
		}
	}
}

// compareRoot checks all that a peer in port answers at a root.
func (w *world) compareRoot(f *folder, root string, commits model.Set) {
	conflicts := Must(w.conflictsAt(Patient, f, root))
	want, species := map[string]string{}, []string{"none"}
	for _, id := range ids {
		got := model.View{Shown: Must(shownRow(Patient, f, id, root)), Conflicts: conflicts[id]}
		Check(w, w.CheckNothingVanished(commits, id, got))
		w.expectViewOf(f, "in port", id, got, commits)
		if got.Shown["x"] != "" {
			want[id], species = got.Shown.String(), append(species, got.Shown["x"])
		}
	}
	for _, c := range w.Commits(commits) {
		for _, e := range c.Edits {
			species = append(species, cmp.Or(e.Row["x"], "none"))
		}
	}
	found := map[string]string{}
	lines := Must(f.Ask(Patient, Query{Root: root, Filter: Filter{Species: slices.Compact(slices.Sorted(slices.Values(species)))}}))
	for _, line := range lines {
		id, row := modelRow([]byte(line))
		found[id] = row.String()
	}
	if !maps.Equal(found, want) || len(lines) != len(want) {
		w.Fatalf("the index of %s has %q, and its records are %v", f.Member, lines, want)
	}
}

func (w *world) look(f *folder, _ step) { w.compareRoot(f, "", f.Head) }

func (w *world) expectView(f *folder, s step) {
	if got := f.View(s.words[0]).String(); got != strings.Join(s.words[1:], " ") {
		w.Fatalf("it sees %s", got)
	}
	w.look(f, s)
}

func (w *world) expectWritten(f *folder, s step) {
	if !slices.Equal(f.wrote, s.words) {
		w.Fatalf("it wrote %v", f.wrote)
	}
}

func (w *world) expectLeft(f *folder, s step) {
	if !slices.Equal(f.left, s.words) {
		w.Fatalf("it left %v", f.left)
	}
}

// settleAll checks that the same commits give the same root, by applying them or by diffing trees, in any order.
func (w *world) settleAll(f *folder, _ step) {
	for _, other := range slices.Concat(w.folders[1:], []*folder{f}) {
		w.sync(other, step{})
	}
	final := Must(w.shore.Status(Patient)).Root
	for _, o := range []VerifyOptions{{}, {Commits: true}} {
		if v := Must(w.shore.Verify(Patient, final, o)); !v.OK {
			w.Fatalf("verify %+v: %q", o, v.Problems)
		}
	}
	if w.collected {
		return // a merge needs the roots that its commits build on
	}
	rng, commits := rand.New(rand.NewPCG(uint64(len(w.steps)), 0)), w.Commits(w.shore.Head)
	rng.Shuffle(len(commits), func(i, j int) { commits[i], commits[j] = commits[j], commits[i] })
	const lots = 4
	var tips, merged []string
	var soFar model.Set
	for lot := range slices.Chunk(commits, len(commits)/lots+1) {
		var own model.Set
		for _, c := range lot {
			tips, own = append(tips, w.rootOf(c)), own.Union(c.Version())
		}
		root := Must(f.Merge(Patient, tips[len(tips)-len(lot):]))
		w.compareRoot(f, root, own)
		merged, soFar = []string{Must(f.Merge(Patient, append(merged, root)))}, soFar.Union(own)
		if byCommits := Must(f.Merge(Patient, tips)); merged[0] != byCommits {
			w.Fatalf("[%s] make %s by commits, and %s by diff", w.describe(soFar), byCommits, merged[0])
		}
	}
	if merged[0] != final {
		w.Fatalf("the station has settled %s, and a merge of the same commits is %s", final, merged[0])
	}
}
