package importer_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/importer/importertest"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Folders that real builds wrote are migrated in internal/base/version. These tests write the old log's bytes by hand.

const held, repeat, apart, spare, flagged = 1, 2, 16, 32, 64 // an entry's flags

func parsed(line string) record.Edit { return Must(new(record.Parser).Edit([]byte(line))) }

func digestOf(fields string) []byte {
	return binary.BigEndian.AppendUint64(nil, xxh3.Hash(parsed(Put("h", fields)).Fields))
}

// oldImport has boat a import rows, by id, as an older build would have, replacing the values of some writers.
func (h *harbour) oldImport(rows map[string]string, writers ...record.Writer) core.Logged {
	var edits []record.Edit
	for id, fields := range rows {
		e := parsed(Put(id, fields))
		e.Op = record.Import
		edits = append(edits, e.Replacing(writers...))
	}
	h.tick()
	return importertest.OldCommit(h, h.a.DB, head.NewMarkedWriter, edits...)
}

// unmarkedImport is oldImport of one row by a build of folder version 1 to 3.
func (h *harbour) unmarkedImport(id, fields string, writers ...record.Writer) core.Logged {
	e := parsed(Put(id, fields))
	e.Op = record.Import
	h.tick()
	return importertest.OldCommit(h, h.a.DB, head.NewWriter, e.Replacing(writers...))
}

// oldEdit has a peer commit an edit as an older build would have.
func (h *harbour) oldEdit(p *Peer, line string) core.Logged {
	h.tick()
	return importertest.OldCommit(h, p.DB, head.NewWriter, parsed(line))
}

// upgrade gives boat a an old log that knows of some commits, and migrates its folder.
func (h *harbour) upgrade(entries map[string][]byte, commits ...core.Logged) {
	store, b := h.a.Cfg.Store, new(chunk.Batch)
	Check(h, store.ScanMeta("ledger/", func(key string, _ []byte) error { b.Delete(key); return nil }))
	var changes []prolly.Change
	for id, entry := range entries {
		changes = append(changes, prolly.Change{Key: []byte(id), Value: entry})
	}
	slices.SortFunc(changes, func(a, b prolly.Change) int { return slices.Compare(a.Key, b.Key) })
	b.Set("imported", history.Marshal(Must(prolly.Edit(ctx, store, store, chunk.Hash{}, prolly.Changes(changes))).Hash))
	for _, c := range commits {
		b.Set("made/"+c.Dot.Writer.String(), history.Marshal(c.Dot.Seq))
	}
	Check(h, store.Save(b))
	Check(h, importer.Migrate(ctx, h.a.DB))
	Check(h, importer.Migrate(ctx, h.a.DB))
}

func oldEntry(flags byte, fields string, by core.Logged, rest ...[]byte) []byte {
	return slices.Concat([]byte{flags}, digestOf(fields), by.Dot.Writer[:], slices.Concat(rest...))
}

// upgradeWith has an older build import rows, and then migrates the folder. Each entry ends with rest.
func (h *harbour) upgradeWith(flags byte, rows map[string]string, rest ...[]byte) core.Logged {
	c, entries := h.oldImport(rows), map[string][]byte{}
	for id, fields := range rows {
		entries[id] = oldEntry(flags, fields, c, rest...)
	}
	h.upgrade(entries, c)
	h.call(h.a)
	return c
}

