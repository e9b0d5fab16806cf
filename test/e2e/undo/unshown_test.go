package undo_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

var onlyA = Filter{IDFrom: "a", IDTo: "b"}

// apart makes each edit on the root of a put of some fields.
func (d desk) apart(fields string, edits ...string) (base string) {
	base = d.on("", PutA(fields))
	for _, edit := range edits {
		d.on(base, edit)
		nextMillisecond()
	}
	return base
}

// nextMillisecond waits until a commit would be later than the last, and so be the one that is shown.
func nextMillisecond() { time.Sleep(2 * time.Millisecond) }

// hasConflicts checks those of record a, as "field=value|value", with the shown value first.
func hasConflicts(t *testing.T, p *Peer, want string) {
	t.Helper()
	var lines bytes.Buffer
	Check(t, p.ExplainConflicts(Patient, ConflictQuery{ID: "a", Unshown: true}, &lines))
	var got []string
	for _, c := range decodeLines[Conflict](&lines) {
		var values []string
		for _, v := range c.Values {
			values = append(values, string(v.Value))
		}
		got = append(got, c.Field+"="+strings.Join(slices.Compact(values), "|"))
	}
	if strings.Join(got, " ") != want {
		t.Errorf("the conflicts are %s, want %s", got, want)
	}
}

func TestUpdateReplacesOnlyTheValueThatIsShown(t *testing.T) {
	t.Parallel()
	scenes := map[string]struct {
		play    func(d desk)
		unshown string
	}{
		"of_two_patches":    {func(d desk) { d.apart(`"x":0`, SetA(`"x":1`), SetA(`"x":2`)) }, "1"},
		"beside_an_unset":   {func(d desk) { d.apart(`"x":0`, SetA(`"x":null`), SetA(`"x":2`)) }, "null"},
		"beside_a_put":      {func(d desk) { d.apart(`"x":0`, PutA(`"y":1`), SetA(`"x":2`)) }, "null"},
		"of_a_large_record": {func(d desk) { d.crowd(d.apart(`"x":0`, SetA(`"x":1`)), `"x":2,`) }, "1"},
	}
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			scene.play(d)
			u := setting(onlyA, "x", "7")
			u.DryRun = true
			if preview := Must(d.Update(Patient, u)); preview.Conflicted != 1 || fmt.Sprintf("%s", preview.Sample[0].Unshown["x"]) != "["+scene.unshown+"]" {
				t.Errorf("the preview has %d in conflict, with %s", preview.Conflicted, preview.Sample[0].Unshown)
			}
			u.DryRun = false
			done := Must(d.Update(Patient, u))
			hasConflicts(t, d.Peer, "x=7|"+scene.unshown)
			if name != "of_a_large_record" {
				d.undo(done.Root)
				hasConflicts(t, d.Peer, "x=2|"+scene.unshown)
			}
			u.DryRun = true
			Must(d.Import(Patient, strings.NewReader(DocA(`"x":8`)), ImportOptions{Update: true, Parent: Must(d.Update(Patient, u)).Root}))
			hasConflicts(t, d.Peer, "x=8|"+scene.unshown)
		})
	}
}

func TestUpdateOfSeveralFieldsLeavesOnlyTheDisputedOneInConflict(t *testing.T) {
	d := newDesk(t)
	d.apart(`"x":0`, PutA(`"x":1,"y":0`), PutA(`"x":2,"y":0`))
	u := setting(onlyA, "x", "3")
	u.Set["y"], u.Set["z"] = []byte("3"), []byte("3")
	done := Must(d.Update(Patient, u))
	hasConflicts(t, d.Peer, "x=3|1")
	d.undo(done.Root)
	hasConflicts(t, d.Peer, "x=2|1")
	holdsValues(t, d.Peer, "a.x=1 a.x=2 a.y=0")
}

func TestUpdateSparesEveryPutThatLeftItsFieldOut(t *testing.T) {
	d := newDesk(t)
	base := d.apart(`"x":0`, SetA(`"x":2`), PutA(`"y":1`))
	last := d.on(base, PutA(`"y":1`))
	Must(d.Update(Patient, setting(onlyA, "x", "7")))
	d.on(last, SetA(`"x":7`))
	hasConflicts(t, d.Peer, "x=7|null")
}

