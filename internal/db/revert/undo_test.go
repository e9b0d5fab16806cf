package revert

import (
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/knownbug"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is all the commits to one record. A root is a set of them, with a bit for each.
type world struct {
	t       *testing.T
	commits []played
	states  []map[uint64]record.State // for each commit, those of the roots in which it is the last
}

type played struct {
	record.Commit
	edit   record.Edit
	parent uint64
	by     *person
}

// A person is a member with a head.
type person struct {
	*world
	id      byte
	head    uint64
	old     bool   // its commits have no header
	inexact bool   // they are those of folder version 7
	unnamed bool   // or of 8 to 10
	left    string // what its last revert listed
}

func newWorld(t *testing.T) (a, b *person) {
	w := &world{t: t}
	return &person{world: w, id: 1}, &person{world: w, id: 2}
}

func (w *world) at(root uint64) record.State {
	n := bits.Len64(root) - 1
	if n < 0 {
		return nil
	}
	s, known := w.states[n][root]
	if c := w.commits[n]; !known {
		if s = w.at(root &^ (1 << n)); c.edit.Op != 0 {
			s = must(record.Apply(nil, s, c.edit, c.Commit, func(d record.Dot) bool { return c.parent>>(d.Time-1)&1 == 1 }))
		}
		w.states[n][root] = s
	}
	return s
}

func (w *world) add(c played) {
	w.commits, w.states = append(w.commits, c), append(w.states[:len(w.commits)], map[uint64]record.State{})
}

func (w *world) saw(rival, earlier record.Dot) bool {
	return w.commits[rival.Time-1].parent>>(earlier.Time-1)&1 == 1
}

func (w *world) imported(rival record.Dot, writer record.Writer) bool {
	return writer == w.commits[rival.Time-1].by.writer(true)
}

// String tells each commit, and what its author then saw.
func (w *world) String() (story string) {
	for n, c := range w.commits {
		story += fmt.Sprintf("\n%d: %d on %b %s: %v", n, c.by.id, c.parent, c.edit.Simplified().AppendJSON(nil), w.view(c.parent|1<<n))
		for _, s := range must(w.at(c.parent | 1<<n).Shares()) {
			story += fmt.Sprintf("\n\tof %d, mark %d, %v, undone %t, behind %d: %q", s.Origin.Time-1, s.Mark, s.Stamp, s.Undone, s.Behind.Time-1, s.Fields)
		}
	}
	return story
}

// writer gives imports a writer of their own, as a peer does.
func (p *person) writer(imports bool) record.Writer {
	if imports {
		return record.Writer{p.id, 1}
	}
	return record.Writer{p.id}
}

func (p *person) commit(parent uint64, e record.Edit) int {
	n := len(p.commits)
	if err := e.Validate(); e.Op != 0 && err != nil {
		p.t.Errorf("commit %d: %v%v", n, err, p.world)
	}
	dot := record.Dot{Time: int64(n + 1), Writer: p.writer(e.Op == record.Import), Seq: uint64(n + 1)}
	exact := !p.old && !p.inexact
	p.add(played{record.Commit{Dot: dot, Old: p.old, Exact: exact, Hides: exact && !p.unnamed}, e, parent, p})
	p.head |= 1 << n
	return n
}

// editOf reads fields such as "x=1 y=", in order. The second is unset.
func editOf(kind record.Op, fields string) record.Edit {
	e := record.Edit{Op: kind, ID: []byte("r")}
	for field := range strings.FieldsSeq(fields) {
		name, value, _ := strings.Cut(field, "=")
		e.Fields = record.AppendField(e.Fields, record.NameOf(name), record.Text{Bytes: []byte(value)})
	}
	return e
}

func (p *person) put(fields string) int { return p.commit(p.head, editOf(record.Put, fields)) }
func (p *person) delete() int           { return p.commit(p.head, editOf(record.Delete, "")) }

func (p *person) patch(fields string) int {
	e := editOf(record.Patch, fields)
	if !p.old && !p.inexact && !p.unnamed {
		e = must(e.Naming(p.at(p.head), nil))
	}
	return p.commit(p.head, e)
}

func (p *person) imports(fields string) int {
	return p.commit(p.head, editOf(record.Import, fields).Replacing(p.writer(true)))
}

func (w *world) undoing(n int, head uint64) undoing {
	target := w.commits[n]
	read := func(root uint64) state { return must(readState(w.at(root), nil)) }
	return undoing{before: read(target.parent), after: read(target.parent | 1<<n), now: read(head), origin: target.Origin(), sight: w}
}

func (p *person) revert(n int) int {
	u := p.undoing(n, p.head)
	u.pin = p.commits[n].by != p
	o := u.undo()
	if p.left = strings.Join(o.left.strings(), " "); o.listed != (p.left != "") {
		p.t.Errorf("it lists the fields %q, and the record: %t", p.left, o.listed)
	}
	if o.restore == nil {
		return p.commit(p.head, record.Edit{})
	}
	return p.commit(p.head, must(o.restore.Edit([]byte("r"))))
}

func swap(a, b *person) { a.head, b.head = a.head|b.head, a.head|b.head }

// view is all that a user can see of each field: its value, and after a bar those of its conflict.
func (w *world) view(root uint64) map[string]string {
	s, fields := w.at(root), map[string]string{}
	if !s.Live() {
		return nil
	}
	for it := record.Iterate(s.AppendShown(nil)); it.Next(); {
		if !it.Value.IsNull() {
			fields[it.Name.String()] = string(it.Value.Bytes)
		}
	}
	for _, c := range s.Conflicts() {
		values := map[string]bool{}
		for _, v := range c.Values {
			values[string(v.JSON)] = true
		}
		fields[c.Field] += "|" + strings.Join(slices.Sorted(maps.Keys(values)), ",")
	}
	return fields
}

// values returns the values that count at a root, each with its field and origin, but for nulls.
func (w *world) values(root uint64) map[string]bool {
	all := map[string]bool{}
	for _, field := range w.at(root).Values() {
		for _, v := range field.Values {
			if field.Field != record.DeletedField && string(v.JSON) != "null" {
				all[fmt.Sprintf("%s=%s of commit %d", field.Field, v.JSON, v.Origin.Time-1)] = true
			}
		}
	}
	return all
}

func (p *person) sees() string {
	fields := p.view(p.head)
	if fields == nil {
		return "nothing"
	}
	var words []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		words = append(words, name+"="+fields[name])
	}
	return strings.Join(words, " ")
}

