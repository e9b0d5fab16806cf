package members_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// adopt has one peer commit the file of another, and returns the edits that it copied.
func adopt(from, to *TestPeer, f Filter) int64 {
	var file bytes.Buffer
	Check(from.T, from.PendingEdits(Patient, f, &file))
	return Must(to.Commit(Patient, &file, CommitOptions{})).Edits
}

func TestRescue_OfWhatSettledAtRevokedStations(t *testing.T) {
	t.Parallel()
	var tern *TestPeer
	f, pair := twoRevokedStations(t, func(f *Fleet) {
		tern = f.Join("boat")
		f.Stations[3].MustCommit(Put(1), PutA(`"m":0,"n":0`))
		f.Stations[3].MustSync()
		tern.MustSync()
		tern.MustCommit(Put(2))
		tern.MustSync()
		for _, s := range f.Stations[3:] {
			s.MustSync()
			Must(s.Keep(Patient, Filter{}))
		}
		Check(t, f.Stations[0].SetCopies(Patient, 4))
		f.AwaitAllCopies()
	})
	tern.MustCommit(Remove(1), `{"op":"patch","id":"a","set":{"m":1}}`)
	tern.MustSync()
	f.CutOff(true)
	Start(pair...)
	office := pair[0]
	pair[1].MustCommit(Put(9))
	pair[1].MustSync()
	for _, write := range []func(){
		func() { office.MustCommit(Put(3), Remove(2)) },
		func() { Must(office.Import(Patient, strings.NewReader(Sighting(4)+"\n"+Sighting(5)), ImportOptions{})) },
		func() { office.MustCommit(Remove(4), `{"op":"patch","id":"a","set":{"m":2,"n":2}}`) },
	} {
		office.MustSync()
		write()
	}
	office.MustSync()
	f.CutOff(false)
	Eventually(t, "the station was shut out", func() bool { return Must(office.Status(Patient)).Refused })
	office.MustCommit(Put(6))

	adopt(office, tern, West)
	adopt(office, tern, Filter{})
	tern.MustSync()
	holds(tern, 3, 5, 6)
	var conflicts strings.Builder
	Check(t, tern.Conflicts(Patient, "", &conflicts))
	if got := slices.Collect(strings.Lines(conflicts.String())); len(got) != 1 || !strings.Contains(got[0], `"field":"m"`) {
		t.Errorf("the conflicts are %v, want only that of the field which both sides wrote", got)
	}
	if edits := adopt(office, tern, Filter{}); edits != 0 {
		t.Errorf("a repeated rescue copies %d edits", edits)
	}
}

func TestRescue_OfABoatThatHasYetToHearOfItsRevocation(t *testing.T) {
	t.Parallel()
	tern, skua, there, heal := lostBase(t)
	skua.MustCommit(Put(2), Put(3))
	skua.SyncWith(there)
	skua.MustCommit(Remove(2))
	id := skua.Core().Self.ID().String()
	Stop(skua)
	founder := heal()
	tern.SyncWith(founder.Addr())
	Check(t, founder.Revoke(Patient, id))
	skua.OpenAtRest()
	adopt(skua, tern, Filter{})
	tern.MustSync()
	showsWithoutConflict(tern, []string{Sighting(3) + "\n"})
}

func TestRescue_OfABoatWhoseCommitsHaveAllSettled(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	lost, tern := f.Join("boat"), f.Join("boat")
	lost.MustCommit(Put(1), Put(2))
	lost.MustSync()
	f.Stations[0].MustCommit(Remove(1))
	f.Stations[0].MustSync()
	revoke(f, lost)
	if _, err := lost.Sync(Patient, SyncOptions{}); err == nil {
		t.Fatal("the revoked boat has synced")
	}
	if edits := adopt(lost, tern, Filter{}); edits != 0 {
		t.Errorf("the rescue copies %d edits", edits)
	}
	tern.MustSync()
	holds(tern, 2)
}

