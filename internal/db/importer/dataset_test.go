package importer_test

import (
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
)

func named(dataset string) options { return options{Table: importer.Table{Dataset: dataset}} }

func TestDatasets(t *testing.T) {
	long := strings.Repeat("\x01é", 600)
	stories := map[string]story{}
	for name, c := range map[string]struct {
		first, second     string // fields
		firstAs, secondAs string // the imports' own names
		other             bool
	}{
		"key":                 {first: `"datasetKey":"a"`, second: `"datasetKey":"b"`, other: true},
		"id":                  {first: `"datasetID":1`, second: `"datasetID":2`, other: true},
		"name":                {first: `"datasetName":"a"`, second: `"datasetName":"b"`, other: true},
		"institution":         {first: `"institutionCode":"a","datasetName":"a"`, second: `"institutionCode":"b","datasetName":"a"`, other: true},
		"institution_id":      {first: `"institutionID":"a"`, second: `"institutionID":"b"`, other: true},
		"collection":          {first: `"institutionCode":"a","collectionCode":"a"`, second: `"institutionCode":"a","collectionCode":"b"`, other: true},
		"collection_id":       {first: `"collectionID":"a"`, second: `"collectionID":"b"`, other: true},
		"archive":             {first: `"institutionCode":"a"`, second: `"institutionCode":"a"`, firstAs: "a", secondAs: "b", other: true},
		"long_archive":        {firstAs: long + "a", secondAs: long + "b", other: true},
		"key_in_one_archive":  {first: `"datasetKey":"a"`, second: `"datasetKey":"b"`, firstAs: "a", secondAs: "a", other: true},
		"other_kinds_of_name": {first: `"datasetKey":"a"`, second: `"institutionCode":"a"`, other: true},
		"no_name_left":        {first: `"datasetKey":"a"`, other: true},
		"no_names":            {},
		"same_key":            {first: `"datasetKey":"a","datasetName":"a"`, second: `"datasetKey":"a","datasetName":"b"`, firstAs: "a", secondAs: "b"},
		"same_id":             {first: `"datasetID":1,"collectionCode":"a"`, second: `"datasetID":"1","collectionCode":"b"`},
		"same_archive":        {first: `"datasetName":"to 2019"`, second: `"datasetName":"to 2020"`, firstAs: long, secondAs: long},
		"same_but_for_case":   {first: `"datasetName":"Trawl"`, second: `"datasetName":" \u0074rawL "`},
		"name_added":          {second: `"datasetID":"a"`, secondAs: "a"},
		"one_name_dropped":    {first: `"datasetName":"a","collectionCode":"a"`, second: `"datasetName":"a"`},
		"table_of_an_archive": {firstAs: "a"},
	} {
		stories[name] = func(h *harbour) {
			row := func(n, fields string) string { return Doc("h", strings.TrimSuffix(`"n":`+n+`,`+fields, ",")) }
			h.afterABackup(func() { h.bring(h.a, named(c.firstAs), row("1", c.first)) }) // so the commit itself must tell
			o := named(c.secondAs)
			if o.Corrects = c.other; c.other {
				h.refuses(h.a, named(c.secondAs), op.ErrBadInput, "another data set", row("2", c.second))
			}
			h.bring(h.a, o, row("2", c.second))
			h.bring(h.a, named(c.secondAs), row("3", c.second))
			if got := h.station.All(h.station.Head())["h"]; !strings.Contains(got, `"n":3`) || len(ConflictsAt(h.station)) > 0 {
				h.Errorf("the atlas shows %s, with the conflicts %q", got, ConflictsAt(h.station))
			}
		}
	}
	a, b := func(n string) string { return `"datasetID":"a","n":` + n }, func(n string) string { return `"datasetID":"b","n":` + n }
	stories["in_one_input"] = func(h *harbour) {
		h.bring(h.a, plain, Doc("h", a("1")), Doc("h", b("1")))
		h.shows([]string{Doc("h", a("1")), Doc("h#2", b("1"))})
	}
	stories["as_like_rows"] = func(h *harbour) {
		h.bring(h.a, plain, like(a("1"))...)
		h.bring(h.a, plain, like(b("1"), a("2"))...)
		h.bring(h.a, plain, like(b("3"), a("3"))...)
		h.bring(h.a, plain, like(b("4"))...)
		h.shows(asRecords(like(a("3"), b("4"))))
	}
	stories["titles"] = func(h *harbour) {
		titled := func(title string) options { return options{Table: importer.Table{Title: title}} }
		h.bring(h.a, titled("North"), one(`"n":1`)...)
		h.refuses(h.a, titled("South"), op.ErrBadInput, "another data set", one(`"n":2`)...)
		h.bring(h.a, titled("north"), one(a("2"))...)
		h.bring(h.a, titled("North, 2nd edition"), one(a("3"))...)
		quotes := strings.Repeat(`"`, 112) // the longest label
		h.bring(h.a, options{Table: importer.Table{Version: quotes, Sheet: quotes, Dataset: quotes, Title: quotes}}, like(a("4"), a("5"))...)
	}
	stories["of_another_member"] = func(h *harbour) {
		h.bring(h.b, plain, one(a("1"))...)
		if !h.atSea {
			h.refuses(h.a, plain, op.ErrBadInput, "--id-prefix", one(b("2"))...)
			return
		}
		h.bring(h.a, plain, one(b("2"))...)
		h.shows(one(b("2")), `h.datasetID "a" "b"`, "h.n 1 2")
	}
	stories["of_a_row_that_was_only_seen"] = func(h *harbour) {
		h.correct(Put("h", a("1")))
		h.afterABackup(func() { h.bring(h.a, plain, one(a("1"))...) })
		h.refuses(h.a, plain, op.ErrBadInput, "another data set", one(b("2"))...)
	}
	stories["after_a_revert"] = func(h *harbour) {
		h.undo(h.bring(h.a, plain, one(a("1"))...).Root)
		h.bring(h.a, plain, one(b("2"))...)
		h.shows(one(b("2")))
	}
	inBothPlaces(t, stories)
}

