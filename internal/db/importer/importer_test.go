package importer_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func TestImport(t *testing.T) {
	inBothPlaces(t, map[string]story{
		"never_silently_replaces_another_members_records": func(h *harbour) {
			second := rows(`"n":7`, `"n":2`, `"n":3`)
			h.bring(h.a, plain, rows(`"n":1,"x":1`, `"n":2`, `"n":3`)...)
			h.correct(Remove("h3"))
			if h.atSea {
				if w := h.bring(h.b, plain, second...); w.Unchecked != 3 {
					h.Errorf("it reports %+v", w)
				}
				h.shows(second, "h1.n 1 7", "h1.x 1 null", "h3._deleted true false")
			} else {
				h.refuses(h.b, plain, op.ErrBadInput, "--replace", second[0])
				h.refuses(h.b, corrects, op.ErrBadInput, "--replace", second[2])
			}
			h.bring(h.b, replace, second...)
			h.shows(second)
		},
		"again_leaves_corrections_alone": func(h *harbour) {
			file := rows(`"n":1`, `"n":2`, `"n":3`, `"n":4`)
			h.bring(h.a, plain, file...)
			h.correct(Patch("h1", `"n":10`), Put("h2", `"m":20`), Remove("h3"))
			corrected := []string{Doc("h1", `"n":10`), Doc("h2", `"m":20`), file[3]}
			h.leavesOut(file...)
			h.shows(corrected)

			for _, fields := range []string{`"n":5,"x":1`, `"n":6`, `"n":4`} { // each has a new writer
				file[3], corrected[2] = Doc("h4", fields), Doc("h4", fields)
				if w := h.bring(h.a, plain, file...); w.Unchanged != 3 || h.atSea && w.Unchecked != 1 || !h.atSea && w.Changed != 1 {
					h.Errorf("a corrected file gives %+v", w)
				}
				h.shows(corrected)
			}
			file[0], corrected[0] = Doc("h1", `"n":11`), Doc("h1", `"n":11`)
			if w := h.bring(h.a, plain, file...); !h.atSea && w.Contested != 1 {
				h.Errorf("correcting a corrected record gives %+v", w)
			}
			h.shows(corrected, "h1.n 10 11")
			h.bring(h.a, replace, file...)
			h.shows(file)
		},
		"of_another_members_file_changes_nothing": func(h *harbour) {
			h.bring(h.b, plain, one(`"n":1`)...)
			h.bring(h.a, plain, one(`"n":1`)...)
			h.shows(one(`"n":1`))
			h.correct(Patch("h", `"n":2`))
			h.leavesOut(one(`"n":1`)...)
			h.shows(one(`"n":2`))
		},
		"keeps_the_members_own_edits_as_conflicts": func(h *harbour) {
			Must(h.now(h.a, plain, rows(`"n":1,"x":1`, `"n":1`, `"n":1`)...)) // no restart comes before the edits
			h.edit(Patch("h1", `"x":2,"y":2`), Remove("h2"), Put("h4", `"n":3,"z":1`))
			file := rows(`"n":3,"x":1`, `"n":3`, `"n":3`, `"n":3`)
			if w := h.bring(h.a, corrects, file...); !h.atSea && w.Contested != 3 {
				h.Errorf("it reports %+v", w)
			}
			h.shows(file, "h1.x 2 1", "h1.y 2 null", "h2._deleted true false", "h4.z 1 null")
		},
		"contests_the_fields_that_a_put_removed": func(h *harbour) {
			file := func(n string) []string { return rows(`"n":`+n+`,"x":1`, `"n":`+n+`,"x":1`, `"n":`+n+`,"x":1`) }
			h.bring(h.a, plain, file("1")...)
			h.correct(Put("h1", `"n":4`), Patch("h2", `"n":4`), Put("h3", ""))
			h.bring(h.a, corrects, file("2")...)
			Must(h.now(h.a, corrects, file("3")...))
			h.bring(h.a, corrects, file("4")...)
			h.shows(file("4"), "h1.x null 1", "h3.n null 4", "h3.x null 1")
			h.edit(Patch("h1", `"x":1`))
			h.bring(h.a, replace, file("5")[2])
			h.shows(append(file("4")[:2], file("5")[2]))
		},
		"makes_a_commit_without_edits": func(h *harbour) {
			first, again, empty := h.bring(h.a, plain, one(`"n":1`)...), h.bring(h.a, plain, one(`"n":1`)...), h.bring(h.a, plain)
			if again.Root.IsZero() || again.Root == first.Root || empty.Root.IsZero() || empty.Root == again.Root {
				h.Errorf("the roots are %s, %s and %s", first.Root, again.Root, empty.Root)
			}
			h.undo(again.Root)
			h.leavesOut(one(`"n":1`)...)
			h.shows(one(`"n":1`))
		},
		"numbers_the_lines_of_one_id": func(h *harbour) {
			first, second, own := Doc("h", `"n":1`), Doc("h", `"n":2`), Doc("h#2", `"n":3`)
			if w := h.bring(h.a, plain, first, second, own); w.Lines != 3 || w.Edits != 3 || w.Numbered.Count != 1 {
				h.Errorf("it reports %+v", w)
			}
			h.shows([]string{first, own, Doc("h#3", `"n":2`)})
			h.leavesOut(own, second, first)
		},
	})
}

