package atlas

import "testing"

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
