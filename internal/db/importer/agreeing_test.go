package importer_test

import (
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
)

func TestImportThatAgrees(t *testing.T) {
	outlastsAnImport := func(o options) story {
		return func(h *harbour) {
			mistake := h.bring(h.a, plain, one(`"n":1`)...).Root
			if w := h.bring(h.b, o, one(`"n":1`)...); w.Unchanged != 1 {
				h.Errorf("it reports %+v", w)
			}
			h.shows(one(`"n":1`))
			h.call(h.a)
			h.undo(mistake)
			h.call(h.a)
			h.shows(one(`"n":1`))
		}
	}
	inPort(t, map[string]story{
		"outlasts_anothers_import": outlastsAnImport(plain),
		"with_replace":             outlastsAnImport(replace),
		"outlasts_its_members_put": func(h *harbour) {
			put := h.edit(Put("h", `"n":1`))
			h.bring(h.a, plain, one(`"n":1`)...)
			h.undo(put)
			h.call(h.a)
			h.shows(one(`"n":1`))
		},
		"outlasts_anothers_patch": func(h *harbour) {
			h.bring(h.b, plain, one(`"n":1`)...)
			h.call(h.a)
			patch := h.edit(Patch("h", `"n":2`))
			h.call(h.a)
			h.bring(h.b, plain, one(`"n":2`)...)
			h.call(h.a)
			h.undo(patch)
			h.call(h.a)
			h.shows(one(`"n":2`))
		},
	})
}