func TestDeleteByFilterTriesEachSideWhole(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		unshown, shown string
		filter         Filter
	}{
		"name_and_genus": {`"scientificName":"Molva molva","genus":"Molva"`, `"scientificName":"Gadus ogac","genus":"Gadus"`, Filter{Taxon: []string{"Gadus"}}},
		"position":       {`"decimalLatitude":8,"decimalLongitude":8`, `"decimalLatitude":1,"decimalLongitude":1`, Filter{WKT: "POLYGON((0 0,10 0,0 10,0 0))"}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.apart(`"x":0`, SetA(c.unshown), SetA(c.shown))
			if done := Must(d.Delete(Patient, Selection{Filter: c.filter})); done.Conflicted != 1 || !Must(d.Get(Patient, "a", "")).Conflicted {
				t.Errorf("it did %+v", done)
			}
		})
	}
}

func TestDeleteByFilterTriesASideOfSeveralCommits(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	for _, genus := range []string{"Molva", "Gadus"} {
		d.on(d.on(base, SetA(`"scientificName":"`+genus+` minor"`)), SetA(`"genus":"`+genus+`"`))
		nextMillisecond()
	}
	if done := Must(d.Delete(Patient, Selection{Filter: Filter{Taxon: []string{"Gadus"}}})); done.Conflicted != 1 {
		t.Errorf("it did %+v", done)
	}
}

func TestDeleteByFilterTriesOnlyReportedPositions(t *testing.T) {
	d := newDesk(t)
	d.apart(`"x":0`, SetA(`"decimalLatitude":1,"decimalLongitude":1`), SetA(`"decimalLatitude":8,"decimalLongitude":8`))
	strip := Filter{WKT: "POLYGON((1 0,10 9,9 10,0 1,1 0))"}
	if done := Must(d.Delete(Patient, Selection{Filter: strip})); done.Changed != 1 || done.Conflicted != 0 {
		t.Errorf("it did %+v", done)
	}
}

func TestUpdateWritesNothingWhereNothingChanges(t *testing.T) {
	d := newDesk(t)
	d.apart(`"x":0,"y":0`, deleteA, SetA(`"x":1`), SetA(`"x":2`))
	Must(d.Update(Patient, setting(onlyA, "x", "2")))
	if last := Must(d.Log(Patient, "", 1))[0]; last.Edits != 0 {
		t.Errorf("it wrote %d edits", last.Edits)
	}
	u := setting(onlyA, "y", "0")
	u.Set["z"], u.Parent = []byte("1"), Must(d.Status(Patient)).Root
	d.on("", SetA(`"y":5`))
	Must(d.Update(Patient, u))
	hasConflicts(t, d.Peer, "_deleted=false|true x=2|1")
}

func TestDeleteByFilterMakesNoChoice(t *testing.T) {
	t.Parallel()
	const names = `scientificName="Gadus ogac"|"Gadus morhua"`
	for name, c := range map[string]struct {
		filter Filter
		stays  int64
	}{
		"one_side_matches":          {Filter{Species: []string{"Gadus ogac"}}, 1},
		"one_side_is_in_the_taxon":  {Filter{Taxon: []string{"Gadus ogac"}}, 1},
		"both_are_in_the_taxon":     {Filter{Taxon: []string{"Gadus"}}, 0},
		"the_filter_is_not_of_them": {onlyA, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.apart(`"x":0`, SetA(`"scientificName":"Gadus morhua"`), SetA(`"scientificName":"Gadus ogac"`))
			done := Must(d.Delete(Patient, Selection{Filter: c.filter}))
			if _, err := d.Get(Patient, "a", ""); done.Conflicted != c.stays || (err == nil) != (c.stays == 1) {
				t.Fatalf("it did %+v, and the record gives %v", done, err)
			} else if c.stays == 1 {
				hasConflicts(t, d.Peer, "_deleted=false|true "+names)
			}
			d.undo(done.Root)
			hasConflicts(t, d.Peer, names)
		})
	}
}