func TestOldLog(t *testing.T) {
	const v1, v2 = `"n":1,"y":1`, `"n":2,"y":1`
	first := map[string]string{"h": v1}
	noUndoer, noDot, noEarlier, noTables := make([]byte, 12), make([]byte, 28), make([]byte, 9), make([]byte, 6)
	stories := map[string]story{}
	for name, rest := range map[string][][]byte{
		"shortest": nil, "undoer": {noUndoer}, "dot": {noUndoer, noDot}, "earlier": {noEarlier}, "tables": {noTables},
		"undoer_and_tables": {noUndoer, noEarlier, noTables}, "commits_that_showed_it": {noUndoer, noDot, noEarlier, noTables, make([]byte, 40)},
	} {
		stories["entry/"+name] = func(h *harbour) {
			h.upgradeWith(held|apart, first, rest...)
			h.correct(Put("h", `"n":5`))
			h.leavesOut(one(v1)...)
		}
	}
	stories["correction_needs_the_record"] = func(h *harbour) {
		h.upgradeWith(held|apart, first)
		if h.atSea {
			h.refuses(h.a, corrects, op.ErrUnreachable, "older build", one(v2)...)
		}
		was := h.atSea
		h.atSea = false
		h.bring(h.a, plain, one(v2)...)
		h.atSea = was
		h.bring(h.a, plain, one(`"n":3`)...)
		h.shows(one(`"n":3`))
	}
	stories["revert_turns_an_entry_off"] = func(h *harbour) {
		h.undo(h.upgradeWith(held|apart, first).Hash)
		h.bring(h.a, plain, one(v1)...)
		h.shows(one(v1))
	}
	stories["revert_of_that_turns_it_on"] = func(h *harbour) {
		h.undo(h.undo(h.upgradeWith(held|apart, first).Hash))
		h.call(h.a)
		h.correct(Patch("h", `"n":5`))
		h.leavesOut(one(v1)...)
	}
	stories["revert_of_a_correction"] = func(h *harbour) {
		a := h.oldImport(first)
		b := h.oldImport(map[string]string{"h": v2}, a.Dot.Writer)
		h.upgrade(map[string][]byte{"h": oldEntry(held|apart, v2, b, digestOf(v1), []byte{0})}, a, b)
		h.undo(b.Hash)
		h.leavesOut(one(v1)...)
		h.undo(a.Hash)
		h.atSea = false
		h.bring(h.a, plain, one(v1)...)
		if got := h.station.All(h.station.Head())["h"]; got != one(v1)[0] {
			h.Errorf("the atlas shows %s", got)
		}
	}
	stories["revert_of_a_patch"] = func(h *harbour) {
		h.upgradeWith(held|apart, first)
		h.a.Online(func() { Must(h.a.Views.Get(ctx, h.a.Head(), "h")) })
		h.undo(h.oldEdit(h.a, Patch("h", `"y":2`)).Hash)
		h.leavesOut(one(v1)...)
	}
	stories["older_builds_revert"] = func(h *harbour) {
		c := h.oldImport(first)
		undoer := h.oldEdit(h.a, Remove("h"))
		h.upgrade(map[string][]byte{"h": oldEntry(apart, v1, c, undoer.Dot.Writer[:])}, c, undoer)
		h.bring(h.a, plain, one(v1)...)
		h.shows(one(v1))
	}
	stories["entry_that_names_no_undoer_keeps_a_delete"] = func(h *harbour) {
		c := h.oldImport(first)
		h.oldEdit(h.a, Remove("h"))
		h.upgrade(map[string][]byte{"h": oldEntry(0, v1, c)}, c)
		h.bring(h.a, plain, one(v1)...)
		h.shows(one(v1), "h._deleted true false")
	}
	stories["import_since_the_backup"] = func(h *harbour) {
		c := h.upgradeWith(held|apart, first)
		h.afterABackup(func() { h.oldImport(map[string]string{"h": v2}, c.Dot.Writer) })
		h.leavesOut(one(v2)...)
		h.atSea = false
		h.bring(h.a, plain, one(v1)...)
		h.shows(one(v1))
	}
	stories["like_rows"] = func(h *harbour) {
		h.upgradeWith(held|apart|repeat, map[string]string{"h": `"n":1`, "h#2": `"n":2`, "h#3": `"n":2`})
		h.leavesOut(likeRows("2 2")...)
		h.atSea = false
		h.bring(h.a, plain, likeRows("2 1")...)
		h.shows(numbered("1 2"))
	}
	stories["survives_damage_to_the_ledger"] = func(h *harbour) {
		h.upgradeWith(held|apart, first)
		h.damage("state")
		h.correct(Patch("h", `"n":5`))
		h.leavesOut(one(v1)...)
	}
	stories["other_reading"] = func(h *harbour) {
		h.upgradeWith(held|apart|repeat, map[string]string{"h": `"a":"1 ","y":1`, "h#2": `"a":"2 ","y":1`})
		h.correct(Patch("h#2", `"y":2`))
		was := func(a string) string { return importer.WasPrefix + `{"b":1},"_was":{"a":"` + a + ` ","b":null},` }
		file := []string{was("2") + Doc("h", `"a":2,"b":0,"y":1`)[1:], importer.RepeatPrefix + was("1")[1:] + Doc("h#2", `"a":1,"b":0,"y":1`)[1:]}
		h.leavesOut(file...)
		h.bring(h.a, replace, file...)
		h.shows(asRecords(like(`"a":1,"b":0,"y":1`, `"a":2,"b":0,"y":1`)))
		// A row that this build imported is corrected by another reading.
		h.bring(h.a, plain, Doc("h9", `"a":"1 "`))
		if w := h.bring(h.a, plain, was("1")+Doc("h9", `"a":1`)[1:]); w.Unchanged != 0 {
			h.Errorf("it reports %+v", w)
		}
	}
	stories["higher_events"] = func(h *harbour) {
		imported := parsed(Put("h", v1))
		imported.Op = record.Import
		Must(h.a.DB.Write(ctx, head.Command{ // as folder version 6 wrote it
			Parent: h.a.DB.Head(), Writer: head.ImportWriter, Header: history.Header{Kind: history.Import},
			Edits: func(f func(record.Edit) error) error { return f(imported) },
		}))
		under := func(id string) string {
			return importer.WasPrefix + `{"higherEventIDs":null},` + Doc(id, v1+`,"higherEventIDs":["cruise"]`)[1:]
		}
		h.call(h.a)
		h.edit(Remove("h"))
		h.leavesOut(under("h"))
		// Any other reading of that row leaves it deleted, and a new event above it corrects one that this build imported.
		h.bring(h.a, plain, Doc("h9", v1))
		if w := h.bring(h.a, plain, importer.WasPrefix+`{"n":1},`+Doc("h", v2)[1:], under("h9")); w.Unchanged != 1 || w.NotMended != 1 {
			h.Errorf("it reports %+v", w)
		}
	}
	stories["oldest_id"] = func(h *harbour) {
		row := func(id string) string {
			return importer.WasPrefix + `{"occurrenceID":"` + id + `"},` + Doc("h2", v1)[1:]
		}
		h.upgradeWith(held, first)
		h.refuses(h.a, replace, op.ErrBadInput, "twice", row("h"))
		Must(h.try(h.a, options{DryRun: true, Corrects: h.atSea}, row("h3")))
		h.edit(Remove("h"))
		Must(h.now(h.a, plain, row("h")))
		h.leavesOut(row("h"))
	}
	inBothPlaces(t, stories)
}

