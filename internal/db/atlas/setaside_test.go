package atlas

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/test/knownbug"
)

// setsAside returns a boat at sea whose repair has set aside a commit, as a lost one had put its records, g and h.
func setsAside(t *testing.T, edits ...string) (l ledger, station, other *peer) {
	l = newLedger(t)
	station, other = l.sea.peers[0], l.sea.add()
	station.commit(put("old", ""))
	base := station.settle()
	check(t, l.Advance(ctx, base))
	check(t, other.Advance(ctx, base))
	l.offline.Store(true)
	lost := l.commit(put("g", `"x":1`), put("h", `"x":1`))
	check(t, l.sealInTurn(ctx))
	l.commit(edits...)
	l.lose(lost)
	return l, station, other
}

// rescuedTo commits what is pending on a station, and returns record h there.
func (l ledger) rescuedTo(station *peer) string {
	var edits []string
	check(l.sea.t, EachPending(ctx, l.DB, func(r PendingRecord) error {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
		return nil
	}))
	must(station.Commit(ctx, lines(edits...), new(station.Head()), ""))
	return station.all(station.Head())["h"]
}

func TestARescueKeepsASetAsidePatchBesideAnothersPut(t *testing.T) {
	l, station, other := setsAside(t, patch("g", `"z":3`), patch("h", `"z":3`))
	other.commit(put("h", `"x":5`))
	swap(other, l.peer)
	l.commit(patch("h", `"y":6`))
	if got := l.rescuedTo(station); got != doc("h", `"x":5,"y":6,"z":3`) {
		t.Errorf("the rescue gives %s", got)
	}
}

func TestASetAsidePatchIsReplacedAgainWhileAnotherRecordIsOutOfReach(t *testing.T) {
	l, station, other := setsAside(t, patch("g", `"z":3`), patch("h", `"z":3`))
	l.commit(put("h", `"y":4`))
	must(other.Import(ctx, lines(doc("g", `"x":5`)), ImportOptions{}))
	swap(other, l.peer)
	l.ReconcileAtSea(ctx)
	if root, err := l.Reconcile(ctx); !root.IsZero() || !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("another look commits %s, and says %v", root, err)
	}
	if got := l.rescuedTo(station); got != doc("h", `"y":4`) {
		t.Errorf("the rescue gives %s", got)
	}
}

func TestARescueShowsTheCorrectionOfASetAsidePatch(t *testing.T) {
	l, station, _ := setsAside(t, patch("h", `"y":1,"z":"a"`))
	must(l.Import(ctx, lines(doc("h", `"x":4`)), ImportOptions{}))
	l.commit(patch("h", `"y":5`))
	if got := l.rescuedTo(station); got != doc("h", `"x":4,"y":5,"z":"a"`) {
		t.Errorf("the rescue gives %s", got)
	}
}

// See journal/bugs/set-aside-patches-in-a-rescue.md, for this and the next two.
func TestARescueKeepsASetAsidePatchBeforeItsDelete(t *testing.T) {
	l := newLedger(t)
	station, twin, other := l.sea.peers[0], l.sea.add(), l.sea.add()
	station.commit(put("old", ""))
	check(t, l.Advance(ctx, station.settle()))
	l.offline.Store(true)
	lost := l.commit(put("h", `"x":1`))
	check(t, l.sealInTurn(ctx))
	l.commit(patch("h", `"x":2`))
	l.commit(remove("h"))
	l.lose(lost)
	l.rescuedTo(station)
	if doc, back := station.all(station.Head())["h"]; back {
		t.Errorf("the rescue has brought back %s", doc)
	}
	l.offline.Store(false)
	twin.settle(l.Head().With(l.Holdings().Carried...))
	other.commit(put("h", `"y":3`)) // which brings the record back
	revived := func(p *peer) string {
		p.settle(other.Head())
		return p.all(p.Head())["h"]
	}
	if got, want := revived(station), revived(twin); got != want {
		t.Errorf("the rescue gives %s, and a sync %s", got, want)
	}
}

func TestKnownBugARescueListsASetAsidePatchBesideItsCorrection(t *testing.T) {
	knownbug.Expect(t, `the conflicts are \[h.z (3 4|4 3)\]`, func(t *testing.T) {
		l, station, other := setsAside(t, patch("h", `"z":3`))
		must(l.Import(ctx, lines(doc("h", `"x":4`)), ImportOptions{}))
		l.commit(patch("h", `"z":4`))
		must(other.Import(ctx, lines(doc("h", `"x":4`)), ImportOptions{}))
		swap(other, l.peer)
		l.ReconcileAtSea(ctx)
		l.rescuedTo(station)
		if got := conflictsAt(station); len(got) > 0 {
			t.Errorf("the conflicts are %s", got)
		}
	})
}

func TestKnownBugASyncListsASetAsideValueInALaterConflict(t *testing.T) {
	knownbug.Expect(t, "the replaced value is listed", func(t *testing.T) {
		l, station, _ := setsAside(t, patch("h", `"z":3`))
		l.commit(put("h", `"z":4`))
		must(l.Import(ctx, lines(doc("h", `"z":5`)), ImportOptions{}))
		l.offline.Store(false)
		check(t, l.Advance(ctx, station.settle(l.Head().With(l.Holdings().Carried...))))
		must(l.Reconcile(ctx))
		if got := strings.Join(conflictsAt(l.peer), ", "); strings.Contains(got, "3") {
			t.Errorf("the replaced value is listed: %s", got)
		}
	})
}

// rescuesADeleteOnAnOlderBase returns record h once the shore has edited it, and a set-aside patch and delete of it are rescued.
func rescuesADeleteOnAnOlderBase(t *testing.T) string {
	l := newLedger(t)
	station := l.sea.peers[0]
	station.commit(put("old", ""))
	check(t, l.Advance(ctx, station.settle()))
	l.offline.Store(true)
	lost := l.commit(put("h", `"x":1`))
	check(t, l.sealInTurn(ctx))
	l.commit(patch("h", `"x":2`))
	l.commit(remove("h"))
	l.lose(lost)
	l.offline.Store(false)
	station.commit(put("h", `"y":7`))
	check(t, l.Advance(ctx, station.settle()))
	l.commit(put("other", ""))
	return l.rescuedTo(station)
}

func TestARescuedDeleteOnAnOlderBaseHidesNoLaterEdit(t *testing.T) {
	if got := rescuesADeleteOnAnOlderBase(t); !strings.Contains(got, `"y":7`) {
		t.Errorf("the rescue gives %q", got)
	}
}

func TestKnownBugARescueDropsASetAsidePatchBeforeItsDeleteOnAnOlderBase(t *testing.T) {
	knownbug.Expect(t, "the rescue gives", func(t *testing.T) {
		if got := rescuesADeleteOnAnOlderBase(t); !strings.Contains(got, `"x":2`) {
			t.Errorf("the rescue gives %q", got)
		}
	})
}