func TestPatchOfOneCoordinateLeavesTheOtherInConflict(t *testing.T) {
	d := newDesk(t)
	d.apart(`"decimalLatitude":55,"decimalLongitude":3`, SetA(`"decimalLongitude":4`), SetA(`"decimalLongitude":-3`))
	d.on("", SetA(`"decimalLatitude":56`))
	hasConflicts(t, d.Peer, "decimalLongitude=-3|4 decimalLatitude=56|55")
	d.on("", SetA(`"decimalLatitude":56,"decimalLongitude":4`))
	hasConflicts(t, d.Peer, "")
}

func TestPatchOfOneCoordinateReplacesTheShownPosition(t *testing.T) {
	d := newDesk(t)
	d.apart(`"decimalLatitude":55,"decimalLongitude":3`,
		SetA(`"decimalLatitude":53,"decimalLongitude":4`), SetA(`"decimalLatitude":54,"decimalLongitude":-3`))
	d.on("", SetA(`"decimalLatitude":56`))
	hasConflicts(t, d.Peer, "decimalLongitude=-3|4 decimalLatitude=56|53")
}

func TestResolveRefusesWhatHasComeSince(t *testing.T) {
	t.Parallel()
	at := func(lat, lon int) string { return fmt.Sprintf(`"decimalLatitude":%d,"decimalLongitude":%d`, lat, lon) }
	refuses := func(d desk, r Resolution, shared bool) {
		if _, err := d.Resolve(Patient, r); !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), "since") {
			d.t.Fatalf("it gives %v", err)
		}
		Check(d.t, d.ExplainConflicts(Patient, ConflictQuery{Shared: shared}, io.Discard))
		Must(d.Resolve(Patient, r))
		hasConflicts(d.t, d.Peer, "")
	}
	for name, moves := range map[string][]string{
		"another_longitude":            {at(56, 3), at(57, 3), at(57, 9)},
		"listed_coordinates_in_a_pair": {at(56, 3), at(57, 4), at(57, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			base := d.apart(at(55, 3), SetA(moves[0]), SetA(moves[1]))
			Check(t, d.Conflicts(Patient, "", io.Discard))
			d.on(base, SetA(moves[2]))
			refuses(d, Resolution{ID: "a", Field: "decimalLatitude", Value: json.RawMessage("56")}, false)
		})
	}
	for _, shared := range []bool{false, true} {
		t.Run(fmt.Sprint("the_last_choice/shared_", shared), func(t *testing.T) {
			d := newDesk(t)
			base := d.apart(`"x":0`, SetA(`"x":1`), SetA(`"x":2`))
			Check(t, d.ExplainConflicts(Patient, ConflictQuery{Shared: shared}, io.Discard))
			r := Resolution{ID: "a", Field: "x", Value: json.RawMessage("1")}
			Must(d.Resolve(Patient, r))
			d.on(base, SetA(`"x":3`))
			refuses(d, r, shared)
		})
	}
}

func TestResolveRefusesIfTheNoteOfTheListIsDamaged(t *testing.T) {
	d := newDesk(t)
	base := d.apart(`"x":0`, SetA(`"x":1`), SetA(`"x":2`))
	d.list(ConflictQuery{})
	d.on(base, SetA(`"x":3`))
	var damage chunk.Batch
	damage.Set("shown-conflicts", []byte{0xff})
	Check(t, CoreOf(d.Peer).Store.Apply(&damage))
	d.refusesToResolve("a", "x", "1")
	d.list(ConflictQuery{})
	Must(d.Resolve(Patient, Resolution{ID: "a", Field: "x", Value: json.RawMessage("1")}))
}