// datedRow is a row with a day of its own, which the oldest builds gave the id h.
var datedRow = importer.WasPrefix + `{"occurrenceID":"h"},` + Doc("h2", `"day":5,"n":1`)[1:]

// oldestBuildImports has the station import the record h, as a build of folder version 1 would have.
func (h *harbour) oldestBuildImports(fields string) {
	e := parsed(Put("h", fields))
	e.Op = record.Import
	importertest.OldCommit(h, h.station.DB, head.NewWriter, e)
	h.station.Settle()
}

func TestOldID_OfAnotherMembersImport(t *testing.T) {
	const dated = `"day":"05","n":1`
	for name, c := range map[string]struct {
		before  story
		refused bool
	}{
		"the row":             {func(h *harbour) { h.oldestBuildImports(dated) }, true},
		"its day corrected":   {func(h *harbour) { h.oldestBuildImports(dated); h.correct(Patch("h", `"day":6`)) }, true},
		"put again":           {func(h *harbour) { h.oldestBuildImports(dated); h.correct(Put("h", `"day":6`)) }, true},
		"deleted":             {func(h *harbour) { h.oldestBuildImports(dated); h.correct(Remove("h")) }, false},
		"a row without a day": {func(h *harbour) { h.oldestBuildImports(`"n":1`); h.correct(Patch("h", `"n":2`)) }, false},
		"the event's day":     {func(h *harbour) { h.oldestBuildImports(`"day":1,"n":1`) }, false},
		"a later build's row": {func(h *harbour) { h.bring(h.b, plain, one(dated)...) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbour(t)
			if c.before(h); c.refused {
				h.refuses(h.a, plain, op.ErrBadInput, "twice", datedRow)
			} else if w := h.bring(h.a, plain, datedRow); w.New != 1 {
				t.Errorf("the import gives %+v", w)
			}
		})
	}
}

func TestOldID_OutOfReach(t *testing.T) {
	h := newHarbour(t)
	h.oldestBuildImports(`"day":5,"n":1`)
	h.atSea = true
	h.refuses(h.a, plain, op.ErrUnreachable, "folder version 1", datedRow)
	h.call(h.a)
	h.shows(one(`"day":5,"n":1`))
	Must(h.try(h.a, options{Corrects: true}, datedRow))
}

