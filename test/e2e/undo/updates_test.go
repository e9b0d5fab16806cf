package undo_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
	. "tidewater/test/harness"
)

func TestUpdate_AsksBeforeRemovingOthersFields(t *testing.T) {
	v := sail(t, nil)
	v.fleet.CutOff(false)
	asking := Selection{Filter: West, Ask: true}
	Must(v.Update(Patient, Update{Selection: asking, Set: map[string]json.RawMessage{"x": []byte("1")}, Unset: []string{"absent"}}))
	if _, err := v.Update(Patient, Update{Selection: asking, Unset: []string{"scientificName"}}); !errors.Is(err, atlas.ErrUnconfirmed) {
		t.Errorf("the update gives %v", err)
	}
}

func TestPending_ListsNoLineThatDeletesMoreThanItsEdit(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat, station := f.Join("boat"), f.Stations[0]
	boat.MustCommit(PutA(`"x":1`))
	station.MustCommit(PutA(`"x":2`))
	station.MustSync()
	boat.MustSync()
	Must(boat.Delete(Patient, Selection{Filter: Filter{Where: []string{"x=" + string(sightOf(boat.Peer).docs["a"]["x"])}}}))
	var pending bytes.Buffer
	Check(t, boat.Pending(Patient, Filter{}, &pending))
	line := decodeLines[PendingRecord](&pending)[0].Edits[0]
	if _, err := station.Commit(Patient, bytes.NewReader(line), CommitOptions{}); !errors.Is(err, ErrBadInput) || !station.Has("a") {
		t.Errorf("the delete of one side is listed as %s, whose commit gives %v", line, err)
	}
}
