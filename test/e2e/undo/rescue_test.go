package undo_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestARescueKeepsTheConflictOfAFieldThatWasUnsetAfterAPut(t *testing.T) {
	t.Parallel()
	for _, rescued := range []bool{false, true} {
		f := NewFleet(t, 1, 4)
		shore, boat := desk{f.Stations[0].Peer, t}, f.Join("boat")
		shore.on("", PutA(`"x":1,"y":1`))
		f.Stations[0].MustSync()
		base, aboard := boat.MustSync().Root, desk{boat.Peer, t}
		aboard.on("", PutA(`"x":2,"y":2`))
		aboard.on("", `{"op":"patch","id":"a","unset":["x"]}`)
		shore.on("", SetA(`"x":3`))
		f.Stations[0].MustSync()
		if rescued {
			boat = f.Join("boat")
			desk{boat.Peer, t}.on(base, aboard.pendingEdits()...)
		}
		boat.MustSync()
		var conflicts bytes.Buffer
		Check(t, boat.Conflicts(Patient, "", &conflicts))
		if !bytes.Contains(conflicts.Bytes(), []byte(`"field":"x"`)) || bytes.Count(conflicts.Bytes(), []byte("\n")) != 1 {
			t.Errorf("with a rescue (%v), the conflicts are %q", rescued, &conflicts)
		}
	}
}

func TestRescue_ByAMemberThatHasNotSynced(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	lost, first, second := f.Join("boat"), f.Join("boat"), f.Join("boat")
	lost.MustCommit(PutA(`"x":1,"slip":1`))
	file := desk{lost.Peer, t}.pendingEdits()
	first.MustCommit(file...)
	first.MustCommit(PutA(`"x":1`))
	first.MustSync()
	second.MustCommit(Put(1))

	f.CutOff(true)
	if _, err := second.Commit(Patient, strings.NewReader(strings.Join(file, "\n")), CommitOptions{}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("at sea, the rescue gives %v", err)
	}
	f.CutOff(false)
	second.Reopen(Options{})
	second.MustCommit(file...)
	if sent := second.MustSync(); sent.Commits != 2 || sent.Edits != 1 || !slices.Contains(second.All(""), DocA(`"x":1`)+"\n") { // one is its empty root
		t.Errorf("the second rescuer hands over %d commits, and has %v", sent.Commits, second.All(""))
	}
}

func TestConflicts_ListAnOriginalAndItsCopyOnce(t *testing.T) {
	t.Parallel()
	for _, crowded := range []bool{false, true} {
		f := NewFleet(t, 1, 4)
		shore, boat := desk{f.Stations[0].Peer, t}, f.Join("boat")
		base := boat.MustSync().Root
		boat.MustCommit(PutA(`"x":"twice"`))
		shore.on("", desk{boat.Peer, t}.pendingEdits()...)
		if shore.on(base, PutA(`"x":2`)); crowded {
			shore.crowd(base, "")
		}
		f.Stations[0].MustSync()
		boat.MustSync()
		var conflicts strings.Builder
		Check(t, boat.Conflicts(Patient, "", &conflicts))
		if n := strings.Count(conflicts.String(), `"twice"`); n != 1 {
			t.Errorf("crowded (%v): the value is listed %d times", crowded, n)
		}
	}
}

// loseSpare deletes the second copy of a run.
func loseSpare(p *TestPeer, run history.Info) {
	spares := Must(filepath.Glob(filepath.Join(p.Dir, "store", "*"+run.Hash.String()+".spare")))
	if len(spares) != 1 {
		p.T.Fatalf("the run has the spares %q", spares)
	}
	Check(p.T, os.Remove(spares[0]))
}

func lose(p *TestPeer, run history.Info) {
	loseSpare(p, run)
	Check(p.T, p.Core().DB.Unshelve([]history.Info{run}))
}