func TestUndo(t *testing.T) {
	for name, c := range map[string]struct {
		play       func(a, b *person)
		sees, left string // a does, at the end
	}{
		"patch":    {func(a, _ *person) { a.put("x=1"); a.revert(a.patch("x=2 y=2")) }, "x=1", ""},
		"put":      {func(a, _ *person) { a.put("x=1 y=1"); a.revert(a.put("x=2 z=2")) }, "x=1 y=1", ""},
		"delete":   {func(a, _ *person) { a.put("x=1"); a.revert(a.delete()) }, "x=1", ""},
		"creation": {func(a, _ *person) { a.revert(a.put("x=1")) }, "nothing", ""},
		"revert":   {func(a, _ *person) { a.revert(a.revert(a.imports("x=1"))) }, "x=1", ""},
		"twice": {func(a, _ *person) {
			a.imports("x=1")
			n := a.imports("x=2")
			a.revert(n)
			a.revert(n)
		}, "x=1", ""},
		"after_an_earlier_commit_was_undone": {func(a, _ *person) {
			a.put("x=1 y=1")
			first, second := a.patch("x=2"), a.patch("y=2")
			a.revert(first)
			a.revert(second)
		}, "x=1 y=1", ""},
		"anothers_equal_write_stays": {func(a, b *person) {
			a.put("x=1")
			n := a.patch("x=5")
			swap(a, b)
			b.patch("x=5")
			b.revert(b.patch("x=6"))
			swap(a, b)
			a.revert(n)
		}, "x=5", "x"},
		"import_after_two_were_undone": {func(a, _ *person) {
			first, second := a.imports("x=1"), a.put("x=2")
			a.revert(second)
			a.revert(first)
			a.imports("x=3")
		}, "x=3", ""},
		"import_after_two_were_undone_contests_anothers_delete": {func(a, b *person) {
			a.imports("x=1")
			swap(a, b)
			b.delete()
			swap(a, b)
			n := a.put("x=2")
			a.revert(a.imports("x=3"))
			a.revert(n)
			a.imports("x=3")
		}, "_deleted=|false,true x=3", ""},
		"creation_after_later_commits_were_undone": {func(a, _ *person) {
			n, first, second := a.put("x=1"), a.patch("x=2"), a.patch("y=2")
			a.revert(first)
			a.revert(second)
			a.revert(n)
		}, "nothing", ""},
		"creation_leaves_an_unset_under_an_undone_patch": {func(a, _ *person) {
			n := a.put("x=1")
			a.patch("y=")
			a.revert(a.patch("y=1"))
			a.revert(n)
		}, "x=1", "y"},
		"redo_of_a_row_after_two_were_undone": {func(a, _ *person) {
			undone := a.revert(a.imports("x=1"))
			second := a.revert(a.imports("x=2"))
			a.revert(a.revert(undone))
			a.revert(second)
		}, "x=2", ""},
		"redo_of_a_row_after_another_came_and_went": {func(a, _ *person) {
			undone := a.revert(a.put("x=1"))
			a.revert(a.imports("x=2"))
			a.revert(undone)
		}, "x=1", ""},
		"creation_beside_an_edit_keeps_the_whole_record": {func(a, b *person) {
			n := a.imports("x=1 y=1")
			swap(a, b)
			b.patch("x=5")
			a.revert(n)
			swap(a, b)
		}, "_deleted=|false,true x=5 y=1", ""},
		"import_that_agreed_with_an_edit": {func(a, b *person) {
			a.imports("x=1")
			swap(a, b)
			b.patch("x=3")
			swap(a, b)
			a.imports("x=2")
			a.revert(a.imports("x=3"))
		}, "x=2|2,3", ""},
		"import_that_hid_anothers_record": {func(a, b *person) {
			b.put("x=7 z=7")
			swap(a, b)
			a.revert(a.imports("x=1"))
		}, "x=7 z=7", ""},
		"removal_beside_anothers_patch": {func(a, b *person) {
			a.put("x=1 y=1")
			n := a.put("x=1")
			swap(a, b)
			b.patch("x=2")
			swap(a, b)
			a.revert(n)
		}, "x=2 y=1", ""},
		"removal_beside_anothers_put": {func(a, b *person) {
			a.put("x=1 y=1")
			swap(a, b)
			n := a.put("x=1")
			b.put("x=1")
			swap(a, b)
			a.revert(n)
		}, "x=1", "y"},
		"removal_under_a_put_without_a_stamp": {func(a, _ *person) {
			a.old = true
			a.put("x=1 y=1")
			n := a.put("x=1")
			a.put("x=9")
			a.old = false
			a.revert(n)
		}, "x=9", "y"},
		"old_import_over_anothers_edit": {func(a, b *person) {
			a.old, b.old = true, true
			a.imports("x=1 y=1")
			swap(a, b)
			b.patch("x=2")
			swap(a, b)
			n := a.imports("x=3")
			a.old = false
			a.revert(n)
		}, "x=2 y=1", ""},
		"delete_and_resolve_bring_the_conflict_back": {func(a, b *person) {
			a.put("x=1")
			swap(a, b)
			a.patch("x=10")
			b.patch("x=20")
			swap(a, b)
			a.revert(a.delete())
			a.revert(a.patch("x=20"))
		}, "x=20|10,20", ""},
		"one_side_of_a_conflict": {func(a, b *person) {
			a.put("x=1")
			swap(a, b)
			b.patch("x=10")
			n := a.patch("x=20")
			swap(a, b)
			a.revert(n)
		}, "x=10", "x"},
		"patch_beside_a_delete": {func(a, b *person) {
			a.put("x=1")
			swap(a, b)
			b.delete()
			n := a.patch("x=2")
			swap(a, b)
			a.revert(n)
		}, "_deleted=|false,true x=1", ""},
		"delete_beside_a_patch": {func(a, b *person) {
			a.put("x=1")
			swap(a, b)
			b.patch("x=2")
			n := a.delete()
			swap(a, b)
			a.revert(n)
		}, "x=2", "x"},
		"added_field_beside_anothers_value": {func(a, b *person) {
			a.imports("x=1")
			n := a.patch("y=1")
			swap(a, b)
			a.revert(n)
			b.patch("y=2")
			swap(a, b)
		}, "x=1 y=2|2,null", ""},
		"that_value_brings_back_no_undone_one": {func(a, b *person) {
			a.imports("x=1")
			first := a.patch("y=1")
			swap(a, b)
			a.revert(first)
			second := b.patch("y=2")
			swap(a, b)
			a.revert(second)
		}, "x=1", "y"},
		"put_beside_anothers_removal": {func(a, b *person) {
			a.put("x=1 y=1")
			n := a.put("x=2 y=1")
			swap(a, b)
			a.revert(n)
			b.put("x=1")
			swap(a, b)
		}, "x=1 y=1|1,null", ""},
		"choice_against_a_puts_removal": {func(a, b *person) {
			a.put("x=1 y=1")
			swap(a, b)
			b.patch("y=2")
			a.put("x=1")
			swap(a, b)
			a.revert(a.patch("y=2"))
		}, "x=1 y=2|2,null", ""},
		"one_of_two_reverts_of_a_delete": {func(a, b *person) {
			a.put("x=1")
			n := a.delete()
			swap(a, b)
			own, _ := a.revert(n), b.revert(n)
			swap(a, b)
			a.revert(own)
		}, "x=1", "_deleted"},
		"creation_beside_anothers_with_that_id": {func(a, b *person) {
			b.put("x=7")
			a.revert(a.imports("x=1 y=1"))
			swap(a, b)
		}, "x=7", ""},
		"put_beside_one_that_never_saw_what_it_replaced": {func(a, b *person) {
			a.put("x=1")
			n := a.put("x=2")
			b.put("x=3")
			swap(a, b)
			a.revert(n)
		}, "x=3|1,3", "x"},
		"creation_of_a_record_that_is_deleted": {func(a, b *person) {
			b.imports("x=7")
			n := a.imports("x=1 y=1")
			a.delete()
			a.revert(n)
			swap(a, b)
		}, "_deleted=|false,true x=7", ""},
		"two_creations_beside_anothers": {func(a, b *person) {
			b.imports("x=7")
			a.revert(a.put("x=1"))
			a.revert(a.put("x=2"))
			swap(a, b)
		}, "x=7", ""},
		"redone_creation_beside_an_edit_keeps_the_whole_record": {func(a, b *person) {
			n := a.imports("x=1 y=1")
			swap(a, b)
			b.patch("x=5")
			a.revert(a.revert(n))
			a.revert(n)
			swap(a, b)
		}, "_deleted=|false,true x=5 y=1", ""},
		"one_side_while_another_chooses_the_other": {func(a, b *person) {
			a.put("x=0")
			swap(a, b)
			b.patch("x=2")
			n := a.patch("x=1")
			swap(a, b)
			b.patch("x=2")
			a.revert(n)
			swap(a, b)
		}, "x=2", "x"},
		"creation_beside_an_edit_shows_no_row_that_was_undone_before": {func(a, b *person) {
			n := b.put("x=1")
			b.revert(b.imports("x=2 y=3"))
			swap(a, b)
			b.patch("x=4")
			a.revert(n)
			swap(a, b)
		}, "_deleted=|false,true x=4", ""},
		"creation_beside_a_delete_that_was_undone": {func(a, b *person) {
			n := a.imports("x=1")
			swap(a, b)
			b.revert(b.delete())
			a.revert(n)
			swap(a, b)
		}, "_deleted=|false,true x=1", ""},
		"two_creations_beside_an_edit_of_the_first": {func(a, b *person) {
			n := a.imports("x=1 y=1")
			swap(a, b)
			b.patch("y=7")
			a.revert(n)
			a.revert(a.imports("x=1 y=2"))
			swap(a, b)
		}, "_deleted=|false,true x=1 y=7", ""},
		"put_over_a_row_that_was_undone_meanwhile": {func(a, b *person) {
			n := b.imports("x=1")
			swap(a, b)
			own := a.put("x=2")
			b.revert(n)
			b.revert(b.put("x=3"))
			swap(a, b)
			a.revert(own)
		}, "_deleted=|false,true x=1", ""},
		"put_undone_apart_from_the_undoing_of_its_row": {func(a, b *person) {
			n := b.imports("x=1")
			swap(a, b)
			a.revert(a.put("x=2"))
			b.revert(n)
			b.revert(b.put("x=3"))
			swap(a, b)
		}, "_deleted=|false,true x=1", ""},
		"revert_of_a_creation_after_another_was_undone": {func(a, _ *person) {
			n := a.revert(a.imports("x=1"))
			a.revert(a.put("x=2 y=2"))
			a.revert(n)
		}, "x=1", ""},
		"removal_by_a_put_and_both_later_values": {func(a, b *person) {
			a.put("x=0")
			swap(a, b)
			removal, own, others := a.put(""), a.patch("x=2"), b.patch("x=9")
			swap(a, b)
			b.revert(others)
			a.revert(own)
			a.revert(removal)
			swap(a, b)
		}, "x=0", "x"},
		"two_fields_beside_a_later_correction": {func(a, b *person) {
			a.put("x=0 y=0")
			swap(a, b)
			first, second, _ := a.patch("x=1"), a.patch("y=1"), b.patch("x=2 y=2")
			swap(a, b)
			b.patch("x=3 y=3")
			a.revert(first)
			a.revert(second)
			swap(a, b)
		}, "x=3 y=3", "y"},
		"delete_over_an_undone_creation": {func(a, _ *person) {
			made, deleted := a.put("x=1"), a.delete()
			a.revert(deleted)
			a.revert(made)
			a.revert(deleted)
		}, "nothing", "_deleted"},
		"anothers_revert_holds_against_the_next_import": {func(a, b *person) {
			a.imports("x=1 y=1")
			n := a.imports("x=2 y=1")
			swap(a, b)
			b.revert(n)
			swap(a, b)
			a.imports("x=2 y=1")
		}, "x=2|1,2 y=1", ""},
		"anothers_revert_of_a_creation_holds_too": {func(a, b *person) {
			n := a.imports("x=1")
			swap(a, b)
			b.revert(n)
			swap(a, b)
			a.imports("x=2")
		}, "_deleted=|false,true x=2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newWorld(t)
			if c.play(a, b); a.sees() != c.sees || a.left != c.left {
				t.Errorf("the record is %q and the list %q, want %q and %q", a.sees(), a.left, c.sees, c.left)
			}
		})
	}
}

