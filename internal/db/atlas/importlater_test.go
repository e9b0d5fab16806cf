package atlas

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// finish does what a sync does after an import at sea.
func (h *harbour) finish(boat *peer) {
	h.call(boat)
	boat.online(func() {
		must(boat.RemoveSpareCopies(ctx))
		must(boat.ContestRemovedFields(ctx))
	})
	h.call(boat)
}

func TestARemovedFieldIsContestedAfterSeveralCorrectionsAtSea(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	h.correct(put("h3", `"n":1`))
	file := func(n string) []string {
		return []string{doc("h1", `"n":`+n+`,"x":1`), doc("h2", `"n":`+n+`,"x":1`), doc("h3", `"n":1,"x":`+n), doc("h4", `"n":`+n+`,"x":1`)}
	}
	h.bring(h.a, ImportOptions{}, file("1")...)
	h.correct(put("h1", `"n":4`), patch("h2", `"n":4`), `{"op":"put","doc":{"occurrenceID":"h4"}}`)
	h.bring(h.a, ImportOptions{}, file("2")...)
	must(h.a.Import(ctx, lines(file("3")...), ImportOptions{}))
	h.bring(h.a, ImportOptions{}, file("4")...)
	h.finish(h.a)
	h.shows(file("4"), "h1.x null 1", "h4.n null 4", "h4.x null 1")
}

func TestReplacingARowEndsItsCheckForRemovedFields(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	h.bring(h.a, ImportOptions{}, doc("h1", `"n":1,"x":1`))
	h.correct(put("h1", `"n":2`))
	h.bring(h.a, ImportOptions{}, doc("h1", `"n":2,"x":1`))
	h.bring(h.a, ImportOptions{Replace: true}, doc("h1", `"n":3,"x":1`))
	h.finish(h.a)
	h.shows([]string{doc("h1", `"n":3,"x":1`)})
}

func TestTheCopiesThatAnUndoneImportDroppedStay(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	h.bring(h.a, ImportOptions{}, likeRows("1 1 1")...)
	wrong := h.bring(h.a, ImportOptions{}, append(likeRows("1"), doc("h9", `"n":1`))...)
	if wrong.NotRemoved != 2 {
		t.Fatalf("it reports %+v", wrong)
	}
	h.a.online(func() { must(Revert(ctx, h.a.DB, must(h.a.Resolve(ctx, wrong.Root.String())), "", nil)) })
	h.finish(h.a)
	h.shows(numbered("1 1 1"))
}

func TestAnOldImportLogRemovesNoCopyThatHasComeBack(t *testing.T) {
	for name, bringBack := range map[string]func(*harbour, chunk.Hash){
		"by an import": func(h *harbour, _ chunk.Hash) { must(h.a.Import(ctx, lines(likeRows("1 1")...), ImportOptions{})) },
		"by a revert": func(h *harbour, removal chunk.Hash) {
			must(Revert(ctx, h.a.DB, must(h.a.Resolve(ctx, removal.String())), "", nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			station, boats := port(t, 1)
			h := &harbour{t: t, station: station, a: boats[0], atSea: true}
			h.a.cfg.NoteDir = t.TempDir() // so that the writer goes on
			h.bring(h.a, ImportOptions{}, likeRows("1 1")...)
			h.bring(h.a, ImportOptions{}, likeRows("1")...)
			var backup chunk.Batch
			backup.Set(importLogKey, history.Marshal(must(h.a.importLog()).root))
			backup.Set(spareCopiesKey, history.Marshal(true))
			h.a.online(func() {
				bringBack(h, must(h.a.RemoveSpareCopies(ctx)).Root)
				check(t, h.a.persist(&backup))
				must(h.a.RemoveSpareCopies(ctx))
			})
			h.call(h.a)
			h.shows(numbered("1 1"))
		})
	}
}

func TestARowThatTheLogLacksKeepsTheMembersEditsAsConflicts(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		file := []string{doc("h1", `"n":1`), doc("h2", `"n":1`), doc("h3", `"n":1`), doc("h4", `"n":1`)}
		h.bring(h.a, ImportOptions{}, file[1:]...)
		h.a.online(func() { h.a.commit(put("h1", `"n":1,"x":2`), patch("h2", `"n":2`), put("h3", `"n":2`), remove("h4")) })
		var b chunk.Batch
		b.Delete(importLogKey)
		check(t, h.a.persist(&b))
		h.a.clock.Add(1)
		h.bring(h.a, ImportOptions{}, file...)
		h.shows(file, "h1.x 2 null", "h2.n 2 1", "h3.n 2 1", "h4._deleted true false")
	})
}

func TestAFieldIsNotContestedTwiceAfterACrash(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	file := []string{doc("h1", `"n":2,"x":1`)}
	h.bring(h.a, ImportOptions{}, doc("h1", `"n":1,"x":1`))
	h.correct(put("h1", `"n":2`))
	h.bring(h.a, ImportOptions{}, file...)
	var unsaved chunk.Batch // the commit is saved before the log
	unsaved.Set(importLogKey, history.Marshal(must(h.a.importLog()).root))
	unsaved.Set(uncheckedRowsKey, history.Marshal(true))
	h.a.online(func() {
		for i, then := range []func(){func() {}, func() { h.a.commit(patch("h1", `"x":1`)) }, func() {}} {
			if wrote := !must(h.a.ContestRemovedFields(ctx)).IsZero(); wrote != (i == 0) {
				t.Errorf("check %d wrote: %v", i, wrote)
			}
			check(t, h.a.persist(&unsaved))
			then()
		}
	})
	h.call(h.a)
	h.shows(file)
}