func TestALostPendingCommitCostsOnlyItself(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"its block", "its run", "its place on the shelf"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			boat := f.Join("boat")
			const haul = `{"occurrenceID":"haul","n":1}`
			boat.MustCommit(`{"op":"put","doc":{"occurrenceID":"before","n":1}}`)
			Must(boat.Import(Patient, strings.NewReader(haul), ImportOptions{}))
			_, parts, err := boat.Core().DB.Commits.Outgoing(Patient)
			Check(t, err)
			var doomed history.Info
			for _, p := range parts {
				if p.Parent.Tips != nil {
					doomed = p.Info
				}
			}
			for n := 2; n <= 4; n++ {
				boat.MustCommit(fmt.Sprintf(`{"op":"patch","id":"before","set":{"n":%d}}`, n))
				boat.MustCommit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"after","n":%d}}`, n))
				Check(t, boat.Core().DB.Commits.Seal())
			}
			run := Must(history.DecodeRun(Must(chunk.GetOne(Patient, boat.Core().Store, doomed.Hash))))
			loseSpare(boat, doomed)
			if harm == "its place on the shelf" {
				Check(t, boat.Core().DB.Unshelve([]history.Info{doomed}))
			}
			boat.Reopen(Options{}, func() {
				boat.Corrupt(map[chunk.Hash]bool{run.Blocks[0]: harm == "its block", doomed.Hash: harm == "its run"})
			})
			says := func(lines []string, what string) {
				t.Helper()
				if !strings.Contains(strings.Join(lines, "\n"), what) {
					t.Fatalf("%q doesn't say %q", lines, what)
				}
			}
			if _, err := boat.Sync(Hasty, SyncOptions{}); err == nil || !strings.Contains(err.Error(), "run repair") {
				t.Fatalf("sync gives %v", err)
			}
			says(Must(boat.Status(Patient)).Waiting, "run repair")

			_, _ = boat.Repair(Hasty) // which may give up waiting for other things
			boat.Reopen(Options{})
			says(Must(boat.Status(Patient)).Waiting, "has lost commits")
			says(boat.MustSync().Lost, doomed.Tip.Short())
			if r := Must(boat.Import(Patient, strings.NewReader(haul), ImportOptions{})); r.Unchanged > 0 {
				t.Errorf("importing the lost rows again gives %+v", r)
			}
			r := boat.MustSync()
			if r.Conflicts > 0 {
				t.Errorf("%+v", r)
			}
			want := []string{`{"occurrenceID":"after","n":4}`, `{"occurrenceID":"before","n":4}`, haul}
			if got := f.Stations[0].All(r.Root); !slices.Equal(strings.Fields(strings.Join(got, " ")), want) {
				t.Errorf("the shore has %q", got)
			}
			Eventually(t, "the station's head had the same", func() bool { return slices.Equal(f.Stations[0].All(""), f.Stations[0].All(r.Root)) })
		})
	}
}

func TestPendingCommitsOutliveAllOfABoatsPacks(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(5)
	boat := f.Join("boat")
	Must(boat.Import(Patient, Sightings(5, 10), ImportOptions{}))
	boat.MustCommit(Remove(5))
	boat.Reopen(Options{}, func() {
		for _, pack := range Must(filepath.Glob(filepath.Join(boat.Dir, "store", "*.pack"))) {
			Check(t, os.Remove(pack))
		}
	})
	if got := f.Stations[0].All(boat.SyncWith(f.Stations[0].Addr()).Root); len(got) != 9 {
		t.Errorf("the shore has %d records", len(got))
	}
}

func TestACommitThatWasHandedOverIsNotGivenUpWhileItsStationIsDown(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	boat, holder := f.Join("boat"), f.Stations[1]
	boat.MustSync()
	for n := range 2 {
		boat.MustCommit(Put(n))
		Check(t, boat.Core().DB.Commits.Seal())
	}
	before, parts, err := boat.Core().DB.Commits.Outgoing(Patient)
	Check(t, err)
	// The call breaks off when only one station has the first commit.
	Check(t, boat.Core().DB.Commits.EachRunChunk(Patient, parts[0].Info, func(c chunk.Chunk) error { return holder.Core().Store.Put(c, chunk.Chunk{}) }))
	Check(t, holder.Core().DB.Shelve(Patient, []history.Info{parts[0].Info}))
	lose(boat, parts[0].Info)

	holder.Reopen(Options{}, func() {
		if r, err := boat.Repair(WithTimeout(Patient, 2*time.Second)); !errors.Is(err, ErrUnreachable) || len(r.Lost) > 0 || !boat.Core().DB.Head().Equal(before.Head) {
			t.Errorf("repair gives %+v, %v", r, err)
		}
	})
	Eventually(t, "repair fetched the commit", func() bool {
		r, err := boat.Repair(Patient)
		if len(r.Lost) > 0 {
			t.Fatalf("repair has given up %q", r.Lost)
		}
		return err == nil
	})
	if boat.MustSync(); !boat.Has(IDOf(0)) || !boat.Has(IDOf(1)) {
		t.Error("a record is gone")
	}
}

func TestADeletedRecordStaysDeletedIfALostCommitTurnsUp(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"ashore", "at sea"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			boat, other := f.Join("boat"), f.Join("boat")
			boat.MustCommit(Put(0), Put(1))
			_, parts, err := boat.Core().DB.Commits.Outgoing(Patient)
			Check(t, err)
			parcel := Must(boat.Core().DB.Pack(Patient, other.Core().DB.Commits.Holdings(), func(c chunk.Chunk) error { return other.Core().Store.Put(c, chunk.Chunk{}) }))
			Check(t, other.Core().DB.Unpack(Patient, parcel))
			boat.MustCommit(fmt.Sprintf(`{"op":"delete","id":%q}`, IDOf(0)))
			Check(t, boat.Core().DB.Commits.Seal())
			lose(boat, parts[0].Info)
			if r, err := boat.Repair(WithTimeout(Patient, 2*time.Second)); !errors.Is(err, ErrUnreachable) || len(r.Lost) > 0 {
				t.Fatalf("repair gives %+v, %v", r, err)
			}

			if where == "ashore" {
				other.MustSync()
			} else {
				other.MustServe(ServeOptions{ManualSync: true})
			}
			Eventually(t, "repair fetched the commit", func() bool {
				r, err := boat.Repair(WithTimeout(Patient, 6*time.Second))
				return err == nil && len(r.Lost) == 0
			})
			if boat.Has(IDOf(0)) {
				t.Error("the record is back aboard")
			}
			if got := f.Stations[0].All(boat.MustSync().Root); len(got) != 1 {
				t.Errorf("the shore has %q", got)
			}
		})
	}
}

func TestARescueKeepsConflicts(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	shore, lost := desk{f.Stations[0].Peer, t}, f.Join("boat")
	aboard := desk{lost.Peer, t}
	aboard.bring("", `{"occurrenceID":"b","x":1,"y":1}`)
	shore.on("", PutA(`"x":0,"y":0`), `{"op":"put","doc":{"occurrenceID":"c","x":1}}`, `{"op":"put","doc":{"occurrenceID":"d","x":1}}`)
	f.Stations[0].MustSync()
	older := lost.MustSync().Root
	slip := aboard.on("", `{"op":"delete","id":"d"}`)
	lost.MustSync()
	shore.on("", SetA(`"y":7`), `{"op":"patch","id":"b","set":{"y":7}}`)
	f.Stations[0].MustSync()
	base := lost.MustSync().Root

	aboard.on(older, SetA(`"y":8`))
	aboard.on(base, SetA(`"x":1`), `{"op":"delete","id":"c"}`)
	aboard.on(base, SetA(`"x":2`), `{"op":"patch","id":"c","set":{"x":2}}`)
	aboard.bring("", `{"occurrenceID":"b","x":2,"y":1}`)
	aboard.undo(slip)
	const want = "a.x=1 a.x=2 a.y=7 a.y=8 b.x=2 b.y=1 b.y=7 c._deleted=true c.x=2 d.x=1"
	holdsValues(t, lost.Peer, want)

	operator := f.Join("boat")
	desk{operator.Peer, t}.on(base, aboard.pendingEdits()...)
	operator.MustSync()
	holdsValues(t, operator.Peer, want)
}

// The file has the other boat's commit too, which that boat then hands over itself.
func TestARescueAfterASwapKeepsBothBoatsEdits(t *testing.T) {
	t.Parallel()
	for revoked := range 2 {
		f := NewFleet(t, 1, 4)
		shore := desk{f.Stations[0].Peer, t}
		shore.on("", PutA(`"x":0`))
		base := f.Stations[0].MustSync().Root
		boats := []*TestPeer{f.Join("boat"), f.Join("boat")}
		for i, boat := range boats {
			boat.MustSync()
			desk{boat.Peer, t}.on("", SetA(fmt.Sprintf(`"x":%d`, i+1)))
		}
		boats[0].SyncWith(boats[1].MustServe(ServeOptions{ManualSync: true}).Addr())
		Check(t, shore.Revoke(Patient, Must(boats[revoked].Status(Patient)).Peer))
		shore.on(base, desk{boats[revoked].Peer, t}.pendingEdits()...)
		f.Stations[0].MustSync()
		boats[1-revoked].MustSync()
		f.Stations[0].MustSync()
		holdsValues(t, shore.Peer, "a.x=1 a.x=2")
	}
}

func TestARescueKeepsTheEditsBeforeADelete(t *testing.T) {
	t.Parallel()
	const correct = `{"op":"patch","id":"a","set":{"x":2},"unset":["wrong"]}`
	for name, c := range map[string]struct {
		edit func(aboard desk, older, base string)
		want string
	}{
		"a patch":           {func(d desk, _, _ string) { d.on("", correct) }, "a.x=2"},
		"a put":             {func(d desk, _, _ string) { d.on("", PutA(`"x":2`)) }, "a.x=2"},
		"two sides":         {func(d desk, _, base string) { d.on(base, correct); d.on(base, SetA(`"x":3`)) }, "a.x=2 a.x=3"},
		"on an older root":  {func(d desk, older, _ string) { d.on(older, correct) }, "a.x=2"},
		"a delete and back": {func(d desk, _, _ string) { d.on("", correct); d.undo(d.on("", deleteA)) }, "a.x=2"},
		"too many to hold": {func(d desk, _, _ string) {
			for range 17 {
				d.on("", PutA(`"pad":"`+strings.Repeat("x", 1_000_000)+`"`))
			}
			d.on("", PutA(`"x":2`))
		}, "a.x=2"},
		"more puts than sides": {func(d desk, older, _ string) {
			d.on(older, correct)
			for n := range 1030 {
				d.on("", PutA(fmt.Sprint(`"x":`, n)))
			}
		}, "a.x=1029"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			shore, lost, operator := desk{f.Stations[0].Peer, t}, f.Join("boat"), f.Join("boat")
			shore.on("", PutA(`"x":1,"wrong":1`), `{"op":"put","doc":{"occurrenceID":"b"}}`)
			f.Stations[0].MustSync()
			older := lost.MustSync().Root
			shore.on("", `{"op":"delete","id":"b"}`)
			f.Stations[0].MustSync()
			base, aboard := lost.MustSync().Root, desk{lost.Peer, t}
			c.edit(aboard, older, base)
			aboard.on("", deleteA)

			desk{operator.Peer, t}.on(base, aboard.pendingEdits()...)
			holdsValues(t, operator.Peer, "")
			shore.on("", SetA(`"note":1`))
			f.Stations[0].MustSync()
			operator.MustSync()
			holdsValues(t, operator.Peer, "a._deleted=true a.note=1 "+c.want)
		})
	}
}

func TestARescueKeepsTheValuesOfADeletedRecordThatIsCrowdedAndMuchEdited(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	shore, lost, operator := desk{f.Stations[0].Peer, t}, f.Join("boat"), f.Join("boat")
	shore.on("", PutA(`"x":0,"wrong":1`))
	f.Stations[0].MustSync()
	base, aboard := lost.MustSync().Root, desk{lost.Peer, t}
	for range 4 {
		aboard.crowd(base, `"x":1,`)
	}
	aboard.on(base, PutA(`"x":2`))
	aboard.on("", deleteA)

	desk{operator.Peer, t}.on(base, aboard.pendingEdits()...)
	holdsValues(t, operator.Peer, "")
	shore.on("", SetA(`"note":1`))
	f.Stations[0].MustSync()
	operator.MustSync()
	if seen := sightOf(operator.Peer); !seen.facts[fact{"a", "x", "1"}] || !seen.facts[fact{"a", "x", "2"}] || seen.facts[fact{"a", "wrong", "1"}] {
		t.Errorf("the record is back with x=%s and wrong=%s", seen.docs["a"]["x"], seen.docs["a"]["wrong"])
	}
}

func (d desk) pendingEdits() []string {
	var file bytes.Buffer
	Check(d.t, d.PendingEdits(Patient, Filter{}, &file))
	return strings.Split(file.String(), "\n")
}

func TestARescueKeepsTheConflictsOfARecordWithVeryManyEdits(t *testing.T) {
	lost := newDesk(t)
	for range 17 {
		lost.on("", PutA(`"pad":"`+strings.Repeat("x", 1_000_000)+`"`))
	}
	base := lost.on("", PutA(`"x":0`))
	lost.on(base, SetA(`"x":"one"`))
	lost.on(base, SetA(`"x":2`))
	other := desk{Must(Init(t.TempDir(), 0, Options{})), t}
	defer other.Close()
	other.on("", lost.pendingEdits()...)
	holdsValues(t, other.Peer, `a.x="one" a.x=2`)
}

func TestARescueOnCollectedRootsKeepsConflicts(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"boat", "station"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			f.Load(20)
			shore, lost := desk{f.Stations[0].Peer, t}, f.Join("boat")
			shore.on("", PutA(`"x":0,"y":0,"z":0`), `{"op":"put","doc":{"occurrenceID":"b","x":1}}`, `{"op":"put","doc":{"occurrenceID":"c","x":1}}`)
			f.Stations[0].MustSync()
			older := lost.MustSync().Root
			shore.on("", `{"op":"patch","id":"c","set":{"x":2}}`)
			f.Stations[0].MustSync()
			base := lost.MustSync().Root
			aboard := desk{lost.Peer, t}
			aboard.on("", SetA(`"x":1,"y":1`), `{"op":"patch","id":"b","set":{"x":2}}`)
			aboard.on(older, `{"op":"patch","id":"c","set":{"x":3}}`)
			edits := aboard.pendingEdits()
			Check(t, lost.Close())
			shore.on("", SetA(`"x":2`), `{"op":"delete","id":"b"}`)
			outlive(f, base)
			f.AwaitCollected(older)

			operator := f.Stations[0]
			if role == "boat" {
				operator = f.Join("boat")
			}
			if _, err := operator.Commit(Patient, strings.NewReader(`{"op":"patch","id":"d","set":{"x":1}}`), CommitOptions{Parent: base}); !errors.Is(err, ErrBadInput) {
				t.Errorf("patching a record that never was gives %v", err)
			}
			desk{operator.Peer, t}.on(base, edits...)
			for range 2 {
				var got []string
				for f := range sightOf(operator.Peer).facts {
					if len(f.id) == 1 {
						got = append(got, f.id+"."+f.field+"="+f.value)
					}
				}
				if slices.Sort(got); strings.Join(got, " ") != "a.x=1 a.x=2 a.y=1 a.z=0 b._deleted=true b.x=2 c.x=2 c.x=3" {
					t.Errorf("the values are %s", got)
				}
				operator.MustSync()
			}
			f.AwaitAllCopies()
		})
	}
}

func TestARescueKeepsCredits(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	lost, operator := desk{f.Join("boat").Peer, t}, desk{f.Join("boat").Peer, t}
	lost.bring(Credit{Title: "Cod", Licence: "CC-BY-NC"}.Message(""), DocA(`"x":1`))
	Must(lost.Import(Patient, strings.NewReader(`{"occurrenceID":"b","x":1}`), ImportOptions{Replace: true, Message: Credit{Title: "Hake", Licence: "CC0"}.Message("")}))
	lost.on("", SetA(`"y":2`), `{"op":"put","doc":{"occurrenceID":"c","x":1}}`)
	operator.on(Must(lost.Status(Patient)).Base, lost.pendingEdits()...)
	for id, want := range map[string]string{"a": "Cod. Licence: CC-BY-NC.", "b": "Hake. Licence: CC0.", "c": ""} {
		for _, d := range []desk{lost, operator} {
			got := Must(d.Query(Patient, Query{Filter: Filter{IDFrom: id, IDTo: id + "z"}, Count: true, Credits: true}, nil)).Credits.Lines()
			if text := strings.Join(got, " "); !strings.Contains(text, want) || want == "" && text != "" {
				t.Errorf("%s is credited to %q", id, got)
			}
		}
	}
}

func TestARescuedImportIsNotCombinedWithAListThatItLeftOut(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	station, boat := f.Stations[0], f.Join("boat")
	boat.MustCommit(PutA(`"x":1,"m":[{"measurementType":"l"}]`))
	base := boat.MustSync().Root
	boat.MustCommit(SetA(`"m":[{"measurementType":"l"},{"measurementType":"w"}]`))
	desk{boat.Peer, t}.bring("", DocA(`"x":2`))
	var edits, listed bytes.Buffer
	Check(t, boat.PendingEdits(Patient, Filter{}, &edits))
	Must(station.Commit(Patient, &edits, CommitOptions{Parent: base}))
	Check(t, station.ExplainConflicts(Patient, ConflictQuery{Before: 10}, &listed))
	if c := decodeLines[Conflict](&listed)[0]; c.Field != "m" || c.Combined != nil {
		t.Errorf("keeping both edits of %s gives %s", c.Field, c.Combined)
	}
}

func TestRescue_AsksBeforeARevertDeletesOthersRecords(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	var puts []string
	for i := range 20 {
		puts = append(puts, Put(i))
	}
	added := f.Stations[0].MustCommit(puts...)
	f.Stations[0].MustSync()
	boat, heir := f.Join("boat"), f.Join("boat")
	boat.MustSync()
	heir.MustSync()
	Must(boat.Revert(Patient, RevertOptions{Root: added}))
	var file strings.Builder
	Check(t, boat.PendingEdits(Patient, Filter{}, &file))
	if _, err := heir.Commit(Patient, strings.NewReader(file.String()), CommitOptions{Ask: true}); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("the rescue gives %v", err)
	}
}
