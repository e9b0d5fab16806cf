package undo_test

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	. "tidewater/test/harness"
)

func TestASyncTellsARestoredFolderWhatItHasImportedSince(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat, restored := f.Join("boat"), &TestPeer{T: t, Dir: t.TempDir()}
	d := desk{boat.Peer, t}
	d.bring("", DocA(`"x":1`))
	d.undo(d.bring("", `{"occurrenceID":"b"}`))
	boat.MustSync()
	Check(t, boat.Close())
	Check(t, os.CopyFS(restored.Dir, os.DirFS(boat.Dir)))
	boat.Adopt(Open(boat.Dir, boat.Options()))
	desk{boat.Peer, t}.bring("", DocA(`"x":2`))
	boat.MustSync()
	Check(t, boat.Close())

	restored.Adopt(Open(restored.Dir, restored.Options()))
	restored.MustSync()
	f.CutOff(true)
	Must(restored.Import(Hasty, strings.NewReader(DocA(`"x":1`)), ImportOptions{}))
	f.CutOff(false)
	restored.MustSync()
	holdsValues(t, restored.Peer, "a.x=1")
}

func TestAnImportAtSeaRemovesTheCopiesThatAPendingOneMade(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	boat := f.Join("boat")
	boat.MustSync()
	f.CutOff(true)
	rows := []string{`{"occurrenceID":"h","x":1}`, RepeatPrefix + `"occurrenceID":"h#2","x":1}`}
	for n := 2; n > 0; n-- {
		r := Must(boat.Import(WithTimeout(t.Context(), 100*time.Millisecond), strings.NewReader(strings.Join(rows[:n], "\n")), ImportOptions{}))
		if r.Removed != int64(2-n) || r.NotRemoved != 0 {
			t.Fatalf("the import reports %+v", r)
		}
	}
	f.CutOff(false)
	if r := boat.MustSync(); !boat.Has("h") || boat.Has("h#2") || !r.Settled || Must(boat.Status(Patient)).Pending > 0 {
		t.Errorf("the copy is still there, or its removal is not settled: %+v", r)
	}
}

func TestASyncShowsTheFieldThatAnImportAtSeaBroughtBack(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	desk{boat.Peer, t}.bring("", DocA(`"x":1,"y":1`))
	boat.MustSync()
	f.Stations[0].MustCommit(PutA(`"x":2`))
	f.Stations[0].MustSync()
	boat.MustSync()
	f.CutOff(true)
	if r := Must(boat.Import(WithTimeout(t.Context(), 100*time.Millisecond), strings.NewReader(DocA(`"x":2,"y":1`)), ImportOptions{})); r.Unchecked != 1 {
		t.Fatalf("the import reports %+v", r)
	}
	f.CutOff(false)
	if r := boat.MustSync(); r.Conflicts != 1 || !sightOf(boat.Peer).inConflict("a", "y") {
		t.Errorf("the sync reports %+v", r)
	}
}

// correctsOnACollectedRoot has a boat correct a row at sea, after a put of the record, and stay away beyond retention.
func correctsOnACollectedRoot(t *testing.T, put string) (SyncResult, sight) {
	f := NewFleet(t, 1, 4)
	f.Load(20)
	boat := f.Join("boat")
	desk{boat.Peer, t}.bring("", DocA(`"x":1,"y":1`), `{"occurrenceID":"b","x":1,"y":1}`)
	boat.MustSync()
	f.Stations[0].MustCommit(put, `{"op":"patch","id":"b","set":{"x":2}}`)
	f.Stations[0].MustSync()
	base := boat.MustSync().Root
	f.CutOff(true)
	if r := Must(boat.Import(Hasty, strings.NewReader(DocA(`"x":2,"y":1`)+"\n"+`{"occurrenceID":"b","x":2,"y":1,"z":1}`), ImportOptions{})); r.Unchecked != 2 {
		t.Fatalf("the import reports %+v", r)
	}
	f.CutOff(false)
	f.Stations[0].MustCommit(SetA(`"z":1`), `{"op":"patch","id":"b","set":{"w":1}}`)
	outlive(f, base)
	return boat.MustSync(), sightOf(boat.Peer)
}

func TestCollectedHead_CommandsSayToSync(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	boat := f.Join("boat")
	base := boat.MustSync().Root
	f.Stations[0].Rewrite(400, 1)
	outlive(f, base)
	_, keeping := boat.Keep(AWhile, West)
	_, committing := boat.Commit(AWhile, strings.NewReader(Remove(7)), CommitOptions{})
	_, updating := boat.Update(AWhile, Update{Selection: Selection{Filter: West}, Unset: []string{"eventDate"}})
	for command, err := range map[string]error{"keep": keeping, "commit": committing, "update": updating} {
		if !errors.Is(err, ErrCollected) || !strings.Contains(err.Error(), "run sync") {
			t.Errorf("%s gives %v", command, err)
		}
	}
}

func TestASyncShowsTheFieldThatAnImportOnACollectedRootBroughtBack(t *testing.T) {
	t.Parallel()
	if r, seen := correctsOnACollectedRoot(t, PutA(`"x":2`)); r.Conflicts != 2 || !seen.inConflict("a", "y") ||
		!seen.inConflict("b", "w") || seen.inConflict("b", "y") {
		t.Errorf("the sync reports %+v", r)
	}
}

func TestAnImportOnACollectedRootDoesNotRefillAnEmptiedRecordInSilence(t *testing.T) {
	t.Parallel()
	if r, seen := correctsOnACollectedRoot(t, `{"op":"put","doc":{"occurrenceID":"a"}}`); r.Conflicts != 2 || !seen.inConflict("a", "y") ||
		!seen.inConflict("b", "w") || seen.inConflict("b", "y") {
		t.Errorf("y is back, and the sync reports %+v", r)
	}
}

func TestACorrectedRowIsInConflictWithTheDeleteOfAReplacedRecord(t *testing.T) {
	d := newDesk(t)
	d.bring("", DocA(`"x":1,"y":1`))
	d.on("", PutA(`"x":2`))
	d.on("", deleteA)
	d.bring("", DocA(`"x":3,"y":1`))
	holdsValues(t, d.Peer, "a._deleted=true a.x=2 a.x=3 a.y=1")
	Must(d.Resolve(Patient, Resolution{ID: "a", Field: "_deleted", Value: json.RawMessage("true")}))
	d.bring("", DocA(`"x":3,"y":1`))
	holdsValues(t, d.Peer, "")
}

func TestAnImportThatIsSavedOnTheOnlyStationDoesNotTimeOut(t *testing.T) {
	d := newDesk(t)
	other, end, err := CoreOf(d.Peer).Syncer.Begin(Patient, true)
	Check(t, err)
	defer end()
	_, wait := op.Wait(other) // the indexing comes after a sync that gets nowhere
	defer wait.End()
	r, err := d.Import(Hasty, strings.NewReader(DocA(`"x":1`)), ImportOptions{})
	if holdsValues(t, d.Peer, "a.x=1"); err != nil || r.Root != Must(d.Status(Patient)).Root {
		t.Errorf("the import gives root %s: %v", r.Root, err)
	}
}
