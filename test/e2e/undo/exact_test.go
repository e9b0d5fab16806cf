package undo_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestRevert_GivesEachRecordItsOwnCredit(t *testing.T) {
	d := newDesk(t)
	titles := map[string]string{"a": "Open survey", "b": "Closed survey", "c": ""}
	var slips []string
	for id, title := range titles {
		d.bring(Credit{Title: title}.Message(""), fmt.Sprintf(`{"occurrenceID":%q,"x":1}`, id))
		slips = append(slips, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, id))
	}
	for range 2 { // the second time, the values have been restored before
		d.undo(d.on("", slips...))
		for id, want := range titles {
			credits := Must(d.Query(Patient, Query{Filter: Filter{Where: []string{"occurrenceID=" + id}}, Credits: true}, io.Discard)).Credits
			if got := credits.Joined().Title; got != want || credits.Incomplete {
				t.Errorf("%s has the credits %+v, want %q", id, credits, want)
			}
		}
	}
}

func TestDeletedRow_LeavesWhatLiesUnderIt(t *testing.T) {
	t.Parallel()
	for name, ashore := range map[string]func(station, boat *TestPeer){
		"anothers_record": func(station, _ *TestPeer) { station.MustCommit(PutA(`"x":7`)) },
		"anothers_patch_of_an_earlier_row": func(station, boat *TestPeer) {
			desk{boat.Peer, t}.bring("", DocA(`"x":0`))
			boat.MustSync()
			station.MustCommit(SetA(`"x":7`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			f.Load(400)
			boat := f.Join("boat")
			ashore(f.Stations[0], boat)
			f.Stations[0].MustSync()
			boat.MustSync()
			f.CutOff(true)
			trip{TestPeer: boat}.imports(DocA(`"x":1`))
			boat.MustCommit(deleteA)
			if h, err := boat.History(Hasty, "a", ""); len(h.Changes) < 2 || err != nil && !errors.Is(err, ErrPartial) {
				t.Errorf("at sea its history is %+v: %v", h, err)
			}
			f.CutOff(false)
			Must(boat.Get(Patient, IDOf(399), ""))
			pending := boat.All("")
			boat.MustSync()
			if settled := boat.All(""); len(settled) != 401 || !slices.Equal(pending, settled) || !sightOf(boat.Peer).inConflict("a", "_deleted") {
				t.Errorf("in port there were %d records, and now there are %d", len(pending), len(settled))
			}
		})
	}
}

func TestDeletedRow_InPortTakesItsOwnRecordAlong(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	boat := f.Join("boat")
	desk{boat.Peer, t}.bring("", DocA(`"x":0`))
	boat.MustCommit(SetA(`"y":1`))
	boat.MustSync()
	f.CutOff(true)
	trip{TestPeer: boat}.imports(DocA(`"x":1,"y":1`))
	f.CutOff(false)
	Must(boat.Get(Patient, IDOf(399), ""))
	boat.MustCommit(deleteA)
	if r := boat.MustSync(); r.Conflicts != 0 || len(boat.All("")) != 400 {
		t.Errorf("the sync reports %+v", r)
	}
}

func TestRevert_OfADeleteWakesNoOtherUndoneRow(t *testing.T) {
	d := newDesk(t)
	base := d.on("", Put(1))
	edited, other := d.on(base, PutA(`"x":1`)), d.on(base, PutA(`"wrong":1`))
	d.undo(other)
	d.undo(edited)
	d.on(edited, SetA(`"y":1`))
	want := string(Must(d.Get(Patient, "a", "")).Doc)
	for _, edit := range []string{deleteA, PutA(`"z":1`)} {
		d.undo(d.on("", edit))
		if got := string(Must(d.Get(Patient, "a", "")).Doc); got != want || want != DocA(`"x":1,"y":1`) {
			t.Errorf("it was %s, and is %s once %s is undone", want, got, edit)
		}
	}
}
