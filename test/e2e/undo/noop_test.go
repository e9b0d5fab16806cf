package undo_test

import (
	"errors"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestUndoingWhatWroteNothingUndoesNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := desk{f.Join("boat").Peer, t}
	refused := func(what, root string) {
		if r, err := boat.Revert(Patient, RevertOptions{Root: root}); !errors.Is(err, ErrBadInput) {
			t.Errorf("undoing %s made %d edits: %v", what, r.Edits, err)
		}
	}
	boat.bring("", DocA(`"x":1`))
	Must(boat.Sync(Patient, SyncOptions{}))
	desk{f.Stations[0].Peer, t}.bring("", `{"occurrenceID":"b","x":1}`)
	refused("a sync", Must(boat.Sync(Patient, SyncOptions{})).Root)
	refused("an import at a settled root", boat.bring("", DocA(`"x":1`)))
	edit := boat.on("", SetA(`"x":7`))
	refused("an import after an edit", boat.bring("", DocA(`"x":1`)))
	holdsValues(t, boat.Peer, "a.x=7 b.x=1")
	Must(boat.Revert(Patient, RevertOptions{Root: edit, Anyway: true}))
	holdsValues(t, boat.Peer, "a.x=1 b.x=1")
}

func TestKnownBugAnotherPeerUndoesTheCommitBeforeAnImportAtSeaThatWroteNothing(t *testing.T) {
	knownbug.Expect(t, "made 1 edits", func(t *testing.T) {
		f := NewFleet(t, 1, 4)
		boat, other := f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
		importsAgain(t, boat, "a")
		boat.MustCommit(SetA(`"x":8`))
		boat.SyncWith(other.Addr())
		idle := desk{boat.Peer, t}.bring("", DocA(`"x":1`))
		if r, _ := other.Revert(Patient, RevertOptions{Root: idle}); r.Edits > 0 {
			t.Errorf("undoing an import that wrote nothing made %d edits", r.Edits)
		}
	})
}
