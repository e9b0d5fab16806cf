package members_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/net/link"
	. "tidewater/test/harness"
)

var manual = ServeOptions{ManualSync: true}

func revoke(f *Fleet, members ...*TestPeer) {
	for _, m := range members {
		Check(f.T, f.Stations[0].Revoke(Patient, m.Core().Self.ID().String()))
	}
}

func editsOf(p *TestPeer, f Filter) string {
	var file strings.Builder
	Check(p.T, p.PendingEdits(Patient, f, &file))
	return file.String()
}

func byFile(from, to *TestPeer) FileSyncResult {
	var file bytes.Buffer
	Must(from.SyncToFile(Patient, &file))
	return Must(to.SyncFromFile(Patient, &file))
}

// holds checks which of the sightings from 0 to 9 are in a peer's head.
func holds(p *TestPeer, want ...int) {
	p.T.Helper()
	var got []int
	for n := range 10 {
		if p.Has(IDOf(n)) {
			got = append(got, n)
		}
	}
	if !slices.Equal(got, want) {
		p.T.Fatalf("the head has the sightings %v, want %v", got, want)
	}
}

func TestRevoke_SetsAsideWhatOthersHold(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"pending on a boat", "carried by a boat", "pending on a station"} {
		t.Run(name, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			holder := f.Join("boat")
			if name == "pending on a station" {
				holder = f.Stations[0]
			} else if name == "carried by a boat" {
				f.AddWriters(1)
			}
			lost, adopter := f.Join("boat"), f.Join("boat")
			lost.MustCommit(Put(1), Put(2))
			lost.MustCommit(Remove(2))
			byFile(lost, holder)
			revoke(f, lost)
			if r := holder.MustSync(); r.SetAside != 2 || r.Carried != 0 || r.Commits != 0 || r.RevokedCommits != nil {
				t.Fatalf("the sync gives %+v", r)
			}
			holder.MustCollect()
			holder.Reopen(holder.Options())
			holder.MustCommit(Put(3))
			holder.MustSync()
			if holds(holder, 3); Must(holder.Status(Patient)).SetAside != 2 {
				t.Fatal("status doesn't count what is set aside")
			}

			adopter.MustCommit(editsOf(holder, Filter{IDFrom: IDOf(2)}))
			if adopter.MustSync(); holder.MustSync().SetAside != 2 {
				t.Fatal("commits were let go when only a part of them had been adopted")
			}
			adopter.MustCommit(editsOf(holder, Filter{}))
			if adopter.MustSync(); holder.MustSync().SetAside != 0 || editsOf(holder, Filter{}) != "" {
				t.Error("commits stay aside although they have been adopted")
			}
			holds(holder, 1, 3)
		})
	}
}

func TestRevoke_ShutsOutACouriersFile(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(1)
	station, stolen, courier := f.Stations[0], f.Join("boat"), f.Join("boat")
	courier.MustCommit(Put(1))
	stolen.MustCommit(Remove(0), Put(2))
	revoke(f, stolen)
	courier.Reopen(courier.Options()) // so that it has no link
	byFile(stolen, courier)
	if r := byFile(courier, station); r.SetAside != 1 {
		t.Errorf("the file gives %+v", r)
	}
	station.MustCommit(Put(3))
	station.MustSync()
	holds(station, 0, 1, 3)
}

