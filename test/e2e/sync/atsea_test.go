package sync_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestBoatsSwapCommitsServeChunksAndCarryThemAshore(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(600)
	station := f.Stations[0]
	a, b := f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Must(a.Keep(Patient, West))
	Must(b.Keep(Patient, East))
	station.MustCommit(Put(3000))
	station.MustSync()
	later := f.Join("boat") // on a base that the others lack
	f.CutOff(true)

	a.MustCommit(Patch(1, `"count":1`), Put(1000))
	b.MustCommit(Patch(19, `"count":2`), Remove(18))
	swapped := a.SyncWith(b.Addr())
	if theirs := Must(b.Status(Patient)); swapped.Settled || swapped.Commits != 1 || swapped.Edits != 2 || swapped.Root != theirs.Root || theirs.Pending != 2 {
		t.Errorf("after a swap, one boat says %+v, and the other %+v", swapped, theirs)
	}
	seen := Must(a.Ask(Patient, Query{Filter: East})) // from the other boat's kept area

	later.MustCommit(Put(1019))
	later.SyncWith(b.Addr())
	if carried := a.SyncWith(b.Addr()).Carried; carried != 1 || Must(b.Status(Patient)).Carried != 1 {
		t.Errorf("%d commits are carried", carried)
	}
	Check(t, errors.Join(b.Close(), later.Close()))
	a.Restart()
	f.CutOff(false)
	result := a.MustSync()
	if result.Commits != 3 || result.Carried != 0 || !a.Has(IDOf(1019)) {
		t.Errorf("ashore: %+v", result)
	}
	want := slices.DeleteFunc(Must(station.Ask(Patient, Query{Filter: East, Root: result.Root, Scan: true})),
		func(line string) bool { return strings.Contains(line, IDOf(1019)) })
	if !slices.Equal(seen, want) {
		t.Errorf("at sea the boat saw %d records, which are not the %d ashore", len(seen), len(want))
	}
}

func TestKeepingAgainInAnotherIndexLeavesPendingEditsReadable(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(4000)
	boat := f.Join("boat")
	boat.MustSync()
	species := Filter{Species: []string{"Species 1"}}
	kept := Filter{Species: species.Species, BBox: West.BBox}
	Must(boat.Ask(Patient, Query{Filter: West}))
	Must(boat.Keep(Patient, kept))
	was := Must(boat.Core().DB.Views.Kept())[0].Range
	Must(boat.Ask(Patient, Query{Filter: species}))
	f.CutOff(true)
	boat.MustCommit(Patch(2, `"note":1`)) // in the west, and of another species
	Must(boat.Keep(Patient, kept))
	if Must(boat.Core().DB.Views.Kept())[0].Range == was {
		t.Fatal("it is still kept in the same index")
	}
	boat.Reopen(Options{})
	if _, err := boat.Ask(Hasty, Query{Filter: kept}); err != nil {
		t.Error(err)
	}
}