func TestOldLogInPort(t *testing.T) {
	first := map[string]string{"h1": `"n":1,"x":1`, "h2": `"n":1,"x":1`}
	inPort(t, map[string]story{
		"field_that_an_old_put_removed": func(h *harbour) {
			h.upgradeWith(held|apart, first)
			h.oldEdit(h.station, Put("h1", `"n":1`))
			h.correct(Patch("h2", `"n":2`))
			file := rows(`"n":2,"x":1`, `"n":2,"x":1,"y":1`)
			h.refuses(h.a, plain, op.ErrBadInput, `without "x"`, file...)
			h.correct(Patch("h1", `"x":null`)) // as the refusal advises
			h.bring(h.a, plain, file...)
			h.shows(file, "h1.n 1 2", "h1.x null 1")
		},
		"field_that_an_old_put_removed_since_the_backup": func(h *harbour) {
			h.afterABackup(func() { h.oldImport(first) })
			h.oldEdit(h.station, Put("h1", ""))
			h.refuses(h.a, plain, op.ErrBadInput, `without "n"`, Doc("h1", `"n":2`))
		},
		"field_that_a_new_put_removed": func(h *harbour) {
			h.upgradeWith(held|apart, first)
			h.correct(Put("h1", `"n":2`))
			h.bring(h.a, plain, Doc("h1", `"n":2,"x":1`))
			h.shows(rows(`"n":2,"x":1`, `"n":1,"x":1`), "h1.x null 1")
		},
		"writer_that_made_edits_too": func(h *harbour) {
			h.upgradeWith(held, first)
			h.edit(Patch("h2", `"x":2`))
			h.bring(h.a, plain, rows(`"n":2`, `"n":1,"x":3`)...)
			h.shows(rows(`"n":2`, `"n":1,"x":3`), "h2.x 2 3")
		},
		"made_id_without_a_table": func(h *harbour) {
			h.upgradeWith(held|apart, first)
			h.leavesOut(made(rows(`"n":1,"x":1`)...)...)
			h.refuses(h.a, plain, op.ErrBadInput, "--corrects", made(rows(`"n":2`)...)...)
			h.bring(h.a, corrects, made(rows(`"n":2`, `"n":1,"x":1`)...)...)
			h.bring(h.a, plain, made(rows(`"n":3`, `"n":3`)...)...)
			h.shows(rows(`"n":3`, `"n":3`))
		},
		"made_id_in_another_reading": func(h *harbour) {
			h.upgradeWith(held|apart, first)
			row := importer.MadePrefix + importer.WasPrefix[1:] + `{"x":1},` + Doc("h1", `"n":1,"x":"one"`)[1:]
			h.bring(h.a, corrects, row)
			h.leavesOut(row)
			h.shows(rows(`"n":1,"x":1`, `"n":1,"x":1`))
			h.bring(h.a, plain, made(rows(`"n":2`)...)...)
			h.shows(rows(`"n":2`, `"n":1,"x":1`))
		},
		"import_that_no_log_has": func(h *harbour) {
			for id, o := range map[string]record.Op{"h1": record.Import, "h2": record.Import, "h3": record.Import, "h4": record.Put} {
				e := parsed(Put(id, `"datasetID":"a","n":1`))
				e.Op = o
				importertest.OldCommit(h, h.a.DB, head.NewWriter, e)
			}
			h.edit(Patch("h3", `"n":3`))
			h.refuses(h.a, plain, op.ErrBadInput, "another data set", Doc("h1", `"datasetID":"b"`))
			h.bring(h.a, plain, Doc("h2", `"datasetID":"a","n":1`)) // which is only seen
			file := rows(slices.Repeat([]string{`"datasetID":"a","n":2`}, 4)...)
			h.bring(h.a, plain, file...)
			h.shows(file, "h3.n 3 2", "h4.n 1 2")
		},
		"unmarked_import_since_the_backup": func(h *harbour) {
			c1, c2, c3 := h.unmarkedImport("h1", `"n":1`), h.unmarkedImport("h2", `"n":1`), h.unmarkedImport("h3", `"n":1`)
			h.unmarkedImport("h1", `"n":2`, c1.Dot.Writer)
			h.upgrade(map[string][]byte{
				"h1": oldEntry(held|apart, `"n":1`, c1), "h2": oldEntry(held|apart, `"n":1`, c2), "h3": oldEntry(held|apart, `"n":1`, c3),
			})
			h.call(h.a)
			h.correct(Put("h2", `"n":5`))
			if w := h.bring(h.a, plain, rows(`"n":1`, `"n":1`, `"n":1`)...); w.Changed != 1 || w.Unchanged != 2 {
				h.Errorf("it reports %+v", w)
			}
			h.shows(rows(`"n":1`, `"n":5`, `"n":1`))
			h.leavesOut(rows(`"n":1`, `"n":1`, `"n":1`)...)
		},
		"edited_import_since_the_backup": func(h *harbour) {
			c := h.unmarkedImport("h", `"n":1,"x":1`)
			h.unmarkedImport("h", `"n":2,"x":1`, c.Dot.Writer)
			h.upgrade(map[string][]byte{"h": oldEntry(held|apart, `"n":1,"x":1`, c)})
			h.call(h.a)
			h.correct(Patch("h", `"x":5`))
			h.bring(h.a, plain, one(`"n":1,"x":1`)...)
			h.shows(one(`"n":1,"x":1`), "h.x 5 1")
		},
		"imports_of_folder_0": func(h *harbour) {
			const row = `"n":1,"x":1`
			importertest.OldCommit(h, h.a.DB, head.NewWriter, parsed(Put("h1", row)), parsed(Put("h2", row)), parsed(Put("h3", row)))
			var b chunk.Batch
			importer.NoteFolder0(&b)
			Check(h, h.a.Cfg.Store.Save(&b))
			h.edit(Patch("h1", `"n":5`), Patch("h2", `"n":5`), Remove("h3"))
			h.bring(h.a, plain, rows(row, `"n":2,"x":1`, row)...)
			h.shows(rows(`"n":5,"x":1`, `"n":2,"x":1`), "h2.n 5 2")
		},
		"copy_that_was_corrected_since_the_backup": func(h *harbour) {
			c1, c2 := h.unmarkedImport("h", `"n":1`), h.unmarkedImport("h#2", `"n":1`)
			h.unmarkedImport("h#2", `"n":2`, c2.Dot.Writer)
			h.upgrade(map[string][]byte{"h": oldEntry(held|apart, `"n":1`, c1), "h#2": oldEntry(held|apart|repeat, `"n":1`, c2)})
			if w := h.bring(h.a, plain, one(`"n":1`)...); w.Unchanged != 1 || w.Removed > 0 {
				h.Errorf("it reports %+v", w)
			}
			h.leavesOut(one(`"n":1`)...)
			h.shows(numbered("1 2"))
		},
		"copy_that_was_dropped_at_sea": func(h *harbour) {
			c := h.oldImport(map[string]string{"h": `"n":1`, "h#2": `"n":1`})
			h.upgrade(map[string][]byte{"h": oldEntry(held|apart, `"n":1`, c), "h#2": oldEntry(held|apart|repeat|spare, `"n":1`, c)}, c)
			h.bring(h.a, plain, made(one(`"n":1`)...)...)
			h.shows(one(`"n":1`))
		},
		"made_id_with_a_table": func(h *harbour) {
			hash := binary.BigEndian.AppendUint32(nil, uint32(xxh3.HashString("V01/"))|1)[1:]
			h.upgradeWith(held|apart, first, hash, hash)
			h.refuses(h.a, table("V02", false), op.ErrBadInput, "--corrects", made(rows(`"n":2`)...)...)
			h.bring(h.a, table("V01", false), made(rows(`"n":2`)...)...)
		},
		"other_data_set": func(h *harbour) {
			h.upgradeWith(held|apart, map[string]string{"h": `"datasetID":"a","n":1`})
			h.refuses(h.a, plain, op.ErrBadInput, "another data set", one(`"datasetID":"b","n":2`)...)
			h.bring(h.a, plain, one(`"datasetID":"a","n":2`)...)
			h.shows(one(`"datasetID":"a","n":2`))
		},
	})
}

func TestOldLog_ThatABackupMayBeBehindOnIsCheckedOnceInPort(t *testing.T) {
	for name, since := range map[string][]string{"a_later_import": {`"n":2`}, "none": nil} {
		t.Run(name, func(t *testing.T) {
			h, row := newHarbour(t), one(`"n":1`)
			c := h.unmarkedImport("h", `"n":1`)
			for _, fields := range since {
				h.unmarkedImport("h", fields, c.Dot.Writer)
			}
			h.upgrade(map[string][]byte{"h": oldEntry(held|apart, `"n":1`, c)})
			h.atSea = true
			h.call(h.a)
			h.refuses(h.a, plain, op.ErrUnreachable, "once with a station in reach", row...)
			h.atSea = false
			h.bring(h.a, plain, row...)
			h.shows(row)
			h.atSea = true
			h.call(h.a)
			h.leavesOut(row...)
		})
	}
}
