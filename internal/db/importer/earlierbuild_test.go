package importer_test

import (
	"context"
	"testing"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// importedByVersion8 has boat a import a row as a build of that folder version did, and call.
func (h *harbour) importedByVersion8(id, fields string) {
	e := parsed(Put(id, fields))
	e.Op = record.Import
	h.a.Online(func() {
		Must(h.a.Write(ctx, head.Command{Parent: h.a.Head(), Writer: head.ImportWriter,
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

func TestImport_OfAnEarlierBuildsFileWithoutItsDatasetsName(t *testing.T) {
	row := importer.UnnamedPrefix + `{"datasetName":null},` + Doc("h", `"datasetName":"S","n":1`)[1:]
	inBothPlaces(t, map[string]story{"corrected": func(h *harbour) {
		h.importedByVersion8("h", `"n":1`)
		h.leavesOut(row)
		h.edit(Patch("h", `"n":2`))
		h.bring(h.a, corrects, row)
		h.shows(one(`"n":2`))
	}})
	inPort(t, map[string]story{"by_another_member": func(h *harbour) {
		h.importedByVersion8("h", `"n":1`)
		if w := h.bring(h.b, plain, row); w.Unchanged != 1 {
			h.Errorf("it gives %+v", w)
		}
		h.shows(one(`"n":1`))
	}})
}

func TestImport_OfLinesThatAnEarlierBuildSuperseded(t *testing.T) {
	lines := []string{Doc("h", `"n":30`), Doc("h", `"n":3`)}
	inBothPlaces(t, map[string]story{"again": func(h *harbour) {
		h.importedByVersion8("h", `"n":3`)
		for _, o := range []options{plain, corrects, replace, plain} {
			h.bring(h.a, o, lines...)
			h.shows(one(`"n":3`))
		}
	}})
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

// removedAfterARescue has a row imported, copied and then removed by a writer without its member's mark, as earlier builds' reverts were.
func removedAfterARescue(t *testing.T, kind history.Kind) *harbour {
	h := newHarbour(t)
	h.importedByVersion8("h", `"n":1`)
	target := Must(Must(h.station.Views.Get(ctx, h.station.Head(), "h")).Shares())[0].Origin
	nonce := history.NewNonce(h.station.Cfg.Now())
	for xxh3.HashSeed(new(nonce.Writer(h.station.Cfg.Signer.PublicKey()))[:], xxh3.Hash(target.Writer[:]))%(1<<14) != 0 { // until it is tied
		nonce = history.NewNonce(h.station.Cfg.Now())
		copy(nonce[:2], target.Writer[:])
	}
	row := parsed(Put("h", `"n":1`))
	row.Op = record.Import
	copied := Must(h.station.Commits.Draft(ctx, func(f func(record.Edit) error) error { return f(row) }, head.DraftOptions{}))[0]
	copied.Commits[0].Header = history.Header{Kind: history.Import, Original: target}
	copied.Commits[0].Time = target.Time
	parent := h.station.Head()
	Check(t, h.station.Commits.Update(ctx, func(_ context.Context, tx *head.Tx) error {
		_, err := tx.ChainOf(nonce).Append(parent, copied)
		return err
	}, nil))
	h.call(h.a)
	header, edit := history.Header{Kind: kind}, parsed(Remove("h"))
	if kind == history.Revert {
		mark := record.Share{Source: record.Source{Origin: target, Mark: record.MarkDeleted}}
		header.Target, edit = target, Must(record.Restoration{Shares: []record.Share{mark}}.Edit(edit.ID))
	}
	h.a.Online(func() {
		Must(h.a.Write(ctx, head.Command{Parent: h.a.Head(), Writer: head.NewWriter, Header: header,
			Edits: func(f func(record.Edit) error) error { return f(edit) }}))
	})
	return h
}

func TestImport_AfterAnEarlierBuildsRevertOfACopy(t *testing.T) {
	for kind, want := range map[history.Kind][]string{history.Revert: one(`"n":1`), history.Edit: nil} {
		t.Run(kind.String(), func(t *testing.T) {
			h := removedAfterARescue(t, kind)
			h.bring(h.a, plain, one(`"n":1`)...)
			h.shows(want)
		})
	}
}

func TestImport_AtSeaAfterAnEarlierBuildsRevertOfACopy(t *testing.T) {
	for name, force := range map[string]options{"corrects": corrects, "replace": replace} {
		t.Run(name, func(t *testing.T) {
			h, row := removedAfterARescue(t, history.Revert), one(`"n":1`)
			h.atSea = true
			h.call(h.a)
			h.refuses(h.a, plain, op.ErrUnreachable, "--corrects", row...)
			if w := h.bring(h.a, force, row...); w.Unchecked != 1 || w.Unchanged != 0 {
				t.Errorf("it gives %+v", w)
			}
			h.shows(row)
			h.leavesOut(row...)
		})
	}
}

func TestImport_LeavesOutAnEarlierBuildsRowThatNobodyCopied(t *testing.T) {
	inBothPlaces(t, map[string]story{"deleted": func(h *harbour) {
		h.importedByVersion8("h", `"n":1`)
		h.edit(Remove("h"))
		h.leavesOut(one(`"n":1`)...)
		h.shows(nil)
	}})
}