func TestImportInPort(t *testing.T) {
	inPort(t, map[string]story{
		"dry_run": func(h *harbour) {
			h.bring(h.a, plain, rows(`"n":1`, `"n":1`, `"n":1`)...)
			h.correct(Patch("h2", `"x":1`))
			file := rows(`"n":2`, `"n":2`, `"n":1`, `"n":1`)
			want := importer.Result{Lines: 4, New: 1, Changed: 2, Contested: 1, Unchanged: 1,
				Replaced: importer.RowList{Count: 2, IDs: []string{"h1", "h2"}}}
			if w := Must(h.try(h.a, options{DryRun: true}, file...)); !reflect.DeepEqual(w.Result, want) || !h.a.Head().IsSettled() {
				h.Errorf("a dry run reports %+v", w)
			}
			w := h.bring(h.a, plain, file...)
			if want.Root = w.Root; !reflect.DeepEqual(w.Result, want) {
				h.Errorf("the import reports %+v", w)
			}
		},
		"large_file_again": func(h *harbour) { // whose ledger has many leaves
			file, _ := Sightings(10_000, 30_000)
			Must(h.now(h.station, plain, file...))
			for i := 0; i < len(file); i += 777 {
				file[i] = Doc(IDOf(10_000+i), `"n":1`)
			}
			if w := Must(h.now(h.station, plain, file...)); w.Changed != 26 || w.Edits != 26 || w.Unchanged != 20_000-26 {
				h.Errorf("it reports %+v", w)
			}
			if got := h.station.All(h.station.Head()); got[IDOf(10_777)] != file[777] {
				h.Errorf("a corrected row shows %s", got[IDOf(10_777)])
			}
		},
		"row_that_its_own_import_shows_is_only_seen": func(h *harbour) {
			h.bring(h.a, plain, one(`"n":1`)...)
			before := Must(h.station.Views.Get(ctx, h.station.Head(), "h"))
			if w := h.bring(h.a, replace, one(`"n":1`)...); w.Unchanged != 1 || w.Edits != 1 {
				h.Errorf("it reports %+v", w)
			}
			if after := Must(h.station.Views.Get(ctx, h.station.Head(), "h")); string(after) != string(before) {
				h.Errorf("the state was %x, and is %x", before, after)
			}
		},
		"replace_gives_a_credit": func(h *harbour) {
			h.edit(Put("h", `"n":1`)) // which stays in the journal
			credited := options{Replace: true, Message: credit.Credit{Licence: "CC0"}.Message("")}
			if w := Must(h.now(h.a, credited, one(`"n":1`)...)); w.Changed != 1 {
				h.Errorf("it reports %+v", w)
			}
			if w := h.bring(h.a, credited, one(`"n":1`)...); w.Unchanged != 1 {
				h.Errorf("again, it reports %+v", w)
			}
		},
		"imports_keep_to_one_writer_and_edits_to_another": func(h *harbour) {
			h.a.Cfg.NoteDir = h.TempDir()
			for n := range 3 {
				h.a.Restart()
				Must(h.now(h.a, plain, one(fmt.Sprint(`"n":`, n))...))
				h.edit(Put("other", ""))
			}
			if tips := h.a.Head().Tips; len(tips) != 2 {
				h.Errorf("there are %d writers", len(tips))
			}
		},
		"more_writers_than_an_edit_can_list": func(h *harbour) {
			for n := range record.MaxReplaced + 3 {
				Must(h.now(h.a, plain, one(fmt.Sprint(`"n":`, n))...))
				h.a.Restart()
			}
			h.bring(h.a, plain, one(`"m":1`)...)
			h.shows(one(`"m":1`))
		},
		"at_once": func(h *harbour) {
			im, wg := importer.New(h.station.DB), sync.WaitGroup{}
			for n := range 4 {
				wg.Go(func() { Must(im.Import(ctx, Lines(one(fmt.Sprint(`"n":`, n))...), plain)) })
			}
			wg.Wait()
			if conflicts := ConflictsAt(h.station); len(conflicts) > 0 {
				h.Errorf("the conflicts are %q", conflicts)
			}
		},
		"cancelled": func(h *harbour) {
			cancelled, cancel := context.WithCancel(ctx)
			cancelled = op.WithProgress(cancelled, func(p op.Progress) {
				if p.Stage == "saving" {
					cancel()
				}
			})
			head := h.station.Head()
			if _, err := importer.New(h.station.DB).Import(cancelled, Lines(one("")...), plain); !errors.Is(err, context.Canceled) || !h.station.Head().Equal(head) {
				h.Errorf("it gives %v", err)
			}
			if w := Must(h.now(h.station, plain, one("")...)); w.New != 1 {
				h.Errorf("the next import reports %+v", w)
			}
		},
		"equal_values_of_a_crowded_record_are_no_conflict": func(h *harbour) {
			for range 6 {
				boat := h.station.Sea.Add()
				Check(h, boat.Keeper.Advance(ctx, h.station.Settle()))
				h.atSea = true
				Must(h.now(boat, plain, one(`"pad":"`+strings.Repeat("x", 900_000)+`"`)...))
				h.station.Settle(boat.Head())
			}
			if !Must(h.station.Views.Get(ctx, h.station.Head(), "h")).Crowded() {
				h.Fatal("the record is not crowded")
			}
			Check(h, h.station.Views.EachConflict(ctx, h.station.Head(), "h", func(field string, _ record.Value) error {
				return fmt.Errorf("%s is listed as a conflict", field)
			}))
			h.atSea = false
			h.refuses(h.a, plain, op.ErrBadInput, "another member", one(`"n":1`)...)
		},
	})
}

