package tidewater

import (
	"strings"
	"testing"

	"tidewater/test/knownbug"
)

// The tests of this file are told of in journal/bugs/revert-misjudges-later-commits.md.

func TestKnownBugARevertPassesOverTheRevertOfACommitThatNobodyKnows(t *testing.T) {
	knownbug.Expect(t, "the values are .*a.x=1", func(t *testing.T) {
		d := newDesk(t)
		d.on("", putA(`"x":1`))
		deleted := d.on("", deleteA)
		d.undo(deleted)
		// This is what a revert of the put leaves, but for the root that it names.
		must(d.Commit(patient, strings.NewReader(deleteA), CommitOptions{Message: "Revert 0123456789ab"}))
		d.undo(deleted)
		holdsValues(t, d.Peer, "")
	})
}

func TestUndoingACreationLeavesARecordThatALaterCommitLeftAsItWas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, later string }{
		"an unset":       {putA(`"x":1`), `{"op":"patch","id":"a","unset":["y"]}`},
		"a put of an id": {`{"op":"put","doc":{"occurrenceID":"a"}}`, `{"op":"put","doc":{"occurrenceID":"a"}}`},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			made := d.on("", c.first)
			d.on("", c.later)
			if r := d.undo(made); len(sightOf(d.Peer).docs) == 0 || len(r.LeftAlone) != 1 {
				t.Errorf("the record is deleted, or it lists %v", r.LeftAlone)
			}
		})
	}
}

func TestKnownBugUndoingACreationNeedsTheRootsOfCommitsThatWereUndone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the record is still there", undoesACreationAfterACollection)
}

func undoesACreationAfterACollection(t *testing.T) {
	f := newFleet(t, 1, 5)
	f.load(5)
	station := f.stations[0]
	must(station.Tag(patient, "before", ""))
	made := station.commit(put(10))
	between := station.sync().Root
	later := station.commit(patch(10, `"note":1`))
	station.sync()
	must(station.Revert(patient, RevertOptions{Root: later}))
	station.sync()
	station.commit(put(11))
	station.sync()
	f.reopen(Options{Retention: brief})
	f.awaitCollected(between)
	if r := must(station.Revert(patient, RevertOptions{Root: made})); station.has(idOf(10)) {
		t.Errorf("the record is still there, and it lists %v", r.LeftAlone)
	}
}

func TestUndoingACreationLeavesAnUnsetUnderAPatchThatWasUndone(t *testing.T) {
	d := newDesk(t)
	made := d.on("", putA(`"x":1`))
	d.on("", `{"op":"patch","id":"a","unset":["y"]}`)
	d.undo(d.on("", setA(`"y":1`)))
	if r := d.undo(made); len(sightOf(d.Peer).docs) == 0 {
		t.Errorf("the record is deleted, and it lists %v", r.LeftAlone)
	}
}
