package sync_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestQuick_SailsWithItsOwnEditsOverTheNewestRoot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 8)
	f.Load(1000)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, West))
	boat.MustCommit(append(Puts(1000, 1400), Patch(0, `"sex":"male"`))...)
	station.MustCommit(append(Puts(2000, 2100), Patch(0, `"sex":"female"`), Patch(1, `"sex":"female"`), Remove(2))...)
	newest := station.MustSync().Root

	r := Must(boat.Sync(Patient, SyncOptions{Peer: station.Addr(), Quick: true, Filter: &East}))
	status := Must(boat.Status(Patient))
	if !r.HandedOver || r.Settled || r.Fresh || r.Edits != 401 || r.Root != status.Root || status.Pending != 1 {
		t.Fatalf("%+v, with %d pending at %s", r, status.Pending, status.Root)
	}
	if bases := boat.Core().DB.Head().Bases; len(bases) != 1 || bases[0].String() != newest {
		t.Errorf("the head is on %v, and not on %s", bases, newest)
	}
	Eventually(t, "the commits had settled without the boat", func() bool { return station.Has(IDOf(1399)) })

	for _, area := range []Filter{West, East} {
		want := Must(station.Ask(Patient, Query{Filter: area}))
		f.CutOff(true)
		if got := Must(boat.Ask(Hasty, Query{Filter: area})); !slices.Equal(got, want) {
			t.Errorf("at sea, the boat sees %d records in %s, which are not the %d ashore", len(got), area.BBox, len(want))
		}
		f.CutOff(false)
	}
	if r := boat.MustSync(); !r.Settled || !slices.Equal(r.ConflictIDs, []string{IDOf(0)}) {
		t.Errorf("the next sync gives %+v", r)
	}
}

func TestQuick_LeavesConflictsToTheSyncThatIsSettled(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(10)
	boat, station := f.Join("boat"), f.Stations[0]
	for n := range 3 {
		boat.MustCommit(Patch(n, `"sex":"male"`))
		station.MustCommit(Patch(n, `"sex":"female"`))
		station.MustSync()
		if r := Must(boat.Sync(Patient, SyncOptions{Quick: true})); r.Settled || !r.HandedOver {
			t.Fatalf("quick sync %d gives %+v", n, r)
		}
		Eventually(t, "the commit had settled", func() bool { return Must(station.Get(Patient, IDOf(n), "")).Conflicted })
	}
	if pending := Must(boat.Status(Patient)).Pending; pending != 1 {
		t.Errorf("%d commits are pending, though all but the last are in the head's base", pending)
	}
	// With nothing left to settle, it ends as any sync does.
	if r := Must(boat.Sync(Patient, SyncOptions{Quick: true})); !r.Settled || r.Conflicts != 3 {
		t.Errorf("the last sync gives %+v", r)
	}
}

func TestQuick_WaitsIfItsWriterHasForked(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	boat := f.Join("boat")
	boat.MustCommit(Put(0))
	boat.MustSync()
	Stop(boat)
	rollBack := boat.Image()
	boat.OpenAtRest()
	boat.MustCommit(Put(1))
	boat.MustSync()
	Stop(boat)
	rollBack()
	boat.OpenAtRest()
	boat.MustCommit(Put(2))
	if r := Must(boat.Sync(Patient, SyncOptions{Quick: true})); !r.HandedOver || !boat.Has(IDOf(1)) || !boat.Has(IDOf(2)) {
		t.Errorf("%+v, with %v", r, boat.All(""))
	}
}

func TestQuick_IsRefused(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	boat, other := f.Join("boat"), f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.MustCommit(Put(1))
	for _, o := range []SyncOptions{{Quick: true, NoWait: true}, {Quick: true, Peer: other.Addr()}} {
		if _, err := boat.Sync(Patient, o); !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), "--quick") {
			t.Errorf("%+v gives %v", o, err)
		}
	}
}
