package restore_test

import (
	"strings"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestRevoke_OfAStationThatARestoreLacksMovesNoHead(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"its_last_root_was_fresh": false, "it_was_cut_off_at_last": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 5, 5)
			Check(t, f.Stations[0].SetCopies(Patient, 4)) // so that any two stations can settle
			f.Load(1)
			founder, most, lost := f.Stations[0], f.Stations[:3], f.Stations[4]
			writer, corrector := f.Join("boat"), f.Join("boat")
			restoreAll := backUpAll(f)
			writer.MustCommit(Put(1), Put(2))
			writer.MustSync()
			Stop(writer)
			f.AwaitAllCopies()
			Eventually(t, "a root was fresh", func() bool { return corrector.SyncWith(lost.Addr()).Fresh })
			corrector.MustCommit(Remove(1))
			if cutOff {
				Stop(most...)
			}
			Eventually(t, "the correction had settled", func() bool { return corrector.SyncWith(lost.Addr()).Fresh != cutOff })
			head, id := Must(corrector.Status(Patient)).Root, lost.Core().Self.ID().String()
			if Stop(corrector); cutOff {
				Start(most...)
			}
			restoreAll()
			f.Drop(lost)
			Check(t, founder.Revoke(Patient, id))

			corrector.OpenAtRest()
			for range 2 {
				Eventually(t, "a sync had ended on the lost base", func() bool {
					_, err := corrector.Sync(AWhile, SyncOptions{Peer: founder.Addr()})
					st := Must(corrector.Status(Patient))
					if err == nil || st.Root != head {
						t.Fatalf("the boat has left a root that holds a fresh one: %v", err)
					}
					return st.BaseLost
				})
			}
			writer.OpenAtRest()
			writer.MustSync()
			if r := corrector.MustSync(); r.Conflicts != 0 || corrector.Has(IDOf(1)) || !corrector.Has(IDOf(2)) {
				t.Errorf("once both have called, the sync gives %+v, with the records %q", r, corrector.All(""))
			}
		})
	}
}

func TestRestore_ofBeforeARevocationLosesNoSyncedCommit(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	boat.MustCommit(Put(1), Put(2))
	boat.MustSync()
	restoreAll := backUpAll(f)
	for _, edit := range []string{Put(3), Put(4), Remove(1), Remove(3)} {
		boat.MustCommit(edit)
		boat.MustSync()
	}
	Check(t, f.Stations[0].Revoke(Patient, boat.Core().Self.ID().String()))
	if _, err := boat.Sync(Patient, SyncOptions{}); err == nil {
		t.Fatal("the revoked boat has synced")
	}
	restoreAll()
	var file strings.Builder
	Check(t, boat.PendingEdits(Patient, Filter{}, &file))
	acceptLoss(f.Stations[0])
	heir := f.Join("boat")
	Must(heir.Commit(Patient, strings.NewReader(file.String()), CommitOptions{}))
	if r := heir.MustSync(); r.Conflicts != 0 {
		t.Errorf("the sync gives %+v", r)
	}
	heir.Shows("", []string{Sighting(2) + "\n", Sighting(4) + "\n"})
}

func TestRescue_FiltersSettledRecordsAsTheyWerePatched(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(3000)
	boat := f.Join("boat")
	boat.MustCommit(Put(5001), Put(5002))
	boat.MustCommit(Patch(5001, `"scientificName":"Gadus morhua"`), Patch(5002, `"scientificName":"Molva molva"`))
	boat.MustSync()
	Check(t, f.Stations[0].Revoke(Patient, boat.Core().Self.ID().String()))
	if _, err := boat.Sync(Patient, SyncOptions{}); err == nil {
		t.Fatal("the revoked boat has synced")
	}
	var file strings.Builder
	Check(t, boat.PendingEdits(Patient, Filter{Species: []string{"Gadus morhua"}}, &file))
	if strings.Count(file.String(), `"op"`) != 2 || strings.Contains(file.String(), "Molva") {
		t.Errorf("the file is\n%s", &file)
	}
}

func TestRevert_OfARescueAndItsRepetition(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	writer, corrector := f.Join("boat"), f.Join("boat")
	writer.MustCommit(Put(1), Put(2), Put(3))
	writer.MustSync()
	restoreAll := backUpAll(f)
	writer.MustCommit(PutA(`"n":1`), Put(4), Patch(1, `"n":1`), Patch(2, `"w":1`), Patch(3, `"n":1`))
	writer.MustSync()
	want := writer.All("")
	corrector.MustSync()
	corrector.MustCommit(PutA(`"n":2`), Remove(4), Remove(3), Patch(1, `"n":2`), Patch(2, `"n":2`), Put(5))
	corrector.MustCommit(SetA(`"n":3`))
	corrector.MustSync()
	for _, boat := range []*TestPeer{writer, corrector} {
		Check(t, f.Stations[0].Revoke(Patient, boat.Core().Self.ID().String()))
		if _, err := boat.Sync(Patient, SyncOptions{}); err == nil {
			t.Fatal("a revoked boat has synced")
		}
	}
	restoreAll()
	acceptLoss(f.Stations[0])
	heir := f.Join("boat")
	var roots []string
	for _, boat := range []*TestPeer{corrector, writer, corrector} {
		var file strings.Builder
		Check(t, boat.PendingEdits(Patient, Filter{}, &file))
		roots = append(roots, Must(heir.Commit(Patient, strings.NewReader(file.String()), CommitOptions{})).Root)
		heir.MustSync()
	}
	Must(heir.Revert(Patient, RevertOptions{Root: roots[2]}))
	Must(heir.Revert(Patient, RevertOptions{Root: roots[0]}))
	if r := heir.MustSync(); r.Conflicts != 0 {
		t.Errorf("the sync gives %+v", r)
	}
	heir.Shows("", want)
}

func TestRescue_OnRootsWhoseCommitsHaveComeBackWithoutThem(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(400)
	writer, boat := f.Join("boat"), f.Join("boat")
	restoreAll := backUpAll(f)
	for n := range 6 {
		writer.MustCommit(Put(500 + n))
		writer.MustSync()
		boat.MustSync()
	}
	boat.MustCommit(Put(600), Patch(7, `"n":1`), Patch(503, `"n":1`))
	writer.MustCommit(Put(506))
	writer.MustSync()
	restoreAll()
	writer.MustSync()
	Check(t, f.Stations[0].Revoke(Patient, boat.Core().Self.ID().String()))
	if _, err := boat.Sync(Patient, SyncOptions{}); err == nil {
		t.Fatal("the revoked boat has synced")
	}
	var file strings.Builder
	Check(t, boat.PendingEdits(Patient, Filter{}, &file))
	acceptLoss(f.Stations[0])
	heir := f.Join("boat")
	_, err := heir.Commit(WithTimeout(t.Context(), 10*time.Second), strings.NewReader(file.String()), CommitOptions{})
	Check(t, err)
	if r := heir.MustSync(); r.Conflicts != 0 || len(heir.All("")) != 408 {
		t.Errorf("the sync gives %+v, and %d records", r, len(heir.All("")))
	}
}