func TestUndoBothOfTwoCommits(t *testing.T) {
	type step func(*person) int
	put := func(fields string) step { return func(p *person) int { return p.put(fields) } }
	patch := func(fields string) step { return func(p *person) int { return p.patch(fields) } }
	imports := func(fields string) step { return func(p *person) int { return p.imports(fields) } }
	revertLast := func(p *person) int { return p.revert(1) }
	for name, c := range map[string]struct {
		start         []step
		first, second step
	}{
		"same_patch":        {[]step{put("x=1")}, patch("x=7 y=7"), patch("x=7 y=7")},
		"differing_patches": {[]step{put("x=1")}, patch("x=7"), patch("x=8 y=8")},
		"deletes":           {[]step{put("x=1")}, (*person).delete, (*person).delete},
		"puts":              {[]step{put("x=1 y=1")}, put("x=7"), put("x=7 z=7")},
		"put_and_patch":     {[]step{put("x=1 y=1")}, put("x=7 y=1"), patch("x=7")},
		"new_rows":          {nil, imports("x=1"), imports("x=1")},
		"new_puts":          {nil, put("x=1"), put("x=2")},
		"reverts_of_delete": {[]step{put("x=1"), (*person).delete}, revertLast, revertLast},
		"reverts_of_patch":  {[]step{put("x=1"), patch("x=2 y=2")}, revertLast, revertLast},
	} {
		for _, way := range []string{"in_order", "in_reverse", "apart"} {
			t.Run(name+"/"+way, func(t *testing.T) {
				a, b := newWorld(t)
				for _, s := range c.start {
					s(a)
				}
				swap(a, b)
				want, first, second := a.sees(), c.first(a), c.second(b)
				if swap(a, b); way == "in_reverse" {
					first, second = second, first
				}
				if a.revert(first); way != "apart" {
					swap(a, b)
				}
				b.revert(second)
				if swap(a, b); way == "apart" && strings.HasPrefix(name, "reverts") {
					if a.left == "" || b.left == "" { // their values have one origin, so each was left to the other
						t.Error("the record was not listed")
					}
					a.revert(first)
				}
				if a.sees() != want {
					t.Errorf("the record is %q, want %q", a.sees(), want)
				}
			})
		}
	}
}

