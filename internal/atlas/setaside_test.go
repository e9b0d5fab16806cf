package atlas

import (
	"errors"
	"testing"

	"tidewater/internal/op"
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