func TestImportAfterReverts(t *testing.T) {
	usual, wrong := one(`"x":1,"y":1`), one(`"x":1,"y":9`)
	inBothPlaces(t, map[string]story{
		"usual_file_after_a_wrong_one": func(h *harbour) {
			h.bring(h.a, plain, usual...)
			h.correct(Patch("h", `"x":2`))
			for _, slip := range []struct {
				file []string
				how  options
			}{{wrong, plain}, {wrong, replace}, {usual, replace}} {
				h.undo(h.bring(h.a, slip.how, slip.file...).Root)
				h.leavesOut(usual...)
				h.shows(one(`"x":2,"y":1`))
			}
			// Once that revert is undone, it is the other file that changes nothing.
			h.undo(h.undo(h.bring(h.a, options{Message: credit.Credit{Licence: "CC0"}.Message("")}, wrong...).Root))
			h.call(h.a)
			h.correct(Patch("h", `"x":3,"y":3`))
			h.leavesOut(wrong...)
			if w := h.bring(h.a, plain, usual...); w.Edits != 1 {
				h.Errorf("the usual file gives %+v", w)
			}
		},
		"two_undone_in_turn": func(h *harbour) {
			first := h.bring(h.a, plain, usual...).Root
			h.undo(h.bring(h.a, plain, wrong...).Root)
			h.undo(first)
			if w := h.bring(h.a, plain, usual...); !h.atSea && (w.New != 1 || w.Contested != 0) {
				h.Errorf("it reports %+v", w)
			}
			h.shows(usual)
		},
		"one_of_two_reverts_undone": func(h *harbour) {
			first := h.bring(h.a, plain, usual...).Root
			second := h.undo(h.bring(h.a, plain, wrong...).Root)
			h.undo(h.undo(first))
			h.call(h.a)
			restore := h.backUp()
			h.undo(second)
			h.call(h.a)
			h.correct(Put("h", `"x":5`))
			h.leavesOut(wrong...)
			restore()
			h.leavesOut(wrong...)
			h.shows(one(`"x":5`))
		},
		"first_of_two_reverts_stands": func(h *harbour) {
			first := h.bring(h.a, plain, usual...).Root
			h.undo(h.bring(h.a, plain, wrong...).Root)
			h.undo(h.undo(first))
			h.call(h.a)
			h.correct(Put("h", `"x":5`))
			h.leavesOut(usual...)
			h.shows(one(`"x":5`))
		},
		"other_reverts_leave_the_file_known": func(h *harbour) {
			h.bring(h.a, plain, usual...)
			h.edit(Remove("h"))
			h.undo(h.edit(Put("h", `"n":2`)))
			h.leavesOut(usual...)
			h.shows(nil)
		},
		"anothers_revert_holds": func(h *harbour) {
			h.bring(h.b, plain, usual...)
			root := h.bring(h.b, plain, wrong...).Root
			h.call(h.a)
			h.undo(root)
			h.call(h.a)
			h.bring(h.b, plain, wrong...)
			h.shows(usual)
		},
		"field_that_a_put_removed_since": func(h *harbour) {
			h.bring(h.a, plain, usual...)
			h.undo(h.bring(h.a, plain, wrong...).Root)
			h.call(h.a)
			h.correct(Put("h", `"x":1`))
			h.bring(h.a, plain, wrong...)
			h.shows(wrong, "h.y null 9")
		},
		"field_that_a_put_removed_after_a_partial_revert": func(h *harbour) {
			h.bring(h.a, plain, usual...)
			root := h.bring(h.a, plain, one(`"x":9,"y":9`)...).Root
			h.correct(Patch("h", `"y":2`))
			h.call(h.a)
			h.undo(root)
			h.call(h.a)
			h.correct(Put("h", `"x":1`))
			h.leavesOut(usual...)
			h.shows(one(`"x":1`))
		},
		"withdrawn_at_sea": func(h *harbour) {
			h.atSea = true
			for range 2 {
				h.undoAtSea(Must(h.now(h.a, plain, usual...)).Root)
			}
			h.bring(h.a, plain, usual...)
			h.shows(usual)
		},
	})
}

