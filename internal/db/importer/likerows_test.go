package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
)

// like numbers the rows that have the given fields, as a file's reader does.
func like(fields ...string) (docs []string) {
	for i, f := range fields {
		if docs = append(docs, Doc("h", f)); i > 0 {
			docs[i] = importer.RepeatPrefix + Doc(fmt.Sprint("h#", i+1), f)[1:]
		}
	}
	return docs
}

// likeRows is like for rows that have only the given lengths.
func likeRows(lengths string) []string {
	fields := strings.Fields(lengths)
	for i := range fields {
		fields[i] = `"n":` + fields[i]
	}
	return like(fields...)
}

// asRecords returns like rows with the ids of their lines. A length that is a dash stands for no record.
func asRecords(lines []string) (docs []string) {
	for _, line := range lines {
		if !strings.Contains(line, ":-") {
			docs = append(docs, strings.Replace(line, importer.RepeatPrefix, "{", 1))
		}
	}
	return docs
}

func numbered(lengths string) []string { return asRecords(likeRows(lengths)) }

func TestLikeRows(t *testing.T) {
	inBothPlaces(t, map[string]story{
		"keep_their_ids": func(h *harbour) {
			for _, step := range []struct {
				file, want string
				edits      uint64
			}{
				{"10 20 30 40", "10 20 30 40", 4},
				{"20 30 40", "10 20 30 40", 0},
				{"20 31 40", "10 20 31 40", 1},
				{"40", "10 20 31 40", 0},
				{"5 40 31 20 10", "10 20 31 40 5", 1},
			} {
				if w := h.bring(h.a, plain, likeRows(step.file)...); w.Edits != step.edits {
					h.Errorf("importing %s wrote %+v", step.file, w)
				}
				h.shows(numbered(step.want))
			}
		},
		"keep_their_ids_in_a_restored_folder": func(h *harbour) {
			h.afterABackup(func() { h.bring(h.a, plain, likeRows("10 20 30")...) })
			h.leavesOut(likeRows("30 20")...)
		},
		"keep_their_ids_after_a_correction_was_undone": func(h *harbour) {
			h.bring(h.a, plain, likeRows("10 20 30")...)
			h.undo(h.bring(h.a, plain, likeRows("40")...).Root)
			h.leavesOut(likeRows("20 10")...)
			h.shows(numbered("10 20 30"))
		},
		"are_not_ids_that_only_look_numbered": func(h *harbour) {
			h.bring(h.a, plain, numbered("1 1")...)
			if w := h.bring(h.a, plain, numbered("1")...); w.Removed+w.NotRemoved != 0 {
				h.Errorf("it reports %+v", w)
			}
			h.shows(numbered("1 1"))
		},
		"may_not_share_an_id_with_another_row": func(h *harbour) {
			if _, err := h.try(h.a, plain, append(likeRows("1 2"), Doc("h#2", `"n":3`))...); err == nil || !h.a.Head().IsSettled() {
				h.Errorf("it gives %v", err)
			}
			h.refuses(h.a, plain, op.ErrBadInput, "must end in #", importer.RepeatPrefix+`"occurrenceID":"h"}`)
		},
	})
}

