package importer_test

import (
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
	"tidewater/internal/store/chunk"
)

func TestSheetOfFewColumns(t *testing.T) {
	cod := sighting("Cod", 60, 1)
	isRefused := func(id string) story {
		return func(h *harbour) {
			h.bring(h.a, plain, Doc(id, cod))
			h.refuses(h.a, plain, op.ErrBadInput, "--update", Doc(id, `"sex":"f"`))
			h.refuses(h.a, plain, op.ErrBadInput, "position and date", Doc(id, `"scientificName":"Ling"`))
			h.bring(h.a, corrects, Doc(id, `"sex":"f"`))
			h.bring(h.a, plain, Doc(id, `"sex":"m"`))
		}
	}
	inBothPlaces(t, map[string]story{
		"short_id":  isRefused("h1"),
		"unique_id": isRefused(uuid),
		"unique_id_out_of_reach": func(h *harbour) {
			h.bring(h.a, plain, Doc(uuid, `"scientificName":"Cod","eventDate":"2020"`))
			h.refuses(h.a, plain, op.ErrBadInput, "name and date", Doc(uuid, `"sex":"f"`))
			if w := h.bring(h.a, corrects, Doc(uuid, `"sex":"f"`)); h.atSea && w.Unchecked != 1 {
				h.Errorf("the record was in reach: %+v", w)
			}
		},
		"beside_a_whole_new_row": func(h *harbour) {
			h.bring(h.a, plain, Doc(uuid, cod), Doc("h2", cod))
			h.refuses(h.a, plain, op.ErrBadInput, "--update", Doc(uuid, `"sex":"f"`), Doc("h2", `"sex":"f"`), Doc("h3", cod))
		},
		"most_fields": func(h *harbour) {
			h.bring(h.a, plain, Doc("h1", cod+`,"a":1,"b":2,"c":3,"d":4,"e":5`))
			h.refuses(h.a, plain, op.ErrBadInput, "--update", Doc("h1", cod+`,"sex":"f"`))
		},
		"named_data_set": func(h *harbour) {
			h.bring(h.a, plain, Doc("h1", cod+`,"datasetName":"North"`))
			h.refuses(h.a, plain, op.ErrBadInput, "--update", Doc("h1", `"sex":"f"`))
		},
		"cells_that_were_emptied": func(h *harbour) {
			h.bring(h.a, plain, Doc("h1", cod), Doc("h2", cod))
			h.bring(h.a, plain, Doc("h1", cod), Doc("h2", `"scientificName":"Cod"`))
		},
		"import_that_was_undone": func(h *harbour) {
			h.undo(h.bring(h.a, plain, Doc("h1", cod)).Root)
			h.bring(h.a, plain, Doc("h1", `"scientificName":"Cod"`))
		},
		"fields_that_were_patched_in": func(h *harbour) {
			h.bring(h.a, plain, Doc("h1", `"n":1`))
			h.edit(Patch("h1", cod))
			h.bring(h.a, plain, Doc("h1", `"n":2`))
		},
	})
}

const uuid = "0b5e6a1c-7d0e-4c57-9d53-0d1f6f1a2b3c"

// sheet makes a row the first of a sheet with some columns.
func sheet(columns, doc string) string {
	return importer.HeadingsPrefix + "[" + columns + "]," + doc[1:]
}

func TestSheetThatLacksAColumn(t *testing.T) {
	whole, few := Doc(uuid, `"sex":"m","gear":"net"`), Doc(uuid, `"sex":"f"`)
	isRefused := func(h *harbour) {
		h.refuses(h.a, plain, op.ErrBadInput, `no column for "gear"`, sheet(`"sex"`, few))
	}
	inBothPlaces(t, map[string]story{
		"until_it_is_emptied": func(h *harbour) {
			h.bring(h.a, plain, whole)
			isRefused(h)
			h.bring(h.a, plain, sheet(`"sex","gear"`, few))
			h.bring(h.a, plain, sheet(`"sex"`, Doc(uuid, `"sex":"m"`)))
		},
		"after_a_backup": func(h *harbour) {
			h.afterABackup(func() { h.bring(h.a, plain, whole) })
			isRefused(h)
		},
		"after_a_revert": func(h *harbour) {
			h.bring(h.a, plain, whole)
			h.undo(h.bring(h.a, corrects, sheet(`"sex"`, few)).Root)
			isRefused(h)
		},
		"imported_by_an_older_build": func(h *harbour) {
			h.bring(h.a, plain, whole)
			var b chunk.Batch
			b.Delete("ledger/fields/00000000")
			if Check(h, h.a.Cfg.Store.Save(&b)); h.atSea {
				h.refuses(h.a, plain, op.ErrUnreachable, "older build", sheet(`"sex"`, few))
			} else {
				isRefused(h)
			}
			h.bring(h.a, corrects, sheet(`"sex"`, few))
		},
	})
	inPort(t, map[string]story{"over_a_put": func(h *harbour) {
		h.edit(`{"op":"put","doc":` + whole + `}`)
		isRefused(h)
	}})
}

func TestColumnsThatNoRowFills(t *testing.T) {
	const whole, headings = `"sex":"m","gear":"net","n":1`, `"sex","gear","n"`
	headed := func(docs []string) []string { return append([]string{sheet(headings, docs[0])}, docs[1:]...) }
	stories := map[string]story{}
	for name, c := range map[string]struct {
		file  []string
		loses string // if it is refused
	}{
		"one_emptied":      {headed(rows(`"sex":"m","n":1`, `"sex":"m","n":1`)), ""},
		"two_emptied":      {headed(rows(`"n":2`, `"n":2`)), `no row has "sex", "gear"`},
		"left_out_of_json": {rows(`"sex":"m","n":1`, `"sex":"m","n":1`), `no row has "gear"`},
		"one_cell_of_json": {rows(`"sex":"m","n":1`), ""},
	} {
		stories[name] = func(h *harbour) {
			if h.bring(h.a, plain, rows(whole, whole)...); c.loses != "" {
				h.refuses(h.a, plain, op.ErrBadInput, c.loses, c.file...)
				return
			}
			h.bring(h.a, plain, c.file...)
			h.shows(append(rows(`"sex":"m","n":1`, `"sex":"m","n":1`)[:len(c.file)], rows("", `"sex":"m","n":1,"gear":"net"`)[len(c.file):]...))
		}
	}
	stories["its_own_rows_never_had_it"] = func(h *harbour) {
		h.bring(h.a, plain, rows(`"n":1`, `"n":1`, whole)...)
		h.bring(h.a, plain, rows(`"n":3`, `"n":3`)...)
	}
	inBothPlaces(t, stories)
}
