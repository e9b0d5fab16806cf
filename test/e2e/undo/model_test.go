package undo_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// This test knows nothing of dots, writers or states. Every value that it writes is unique, and it sees only
// what a user does: the records shown, and their conflicts. It lists what each command may replace, and no
// other value may go. At the end, every value must be shown, in a conflict, or so replaced.

// A fact is a value of a record's field, or one row of its list of measurements.
type fact struct{ id, field, value string }

type facts map[fact]bool

func (a facts) minus(others ...facts) facts {
	rest := maps.Clone(a)
	for _, b := range others {
		maps.DeleteFunc(rest, func(f fact, _ bool) bool { return b[f] })
	}
	return rest
}

func (a facts) of(id string, fields ...string) facts {
	some := maps.Clone(a)
	maps.DeleteFunc(some, func(f fact, _ bool) bool { return f.id != id || fields != nil && !slices.Contains(fields, f.field) })
	return some
}

func (a facts) add(id, field string, value json.RawMessage) {
	var rows []json.RawMessage
	if json.Unmarshal(value, &rows) != nil { // a null has no rows either
		rows = []json.RawMessage{value}
	}
	for _, row := range rows {
		if field != "occurrenceID" && string(row) != "false" {
			a[fact{id, field, string(row)}] = true
		}
	}
}

// A sight is what a user sees at a root.
type sight struct {
	root      string
	docs      map[string]map[string]json.RawMessage
	conflicts []Conflict
	facts     facts
}

func (s sight) inConflict(id, field string) bool {
	return slices.ContainsFunc(s.conflicts, func(c Conflict) bool { return c.ID == id && c.Field == field })
}

func decodeLines[T any](text *bytes.Buffer) (all []T) {
	for line := range bytes.Lines(text.Bytes()) {
		var v T
		if err := json.Unmarshal(line, &v); err != nil {
			panic(err)
		}
		all = append(all, v)
	}
	return all
}

func sightOf(p *Peer) sight {
	var docs, conflicts bytes.Buffer
	s := sight{root: Must(p.Query(Patient, Query{}, &docs)).Root, docs: map[string]map[string]json.RawMessage{}, facts: facts{}}
	for _, doc := range decodeLines[map[string]json.RawMessage](&docs) {
		id := strings.Trim(string(doc["occurrenceID"]), `"`)
		s.docs[id] = doc
		for field, value := range doc {
			s.facts.add(id, field, value)
		}
	}
	Must(0, p.ExplainConflicts(Patient, ConflictQuery{Root: s.root, Unshown: true}, &conflicts))
	s.conflicts = decodeLines[Conflict](&conflicts)
	for _, c := range s.conflicts {
		for _, v := range c.Values {
			s.facts.add(c.ID, c.Field, v.Value)
		}
	}
	return s
}

// A crew is one member, and what its people remember.
type crew struct {
	*TestPeer
	name     string
	seen     sight
	earlier  sight                // for an edit on the page, which may have been open for a while
	file     map[string][2]string // its spreadsheet: the cells x and y of each row
	imported map[string][2]string // the rows as last imported, but for those that it has undone
	fromFile facts
	undone   bool // it has reverted an import
	deeds    []deed
}

// A deed is a command that wrote something.
type deed struct {
	root   string
	gained facts // that it wrote, or brought back
	before sight
	rows   bool // it changed which rows count as imported
}

// A season is one random sequence of commands.
type season struct {
	t       *testing.T
	rng     *rand.Rand
	fleet   *Fleet
	crews   []*crew
	values  int
	written facts
	retired facts // replaced by a command that had seen them, and meant to
	// rejected is what a resolution was shown and didn't choose. A concurrent list may still have such a row.
	rejected facts
	story    []string
}

func (v *season) fail(format string, args ...any) {
	v.t.Helper()
	v.t.Fatalf("%s\nafter:\n%s", fmt.Sprintf(format, args...), strings.Join(v.story, "\n"))
}

func (v *season) tell(c *crew, format string, args ...any) {
	v.story = append(v.story, c.name+": "+fmt.Sprintf(format, args...))
}

func (v *season) fresh() string { v.values++; return strconv.Itoa(v.values) }

func (v *season) recruit() *crew {
	c := &crew{TestPeer: v.fleet.Join("boat").MustServe(ServeOptions{ManualSync: true}), name: "boat" + v.fresh(), imported: map[string][2]string{}, fromFile: facts{}}
	c.file = map[string][2]string{c.name + "a": {v.fresh(), v.fresh()}}
	c.MustSync()
	c.seen = sightOf(c.Peer)
	c.earlier = c.seen
	return c
}