func TestRedo_LeavesACorrectionThatWasMadeMeanwhile(t *testing.T) {
	for name, bringBack := range map[string]func(a, b *person, undo int){
		"redone": func(a, _ *person, undo int) { a.revert(undo) },
		"kept": func(a, b *person, _ int) {
			a.head |= 1 << 1
			kept, _ := a.at(a.head).Keeping([]byte("r"))
			a.commit(a.head, kept)
		},
	} {
		a, b := newWorld(t)
		n := a.imports("x=0 y=0")
		swap(a, b)
		b.patch("y=1")
		b.patch("x=1 y=2 z=1")
		bringBack(a, b, a.revert(n))
		if swap(a, b); a.sees() != "x=1 y=2 z=1" {
			t.Errorf("once it is %s, the record is %s", name, a.sees())
		}
	}
}

func TestUndoneRowsCrowdNoRecord(t *testing.T) {
	for name, write := range map[string]func(*person, string) int{"put": (*person).put, "import": (*person).imports} {
		a, b := newWorld(t)
		for n := range 7 {
			row := write(a, fmt.Sprintf("n=%d photo=%s", n, strings.Repeat("1", 900_000)))
			if size := len(a.at(a.head)); size > record.MaxState {
				t.Fatalf("%s %d makes a state of %d bytes", name, n, size)
			}
			if n == 5 {
				swap(a, b)
			}
			a.revert(row)
			if size := len(a.at(a.head)); size > record.MaxState-record.MaxSize || a.at(a.head).Live() {
				t.Fatalf("the undo of %s %d leaves a state of %d bytes, or a record", name, n, size)
			}
		}
		b.patch("photo=2")
		if swap(a, b); a.sees() != "_deleted=|false,true n=5 photo=2" {
			t.Errorf("an edit of a recent %s shows %.80s", name, a.sees())
		}
	}
}

