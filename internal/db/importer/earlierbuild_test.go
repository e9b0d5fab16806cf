package importer_test

import (
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// importedByVersion8 has boat a import a row as a build of that folder version did, and call.
func (h *harbour) importedByVersion8(id, fields string) {
	e := parsed(Put(id, fields))
	e.Op = record.Import
	h.a.Online(func() {
		Must(h.a.Write(ctx, atlas.Command{Parent: h.a.Head(), Writer: atlas.ImportWriter,
			Header: history.Header{Kind: history.Import, Table: `{"lineage":true}`},
			Edits:  func(f func(record.Edit) error) error { return f(e) }}))
	})
	h.call(h.a)
}

func TestMending(t *testing.T) {
	row := importer.WasPrefix + `{"cover":0.25},` + Doc("h", `"cover":"25%","n":1`)[1:]
	spares := func(edit, shown string) story {
		return func(h *harbour) {
			h.importedByVersion8("h", `"cover":0.25,"n":1`)
			h.edit(edit)
			h.bring(h.a, plain, row)
			if shown == "" {
				h.shows(nil)
			} else {
				h.shows(one(shown))
			}
			if w := h.bring(h.a, corrects, row); w.Edits != 1 {
				h.Errorf("as a correction, it gives %+v", w)
			}
		}
	}
	inBothPlaces(t, map[string]story{
		"corrected": spares(Patch("h", `"n":2`), `"n":2,"cover":0.25`),
		"deleted":   spares(Remove("h"), ""),
		"untouched": func(h *harbour) {
			h.importedByVersion8("h", `"cover":0.25,"n":1`)
			h.bring(h.a, plain, row)
			h.atSea = false
			h.bring(h.a, plain, row)
			h.shows(one(`"n":1,"cover":"25%"`))
		},
	})
}

func TestDoubles_OfAnEarlierBuildsImport(t *testing.T) {
	const cod = `"scientificName":"Cod","eventDate":"2024-05-01"`
	inBothPlaces(t, map[string]story{"renamed": func(h *harbour) {
		h.importedByVersion8("a", cod)
		h.importedByVersion8("diary:1", `"n":1`)
		h.importedByVersion8("log:1", cod)
		h.refuses(h.a, plain, op.ErrBadInput, `--dataset "log"`, importer.ScopePrefix+`{"name":"copy"},`+Doc("copy:1", cod)[1:])
	}})
}
