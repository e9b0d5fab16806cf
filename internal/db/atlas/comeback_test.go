package atlas

import (
	"strings"
	"testing"

	"tidewater/test/knownbug"
)

// See journal/bugs/an-import-revives-what-both-deleted.md.
func TestKnownBugARestoredFolderRevivesARecordThatBothHadDeleted(t *testing.T) {
	knownbug.Expect(t, "the record is back with no conflict", func(t *testing.T) {
		station, boats := port(t, 1)
		h := &harbour{t: t, station: station, a: boats[0]}
		first := h.bring(h.a, ImportOptions{}, doc("h", `"n":1`)).Root
		h.correct(remove("h"))
		h.undo(h.a, first) // apart from that delete
		h.call(h.a)
		h.afterABackup(func() {
			h.undo(h.a, h.bring(h.a, ImportOptions{}, doc("h", `"n":3`)).Root)
		})
		h.bring(h.a, ImportOptions{}, doc("h", `"n":2`))
		if got, back := station.all(station.Head())["h"]; back && len(conflictsAt(station)) == 0 {
			t.Errorf("the record is back with no conflict: %s", got)
		}
	})
}

// See journal/bugs/a-set-aside-field-beside-a-delete.md.
func TestKnownBugASyncShowsASetAsideFieldBesideAnothersDelete(t *testing.T) {
	knownbug.Expect(t, "the removed field is back", func(t *testing.T) {
		l := newLedger(t)
		station := l.sea.peers[0]
		station.commit(put("h", `"x":0`))
		check(t, l.Advance(ctx, station.settle()))
		l.offline.Store(true)
		lost := l.commit(put("h", `"x":1`))
		check(t, l.sealInTurn(ctx))
		l.commit(patch("h", `"x":2`))
		l.lose(lost)
		l.commit(put("h", `"z":6`))
		station.commit(remove("h"))
		l.offline.Store(false)
		check(t, l.Advance(ctx, station.settle(l.Head().With(l.Holdings().Carried...))))
		must(l.Reconcile(ctx))
		if got := l.all(l.Head())["h"]; strings.Contains(got, `"x"`) {
			t.Errorf("the removed field is back: %s, and the conflicts are %s", got, conflictsAt(l.peer))
		}
	})
}