func TestConflictsOfAPendingImport(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) (*Fleet, *TestPeer) {
		t.Parallel()
		f := NewFleet(t, 1, 4)
		f.Load(400)
		return f, f.Join("boat")
	}
	t.Run("over_an_edit_aboard", func(t *testing.T) {
		f, boat := start(t)
		desk{boat.Peer, t}.bring("", DocA(`"x":1,"y":1`))
		boat.MustSync()
		f.Stations[0].MustCommit(SetA(`"x":111`))
		f.Stations[0].MustSync()
		boat.MustSync()
		desk{boat.Peer, t}.bring("", DocA(`"x":1,"y":2`))
		if r := Must(boat.Get(Patient, "a", "")); !r.Conflicted || r.ConflictsUnknown {
			t.Errorf("the record is %+v", r)
		}
		if done := Must(boat.Update(Patient, setting(onlyA, "x", "7"))); done.Conflicted != 1 {
			t.Errorf("the update did %+v", done)
		}
		boat.MustSync()
		hasConflicts(t, boat.Peer, "x=7|111")
	})
	t.Run("over_a_position", func(t *testing.T) {
		f, boat := start(t)
		desk{boat.Peer, t}.bring("", DocA(`"x":1`))
		desk{f.Stations[0].Peer, t}.bring("", DocA(`"x":2,"decimalLatitude":11,"decimalLongitude":12`))
		boat.MustSync()
		Must(boat.Import(Patient, strings.NewReader(DocA(`"x":2`)), ImportOptions{Corrects: true}))
		f.CutOff(true)
		Must(boat.Resolve(Hasty, Resolution{ID: "a", Field: "decimalLatitude", Value: json.RawMessage("11")}))
		if doc := Must(boat.Get(Hasty, "a", "")).Doc; !bytes.Contains(doc, []byte(`"decimalLongitude":12`)) {
			t.Errorf("the record is %s", doc)
		}
	})
	t.Run("among_its_own_edits_at_sea", func(t *testing.T) {
		f, boat := start(t)
		f.Stations[0].MustCommit(PutA(`"x":111`))
		f.Stations[0].MustSync()
		boat.MustSync()
		f.CutOff(true)
		trip{TestPeer: boat}.imports(DocA(`"x":0`))
		d, base := desk{boat.Peer, t}, Must(boat.Get(Hasty, "a", "")).Root
		d.on(base, SetA(`"x":1`))
		d.on(base, SetA(`"x":2`))
		var lines bytes.Buffer
		err := boat.Conflicts(Hasty, "", &lines)
		if listed := decodeLines[Conflict](&lines); !errors.Is(err, ErrPartial) || len(listed) != 1 || len(listed[0].Values) != 2 {
			t.Errorf("the conflicts are %+v, and %v", listed, err)
		}
		if err := boat.ExplainConflicts(Hasty, ConflictQuery{ID: "a"}, io.Discard); !errors.Is(err, ErrPartial) {
			t.Errorf("those of its id give %v", err)
		}
		Must(boat.Resolve(Hasty, Resolution{ID: "a", Field: "x", Value: json.RawMessage("1")}))
		f.CutOff(false)
		boat.MustSync()
		hasConflicts(t, boat.Peer, "x=1|111") // the choice has spared what it could not see
	})
	t.Run("over_a_record_ashore", func(t *testing.T) {
		f, boat := start(t)
		f.Stations[0].MustCommit(PutA(`"x":1`))
		f.Stations[0].MustSync()
		boat.MustSync()
		f.CutOff(true)
		trip{TestPeer: boat}.imports(DocA(`"x":2`))
		if r := Must(boat.Get(Hasty, "a", "")); r.Conflicted || !r.ConflictsUnknown {
			t.Errorf("at sea the record is %+v", r)
		}
		if err := boat.ExplainConflicts(Hasty, ConflictQuery{ID: "a"}, io.Discard); !errors.Is(err, ErrPartial) {
			t.Errorf("at sea its conflicts give %v", err)
		}
		f.CutOff(false)
		Eventually(t, "a station answered", func() bool { return !Must(boat.Get(Patient, "a", "")).ConflictsUnknown })
		if r := Must(boat.Get(Patient, "a", "")); !r.Conflicted {
			t.Errorf("in port the record is %+v", r)
		}
	})
}

func TestARescuedUpdateStillSparesWhatItHadNotShown(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	desk{f.Stations[0].Peer, t}.apart(`"x":0`, SetA(`"x":1`), SetA(`"x":2`))
	f.Stations[0].MustSync()
	lost, rescuer := f.Join("boat"), f.Join("boat")
	Must(lost.Update(Patient, setting(onlyA, "x", "7")))
	var file bytes.Buffer
	Check(t, lost.PendingEdits(Patient, Filter{}, &file))
	Must(rescuer.Commit(Patient, &file, CommitOptions{}))
	rescuer.MustSync()
	hasConflicts(t, rescuer.Peer, "x=7|1")
}
