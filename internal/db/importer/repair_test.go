package importer_test

import (
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// lose has boat a lose some pending commits, and repair that in port.
func (h *harbour) lose(roots ...chunk.Hash) {
	var runs []history.Info
	for _, root := range roots {
		runs = append(runs, h.a.LastRun(root))
	}
	for _, run := range runs {
		h.a.LoseBlocks(run)
	}
	h.a.Online(func() { Check(h, recovery.Repair(ctx, h.a.DB, recovery.RepairOptions{GiveUp: true})) })
	if len(Must(h.a.Commits.Lacks(ctx, h.a.Head(), history.LastTips(runs)))) != len(runs) {
		h.Fatal("the head still has a lost commit")
	}
}

// sealed makes a commit that is a run by itself.
func (h *harbour) sealed(edits ...string) chunk.Hash {
	root := h.edit(edits...)
	Check(h, h.a.Commits.Seal())
	return root
}

// leavesOutNow is leavesOut without a call.
func (h *harbour) leavesOutNow(docs ...string) {
	h.Helper()
	if w := Must(h.now(h.a, plain, docs...)); w.Edits != 0 {
		h.Errorf("importing %s gives %+v", docs, w)
	}
}

func TestNoRowIsLeftOutAfterARepair(t *testing.T) {
	stories := map[string]story{}
	for name, loss := range map[string]story{
		"row_and_its_correction": func(h *harbour) { h.lose(h.version(1).Root, h.version(2).Root) },
		"revert": func(h *harbour) {
			h.version(1)
			h.lose(h.undo(h.version(2).Root))
		},
		"undoing_of_a_revert": func(h *harbour) { h.lose(h.undo(h.undo(h.version(1).Root))) },
		"import_and_not_the_undoing_of_its_revert": func(h *harbour) {
			first := h.version(1).Root
			h.undo(h.undo(first))
			h.lose(first)
			h.undo(h.newest(1)[0].Hash)
		},
		"second_one_amid_reverts_of_reverts": func(h *harbour) {
			first := h.version(2).Root
			h.undo(h.undo(h.version(1).Root))
			h.lose(first)
			copies := h.newest(3)
			h.undo(h.undo(copies[2].Hash))
			h.lose(copies[0].Hash)
		},
		"same_correction": func(h *harbour) {
			h.version(2)
			same := h.sealed(Patch("h", `"x":1`))
			h.version(1)
			h.lose(same)
		},
		"put_of_the_same_row": func(h *harbour) {
			same := h.sealed(Put("h", `"x":1`))
			h.version(1)
			h.lose(same)
		},
	} {
		stories[name] = func(h *harbour) { loss(h); h.version(1) }
	}
	inPort(t, stories)
}

func (h *harbour) newest(n int) (log []core.Logged) {
	h.a.Online(func() { log = Must(blame.Log(ctx, h.a.DB, h.a.Head(), n)) })
	return log
}

func TestSameFileAfterARepair(t *testing.T) {
	stories := map[string]story{
		"row_that_was_settled": func(h *harbour) {
			h.correct(Put("h", `"x":1,"y":1`))
			h.bring(h.a, plain, one(`"x":1,"y":1`)...)
			h.correct(Put("h", `"x":1`))
			h.call(h.a)
			h.lose(h.sealed(Put("unrelated", "")))
			h.leavesOutNow(one(`"x":1,"y":1`)...)
		},
		"copy_of_an_import_in_a_restored_folder": func(h *harbour) {
			h.bring(h.a, plain, one(`"x":1`)...)
			h.afterABackup(func() {
				lost := h.sealed(Put("lost", ""))
				h.version(2)
				h.lose(lost)
			})
			h.atSea = true
			h.leavesOut(one(`"x":2`)...)
			h.bring(h.a, plain, one(`"x":1`)...)
			h.shows(one(`"x":1`))
		},
		"anothers_id_beside_a_copy": func(h *harbour) {
			lost := h.sealed(Put("lost", ""))
			h.edit(Put("h1", `"n":1`))
			h.lose(lost)
			h.correct(Put("h2", `"n":1`))
			h.refuses(h.a, plain, op.ErrBadInput, "another member", rows(`"n":2`, `"n":2`)...)
		},
		"commit_that_stations_refused": func(h *harbour) {
			h.version(1)
			h.b.CommitLines(Put("unrelated", ""))
			Swap(h.b, h.a)
			Must(h.a.Commits.SetAside(ctx, h.b.Head().Tips[0].Writer))
			h.leavesOutNow(one(`"x":1`)...)
		},
		"last_part_of_an_import": func(h *harbour) {
			pad := strings.Repeat("x", 700_000)
			file := []string{Doc("h1", `"n":1`), Doc("h2", `"x":"`+pad+`","y":"`+pad+`"`), Doc("h3", `"n":1`)}
			h.lose(Must(h.now(h.a, plain, file...)).Root)
			h.bring(h.a, plain, file[0], file[2])
			if got := h.station.All(h.station.Head()); got["h1"] != file[0] || got["h3"] != file[2] || len(ConflictsAt(h.station)) > 0 {
				h.Errorf("the atlas shows %s and %s, with the conflicts %q", got["h1"], got["h3"], ConflictsAt(h.station))
			}
		},
		"old_import_that_a_station_went_back_from": func(h *harbour) {
			h.a = h.station
			kept := h.oldImport(map[string]string{"h1": `"n":1`})
			h.correct(Patch("h1", `"n":2`))
			root, lost := h.a.Settle(), h.oldImport(map[string]string{"h2": `"n":1`})
			h.a.Settle()
			h.upgrade(map[string][]byte{"h1": oldEntry(held|apart, `"n":1`, kept), "h2": oldEntry(held|apart, `"n":1`, lost)}, kept, lost)
			h.correct(Put("other", ""))
			h.leavesOutNow(rows(`"n":1`, `"n":1`)...)
			Must(recovery.GoBack(ctx, h.a.DB, root, true, func(*chunk.Batch) {}))
			Must(h.now(h.a, plain, rows(`"n":1`, `"n":1`)...))
			h.shows(rows(`"n":2`, `"n":1`))
		},
		"old_import_that_was_given_up": func(h *harbour) {
			kept := h.oldImport(map[string]string{"h1": `"n":1`})
			h.call(h.a)
			h.correct(Patch("h1", `"n":2`))
			h.call(h.a)
			lost := h.oldImport(map[string]string{"h2": `"n":1`})
			h.upgrade(map[string][]byte{"h1": oldEntry(held|apart, `"n":1`, kept), "h2": oldEntry(held|apart, `"n":1`, lost)}, kept, lost)
			h.lose(lost.Hash)
			h.bring(h.a, plain, rows(`"n":1`, `"n":1`)...)
			h.shows(rows(`"n":2`, `"n":1`))
		},
	}
	for name, edit := range map[string]string{"put": Put("h", `"x":1`), "patch": Patch("h", `"x":1`)} {
		stories["row_that_a_pending_"+name+"_showed"] = func(h *harbour) {
			h.correct(Put("h", `"x":0`))
			h.call(h.a)
			h.bring(h.a, plain, one(`"x":0`)...)
			lost := h.sealed(Put("unrelated", ""))
			h.edit(edit)
			h.version(1)
			h.edit(Put("h", `"x":9`))
			h.lose(lost)
			h.leavesOutNow(one(`"x":1`)...)
		}
	}
	inPort(t, stories)
}