// See journal/rows-that-hide.md.
func TestKnownBugAnEditMissesALargeRowThatWasUndoneLongAgo(t *testing.T) {
	for name, write := range map[string]func(*person, string) int{"put": (*person).put, "import": (*person).imports} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the record is _deleted=|false,true", func(t *testing.T) {
				a, b := newWorld(t)
				for n := range 4 {
					row := write(a, fmt.Sprintf("n=%d photo=%s", n, strings.Repeat("1", 900_000)))
					if n == 0 {
						swap(a, b)
					}
					a.revert(row)
				}
				b.patch("photo=2")
				if swap(a, b); a.sees() != "_deleted=|false,true n=0 photo=2" {
					t.Errorf("the record is %.80s", a.sees())
				}
			})
		})
	}
}

// act makes any commit. There are few values, so that equal writes are common.
func (p *person) act(dice *rand.Rand) int {
	var row []string
	for _, name := range []string{"x", "y", "z"} {
		if dice.IntN(2) == 0 {
			row = append(row, fmt.Sprint(name, "=", 2+dice.IntN(2)))
		}
	}
	switch roll := dice.IntN(100); {
	case roll < 30:
		return p.imports(strings.Join(row, " "))
	case roll < 50 && p.head != 0:
		return p.revert(p.any(dice))
	case roll < 65 || !p.at(p.head).Live():
		return p.put(strings.Join(row, " "))
	case roll < 75:
		return p.delete()
	}
	return p.patch(fmt.Sprintf("%c=%.*d", 'x'+dice.IntN(3), 0, dice.IntN(3)))
}