func TestSpareCopies(t *testing.T) {
	removes := func(h *harbour, lengths string, removed, notRemoved int64) imported {
		h.Helper()
		w := h.bring(h.a, plain, likeRows(lengths)...)
		if w.Removed != removed || w.NotRemoved != notRemoved {
			h.Errorf("importing %s reports %+v", lengths, w)
		}
		return w
	}
	inPort(t, map[string]story{
		"wait_for_port_and_stay_if_edited": func(h *harbour) {
			h.bring(h.a, plain, likeRows("1 1 1 1 1")...)
			h.correct(Patch("h#4", `"n":2`))
			h.edit(Patch("h#5", `"n":3`))
			h.atSea = true
			removes(h, "1 1", 0, 3)
			h.shows(numbered("1 1 1 2 3"))
			h.atSea = false
			removes(h, "1 1", 1, 0)
			removes(h, "1 1", 0, 0)
			h.shows(numbered("1 1 - 2 3"))
			h.bring(h.a, plain, likeRows("1 1 1 1 1")...)
			h.shows(numbered("1 1 1 2 3"))
			h.leavesOut(numbered("1 1 1 1 1")...) // an export has the same ids, and none of them is a repeat
		},
		"go_at_sea_if_they_are_aboard": func(h *harbour) {
			h.bring(h.a, plain, likeRows("1 1 1")...)
			h.a.Online(func() { _, _, err := h.a.Keeper.Keep(ctx, ours); Check(h, err) })
			h.atSea = true
			if w := h.bring(h.a, plain, append(likeRows("1 1"), Doc("zz", `"n":1`))...); w.Removed != 1 || w.NotRemoved != 0 || w.Unchecked != 1 {
				h.Errorf("it reports %+v", w)
			}
			h.bring(h.a, plain, likeRows("1 1 1")...) // and it can come back
			h.shows(numbered("1 1 1"))
		},
		"go_at_sea_if_their_import_is_pending": func(h *harbour) {
			h.correct(Put("h#4", `"n":7`)) // which the import hides, and its withdrawal shows again
			h.call(h.a)
			h.atSea = true
			Must(h.now(h.a, plain, likeRows("1 1 1 1")...))
			h.a.CommitLines(Patch("h#3", `"n":2`))
			for _, removed := range []int64{2, 0} {
				if w := Must(h.now(h.a, plain, likeRows("1")...)); w.Removed != removed || w.NotRemoved != 1 {
					h.Errorf("it reports %+v", w)
				}
			}
			Agrees(h.T, h.a, h.station, West)
			h.call(h.a)
			h.shows(numbered("1 - 2 7"))
		},
		"that_were_withdrawn_come_back_with_their_rows": func(h *harbour) {
			h.atSea = true
			for _, lengths := range []string{"1 1", "1", "1 1"} {
				Must(h.now(h.a, plain, likeRows(lengths)...))
			}
			h.call(h.a)
			h.shows(numbered("1 1"))
		},
		"that_were_withdrawn_come_back_with_a_revert": func(h *harbour) {
			h.atSea = true
			Must(h.now(h.a, plain, likeRows("1 1")...))
			h.undo(Must(h.now(h.a, plain, likeRows("1")...)).Root)
			h.leavesOut(likeRows("1 1")...)
			h.shows(numbered("1 1"))
		},
		"go_at_sea_with_replace": func(h *harbour) {
			h.bring(h.a, plain, likeRows("1 1")...)
			h.atSea = true
			h.bring(h.a, replace, likeRows("1")...)
			h.shows(numbered("1"))
		},
		"come_back_with_a_revert": func(h *harbour) {
			h.bring(h.a, plain, likeRows("10 20 10")...)
			h.undo(removes(h, "10 21", 1, 0).Root)
			h.leavesOut(likeRows("10 20 10")...)
			h.shows(numbered("10 20 10"))
		},
		"that_a_revert_restored_go_once": func(h *harbour) {
			h.bring(h.a, plain, likeRows("2 2")...)
			h.undo(h.bring(h.a, replace, likeRows("2 1")...).Root)
			removes(h, "2", 1, 0)
			h.leavesOut(likeRows("2")...)
		},
		"that_came_back_since_the_backup_stay": func(h *harbour) {
			h.bring(h.a, plain, likeRows("1 1")...)
			h.atSea = true
			removes(h, "1", 0, 1)
			h.afterABackup(func() { h.undo(h.bring(h.a, replace, likeRows("1")...).Root) })
			h.leavesOut(likeRows("1 1")...)
			h.shows(numbered("1 1"))
		},
	})
}