func made(docs ...string) (lines []string) {
	for _, doc := range docs {
		lines = append(lines, importer.MadePrefix+doc[1:])
	}
	return lines
}

func table(version string, corrects bool) options {
	return options{Table: importer.Table{Version: version}, Corrects: corrects}
}

func TestTables(t *testing.T) {
	inBothPlaces(t, map[string]story{
		"another_copy_of_the_folder_knows_them": func(h *harbour) {
			h.afterABackup(func() { h.bring(h.a, table("V01", false), made(one(`"n":1`)...)...) })
			h.refuses(h.a, plain, op.ErrBadInput, "--corrects", made(one(`"n":2`)...)...)
			h.refuses(h.a, options{Table: importer.Table{Version: "V01", Sheet: "May"}}, op.ErrBadInput, "--corrects", made(one(`"n":2`)...)...)
			h.bring(h.a, table("V01", false), made(one(`"n":2`)...)...)
			h.bring(h.a, table("V02", false), one(`"n":3`)...) // an id of its own
			h.shows(one(`"n":3`))
		},
		"corrects_is_needed_once": func(h *harbour) {
			h.bring(h.a, table("V01", false), made(rows(`"n":1`, `"n":1`)...)...)
			h.correct(Patch("h2", `"x":1`))
			second := h.bring(h.a, table("V02", true), made(rows(`"n":2`, `"n":1`)...)...).Root
			h.shows(rows(`"n":2`, `"n":1,"x":1`))
			Must(h.try(h.a, options{Table: importer.Table{Version: "V02"}, DryRun: true}, made(rows(`"n":2`, `"n":2`)...)...))
			h.undo(second)
			h.refuses(h.a, table("V02", false), op.ErrBadInput, "--corrects", made(rows(`"n":1`, `"n":2`)...)...)
		},
	})
}
