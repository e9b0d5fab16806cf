package undo_test

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

var itsSpecies = Query{Filter: Filter{Species: []string{"Zeus faber"}}}

// correctedAtSea returns a boat that has corrected its row a, whose record is not aboard. Before that, the boat or the
// station has patched it.
func correctedAtSea(t *testing.T, byBoat bool, fields string) trip {
	v := sail(t, nil)
	v.fleet.CutOff(false)
	desk{v.Peer, t}.bring("", DocA(`"scientificName":"Zeus faber","x":0`))
	v.MustSync()
	patcher := v.station
	if byBoat {
		patcher = v.TestPeer
	}
	patcher.MustCommit(SetA(`"y":1`))
	v.station.MustSync()
	v.MustSync()
	v.fleet.CutOff(true)
	v.imports(DocA(`"scientificName":"Zeus faber",` + fields))
	return v
}

func TestCorrectedRow_QueryHasOneAnswer(t *testing.T) {
	v := correctedAtSea(t, false, `"x":1,"y":1`)
	v.fleet.CutOff(false)
	Must(v.Ask(Patient, itsSpecies)) // which brings its leaf of that index aboard
	v.fleet.CutOff(true)
	before, root := Must(v.Status(Hasty)).Root, v.MustCommit(deleteA)
	v.has()
	if got, err := v.Ask(aboard, itsSpecies); !errors.Is(err, ErrUnreachable) && len(got) != 1 {
		t.Errorf("at sea the query gives %v: %v", got, err)
	}
	if err := v.Diff(aboard, before, root, io.Discard); !errors.Is(err, ErrPartial) {
		t.Errorf("at sea the diff gives %v", err)
	}
	v.fleet.CutOff(false)
	if got := Must(v.Ask(Patient, itsSpecies)); len(got) != 1 {
		t.Errorf("in port the query gives %v", got)
	}
}

func TestCorrectedRow_EditReplacesTheBoatsOwnPatch(t *testing.T) {
	t.Parallel()
	for edit, records := range map[string]int{deleteA: 400, SetA(`"y":2`): 401} {
		t.Run(edit, func(t *testing.T) {
			v := correctedAtSea(t, true, `"x":1,"y":1`)
			v.MustCommit(edit)
			v.has()
			v.fleet.CutOff(false)
			if r := v.MustSync(); r.Conflicts != 0 || len(v.All("")) != records {
				t.Errorf("there are %d records, and the sync reports %+v", len(v.All("")), r)
			}
		})
	}
}

func TestCorrectedRow_DeletedInAKeptArea(t *testing.T) {
	v := correctedAtSea(t, false, `"x":0,"decimalLongitude":1,"decimalLatitude":1`)
	corrected := v.inTheWest()
	root := v.MustCommit(deleteA)
	v.has()
	v.fleet.CutOff(false)
	v.MustSync()
	v.has() // as at sea, although the station's patch keeps the record alive
	if seen := sightOf(v.Peer); !seen.inConflict("a", "_deleted") || !seen.inConflict("a", "y") {
		t.Errorf("the conflicts are %v", seen.conflicts)
	}
	if v.undoes(Patient, root, 1, "[]"); !slices.Equal(v.inTheWest(), corrected) {
		t.Error("the revert has not brought the row back")
	}
}

func TestCorrectedRow_UpdateSparesTheBoatsOwnHiddenValue(t *testing.T) {
	v := correctedAtSea(t, true, `"y":2,"decimalLongitude":1,"decimalLatitude":1`)
	Must(v.Update(aboard, Update{Selection: Selection{Filter: West}, Set: map[string]json.RawMessage{"y": []byte("3")}}))
	v.fleet.CutOff(false)
	if v.MustSync(); !sightOf(v.Peer).inConflict("a", "y") {
		t.Error("the update has ended a conflict that it never showed")
	}
}
