package undo_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	"tidewater/internal/front/dwc"
	. "tidewater/test/harness"
)

func haul(id, dataset, event, parent, higher string) string {
	return fmt.Sprintf(`{"occurrenceID":%q,"datasetName":%q,"eventID":%q,"parentEventID":%q,"higherEventIDs":[%s]}`, id, dataset, event, parent, higher)
}

func eventsOf(doc []byte) string {
	return gjson.GetBytes(doc, "[eventID,parentEventID,higherEventIDs].@flatten").Raw
}

var hauls = []string{
	haul("a", "survey", "haul1", "st1", `"test","2020"`),
	haul("b", "survey", "haul2", "st2", `"real","2021"`),
	haul("c", "another", "haul2", "st2", `"theirs"`),
	haul("d", "survey", "haul3", "st3", `"real"`),
	haul("e", "survey", "haul4", "st3", `"test"`),
}

func TestAMovedRecordTakesTheEventsAboveItsNewPlace(t *testing.T) {
	t.Parallel()
	for set, want := range map[string]string{
		`"parentEventID":"st2"`:  `["haul1","st2","real","2021"]`,
		`"parentEventID":"real"`: `["haul1","real","2021"]`,
		`"parentEventID":"2020"`: `["haul1","2020"]`,
		`"parentEventID":null`:   `["haul1"]`,
		`"eventID":"haul2"`:      `["haul2","st2","real","2021"]`,
		`"eventID":"st1"`:        `["st1","test","2020"]`,
		`"eventID":"2020"`:       `["2020"]`,
		`"eventID":"2021"`:       `["2021"]`,
		`"eventID":"new"`:        `["new","st1","test","2020"]`,
		`"parentEventID":"new","higherEventIDs":["test","2020"]`: `["haul1","new","test","2020"]`,
		`"parentEventID":"new"`:                                  "",
		`"parentEventID":"st3"`:                                  "",
	} {
		t.Run(set, func(t *testing.T) {
			d := newDesk(t)
			base := d.bring("", hauls...)
			check := func(how string, err error, doc func() []byte) {
				if want == "" && !errors.Is(err, ErrBadInput) || want != "" && err != nil {
					t.Errorf("%s gives %v", how, err)
				} else if want != "" && eventsOf(doc()) != want {
					t.Errorf("%s gives %s, want %s", how, doc(), want)
				}
			}
			u := Update{Selection: Selection{Filter: onlyA, DryRun: true}}
			Check(t, json.Unmarshal([]byte("{"+set+"}"), &u.Set))
			done, err := d.Update(Patient, u)
			check("a dry run", err, func() []byte { return done.Sample[0].After })
			u.DryRun = false
			done, err = d.Update(Patient, u)
			check("an update", err, func() []byte { return Must(d.Get(Patient, "a", done.Root)).Doc })
			patched, err := d.Commit(Patient, strings.NewReader(SetA(set)), CommitOptions{Parent: base})
			check("a patch", err, func() []byte { return Must(d.Get(Patient, "a", patched.Root)).Doc })
		})
	}
	for name, c := range map[string]struct {
		kept  string // the end of the ids, if the hauls are settled
		atSea bool
	}{"in_port": {"b", false}, "at_sea_among_pending_rows": {"", true}, "at_sea_in_a_kept_area": {"f", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			f.Load(400)
			boat, ctx := f.Join("boat"), Patient
			desk{boat.Peer, t}.bring("", hauls...)
			if c.kept != "" {
				boat.MustSync()
				Must(boat.Keep(Patient, Filter{IDTo: c.kept}))
			}
			if f.CutOff(c.atSea); c.atSea {
				ctx = Hasty
			}
			Must(boat.Commit(ctx, strings.NewReader(SetA(`"parentEventID":"st2"`)), CommitOptions{}))
			if got := eventsOf(Must(boat.Get(Hasty, "a", "")).Doc); got != `["haul1","st2","real","2021"]` {
				t.Errorf("its events are %s", got)
			}
		})
	}
}

