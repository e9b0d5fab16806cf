package members_test

import (
	"slices"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestRevoke_ABoatLeavesTheRootOfStationsThatDidNotKnow(t *testing.T) {
	t.Parallel()
	var tern, sunk, idle, reader *TestPeer
	f, pair := twoRevokedStations(t, func(f *Fleet) {
		tern, sunk, idle, reader = f.Join("boat"), f.Join("boat"), f.Join("boat"), f.Join("reader")
	})
	Must(tern.Keep(Patient, West))
	f.CutOff(true)
	Start(pair...)
	tern.MustCommit(Put(1))
	tern.SyncWith(pair[0].Addr())
	pair[0].MustCommit(Put(2))
	pair[0].MustSync()
	tern.SyncWith(pair[0].Addr())
	sunk.SyncWith(pair[0].Addr())
	sunk.MustCommit(Put(3))
	byFile(sunk, tern)
	Stop(sunk)
	tern.MustCommit(Put(4))
	for _, p := range []*TestPeer{tern, idle, reader} {
		p.SyncWith(pair[0].Addr())
		holds(p, 1, 2, 3, 4)
	}
	tern.MustCommit(Remove(4), Put(5), Patch(1, `"tag":"corrected"`))
	Stop(pair...)
	f.CutOff(false)
	f.Stations[0].MustCommit(Put(6))
	f.Stations[0].MustSync()
	for _, p := range []*TestPeer{tern, idle, reader} {
		if r := p.SyncWith(f.Stations[0].Addr()); !r.Settled || r.Conflicts != 0 || r.ConflictsError != "" {
			t.Errorf("the sync gives %+v", r)
		}
		holds(p, 1, 3, 5, 6)
	}
	want := Must(f.Stations[0].Ask(Patient, Query{Filter: West, Root: tern.MustSync().Root}))
	if f.CutOff(true); !slices.Equal(Must(tern.Ask(Patient, Query{Filter: West})), want) {
		t.Error("the kept area is not that of the new root")
	}
}

func TestRevoke_OriginalsSettleAfterTheWayBack(t *testing.T) {
	t.Parallel()
	var tern, skua *TestPeer
	f, pair := twoRevokedStations(t, func(f *Fleet) { tern, skua = f.Join("boat"), f.Join("boat") })
	f.CutOff(true)
	Start(pair...)
	skua.MustCommit(Put(1))
	skua.SyncWith(pair[0].Addr())
	tern.SyncWith(pair[0].Addr())
	original := tern.MustCommit(Put(2), PutA(`"locality":"secret"`))
	byFile(tern, skua)
	tern.SyncWith(pair[0].Addr())
	skua.SyncWith(pair[0].Addr())
	Stop(pair...)
	f.CutOff(false)
	tern.SyncWith(f.Stations[0].Addr())
	tern.MustCommit(Remove(2), PutA(`"n":1`))
	tern.MustSync()
	skua.SyncWith(f.Stations[0].Addr())
	if root := tern.MustSync().Root; Must(tern.Merge(Patient, []string{root, original})) != root {
		t.Fatal("the original has not settled")
	}
	showsWithoutConflict(tern, []string{DocA(`"n":1`) + "\n", Sighting(1) + "\n"})
}

func TestRevoke_ACorrectionThatComesBackFirstIsAListedConflict(t *testing.T) {
	t.Parallel()
	var tern, skua *TestPeer
	f, pair := twoRevokedStations(t, func(f *Fleet) { tern, skua = f.Join("boat"), f.Join("boat") })
	f.CutOff(true)
	Start(pair...)
	pair[0].MustCommit(Put(1))
	pair[0].MustSync()
	skua.SyncWith(pair[0].Addr())
	skua.MustCommit(Put(2), PutA(`"locality":"secret"`))
	skua.SyncWith(pair[0].Addr())
	tern.SyncWith(pair[0].Addr())
	tern.MustCommit(Remove(2), PutA(`"n":1`))
	tern.SyncWith(pair[0].Addr())
	Stop(pair...)
	f.CutOff(false)
	tern.SyncWith(f.Stations[0].Addr())
	if r := skua.SyncWith(f.Stations[0].Addr()); !slices.Equal(r.ConflictIDs, []string{"a", IDOf(2)}) {
		t.Errorf("the later boat's sync gives %+v", r)
	}
}