// However a revert has put back another member's delete, the next import must not undo it in silence.
func TestImportContestsADelete(t *testing.T) {
	stories := map[string]story{}
	for name, slip := range map[string]story{
		"import":  func(h *harbour) { h.undo(h.bring(h.a, plain, one(`"n":2`)...).Root) },
		"replace": func(h *harbour) { h.undo(h.bring(h.a, replace, one(`"n":9`)...).Root) },
		"put":     func(h *harbour) { h.undo(h.edit(Put("h", `"n":6`))) },
		"two_imports": func(h *harbour) {
			first := h.bring(h.a, replace, one(`"n":8`)...).Root
			h.undo(h.bring(h.a, plain, one(`"n":9`)...).Root)
			h.undo(first)
		},
	} {
		for suffix, within := range map[string]func(*harbour, func()){"": func(_ *harbour, f func()) { f() }, "_since_the_backup": (*harbour).afterABackup} {
			stories[name+suffix] = func(h *harbour) {
				h.bring(h.a, plain, one(`"n":1`)...)
				h.correct(Remove("h"))
				h.call(h.a)
				within(h, func() { slip(h) })
				if w := h.bring(h.a, plain, one(`"n":2`)...); !h.atSea && w.Contested != 1 {
					h.Errorf("it reports %+v", w)
				}
				h.shows(one(`"n":2`), "h._deleted true false")
			}
		}
	}
	stories["that_both_made_before_the_backup"] = func(h *harbour) {
		first := h.bring(h.a, plain, one(`"n":1`)...).Root
		h.undo(first)
		h.correct(Remove("h"))
		h.call(h.a)
		h.afterABackup(func() { h.undo(h.bring(h.a, plain, one(`"n":1`)...).Root) })
		h.bring(h.a, plain, one(`"n":1`)...)
		h.shows(one(`"n":1`), "h._deleted true false")
	}
	inBothPlaces(t, stories)
}

// version has boat a import a version of h, and checks that the record then shows it.
func (h *harbour) version(x int) imported {
	h.Helper()
	row := Doc("h", fmt.Sprint(`"x":`, x))
	w := Must(h.now(h.a, plain, row))
	h.a.Online(func() {
		if got := Must(h.a.Views.Get(ctx, h.a.Head(), "h")); !got.Live() || string(got.AppendJSON(nil, []byte("h"))) != row {
			h.Errorf("importing %s reports %+v, and the record is not that", row, w)
		}
	})
	return w
}