// Folders of version 1 let go of a row at any revert of its record, and named no undoer.
func TestARowThatAnOldFolderLetGoOfKeepsTheMembersDelete(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	file := []string{doc("h1", `"n":1`), doc("h2", `"n":1`)}
	h.bring(h.a, ImportOptions{}, file...)
	h.a.online(func() {
		h.a.commit(remove("h1"))
		must(h.a.Commit(ctx, lines(remove("h2")), nil, "Revert 0123456789ab"))
	})
	m := h.a.newImporter(ImportOptions{})
	defer m.close()
	m.log = must(h.a.importLog())
	entries := m.entries.NewWriter()
	check(t, m.log.each(ctx, entryHeld, func(id []byte, e importEntry) error {
		e.flags = 0
		return entries.Add(id, e.append(nil))
	}))
	check(t, entries.Close())
	var b chunk.Batch
	check(t, m.updateLog(ctx, &b, record.Dot{}))
	check(t, h.a.persist(&b))
	h.a.clock.Add(1)
	h.bring(h.a, ImportOptions{}, file...)
	h.shows(file, "h1._deleted true false")
}

// correctsBeyondRetention has a boat correct rows twice at sea, after puts of some of their records, on a root that is then collected.
// Its call is told the station's root, unless its commits have come ashore before. It then reads so many edits at a time.
func correctsBeyondRetention(t *testing.T, handedOverBefore bool, mostEdits uint64) string {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	file := func(n string) (docs []string) {
		for _, id := range []string{"h1", "h2", "h3", "h4"} {
			docs = append(docs, doc(id, `"n":`+n+`,"x":1`))
		}
		return docs
	}
	h.bring(h.a, ImportOptions{}, file("0")...)
	h.correct(put("h4", "")) // which the next import has seen
	h.bring(h.a, ImportOptions{Replace: true}, file("1")...)
	h.bring(h.a, ImportOptions{}, file("2")...)
	h.finish(h.a)
	h.correct(put("h1", ""), put("h2", `"n":4`))
	h.a.clock.Add(1)
	must(h.try(h.a, ImportOptions{}, file("3")...))
	h.a.clock.Add(1)
	must(h.a.Import(ctx, lines(file("4")...), ImportOptions{}))
	h.correct(put("other", ""))
	if handedOverBefore {
		h.a.online(func() { station.settle(h.a.Head()) })
	}
	must(station.Expire(ctx, -time.Hour, nil))
	must(station.Collect(ctx, Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	h.a.NoteShoreRoot(station.Head().Bases[0], !handedOverBefore)
	h.call(h.a)
	h.a.online(func() { must(h.a.contestRemovedFields(ctx, mostEdits)) })
	h.call(h.a)
	var fields []string
	for _, c := range conflictsAt(station) {
		fields = append(fields, strings.Fields(c)[0])
	}
	return strings.Join(fields, " ")
}

const removedBeyondRetention = "h1.n h1.x h2.x"

func TestRemovedFieldsAreFoundAtTheStationsRootHoweverLargeTheAtlas(t *testing.T) {
	if got := correctsBeyondRetention(t, false, 0); got != removedBeyondRetention {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestRemovedFieldsAreFoundInTheCommitsIfNoRootIsLeft(t *testing.T) {
	if got := correctsBeyondRetention(t, true, maxSearched); got != removedBeyondRetention {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestRemovedFieldsAreFoundInTheCommitsSinceTheFirstImportOfALargeAtlas(t *testing.T) {
	if got := correctsBeyondRetention(t, true, 100); got != removedBeyondRetention {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestACarriedImportDoesNotRefillAnEmptiedRecordInALargeAtlas(t *testing.T) {
	if got := correctsBeyondRetention(t, true, 0); got != removedBeyondRetention {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestUndoingAnImportAtSeaBringsBackTheCopiesThatASyncRemovedForIt(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0], atSea: true}
	h.bring(h.a, ImportOptions{}, likeRows("10 20 10")...)
	wrong := h.bring(h.a, ImportOptions{}, likeRows("10 21")...).Root
	h.finish(h.a)
	h.shows(numbered("10 21"))
	h.undo(h.a, wrong)
	h.finish(h.a)
	h.shows(numbered("10 20 10"))
	if w := h.bring(h.a, ImportOptions{}, likeRows("10 20 10")...); w.Unchanged != 3 {
		t.Errorf("the first file gives %+v", w)
	}
}

func TestLikeRowsKeepTheirIDsAfterACorrectionWasUndone(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		h.bring(h.a, ImportOptions{}, likeRows("10 20 10")...)
		h.bring(h.a, ImportOptions{}, likeRows("20 10")...)
		h.finish(h.a)
		h.undo(h.a, h.bring(h.a, ImportOptions{}, likeRows("30")...).Root)
		h.bring(h.a, ImportOptions{}, likeRows("20 10")...)
		h.shows(numbered("10 20"))
	})
}
