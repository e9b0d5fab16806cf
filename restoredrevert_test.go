package tidewater

import (
	"errors"
	"os"
	"strings"
	"testing"

	"tidewater/internal/base/op"
)

func TestARestoredBoatThatRevertsASwappedImportTakesItsRowsAgain(t *testing.T) {
	f := newFleet(t, 1, 4)
	boat, restored := f.join("boat"), &testPeer{t: t, dir: t.TempDir()}
	neighbour := f.join("boat").serve(ServeOptions{ManualSync: true})
	desk{boat.Peer, t}.bring("", docA(`"x":1`))
	boat.sync()
	check(t, boat.Close())
	check(t, os.CopyFS(restored.dir, os.DirFS(boat.dir)))
	boat.adopt(Open(boat.dir, boat.options()))
	corrected := desk{boat.Peer, t}.bring("", docA(`"x":2`))
	boat.syncWith(neighbour.addr())
	check(t, boat.Close())

	restored.adopt(Open(restored.dir, restored.options()))
	restored.syncWith(neighbour.addr())
	d := desk{restored.Peer, t}
	undone := d.undo(corrected)
	if undone.Edits != 1 {
		t.Fatalf("the revert made %d edits", undone.Edits)
	}
	if d.bring("", docA(`"x":2`)) == undone.Root {
		t.Error("the row was left out, although its import had been reverted")
	}
}

func TestABoatRestoredToBeforeItsFirstImportTakesTheRowsThatItReverts(t *testing.T) {
	f := newFleet(t, 1, 4)
	boat, restored := f.join("boat"), &testPeer{t: t, dir: t.TempDir()}
	neighbour := f.join("boat").serve(ServeOptions{ManualSync: true})
	check(t, boat.Close())
	check(t, os.CopyFS(restored.dir, os.DirFS(boat.dir)))
	boat.adopt(Open(boat.dir, boat.options()))
	first := desk{boat.Peer, t}.bring("", docA(`"x":1`))
	boat.syncWith(neighbour.addr())
	check(t, boat.Close())

	restored.adopt(Open(restored.dir, restored.options()))
	restored.syncWith(neighbour.addr())
	d := desk{restored.Peer, t}
	d.undo(first)
	if other := d.bring("", `{"occurrenceID":"other"}`); d.bring("", docA(`"x":1`)) == other {
		t.Error("the row was left out, although its import had been reverted")
	}
}

func TestARestoredBoatDoesNotTakeItsRevertOfAnothersImportForItsOwnRow(t *testing.T) {
	f := newFleet(t, 1, 4)
	other, boat, restored := f.join("boat"), f.join("boat"), &testPeer{t: t, dir: t.TempDir()}
	desk{boat.Peer, t}.bring("", `{"occurrenceID":"own"}`)
	boat.sync()
	check(t, boat.Close())
	check(t, os.CopyFS(restored.dir, os.DirFS(boat.dir)))
	boat.adopt(Open(boat.dir, boat.options()))
	_, _, agreed := agreeing(desk{other.Peer, t}, desk{other.Peer, t}, func() { other.sync() })
	boat.sync()
	desk{boat.Peer, t}.undo(agreed)
	boat.sync()
	check(t, boat.Close())

	restored.adopt(Open(restored.dir, restored.options()))
	restored.sync()
	if _, err := restored.Import(patient, strings.NewReader(docA(`"fish":1`)), ImportOptions{}); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("importing another record with that id gives %v", err)
	}
}