func TestNoRowIsLeftOutAfterARevertOutOfTurn(t *testing.T) {
	inPort(t, map[string]story{
		"first_import_of_a_row_that_came_back": func(h *harbour) {
			first := h.version(1).Root
			h.version(2)
			h.version(1)
			h.undo(first)
			h.version(2)
		},
		"earlier_revert": func(h *harbour) {
			h.version(1)
			undone := h.undo(h.version(2).Root)
			h.undo(h.undo(undone))
			h.undo(undone)
			h.version(1)
		},
		"undoing_of_the_import_before": func(h *harbour) {
			first := h.version(1).Root
			h.undo(h.version(2).Root)
			h.undo(h.undo(first))
			h.version(2)
		},
		"revert_after_a_replace_that_changed_nothing": func(h *harbour) {
			h.version(1)
			undone := h.undo(h.version(2).Root)
			Must(h.now(h.a, replace, one(`"x":1`)...))
			h.undo(undone)
			h.version(1)
		},
		"earlier_undoing_of_a_revert": func(h *harbour) {
			back := h.undo(h.undo(h.version(1).Root))
			h.undo(back)
			h.version(1)
			h.undo(back)
			h.version(1)
		},
		"first_import_after_a_second": func(h *harbour) {
			first := h.version(1).Root
			h.undo(first)
			second := h.version(1).Root
			h.undo(first)
			edit := h.edit(Patch("h", `"y":1`))
			h.undo(second) // which leaves the edited record alone
			h.undo(edit)
			h.undo(second)
			h.version(1)
		},
	})
}

func TestAdd(t *testing.T) {
	add := func(h *harbour, lines ...string) (chunk.Hash, error) {
		h.tick()
		defer h.a.Offline.Store(h.a.Offline.Swap(h.atSea))
		return importer.Add(ctx, h.a.DB, Lines(lines...), "")
	}
	refused := func(h *harbour, lines ...string) {
		h.Helper()
		head := h.a.Head()
		if _, err := add(h, lines...); !errors.Is(err, op.ErrBadInput) || !h.a.Head().Equal(head) {
			h.Errorf("adding %s gives %v", lines, err)
		}
	}
	record := Put("h", `"n":1`)
	inBothPlaces(t, map[string]story{
		"and_undo": func(h *harbour) {
			for range 2 {
				h.undoAtSea(Must(add(h, record)))
			}
			h.call(h.a)
			h.shows(nil)
			Must(add(h, record))
			h.call(h.a)
			h.shows(one(`"n":1`))
		},
		"after_a_pending_delete": func(h *harbour) {
			Must(add(h, Put("h", `"n":1,"x":1`)))
			h.a.CommitLines(Remove("h"))
			Must(add(h, record))
			h.call(h.a)
			h.shows(one(`"n":1`))
		},
		"after_a_settled_delete": func(h *harbour) {
			Must(add(h, record))
			h.edit(Remove("h"))
			h.call(h.a)
			Must(add(h, record))
			if h.call(h.a); h.atSea { // where the delete can't be seen
				h.shows(one(`"n":1`), "h._deleted true false")
			} else {
				h.shows(one(`"n":1`))
			}
		},
		"id_that_is_aboard": func(h *harbour) {
			Must(add(h, record))
			refused(h, record)
			refused(h, Put(IDOf(0), `"n":2`))
		},
		"id_that_is_ashore": func(h *harbour) {
			h.correct(Put("h", `"n":2`))
			if h.call(h.a); !h.atSea {
				refused(h, record)
				return
			}
			Must(add(h, record))
			h.call(h.a)
			h.shows(one(`"n":1`), "h.n 2 1")
		},
		"is_no_import_of_a_file": func(h *harbour) {
			Must(add(h, record))
			h.bring(h.a, plain, one(`"n":2`)...)
			h.shows(one(`"n":2`), "h.n 1 2")
		},
		"takes_one_put": func(h *harbour) {
			refused(h)
			refused(h, record, Put("h2", ""))
			refused(h, Patch(IDOf(0), `"n":1`))
		},
	})
}

func TestNoRowIsLeftOutOnceARevertHasRewrittenWhatWasSeen(t *testing.T) {
	inPort(t, map[string]story{
		"correction_that_was_redone": func(h *harbour) {
			h.version(1)
			undone := h.undo(h.version(2).Root)
			h.bring(h.a, replace, one(`"x":1`)...)
			h.undo(undone)
			h.version(1)
			h.leavesOut(one(`"x":1`)...)
		},
		"correction_that_was_undone": func(h *harbour) {
			h.version(1)
			second := h.version(2).Root
			h.bring(h.a, replace, one(`"x":2`)...)
			h.undo(second)
			h.version(2)
		},
		"but_not_for_a_later_import": func(h *harbour) {
			h.correct(Put("h", `"x":1`))
			h.bring(h.a, plain, one(`"x":1`)...)
			h.undo(h.version(2).Root)
			h.correct(Patch("h", `"x":3`))
			h.leavesOut(one(`"x":1`)...)
		},
	})
}