func TestAChoiceOfEventEndsTheConflictsAboveIt(t *testing.T) {
	d := newDesk(t)
	base := d.bring("", hauls...)
	d.on(base, SetA(`"eventID":"haul2"`))
	nextMillisecond()
	d.on(base, SetA(`"eventID":"haul3"`))
	Must(d.Resolve(Patient, Resolution{ID: "a", Field: "eventID", Value: []byte(`"haul4"`)}))
	hasConflicts(t, d.Peer, "")
	if got := eventsOf(Must(d.Get(Patient, "a", "")).Doc); got != `["haul4","st3","test"]` {
		t.Errorf("its events are %s", got)
	}
}

func (d desk) wantEvents(id, want string) {
	d.t.Helper()
	if got := eventsOf(Must(d.Get(Patient, id, "")).Doc); got != want {
		d.t.Errorf("the events of %s are %s, and not %s", id, got, want)
	}
}

func TestARenamedEvent(t *testing.T) {
	renamed, moved := SetA(`"eventID":"new"`), SetA(`"eventID":"haul2"`)
	for name, edits := range map[string][2]string{"shown": {moved, renamed}, "unshown": {renamed, moved}} {
		for choice, want := range map[string]string{"new": `["new","st1","test","2020"]`, "haul2": `["haul2","st2","real","2021"]`} {
			t.Run(name+"_beside_a_move/"+choice, func(t *testing.T) {
				d := newDesk(t)
				base := d.bring("", hauls...)
				d.on(base, edits[0])
				nextMillisecond()
				d.on(base, edits[1])
				Must(d.Resolve(Patient, Resolution{ID: "a", Field: "eventID", Value: fmt.Appendf(nil, "%q", choice)}))
				hasConflicts(t, d.Peer, "")
				d.wantEvents("a", want)
			})
		}
	}
	t.Run("under_no_cruise_beside_a_move", func(t *testing.T) {
		d := newDesk(t)
		base := d.bring("", `{"occurrenceID":"a","datasetName":"survey","eventID":"haul1","parentEventID":"st1"}`, hauls[1])
		d.on(base, moved)
		nextMillisecond()
		d.on(base, renamed)
		d.wantEvents("a", `["new","st1"]`)
	})
	t.Run("stays_whole_if_its_move_is_reverted", func(t *testing.T) {
		d := newDesk(t)
		move := d.on(d.bring("", hauls...), moved)
		d.on(move, renamed)
		Must(d.Revert(Patient, RevertOptions{Root: move}))
		d.wantEvents("a", `["new","st2","real","2021"]`)
	})
}

func TestARecordWithNoParentGetsThatOfItsNewEvent(t *testing.T) {
	d := newDesk(t)
	d.on(d.bring("", `{"occurrenceID":"a","datasetName":"survey","eventID":"test"}`, hauls[1]), SetA(`"eventID":"haul2"`))
	d.wantEvents("a", `["haul2","st2","real","2021"]`)
}

func TestARecordWithNoParentLosesThatOfARejectedMove(t *testing.T) {
	dive := func(id string) string {
		return fmt.Sprintf(`{"occurrenceID":%q,"datasetName":"survey","eventID":"dive1"}`, id)
	}
	moved, renamed := SetA(`"eventID":"haul2"`), SetA(`"eventID":"dive2"`)
	for _, edits := range [][2]string{{moved, renamed}, {renamed, moved}} {
		t.Run("rejected", func(t *testing.T) {
			d := newDesk(t)
			base := d.bring("", dive("a"), hauls[1])
			d.on(base, edits[0])
			nextMillisecond()
			d.on(base, edits[1])
			Must(d.Resolve(Patient, Resolution{ID: "a", Field: "eventID", Value: []byte(`"dive2"`)}))
			d.wantEvents("a", `["dive2"]`)
		})
	}
	d := newDesk(t)
	d.on(d.on(d.bring("", dive("a"), dive("f"), hauls[1]), moved), SetA(`"eventID":"dive1"`))
	d.wantEvents("a", `["dive1"]`)
}

