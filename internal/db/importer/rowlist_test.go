package importer_test

import (
	"fmt"
	"slices"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
)

func (h *harbour) lists(rows importer.RowList, ids ...string) {
	h.Helper()
	if rows.Count != int64(len(ids)) || !slices.Equal(rows.IDs, ids) {
		h.Errorf("it lists %+v, want %q", rows, ids)
	}
}

func TestImport_ListsTheRowsThatItReplaces(t *testing.T) {
	first, later := counted(1, day(0), day(0), day(0)), counted(1, day(1), day(1), day(1), day(1))
	stories := map[string]story{}
	for name, c := range map[string]struct {
		second []string
		as     options
		want   []string
	}{
		"one_date":      {counted(1, day(0), day(1), day(0)), plain, []string{"2"}},
		"another_field": {counted(1, day(0)+`,"n":1`), plain, []string{"1"}},
		"told_so":       {later, corrects, []string{"1", "2", "3"}},
		"same_rows":     {first, replace, nil},
	} {
		stories[name] = func(h *harbour) {
			h.bring(h.a, c.as, first...)
			h.lists(h.bring(h.a, c.as, c.second...).Replaced, c.want...)
		}
	}
	inBothPlaces(t, stories)
}

func TestImport_ListsTheRowsThatAreGone(t *testing.T) {
	log, three := file("log"), rows(`"n":1`, `"n":2`, `"n":3`)
	inBothPlaces(t, map[string]story{
		"of_several_imports": func(h *harbour) {
			h.bring(h.a, log, three[:2]...)
			h.bring(h.a, file("other"), Doc("h0", `"n":0`))
			h.lists(h.bring(h.a, log, three...).Gone)
			h.lists(h.bring(h.a, log, three[1]).Gone, "h1", "h3")
			h.shows(append(three, Doc("h0", `"n":0`)))
		},
		"beside_only_corrections": func(h *harbour) {
			h.bring(h.a, log, three...)
			h.lists(h.bring(h.a, log, rows(`"n":4`, `"n":5`)...).Gone, "h3")
		},
		"under_another_name": func(h *harbour) {
			h.bring(h.a, log, three...)
			h.lists(h.bring(h.a, plain, three[:2]...).Gone, "h3")
		},
		"not_for_a_new_table": func(h *harbour) {
			h.bring(h.a, log, three[:2]...)
			h.lists(h.bring(h.a, log, three[2]).Gone)
		},
		"not_under_another_prefix": func(h *harbour) {
			second := log
			second.IDPrefix = "h3"
			h.bring(h.a, log, three[:2]...)
			h.bring(h.a, second, three[2])
			h.lists(h.bring(h.a, second, three[2]).Gone)
		},
		"not_once_reverted": func(h *harbour) {
			h.bring(h.a, log, three[:2]...)
			h.undo(h.bring(h.a, log, three...).Root)
			h.lists(h.bring(h.a, log, three[:2]...).Gone)
		},
	})
	inPort(t, map[string]story{
		"not_once_deleted": func(h *harbour) {
			h.bring(h.a, log, three...)
			h.correct(`{"op":"delete","id":"h3"}`)
			h.lists(h.bring(h.a, log, three[0]).Gone, "h2")
		},
		"more_than_are_named": func(h *harbour) {
			var docs []string
			for i := range 1700 {
				docs = append(docs, Doc(fmt.Sprintf("h%04d", i), `"n":1`))
			}
			h.bring(h.a, log, docs...)
			if gone := h.bring(h.a, log, docs[1]).Gone; gone.Count != 1699 || len(gone.IDs) != 500 || gone.IDs[1] != "h0002" {
				h.Errorf("it counts %d, and names %d", gone.Count, len(gone.IDs))
			}
		},
	})
}
