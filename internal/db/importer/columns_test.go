package importer_test

import (
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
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
		"short_id": isRefused("h1"),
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
	inPort(t, map[string]story{"unique_id": isRefused("0b5e6a1c-7d0e-4c57-9d53-0d1f6f1a2b3c")})
}
