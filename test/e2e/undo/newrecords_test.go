package undo_test

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
)

var aboard = core.Offline(Patient)

func TestRevertAtSea_EditsOfANewRecord(t *testing.T) {
	t.Parallel()
	inBulk := Selection{Filter: West}
	inBulk.Filter.Where = []string{"occurrenceID=new"}
	for created, create := range map[string]func(trip, string) string{
		"added":    trip.adds,
		"imported": func(v trip, doc string) string { return v.imports(doc) },
		"corrected": func(v trip, doc string) string {
			v.imports(westerly("new", 0))
			return v.imports(doc)
		},
	} {
		for edited, edit := range map[string]func(trip) string{
			"patched":         func(v trip) string { return v.MustCommit(`{"op":"patch","id":"new","set":{"x":2,"y":2}}`) },
			"deleted":         func(v trip) string { return v.MustCommit(`{"op":"delete","id":"new"}`) },
			"deleted_in_bulk": func(v trip) string { return Must(v.Delete(aboard, inBulk)).Root },
			"updated": func(v trip) string {
				return Must(v.Update(aboard, Update{Selection: inBulk, Set: map[string]json.RawMessage{"x": []byte("2")}})).Root
			},
		} {
			t.Run(created+"_and_"+edited, func(t *testing.T) {
				v := sail(t, func(v trip) { desk{v.Peer, t}.bring("", `{"occurrenceID":"earlier"}`) })
				create(v, westerly("new", 1))
				root := edit(v)
				changed := len(v.inTheWest())
				root = v.undoes(aboard, root, 1, "[]")
				v.has(westerly("new", 1))
				if root = v.undoes(aboard, root, 1, "[]"); len(v.inTheWest()) != changed {
					t.Errorf("the redo leaves %d records, want %d", len(v.inTheWest()), changed)
				}
				v.undoes(aboard, root, 1, "[]")
				v.Restart()
				v.MustCollect()
				v.has(westerly("new", 1))
				v.returns(westerly("new", 1))
			})
		}
	}
}

func TestRevertAtSea_EveryEditOfARowLeavesTheRecordUnderIt(t *testing.T) {
	v := sail(t, nil)
	imported := v.imports(westerly(IDOf(219), 1))
	patched := v.MustCommit(Patch(219, `"scientificName":"Zeus faber"`))
	for _, root := range []string{v.MustCommit(Remove(219)), patched, imported} {
		v.undoes(aboard, root, 1, "[]")
	}
	v.has()
	v.returns()
}

func TestPending_OfADeletedRowThatLivesOn(t *testing.T) {
	v := correctedAtSea(t, false, `"x":1`)
	v.MustCommit(deleteA)
	listed := func(ctx context.Context) (r PendingRecord) {
		var out bytes.Buffer
		Check(t, v.Pending(ctx, itsSpecies.Filter, &out))
		Check(t, json.Unmarshal(out.Bytes(), &r))
		return r
	}
	if r := listed(aboard); !r.Unchecked || r.Doc != nil {
		t.Errorf("at sea it lists %+v", r)
	}
	v.fleet.CutOff(false)
	if r := listed(Patient); r.Unchecked || string(r.Doc) != DocA(`"scientificName":"Zeus faber","x":1`) {
		t.Errorf("in port it lists %+v", r)
	}
}

func TestQueryAtSea_IsAsAfterTheSyncOverAnEditOfAnUndoneRow(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	station := desk{f.Stations[0].Peer, t}
	put := station.on("", PutA(`"scientificName":"Zeus faber"`))
	station.undo(put)
	station.on(put, SetA(`"x":1`))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	f.CutOff(true)
	trip{TestPeer: boat}.imports(DocA(`"y":1`))
	boat.MustCommit(SetA(`"y":2`))
	boat.MustCommit(deleteA)
	f.CutOff(false)
	pending := Must(boat.Ask(Patient, itsSpecies))
	boat.MustSync()
	if settled := Must(boat.Ask(Patient, itsSpecies)); !slices.Equal(pending, settled) || len(settled) != 1 {
		t.Errorf("one root has %v, and then %v", pending, settled)
	}
}

func TestImport_CountsTheRowsOfAnUndoneImportAsNew(t *testing.T) {
	for name, atSea := range map[string]bool{"undone_at_sea": true, "undone_in_port": false} {
		t.Run(name, func(t *testing.T) {
			v, rows := sail(t, nil), []string{westerly("new1", 1), westerly("new2", 1)}
			v.fleet.CutOff(atSea)
			v.undoes(map[bool]context.Context{true: aboard, false: Patient}[atSea], v.imports(rows...), 2, "[]")
			v.fleet.CutOff(false)
			v.MustSync()
			other := v.fleet.Join("boat")
			other.MustSync()
			for _, p := range []*TestPeer{v.TestPeer, other} {
				r, err := p.Import(Patient, strings.NewReader(strings.Join(rows, "\n")), ImportOptions{DryRun: p != other})
				if want := (ImportCounts{New: 2}); err != nil || *r.ImportCounts != want {
					t.Fatalf("the import reports %+v: %v", r.ImportCounts, err)
				}
			}
			if r := Must(other.Get(Patient, "new1", "")); r.Conflicted {
				t.Errorf("the new record is in conflict")
			}
		})
	}
}