// did checks that a command which returned root has taken away only what it may.
func (v *season) did(c *crew, root string, may facts) (changed bool) {
	v.t.Helper()
	before := c.seen
	if c.seen = sightOf(c.Peer); len(before.facts.minus(c.seen.facts, may)) > 0 {
		v.fail("%v vanished", before.facts.minus(c.seen.facts, may))
	}
	maps.Copy(v.written, c.seen.facts)
	maps.Copy(v.retired, before.facts.minus(c.seen.facts))
	if changed = c.seen.root != before.root; changed {
		c.deeds = append(c.deeds, deed{root: root, gained: c.seen.facts.minus(before.facts), before: before})
	}
	return changed
}

// merged checks that a crew sees all of the facts that nobody has replaced.
func (v *season) merged(c *crew, want ...facts) {
	v.t.Helper()
	c.seen = sightOf(c.Peer)
	v.holds(c.seen, want...)
}

func (v *season) holds(s sight, want ...facts) {
	v.t.Helper()
	for _, some := range want {
		for f := range some.minus(s.facts, v.retired) {
			if f.field != "_deleted" {
				v.fail("%v vanished", f)
			}
		}
	}
}

func oneOf[T any](rng *rand.Rand, all []T) T { return all[rng.IntN(len(all))] }

// withDeleted adds what another delete of the record has hidden, and shows only because an edit met that delete.
func (v *season) withDeleted(id string, may facts) facts {
	maps.Copy(may, v.retired.of(id))
	may[fact{id, "_deleted", "true"}] = true
	return may
}

// slip deletes a record that has a conflict, and undoes that at once.
func (v *season) slip(c *crew) {
	if len(c.seen.conflicts) > 0 {
		id := oneOf(v.rng, c.seen.conflicts).ID
		v.tell(c, "deletes %s", id)
		v.did(c, c.MustCommit(fmt.Sprintf(`{"op":"delete","id":%q}`, id)), c.seen.facts.of(id))
		v.undo(c, c.deeds[len(c.deeds)-1])
	}
}