func TestRevoke_KeepsWhatACarriedCommitBuildsOn(t *testing.T) {
	t.Parallel()
	for _, refusal := range []string{"before the swap", "after the swap"} {
		t.Run(refusal, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			old, carrier := f.Join("boat"), f.Join("boat").MustServe(manual)
			f.Load(1)
			tern := f.Join("boat") // on a newer root, so that its commits are only carried
			builtOn := old.MustCommit(Put(1))
			byFile(old, tern)
			old.MustCommit(Put(2))
			byFile(old, carrier)
			tern.MustCommit(Put(3))
			steps := []func(){ // a call that has listed only old's runs may end at any moment
				func() { Must(carrier.Core().DB.Commits.SetAside(Patient, old.LastRun().Writer)) },
				func() { tern.SyncWith(carrier.Addr()) },
			}
			if revoke(f, old); refusal == "after the swap" {
				slices.Reverse(steps)
			}
			steps[0]()
			steps[1]()
			if r := carrier.MustSync(); r.Carried != 0 || r.SetAside != 1 || !slices.Equal(r.RevokedCommits, []string{builtOn}) {
				t.Errorf("the sync gives %+v", r)
			}
			if holds(carrier, 0, 1, 3); carrier.MustSync().RevokedCommits != nil {
				t.Error("a commit is named twice")
			}
		})
	}
}

func TestRevoke_ReachesABoatInPortBeforeItSwaps(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	skua, called, caller := f.Join("boat").MustServe(manual), f.Join("boat").MustServe(manual), f.Join("boat")
	skua.MustCommit(Put(1))
	byFile(skua, caller)
	Stop(skua)
	revoke(f, skua)
	skua.OpenAtRest()
	unaware := skua.Core().Boat
	unaware.HearNews = nil
	if _, err := unaware.Swap(Patient, link.Target{Addr: called.Addr()}); err == nil {
		t.Error("a boat in reach of a station has swapped with a revoked one")
	}
	caller.SyncWith(called.Addr())
	holds(called)
	holds(caller)
}

func TestRevoke_StopsABoatThatLearnsOfIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	skua, tern := f.Join("boat").MustServe(manual), f.Join("boat").MustServe(manual)
	revoke(f, skua)
	if _, err := skua.Sync(Patient, SyncOptions{}); !errors.Is(err, link.ErrDenied) {
		t.Fatal(err)
	}
	f.CutOff(true)
	Start(skua)
	skua.MustCommit(Put(1))
	if _, err := skua.Sync(Patient, SyncOptions{Peer: tern.Addr()}); !errors.Is(err, link.ErrDenied) {
		t.Errorf("its swap at sea gives %v", err)
	}
	if _, err := tern.Sync(AWhile, SyncOptions{Peer: skua.Addr()}); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a swap with it gives %v", err)
	}
	if holds(tern); !Must(skua.Status(Patient)).Refused || !strings.Contains(editsOf(skua, Filter{}), IDOf(1)) {
		t.Error("it doesn't say that it is shut out, or has not kept its write")
	}
}

// twoRevokedStations returns a fleet of three, and two more stations that were revoked while they were stopped.
func twoRevokedStations(t *testing.T, join func(*Fleet)) (*Fleet, []*TestPeer) {
	f, s := Witnesses(t, 5)
	join(f)
	f.Drop(s[3])
	f.Drop(s[4])
	revoke(f, s[3:]...)
	return f, s[3:]
}

func TestRevoke_StopsAPairOfStations(t *testing.T) {
	t.Parallel()
	var tern *TestPeer
	f, pair := twoRevokedStations(t, func(f *Fleet) { tern = f.Join("boat") })
	Start(pair...)
	Eventually(t, "the station was shut out", func() bool { return Must(pair[0].Status(Patient)).Refused })
	pair[0].MustCommit(Put(1))
	if _, err := pair[0].Sync(AWhile, SyncOptions{}); !errors.Is(err, link.ErrDenied) {
		t.Errorf("its own sync gives %v", err)
	}
	tern.MustCommit(Put(2))
	if _, err := tern.Sync(Patient, SyncOptions{Peer: pair[0].Addr(), NoWait: true}); err != nil {
		Must(tern.Sync(Patient, SyncOptions{NoWait: true}))
	}
	Eventually(t, "the hand-over settled", func() bool { f.Stations[0].MustSync(); return f.Stations[0].Has(IDOf(2)) })
	holds(f.Stations[0], 2)
}
