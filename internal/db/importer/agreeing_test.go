package importer_test

import (
	"context"
	"errors"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// settledApart has boat a's put settle while its head stays pending, and then another member's edit.
func settledApart(h *harbour, edit string) {
	h.a.CommitLines(Put("h", `"n":1`))
	h.a.Online(func() {
		out, _, err := h.a.Commits.Outgoing(ctx)
		Check(h, err)
		h.station.Settle(history.Version{Bases: out.Head.Bases, Tips: out.Tips()})
	})
	h.call(h.b)
	h.b.Online(func() { h.b.CommitLines(edit) })
	h.call(h.b)
}

func askingAshore(h *harbour) options {
	return options{Newest: func(context.Context) (chunk.Hash, error) { return h.station.Head().Bases[0], nil }}
}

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
		"after_its_members_put_has_settled_without_it": func(h *harbour) {
			settledApart(h, Put("other", `"n":1`))
			if w, err := h.now(h.a, askingAshore(h), one(`"n":1`)...); err != nil || w.Unchanged != 1 {
				h.Errorf("it gives %+v, %v", w, err)
			}
			h.call(h.a)
			h.shows(one(`"n":1`))
		},
		"is_refused_if_another_has_patched_that_put": func(h *harbour) {
			settledApart(h, Patch("h", `"n":2`))
			if _, err := h.now(h.a, askingAshore(h), one(`"n":1`)...); !errors.Is(err, op.ErrBadInput) {
				h.Errorf("it gives %v", err)
			}
		},
		"is_refused_if_another_has_deleted_that_put": func(h *harbour) {
			settledApart(h, `{"op":"delete","id":"h"}`)
			if _, err := h.now(h.a, askingAshore(h), one(`"n":1`)...); !errors.Is(err, op.ErrBadInput) {
				h.Errorf("it gives %v", err)
			}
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
