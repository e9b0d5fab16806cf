package members_test

import (
	"slices"
	"strings"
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

// lostBase has two boats on a root of revoked stations that can never settle. heal brings the current stations back.
func lostBase(t *testing.T) (tern, skua *TestPeer, there string, heal func() (founder *TestPeer)) {
	f, pair := twoRevokedStations(t, func(f *Fleet) { tern, skua = f.Join("boat"), f.Join("boat") })
	f.CutOff(true)
	Start(pair...)
	pair[0].MustCommit(Put(1))
	pair[0].MustSync()
	skua.SyncWith(pair[0].Addr())
	return tern, skua, pair[0].Addr(), func() *TestPeer { Stop(pair...); f.CutOff(false); return f.Stations[0] }
}

func TestRevoke_TheWayBackKeepsTheOrderOfCorrections(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"another's come first", "another's come last", "its own come first by another boat"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tern, skua, there, heal := lostBase(t)
			Must(skua.Import(Patient, strings.NewReader(Sighting(3)), ImportOptions{}))
			skua.MustCommit(Put(2), PutA(`"locality":"secret"`))
			skua.SyncWith(there)
			tern.SyncWith(there)
			if corrections := []string{Remove(2), Remove(3), PutA(`"n":1`)}; strings.HasPrefix(name, "its own") {
				skua.MustCommit(corrections...)
				byFile(skua, tern)
			} else {
				tern.MustCommit(corrections...)
				tern.SyncWith(there)
			}
			here, calls := heal().Addr(), []*TestPeer{tern, skua, tern}
			if name == "another's come last" {
				calls = calls[1:]
			} else if strings.HasPrefix(name, "its own") {
				calls = calls[:2]
			}
			for _, p := range calls {
				p.SyncWith(here)
			}
			last := calls[len(calls)-1]
			showsWithoutConflict(last, []string{DocA(`"n":1`) + "\n"})
			if root := last.MustSync().Root; skua.MustSync().Root != root || tern.MustSync().Root != root {
				t.Error("later syncs go on making commits")
			}
		})
	}
}

func TestRevoke_ARevertedCorrectionIsNotPutInOrder(t *testing.T) {
	t.Parallel()
	tern, skua, there, heal := lostBase(t)
	skua.MustCommit(PutA(`"locality":"bay"`))
	skua.SyncWith(there)
	tern.SyncWith(there)
	tern.MustCommit(PutA(`"n":1`))
	here := heal().Addr()
	tern.SyncWith(here)
	db := tern.Core().DB
	copied := Must(db.LogTips(Patient, db.Head()))[0].Hash.String() // the only commit
	skua.SyncWith(here)
	Must(skua.Revert(Patient, RevertOptions{Root: copied}))
	skua.MustSync()
	tern.MustSync()
	showsWithoutConflict(tern, []string{DocA(`"locality":"bay"`) + "\n"})
}

func TestRevoke_ABoatsBaseBringsNoRevokedCommitUnsaid(t *testing.T) {
	t.Parallel()
	for name, builds := range map[string]bool{"it is set aside": false, "it is built on": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var tern, idle, stolen *TestPeer
			f, pair := twoRevokedStations(t, func(f *Fleet) { tern, idle, stolen = f.Join("boat"), f.Join("boat"), f.Join("boat") })
			Stop(stolen)
			revoke(f, stolen)
			f.CutOff(true)
			Start(pair...)
			stolen.OpenAtRest()
			root := stolen.MustCommit(Put(1))
			byFile(stolen, tern)
			tern.SyncWith(pair[0].Addr())
			idle.SyncWith(pair[0].Addr())
			if builds {
				tern.MustCommit(Put(2))
			}
			Stop(pair...)
			f.CutOff(false)
			r := tern.SyncWith(f.Stations[0].Addr())
			idle.SyncWith(f.Stations[0].Addr())
			if builds && slices.Equal(r.RevokedCommits, []string{root}) && r.SetAside == 0 {
				holds(idle, 1, 2)
				return
			} else if builds || len(r.RevokedCommits) > 0 || r.SetAside != 1 {
				t.Fatalf("the sync gives %+v", r)
			}
			holds(idle)
			adopt(tern, idle, Filter{})
			holds(idle, 1)
		})
	}
}