func TestMovesOfOneCommit(t *testing.T) {
	for name, c := range map[string]struct{ b, want string }{
		"renumbered":            {`"eventID":"haul9"`, `["haul2","st1","test","2020"]`},
		"into_a_moved_event":    {`"parentEventID":"st9","higherEventIDs":["c9"]`, `["haul2","st9","c9"]`},
		"into_one_that_follows": {`"parentEventID":"st5"`, `["haul2","st5","c5"]`},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			base := d.bring("", append([]string{haul("f", "survey", "haul5", "st5", `"c5"`)}, hauls...)...)
			d.on(base, SetA(`"eventID":"haul2"`)+"\n"+`{"op":"patch","id":"b","set":{`+c.b+"}}")
			d.wantEvents("a", c.want)
		})
	}
}

func TestAMoveAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	desk{f.Stations[0].Peer, t}.bring("", append([]string{haul("z", "survey", "ashore", "st7", `"c7"`)}, hauls...)...)
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{IDTo: "f"}))
	f.CutOff(true)
	for _, edit := range []string{`{"op":"patch","id":"b","set":{"parentEventID":"st9","higherEventIDs":["c9"]}}`, SetA(`"eventID":"haul2"`)} {
		Must(boat.Commit(Hasty, strings.NewReader(edit), CommitOptions{}))
	}
	if _, err := boat.Commit(Hasty, strings.NewReader(SetA(`"eventID":"ashore"`)), CommitOptions{}); !errors.Is(err, ErrBadInput) {
		t.Errorf("a move to a haul that is not aboard gives %v", err)
	}
	Must(boat.Commit(Hasty, strings.NewReader(SetA(`"eventID":"new"`)+"\n"+`{"op":"patch","id":"b","set":{"eventID":"new"}}`), CommitOptions{}))
	desk{boat.Peer, t}.wantEvents("a", `["new","st9","c9"]`)

	voyage := haul("v1", "survey", "haul8", "st8", `"c8"`) + "\n" + haul("v2", "survey", "haul8", "st8", `"c8"`)
	Must(boat.Import(Hasty, strings.NewReader(voyage), ImportOptions{}))
	Must(boat.Commit(Hasty, strings.NewReader(`{"op":"patch","id":"v1","set":{"eventID":"haul9"}}`), CommitOptions{}))
	desk{boat.Peer, t}.wantEvents("v1", `["haul9","st8","c8"]`)
}

func TestAMoveAtSeaOfALoneRecordIsInDoubt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	desk{f.Stations[0].Peer, t}.bring("", hauls...)
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Get(Patient, "a", ""))
	f.CutOff(true)
	if _, err := boat.Commit(Hasty, strings.NewReader(SetA(`"eventID":"haul2"`)), CommitOptions{}); !errors.Is(err, ErrBadInput) {
		t.Fatalf("it gives %v", err)
	}
	Must(boat.Commit(Hasty, strings.NewReader(SetA(`"eventID":"new","parentEventID":"st1"`)), CommitOptions{}))
	desk{boat.Peer, t}.wantEvents("a", `["new","st1","test","2020"]`)
}

func TestRevertOfAMove_LeavesAnEventUnderItsParent(t *testing.T) {
	d := newDesk(t)
	move := d.on(d.bring("", hauls...), SetA(`"eventID":"haul2"`))
	d.on(move, SetA(`"parentEventID":"st9","higherEventIDs":["c9"]`))
	Must(d.Revert(Patient, RevertOptions{Root: move}))
	d.wantEvents("a", `["haul2","st9","c9"]`)
}

