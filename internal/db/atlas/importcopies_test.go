package atlas

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/test/knownbug"
)

func TestTheSameFileChangesNothingInAFolderThatWasRestoredFromBeforeARevert(t *testing.T) {
	rows := func(n string) []string {
		return []string{doc("h1", `"n":`+n+`,"y":1`), doc("h2", `"n":`+n+`,"y":1`), doc("h3", `"n":`+n+`,"y":1`)}
	}
	inBothPlaces(t, func(h *harbour) {
		h.bring(h.a, ImportOptions{}, rows("1")...)
		h.correct(`{"op":"delete","id":"h1"}`, patch("h2", `"y":9`))
		h.afterABackup(func() { h.undo(h.a, h.bring(h.a, ImportOptions{}, rows("2")...).Root) })
		h.correct(`{"op":"put","doc":` + doc("h3", `"n":1`) + `}`)
		if w := h.bring(h.a, ImportOptions{}, rows("1")...); w.Unchanged != 3 {
			h.t.Errorf("it reports %+v", w)
		}
		h.shows([]string{doc("h2", `"n":1,"y":9`), doc("h3", `"n":1`)})
	})
}

func TestAnImportContestsADeleteThatARevertHasPutBack(t *testing.T) {
	for _, restored := range []bool{false, true} {
		station, boats := port(t, 1)
		h, second := &harbour{t: t, station: station, a: boats[0]}, doc("h", `"n":2`)
		h.bring(h.a, ImportOptions{}, doc("h", `"n":1`))
		h.correct(`{"op":"delete","id":"h"}`)
		slip := func() { h.undo(h.a, h.bring(h.a, ImportOptions{}, second).Root) }
		if restored {
			h.afterABackup(slip)
		} else {
			slip()
		}
		if w := h.bring(h.a, ImportOptions{}, second); w.Contested != 1 {
			t.Errorf("restored (%v), it reports %+v", restored, w)
		}
	}
}

func TestNoRowStandsInARestoredFolderOnceTheFirstImportIsReverted(t *testing.T) {
	station, boats := port(t, 1)
	h, first, second := &harbour{t: t, station: station, a: boats[0]}, doc("h", `"n":1`), doc("h", `"n":2`)
	root := h.bring(h.a, ImportOptions{}, first).Root
	h.bring(h.a, ImportOptions{}, second)
	h.bring(h.a, ImportOptions{}, first)
	h.afterABackup(func() { h.undo(h.a, root) })
	h.bring(h.a, ImportOptions{}, second)
	h.shows([]string{second})
}

func TestARestoredFolderImportsTheGoodRowOverWhatARevertHasLeft(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		good := doc("h", `"x":1,"y":1`)
		h.bring(h.a, ImportOptions{}, good)
		h.afterABackup(func() {
			wrong := must(h.a.Import(ctx, lines(doc("h", `"x":999,"y":999`)), ImportOptions{})).Root
			h.correct(patch("h", `"x":2`))
			h.call(h.a)
			h.undo(h.a, wrong)
		})
		h.bring(h.a, ImportOptions{}, good)
		if got := h.station.all(h.station.Head())["h"]; got != good {
			h.t.Errorf("the atlas shows %s", got)
		}
	})
}

func TestAnImportContestsADeleteThatWasReplacedAndPutBack(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		h.bring(h.a, ImportOptions{}, doc("h", `"n":1`))
		h.correct(remove("h"))
		h.undo(h.a, h.bring(h.a, ImportOptions{Replace: true}, doc("h", `"n":999`)).Root)
		h.bring(h.a, ImportOptions{}, doc("h", `"n":2`))
		if got := conflictsAt(h.station); len(got) == 0 || !strings.HasPrefix(got[0], "h._deleted") {
			h.t.Errorf("the conflicts are %q", got)
		}
	})
}

func TestAnImportContestsADeleteThatTheRevertOfAPutHasPutBack(t *testing.T) {
	inBothPlaces(t, func(h *harbour) {
		h.undo(h.a, h.bring(h.a, ImportOptions{}, doc("h", `"n":1`)).Root)
		h.call(h.a)
		h.correct(put("h", `"n":5`))
		h.correct(remove("h"))
		h.call(h.a)
		h.undo(h.a, h.a.commit(put("h", `"n":6`)))
		h.bring(h.a, ImportOptions{}, doc("h", `"n":2`))
		if got := conflictsAt(h.station); len(got) == 0 || !strings.HasPrefix(got[0], "h._deleted") {
			h.t.Errorf("the conflicts are %q", got)
		}
	})
}

