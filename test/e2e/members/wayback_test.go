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

// earlyCopy has one boat's put take the way back before the other's put that it replaced. It returns the first copy.
func earlyCopy(t *testing.T) (_, _ *TestPeer, root string) {
	tern, skua, there, heal := lostBase(t)
	skua.MustCommit(PutA(`"locality":"bay"`))
	skua.SyncWith(there)
	tern.SyncWith(there)
	tern.MustCommit(PutA(`"n":1`))
	here := heal().Addr()
	tern.SyncWith(here)
	db := tern.Core().DB
	copied := Must(db.Commits.LogTips(Patient, db.Head()))[0].Hash.String() // the only commit
	skua.SyncWith(here)
	return tern, skua, copied
}

func TestRevoke_ARevertedCorrectionIsNotPutInOrder(t *testing.T) {
	t.Parallel()
	tern, skua, copied := earlyCopy(t)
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

func TestRevoke_TwoBoatsThatEditedEachOthersRecordsComeBack(t *testing.T) {
	t.Parallel()
	tern, skua, there, heal := lostBase(t)
	for i, edits := range [][]string{
		{Put(2), PutA(`"locality":"secret","n":1`)},
		{Put(3), Patch(2, `"seen":1`), PutA(`"n":1`)},
		{Patch(3, `"seen":2`), `{"op":"patch","id":"a","set":{"n":2}}`},
	} {
		p := []*TestPeer{skua, tern}[i%2]
		p.SyncWith(there)
		p.MustCommit(edits...)
		p.SyncWith(there)
	}
	want := slices.DeleteFunc(skua.All(""), func(doc string) bool { return strings.Contains(doc, IDOf(1)) })
	here := heal().Addr()
	if r := tern.SyncWith(here); !strings.Contains(strings.Join(r.Lost, " "), IDOf(2)) || tern.Has(IDOf(2)) {
		t.Errorf("a patch has not waited for its record, or has done so unsaid: %+v", r)
	}
	for _, p := range []*TestPeer{skua, tern, skua} {
		p.SyncWith(here)
	}
	showsWithoutConflict(skua, want)
}

func TestRevert_OfACopyThatWasMadeAgainLeavesItsRecord(t *testing.T) {
	t.Parallel()
	tern, _, copied := earlyCopy(t)
	tern.MustSync()
	if r := Must(tern.Revert(Patient, RevertOptions{Root: copied})); r.LeftAloneCount != 1 {
		t.Errorf("the revert gives %+v", r)
	}
	showsWithoutConflict(tern, []string{DocA(`"n":1`) + "\n"})
}