func TestRevertOfAMove_AfterAChangeOfEvent(t *testing.T) {
	const back, stays = `"st1","test","2020"]`, `"st2","real","2021"]`
	for name, c := range map[string]struct {
		sets []string
		want string
	}{
		"renamed":           {[]string{`"eventID":"new"`}, `["new",` + back},
		"renamed_twice":     {[]string{`"eventID":"x"`, `"eventID":"new","n":1`}, `["new",` + back},
		"into_another_haul": {[]string{`"eventID":"haul2"`}, `["haul2",` + stays},
		"then_confirmed":    {[]string{`"eventID":"new"`, `"parentEventID":"st2","higherEventIDs":["real","2021"]`}, `["new",` + stays},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			move := d.on(d.bring("", hauls...), SetA(`"parentEventID":"st2"`))
			for _, set := range c.sets {
				d.on("", SetA(set))
			}
			r := Must(d.Revert(Patient, RevertOptions{Root: move}))
			if d.wantEvents("a", c.want); (r.LeftAloneCount == 1) != strings.HasSuffix(c.want, stays) {
				t.Errorf("the revert lists %v", r.LeftAlone)
			}
			hasConflicts(t, d.Peer, "")
		})
	}
}

func TestRevertOfAMove_AfterAChangeOfParent(t *testing.T) {
	for name, c := range map[string]struct{ others, want string }{
		"from_a_haul_that_stays": {"haul1", `["new","st2","real","2021"]`},
		"that_was_a_rename":      {"haul7", `["haul1","st2","real","2021"]`},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			move := d.on(d.bring("", hauls[0], hauls[1], haul("f", "survey", c.others, "st1", `"test","2020"`)), SetA(`"eventID":"new"`))
			d.on(move, SetA(`"parentEventID":"st2"`))
			r := Must(d.Revert(Patient, RevertOptions{Root: move}))
			if d.wantEvents("a", c.want); (r.LeftAloneCount == 1) != (c.others == "haul1") {
				t.Errorf("the revert lists %v", r.LeftAlone)
			}
		})
	}
}

func TestAMove_InAKeptDataSetNeedsNoOther(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	var rows []string
	for i := range 400 {
		rows = append(rows, haul(fmt.Sprint("z", i), "another", "haul2", "st8", `"c8"`))
	}
	desk{f.Stations[0].Peer, t}.bring("", append(rows, hauls...)...)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{Dataset: []string{"survey"}}))
	Must(boat.Commit(aboard, strings.NewReader(SetA(`"eventID":"haul2"`)), CommitOptions{}))
	desk{boat.Peer, t}.wantEvents("a", `["haul2","st2","real","2021"]`)
}

func TestRevertOfAMove_OfARenamedHaulAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	boat := f.Join("boat")
	desk{boat.Peer, t}.bring("", hauls...)
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{Dataset: []string{"survey"}}))
	f.CutOff(true)
	move := Must(boat.Commit(Hasty, strings.NewReader(SetA(`"parentEventID":"st2"`)), CommitOptions{}))
	Must(boat.Commit(Hasty, strings.NewReader(SetA(`"eventID":"new"`)), CommitOptions{}))
	Must(boat.Revert(aboard, RevertOptions{Root: move.Root}))
	desk{boat.Peer, t}.wantEvents("a", `["new","st1","test","2020"]`)
}

func TestAMove_AmongSurveysThatNameNoDataSet(t *testing.T) {
	t.Parallel()
	unnamed := func(id, event, parent string) string {
		return strings.Replace(fmt.Sprintf(`{"occurrenceID":%q,"eventID":%q,"parentEventID":%q}`, id, event, parent), `,"parentEventID":""`, "", 1)
	}
	f := NewFleet(t, 1, 4)
	desk{f.Stations[0].Peer, t}.bring("", unnamed("s1", "H1", "skua"), unnamed("s3", "H3", "skua"), unnamed("s5", "H5", "skua"), unnamed("s6", "H6", "tern1"))
	boat := f.Join("boat")
	boat.MustSync()
	d := desk{boat.Peer, t}
	d.bring("", unnamed("flat", "H2", ""), unnamed("t1", "H1", ""), unnamed("nested", "H4", "tern1"))
	base := d.on("", `{"op":"put","doc":`+unnamed("t5", "H5", "tern2")+"}")
	for _, c := range []struct{ id, to, want string }{
		{"flat", "H1", `["H1"]`},
		{"flat", "H3", `["H3"]`},
		{"flat", "H5", `["H5","tern2"]`},
		{"nested", "H5", `["H5","tern2"]`},
		{"nested", "H6", `["H6","tern1"]`},
		{"nested", "H3", "refused"},
	} {
		got, edit := "refused", fmt.Sprintf(`{"op":"patch","id":%q,"set":{"eventID":%q}}`, c.id, c.to)
		if r, err := d.Commit(Patient, strings.NewReader(edit), CommitOptions{Parent: base}); !errors.Is(err, ErrBadInput) {
			Check(t, err)
			got = eventsOf(Must(d.Get(Patient, c.id, r.Root)).Doc)
		}
		if got != c.want {
			t.Errorf("moving %s to %s gives %s, and not %s", c.id, c.to, got, c.want)
		}
	}
}