func TestRescue_OfWhatAShutOutBoatHadCarried(t *testing.T) {
	t.Parallel()
	sunk, skua, there, heal := lostBase(t)
	sunk.SyncWith(there)
	sunk.MustCommit(Put(2))
	byFile(sunk, skua)
	skua.MustCommit(Patch(2, `"seen":1`), Put(3))
	skua.SyncWith(there)
	id := skua.Core().Self.ID().String()
	Stop(sunk, skua)
	founder := heal()
	Eventually(t, "the revocation had spread", func() bool { return founder.Revoke(Patient, id) == nil })
	skua.OpenAtRest()
	if _, err := skua.Sync(Patient, SyncOptions{Peer: founder.Addr()}); err == nil {
		t.Fatal("the revoked boat has synced")
	}
	adopt(skua, founder, Filter{})
	holds(founder, 2, 3)
}

func TestRescue_OfWhatIsCarriedOnANewerRoot(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]Filter{"whole": {}, "filtered": {Species: []string{"Mola mola"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			station, skua := f.Stations[0], f.Join("boat")
			station.MustCommit(PutA(`"scientificName":"Mola mola"`))
			station.MustSync()
			sunk := f.Join("boat")
			sunk.MustCommit(Put(1), SetA(`"n":1`))
			sunk.MustCommit(Patch(1, `"scientificName":"Mola mola"`))
			want := sunk.All("")
			if byFile(sunk, skua).Carried != 2 {
				t.Fatal("the commits are not carried")
			}
			Stop(sunk)
			revoke(f, skua)
			adopt(skua, station, filter)
			showsWithoutConflict(station, want)
		})
	}
}

func TestRescue_ThatIsUndoneLeavesACurrentMembersWork(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"the_revoked_folder", "the_current_one"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			station, skua, tern := f.Stations[0], f.Join("boat"), f.Join("boat")
			Must(tern.Import(Patient, Sightings(1, 3), ImportOptions{}))
			tern.MustCommit(Put(3))
			byFile(tern, skua)
			skua.MustCommit(Put(5), Patch(1, `"wrong":1`), Remove(3))
			byFile(skua, tern)
			folder := skua
			if from == "the_revoked_folder" {
				tern.MustCommit(Put(4))
				byFile(tern, skua)
				skua.MustCommit(Put(6))
			}
			if revoke(f, skua); from == "the_current_one" {
				Must(tern.Core().Rosters.Merge(station.Core().Rosters.Roster()))
				Must(tern.Core().DB.Commits.SetAside(Patient))
				tern.MustCommit(Put(4))
				folder = tern
			}
			var file bytes.Buffer
			Check(t, folder.PendingEdits(Patient, Filter{}, &file))
			rescue := Must(station.Commit(Patient, &file, CommitOptions{}))
			left := Must(station.Revert(Patient, RevertOptions{Root: rescue.Root})).LeftAlone
			if len(left) != 2 || left[0].ID != IDOf(2) || left[1].ID != IDOf(4) || !slices.Equal(left[0].Fields, []string{"_carried"}) {
				t.Errorf("the revert lists %v", left)
			}
			station.MustSync()
			tern.MustSync()
			showsWithoutConflict(tern, slices.Sorted(strings.Lines(Sightings(1, 5).String())))
		})
	}
}

func TestRevoke_CarriedCommitsGoOnceTheirCopiesHaveSettled(t *testing.T) {
	t.Parallel()
	tern, skua, _, heal := lostBase(t)
	skua.MustCommit(Put(2))
	byFile(skua, tern)
	here := heal().Addr()
	if carried := tern.SyncWith(here).Carried; carried != 1 {
		t.Fatalf("it carries %d commits, before any has a copy", carried)
	}
	skua.SyncWith(here)
	if carried := tern.SyncWith(here).Carried; carried != 0 {
		t.Errorf("it still carries %d commits", carried)
	}
	holds(tern, 2)
}

func TestRescue_OfWhatIsCarriedOnALostRoot(t *testing.T) {
	t.Parallel()
	tern, skua, _, heal := lostBase(t)
	skua.MustCommit(Put(2))
	tern.MustCommit(Put(3))
	byFile(skua, tern)
	Stop(skua)
	founder := heal()
	adopt(tern, founder, Filter{})
	founder.MustSync()
	holds(founder, 2, 3)
}