// any returns one of the head's commits.
func (p *person) any(dice *rand.Rand) int {
	for {
		if n := dice.IntN(len(p.commits)); p.head>>n&1 == 1 {
			return n
		}
	}
}

// randomWorld has two members who have worked apart and together, and now have one head.
func randomWorld(t *testing.T, dice *rand.Rand) (a, b *person, either func() *person) {
	a, b = newWorld(t)
	either = func() *person { return []*person{a, b}[dice.IntN(2)] }
	for n := range 8 {
		a.inexact, a.unnamed = n < 3, n < 5
		if either().act(dice); dice.IntN(3) == 0 {
			swap(a, b)
		}
	}
	swap(a, b)
	return a, b, either
}

func TestUndoNewestFirstLeadsBack(t *testing.T) {
	type step struct {
		was    string
		commit int
	}
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 1))
		a, b, either := randomWorld(t, dice)
		var steps []step
		for range 10 {
			steps = append(steps, step{a.sees(), either().act(dice)})
			swap(a, b)
		}
		for range 2 { // and then forth again
			var reverts []step
			for _, s := range slices.Backward(steps) {
				p := either()
				reverts = append(reverts, step{p.sees(), p.revert(s.commit)})
				if swap(a, b); p.sees() != s.was || p.left != "" {
					t.Fatalf("seed %d: undoing commit %d gives %q and lists %q, want %q%v", seed, s.commit, p.sees(), p.left, s.was, p.world)
				}
			}
			steps = reverts
		}
	}
}

