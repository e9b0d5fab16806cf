package undo_test

import (
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

var itsSpecies = Query{Filter: Filter{Species: []string{"Zeus faber"}}}

// rowOverAnEditedRecord returns a boat with a pending row, whose station doesn't answer for the record under that.
func rowOverAnEditedRecord(t *testing.T) (*Fleet, *TestPeer) {
	f := NewFleet(t, 1, 4)
	f.Load(400)
	boat := f.Join("boat")
	desk{boat.Peer, t}.bring("", DocA(`"scientificName":"Zeus faber","x":0`))
	boat.MustCommit(SetA(`"y":1`))
	boat.MustSync()
	Must(boat.Ask(Patient, itsSpecies)) // which brings its leaf of that index aboard
	f.CutOff(true)
	trip{TestPeer: boat}.imports(DocA(`"scientificName":"Zeus faber","x":1,"y":1`))
	return f, boat
}

func TestKnownBugAQueryMissesTheRecordUnderADeletedRow(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "one root has 0 such records, and then 1", func(t *testing.T) {
		f, boat := rowOverAnEditedRecord(t)
		boat.MustCommit(deleteA)
		first, err := boat.Ask(Hasty, itsSpecies)
		f.CutOff(false)
		if err != nil {
			return // to give no answer would be right too
		}
		Must(boat.Get(Patient, "a", ""))
		if second := Must(boat.Ask(Patient, itsSpecies)); len(first) != len(second) {
			t.Errorf("one root has %d such records, and then %d", len(first), len(second))
		}
	})
}

func TestKnownBugADeleteComesBackIfTheStationIsSilent(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the deleted record is back", func(t *testing.T) {
		f, boat := rowOverAnEditedRecord(t)
		boat.MustCommit(deleteA)
		f.CutOff(false)
		if boat.MustSync(); len(boat.All("")) != 400 {
			t.Error("the deleted record is back, although only one member has edited it")
		}
	})
}