func (v *season) edit(c *crew) {
	on := c.seen
	if v.rng.IntN(4) == 0 {
		on = c.earlier
	}
	ids := slices.Sorted(maps.Keys(on.docs))
	id, field := oneOf(v.rng, append(ids, "shared", c.name+"b")), oneOf(v.rng, []string{"x", "x", "y", "m"})
	line, may := fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"x":%s}}`, id, v.fresh()), on.facts.of(id)
	switch roll := v.rng.IntN(10); {
	case on.docs[id] == nil:
		may = v.withDeleted(id, may)
	case roll == 0:
	case roll == 1:
		line, may = fmt.Sprintf(`{"op":"delete","id":%q}`, id), v.withDeleted(id, may)
	default:
		value := v.fresh()
		if field == "m" {
			var rows []json.RawMessage
			_ = json.Unmarshal(on.docs[id][field], &rows)
			value = string(Must(json.Marshal(append(rows, json.RawMessage(`{"measurementType":"t`+value+`"}`)))))
		}
		line, may = fmt.Sprintf(`{"op":"patch","id":%q,"set":{%q:%s}}`, id, field, value), on.facts.of(id, field, "_deleted")
	}
	v.tell(c, "%s on %.6s", line, on.root)
	v.did(c, Must(c.Commit(Patient, strings.NewReader(line), CommitOptions{Parent: on.root})).Root, may)
	var edit struct{ Doc, Set map[string]json.RawMessage }
	Check(v.t, json.Unmarshal([]byte(line), &edit))
	wrote := facts{}
	for _, fields := range []map[string]json.RawMessage{edit.Doc, edit.Set} {
		for field, value := range fields {
			wrote.add(id, field, value)
		}
	}
	if missing := wrote.minus(c.seen.facts); len(missing) > 0 {
		v.fail("%v never came", missing)
	}
}

// voyage corrects a file several times at sea, without the records that the last sync has changed.
func (v *season) voyage(c *crew) {
	v.tell(c, "sync, and sails")
	root := c.MustSync().Root
	before, may := sightOf(v.fleet.Stations[0].Peer), facts{} // to look aboard would fetch the records
	if before.root != root {
		v.merged(c, c.seen.facts)
		return
	}
	v.holds(before, c.seen.facts)
	c.seen = before
	v.fleet.CutOff(true)
	id := c.name + "a"
	_, known := c.imported[id]
	for range 1 + v.rng.IntN(3) {
		maps.Copy(may, c.fromFile.of(id))
		row := [2]string{v.fresh(), c.file[id][1]}
		result, err := c.Import(Hasty, strings.NewReader(fmt.Sprintf(`{"occurrenceID":%q,"x":%s,"y":%s}`, id, row[0], row[1])), ImportOptions{})
		if v.tell(c, "import of %v at sea: %d unchecked, %v", row, result.Unchecked, err); errors.Is(err, ErrBadInput) {
			break
		}
		Check(v.t, err)
		c.file[id], c.imported[id], c.fromFile[fact{id, "x", row[0]}], c.fromFile[fact{id, "y", row[1]}] = row, row, true, true
	}
	v.fleet.CutOff(false)
	may[fact{id, "_deleted", "true"}] = c.undone
	if !v.did(c, "", may) {
		return
	}
	c.deeds = c.deeds[:len(c.deeds)-1] // it was several
	v.call(c)
	y := fact{id, "y", c.file[id][1]}
	if !c.seen.facts[y] || !c.seen.facts[fact{id, "x", c.file[id][0]}] {
		v.fail("the row %v never came", c.file[id])
	} else if known && before.docs[id] != nil && before.docs[id]["y"] == nil && !before.facts[y] && !c.seen.inConflict(id, "y") && !before.inConflict(id, "_deleted") {
		v.fail("the imports brought back the y of %s", id)
	}
}

func (v *season) importFile(c *crew) {
	id, roll := c.name+oneOf(v.rng, []string{"a", "b"}), v.rng.IntN(6)
	if row, ok := c.file[id]; roll < 3 && ok {
		c.file[id] = [2]string{v.fresh(), row[1]}
	} else if !ok {
		c.file[id] = [2]string{v.fresh(), v.fresh()}
	}
	var text strings.Builder
	replace, before, may := roll == 5, c.seen, facts{}
	for id, row := range c.file {
		fmt.Fprintf(&text, `{"occurrenceID":%q,"x":%s,"y":%s}`+"\n", id, row[0], row[1])
		if replace {
			maps.Copy(may, before.facts.of(id))
		} else if c.imported[id] != row {
			maps.Copy(may, c.fromFile.of(id))
			may[fact{id, "_deleted", "true"}] = c.undone // the undoing of its import, which an edit has met
		}
	}
	v.tell(c, "import of %v, replace %v", c.file, replace)
	result, err := c.Import(Patient, strings.NewReader(text.String()), ImportOptions{Replace: replace})
	if errors.Is(err, ErrBadInput) {
		v.tell(c, "%v", err)
		v.did(c, "", nil)
		return
	}
	Check(v.t, err)
	v.did(c, result.Root, may)
	same := !replace && maps.Equal(c.file, c.imported)
	for id, row := range c.file {
		was, known := c.imported[id]
		if known && !replace && was == row && !maps.Equal(before.facts.of(id), c.seen.facts.of(id)) {
			v.fail("the same row again changed %s", id)
		}
		if known && !replace && before.docs[id] != nil && before.docs[id]["y"] == nil && c.seen.docs[id]["y"] != nil &&
			!c.seen.inConflict(id, "y") && !before.facts[fact{id, "y", row[1]}] {
			v.fail("the import brought back the y of %s", id)
		}
		c.imported[id], c.fromFile[fact{id, "x", row[0]}], c.fromFile[fact{id, "y", row[1]}] = row, true, true
	}
	if !same {
		c.deeds[len(c.deeds)-1].rows = true
		maps.Copy(c.deeds[len(c.deeds)-1].gained, c.fromFile)
		return
	}
	r := Must(c.Revert(Patient, RevertOptions{Root: result.Root}))
	if v.did(c, r.Root, nil); r.Edits > 0 || !maps.Equal(before.facts, c.seen.facts) {
		v.fail("undoing an import of the same file changed %d records", r.Edits)
	}
	c.deeds = c.deeds[:len(c.deeds)-2] // neither wrote anything
}

func (v *season) revert(c *crew) {
	if len(c.deeds) > 0 {
		v.undo(c, c.deeds[max(0, len(c.deeds)-1-v.rng.IntN(2)*v.rng.IntN(4))])
	}
}

func (v *season) undo(c *crew, d deed) {
	v.tell(c, "revert of %.6s, which brought %v", d.root, d.gained)
	before, latest := c.seen, d.root == c.seen.root
	result := Must(c.Revert(Patient, RevertOptions{Root: d.root}))
	wrote := v.did(c, result.Root, d.gained)
	for id, doc := range c.seen.docs {
		for field, value := range doc {
			if wrote && (!bytes.Equal(value, before.docs[id][field]) || len(d.gained.of(id, field)) > 0) {
				c.deeds[len(c.deeds)-1].gained.add(id, field, value)
			}
		}
	}
	if wrote && d.rows {
		c.deeds[len(c.deeds)-1].rows = true
		clear(c.imported)
		c.undone = true
	}
	for f := range d.before.facts.minus(c.seen.facts) {
		if latest && !slices.ContainsFunc(result.LeftAlone, func(l LeftAlone) bool { return l.ID == f.id }) {
			v.fail("%v did not come back, and is not listed", f)
		}
	}
}

// resolve lists a conflict, and ends it a while later.
func (v *season) resolve(c *crew) {
	if len(c.seen.conflicts) == 0 {
		return
	}
	var listed bytes.Buffer
	Check(v.t, c.ExplainConflicts(Patient, ConflictQuery{Before: 100}, &listed))
	conflict := oneOf(v.rng, decodeLines[Conflict](&listed))
	r, may := Resolution{ID: conflict.ID, Field: conflict.Field, Value: oneOf(v.rng, conflict.Values).Value}, c.seen.facts.of(conflict.ID, conflict.Field)
	if conflict.Combined != nil { // keeping both edits drops only rows that one of them dropped
		r.Value, may = conflict.Combined, maps.Clone(v.retired)
		for _, side := range conflict.Values { // a rejected row must be one that was there before, and that this side has left out
			before, kept := facts{}, facts{}
			before.add(r.ID, r.Field, conflict.Before)
			kept.add(r.ID, r.Field, side.Value)
			maps.Copy(may, before.minus(kept, before.minus(v.rejected)))
		}
	} else if string(r.Value) == "true" {
		may = v.withDeleted(r.ID, c.seen.facts.of(r.ID))
	}
	if v.rng.IntN(2) == 0 {
		r.Root = conflict.Root
	}
	if v.rng.IntN(2) == 0 {
		v.call(oneOf(v.rng, v.crews))
		v.call(c)
	}
	v.tell(c, "resolve %s.%s=%s on %.6s", r.ID, r.Field, r.Value, r.Root)
	result, err := c.Resolve(Patient, r)
	if errors.Is(err, ErrBadInput) {
		may, err = nil, nil
	}
	Check(v.t, err)
	if v.did(c, result.Root, may) {
		c.deeds[len(c.deeds)-1].gained.add(r.ID, r.Field, r.Value)
		shown, chosen := facts{}, facts{}
		for _, value := range conflict.Values {
			shown.add(r.ID, r.Field, value.Value)
		}
		chosen.add(r.ID, r.Field, r.Value)
		maps.Copy(v.rejected, shown.minus(chosen))
	}
}

func (v *season) call(c *crew) {
	v.tell(c, "sync")
	c.MustSync()
	v.merged(c, c.seen.facts)
}

func (v *season) swap(c *crew) {
	if other := oneOf(v.rng, v.crews); other != c {
		v.tell(c, "swap with %s", other.name)
		c.SyncWith(other.Addr())
		v.merged(c, c.seen.facts)
		v.merged(other, other.seen.facts)
	}
}

// rescue loses a boat, and has the station make its edits.
func (v *season) rescue(c *crew) {
	var edits bytes.Buffer
	Check(v.t, c.PendingEdits(Patient, Filter{}, &edits))
	v.tell(c, "is rescued:\n%s", &edits)
	Must(v.fleet.Stations[0].Commit(Patient, &edits, CommitOptions{Parent: Must(c.Status(Patient)).Base}))
	v.fleet.Stations[0].MustSync()
	next := v.recruit()
	v.crews[slices.Index(v.crews, c)] = next
	v.merged(next, c.seen.facts)
}

// TestNoCommandMakesAValueVanish plays more seasons if TIDEWATER_SEASONS gives their number.
func TestNoCommandMakesAValueVanish(t *testing.T) {
	t.Parallel()
	seasons, _ := strconv.Atoi(os.Getenv("TIDEWATER_SEASONS"))
	for seed := range max(seasons, 6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			v := &season{t: t, rng: rand.New(rand.NewPCG(uint64(seed), 0)), fleet: NewFleet(t, 1, 4), written: facts{}, retired: facts{}, rejected: facts{}}
			for range 3 {
				v.crews = append(v.crews, v.recruit())
			}
			steps := slices.Concat(slices.Repeat([]func(*crew){v.edit}, 14), slices.Repeat([]func(*crew){v.importFile, v.revert, v.resolve, v.call}, 5),
				[]func(*crew){v.swap, v.swap, v.slip, v.rescue, v.voyage, v.voyage})
			for range 150 {
				c := oneOf(v.rng, v.crews)
				if v.rng.IntN(3) == 0 {
					c.earlier = c.seen
				}
				oneOf(v.rng, steps)(c)
			}
			for _, c := range slices.Concat(v.crews, v.crews[:1]) {
				v.call(c)
			}
			v.merged(v.crews[0], v.written)
		})
	}
}