func TestUndoOfAnyCommitRestoresOrLists(t *testing.T) {
	for seed := range uint64(3000) {
		dice := rand.New(rand.NewPCG(seed, 2))
		a, _, _ := randomWorld(t, dice)
		n := a.any(dice)
		parent := a.commits[n].parent
		before, after, was := a.view(parent), a.view(parent|1<<n), a.view(a.head)
		written := !slices.Equal(a.at(a.head), a.at(parent|1<<n))
		own, others := a.values(parent|1<<n), a.values(a.head)
		maps.DeleteFunc(own, func(v string, _ bool) bool { return before != nil && a.values(parent)[v] })
		spares := alone(must(readState(a.at(a.head), nil)).spares...) // which an earlier revert has left to this one
		a.revert(n)
		is, left := a.view(a.head), a.values(a.head)
		for v := range others {
			if is != nil && !own[v] && !left[v] {
				t.Fatalf("seed %d: the revert of commit %d takes away %s%v", seed, n, v, a.world)
			}
		}
		for _, c := range spares.cells {
			delete(left, fmt.Sprintf("%s=%s of commit %d", c.field, c.value.Bytes, c.origin.Time-1))
		}
		for v := range left {
			if is != nil && !others[v] && !a.values(parent)[v] {
				t.Fatalf("seed %d: the revert of commit %d brings %s%v", seed, n, v, a.world)
			}
		}
		for _, field := range []string{"x", "y", "z"} {
			// Whether a conflict has a null depends on the other fields' writers too.
			at := func(view map[string]string) string {
				shown, others, _ := strings.Cut(view[field], "|")
				values := slices.DeleteFunc(strings.Split(others, ","), func(v string) bool { return v == "" || v == "null" || v == shown })
				return fmt.Sprint(view != nil, shown, values)
			}
			// If the record has been written since, it may be left with only what others wrote.
			if at(is) != at(was) && at(is) != at(before) && (!written || (is == nil) != (was == nil) && a.left == "") {
				t.Fatalf("seed %d: %s was %s before commit %d, and the revert makes it %s%v", seed, field, at(before), n, at(is), a.world)
			}
			if at(before) != at(after) && at(is) != at(before) && a.left == "" {
				t.Fatalf("seed %d: %s is %s and not %s, and nothing is listed of commit %d%v", seed, field, at(is), at(before), n, a.world)
			}
		}
	}
}