func TestAMove_ByAnExportToAnotherMembersHaulIsInDoubt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	desk{f.Stations[0].Peer, t}.bring("", `{"occurrenceID":"theirs","eventID":"H2","parentEventID":"S2"}`)
	boat := f.Join("boat")
	desk{boat.Peer, t}.bring("", `{"occurrenceID":"ours","eventID":"H1","parentEventID":"S1"}`)
	boat.MustSync()
	sheet := "occurrenceID,eventID,parentEventID,_root\nours,H2,S1," + Must(boat.Status(Patient)).Root + "\n"
	update := func(edited string) error {
		_, err := dwc.Import(Patient, boat, "-", ImportOptions{Update: true, Edited: edited}, dwc.Options{Name: "a.csv", Stdin: strings.NewReader(sheet)})
		return err
	}
	if err := update(""); !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), "--edited parentEventID") {
		t.Fatalf("the move gives %v", err)
	}
	Check(t, update("parentEventID"))
	if got := eventsOf(Must(boat.Get(Patient, "ours", "")).Doc); got != `["H2","S1"]` {
		t.Errorf("the record is in %s", got)
	}
}

func TestRevertOfAMove_WaitsForAHaulThatIsNotAboard(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	desk{f.Stations[0].Peer, t}.bring("", hauls[0], haul("z", "survey", "haul2", "st2", `"real"`))
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{IDTo: "b"}))
	f.CutOff(true)
	const above = `"parentEventID":"st2","higherEventIDs":["real"]`
	move := boat.MustCommit(SetA(above))
	boat.MustCommit(SetA(`"eventID":"haul2",` + above))
	if _, err := boat.Revert(aboard, RevertOptions{Root: move}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("the revert gives %v", err)
	}
	desk{boat.Peer, t}.wantEvents("a", `["haul2","st2","real"]`)
}

func TestRevertOfAMove_OfTwoHaulsLeavesARecordThatChangedBetweenThem(t *testing.T) {
	d := newDesk(t)
	const above = `"parentEventID":"st9","higherEventIDs":["c9"]`
	move := d.on(d.bring("", hauls...), SetA(above)+"\n"+`{"op":"patch","id":"b","set":{`+above+"}}")
	d.on(move, SetA(`"eventID":"haul2"`))
	if r := Must(d.Revert(Patient, RevertOptions{Root: move})); r.LeftAloneCount != 1 || !strings.HasPrefix(splitIn(r.Unjudged), "haul2") {
		t.Errorf("the revert lists %v, and says %v", r.LeftAlone, r.Unjudged)
	}
	d.wantEvents("a", `["haul2","st9","c9"]`)
	d.wantEvents("b", `["haul2","st2","real","2021"]`)
}

func TestRevertOfAMove_LeavesAllAboveAnEventThatWasConfirmed(t *testing.T) {
	for set, want := range map[string]string{
		`"eventID":"haul2"`:     `["haul2","st2","real","2021"]`,
		`"parentEventID":"st2"`: `["haul1","st2","real","2021"]`,
	} {
		t.Run(set, func(t *testing.T) {
			d := newDesk(t)
			move := d.on(d.bring("", hauls...), SetA(set))
			confirmed := d.on(move, SetA(set+`,"n":1`))
			d.undo(move)
			d.wantEvents("a", want)
			d.undo(confirmed)
			d.undo(move)
			d.wantEvents("a", `["haul1","st1","test","2020"]`)
		})
	}
}