func TestAnImportAfterAPartialRevertBringsBackNoFieldThatAPutHasRemoved(t *testing.T) {
	station, boats := port(t, 1)
	h, good := &harbour{t: t, station: station, a: boats[0]}, doc("h", `"note":1,"x":1,"y":1`)
	h.bring(h.a, ImportOptions{}, good)
	wrong := h.bring(h.a, ImportOptions{}, doc("h", `"note":1,"x":9,"y":9`)).Root
	h.correct(patch("h", `"y":2`))
	h.call(h.a)
	h.undo(h.a, wrong)
	h.call(h.a)
	h.correct(`{"op":"put","doc":` + doc("h", `"x":1,"y":1`) + `}`)
	if w, err := h.try(h.a, ImportOptions{}, good); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("it reports %+v, %v", w, err)
	}
}

func TestKnownBugAnImportContestsItsMembersOwnReverts(t *testing.T) {
	knownbug.Expect(t, "the atlas shows", func(t *testing.T) {
		station, boats := port(t, 1)
		h, first := &harbour{t: t, station: station, a: boats[0]}, doc("h", `"n":1`)
		h.a.cfg.Signer = claimant{h.a.cfg.Signer.(signer)}
		root := h.bring(h.a, ImportOptions{}, first).Root
		h.afterABackup(func() {
			var second Imported
			h.a.online(func() { second = must(h.a.Import(ctx, lines(doc("h", `"n":2`)), ImportOptions{})) })
			h.undo(h.a, second.Root)
			if h.undo(h.a, root).IsZero() {
				t.Fatal("the first import was not undone")
			}
		})
		h.bring(h.a, ImportOptions{}, first)
		h.shows([]string{first})
	})
}

func TestKnownBugAnImportAfterTwoWereUndoneMakesAConflict(t *testing.T) {
	knownbug.Expect(t, "_deleted", importsAfterTwoWereUndone)
}

func importsAfterTwoWereUndone(t *testing.T) {
	station, boats := port(t, 1)
	h, first := &harbour{t: t, station: station, a: boats[0]}, doc("h", `"n":1`)
	h.a.cfg.Signer = claimant{h.a.cfg.Signer.(signer)}
	root := h.bring(h.a, ImportOptions{}, first).Root
	h.undo(h.a, h.bring(h.a, ImportOptions{}, doc("h", `"n":2`)).Root)
	if h.undo(h.a, root).IsZero() {
		t.Fatal("the first import was not undone")
	}
	h.bring(h.a, ImportOptions{}, first)
	h.shows([]string{first})
}

func TestAnImportAfterTwoWereUndoneContestsAnothersDelete(t *testing.T) {
	station, boats := port(t, 1)
	h := &harbour{t: t, station: station, a: boats[0]}
	h.a.cfg.Signer = claimant{h.a.cfg.Signer.(signer)}
	h.bring(h.a, ImportOptions{}, doc("h", `"n":0`))
	h.correct(remove("h"))
	root := h.bring(h.a, ImportOptions{Replace: true}, doc("h", `"n":1`)).Root
	h.undo(h.a, h.bring(h.a, ImportOptions{}, doc("h", `"n":2`)).Root)
	if h.undo(h.a, root).IsZero() {
		t.Fatal("the first import was not undone")
	}
	if h.bring(h.a, ImportOptions{}, doc("h", `"n":3`)); len(conflictsAt(station)) == 0 {
		t.Error("the record is back with no conflict")
	}
}

// redoes imports a row and a correction, undoes both, and undoes the last revert or both. Another member then removes
// a field, and the row that stands is imported again. It returns whether that field is back with no conflict.
func redoes(t *testing.T, both bool) (back bool) {
	station, boats := port(t, 1)
	h, row := &harbour{t: t, station: station, a: boats[0]}, doc("h", `"n":1,"y":1`)
	h.a.cfg.Signer = claimant{h.a.cfg.Signer.(signer)}
	first := h.bring(h.a, ImportOptions{}, row).Root
	second := h.undo(h.a, h.bring(h.a, ImportOptions{}, doc("h", `"n":2,"y":1`)).Root)
	if h.undo(h.a, h.undo(h.a, first)); both {
		h.undo(h.a, second)
		row = doc("h", `"n":2,"y":1`)
	}
	h.correct(put("h", `"n":5`))
	if _, err := h.try(h.a, ImportOptions{}, row); err != nil {
		return false
	}
	h.call(h.a)
	isOfY := func(c string) bool { return strings.HasPrefix(c, "h.y") }
	return strings.Contains(station.all(station.Head())["h"], `"y"`) && !slices.ContainsFunc(conflictsAt(station), isOfY)
}

func TestTheSameFileBringsBackNoFieldAfterTwoRevertsWereUndone(t *testing.T) {
	if redoes(t, true) {
		t.Error("the field is back")
	}
}

func TestKnownBugTheSameFileBringsBackAFieldAfterOneOfTwoRevertsWasUndone(t *testing.T) {
	knownbug.Expect(t, "the field is back", func(t *testing.T) {
		if redoes(t, false) {
			t.Error("the field is back")
		}
	})
}
