package station_test

import (
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

var manual = tidewater.ServeOptions{ManualSync: true}

// dropSeals leaves a stopped or idle station as one of a build that had none.
func dropSeals(s *TestPeer) {
	var b chunk.Batch
	Check(s.T, s.Core().Store.ScanMeta("seal/", func(key string, _ []byte) error { b.Delete(key); return nil }))
	Check(s.T, s.Core().Store.Apply(&b))
}

// provesToANewBoat checks that a boat reads each root on its seal, and not by settling its commits again.
func provesToANewBoat(f *Fleet, roots map[string][]string) {
	f.T.Helper()
	boat := f.Join("boat")
	for root, want := range roots {
		if boat.Shows(root, want); !boat.Core().Exchange.Seals.Holds(Must(chunk.ParseHash(root))) {
			f.T.Errorf("root %.8s came without a seal", root)
		}
	}
}

// threeRoots returns the records of each.
func threeRoots(s *TestPeer) map[string][]string {
	roots := map[string][]string{}
	for i := range 3 {
		s.MustCommit(Put(i))
		root := s.MustSync().Root
		roots[root] = s.All(root)
	}
	return roots
}

func TestSeals_LetAnAtlasGrowFromOneStationAndShrinkToOne(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	founder, away := f.Stations[0], f.Join("boat")
	roots := threeRoots(founder)
	joined := []*TestPeer{f.Join("station"), f.Join("station")}
	founder.MustCommit(Put(3)) // neither has this root
	root := founder.MustSync().Root
	roots[root] = founder.All(root)
	for _, s := range joined {
		f.Stations = append(f.Stations, s.MustServe(manual))
	}
	f.AwaitAllCopies()
	provesToANewBoat(f, roots)
	if away.MustCommit(Put(4)); !away.MustSync().Fresh {
		t.Error("a boat that knew only the founder got no fresh root")
	}

	for _, s := range joined {
		Check(t, s.Retire(Patient, ""))
		f.Drop(s)
	}
	provesToANewBoat(f, roots)
	if away.MustCommit(Put(5)); !away.MustSync().Fresh {
		t.Error("a boat that knew three stations got no fresh root from the last")
	}
}

func TestSeals_AreMadeForRootsThatHaveNone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	roots := threeRoots(f.Stations[0])
	f.AwaitAllCopies()
	for _, s := range f.Stations {
		dropSeals(s)
	}
	provesToANewBoat(f, roots)

	for _, s := range f.Stations {
		dropSeals(s)
	}
	newcomer := f.Join("station").MustServe(manual)
	f.Stations = append(f.Stations, newcomer)
	f.AwaitAllCopies()
	for root := range roots {
		Eventually(t, "a new station had proof of an older root", func() bool {
			return newcomer.Core().Exchange.Seals.Believes(Must(chunk.ParseHash(root)))
		})
	}
}

func TestSeals_AreRenewedOnceALeadIsRevoked(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	founder := f.Stations[0]
	roots := threeRoots(founder)
	f.AwaitAllCopies()
	sealed := founder.Core().Exchange.Seals.Of(founder.Core().WorkingStation().Head().Hash)
	for _, s := range f.Stations[1:] {
		if id := s.Core().Self.ID(); id == sealed.Terms.Leads[1] {
			f.Drop(s)
			Check(t, founder.Revoke(Patient, id.String()))
			break
		}
	}
	if f.AwaitAllCopies(); len(f.Stations) != 2 {
		t.Fatal("no lead was revoked")
	}
	provesToANewBoat(f, roots)
}

// As after an upgrade, if one station had published a root just before all were stopped.
func TestSeals_AHeadThatOnlyOneStationListsIsSettledAgain(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	f.Load(20)
	f.AwaitAllCopies()
	first, second := f.Stations[0], f.Stations[1]
	first.Restart()
	root := Must(chunk.ParseHash(Must(first.Merge(Patient, []string{first.MustCommit(Put(20))}))))
	var b chunk.Batch
	history.Names{}.AddRoot(&b, root)
	b.Set("station/heads", history.Marshal([]history.Root{Must(history.LoadRoot(Patient, first.Core().Store, root))}))
	Check(t, first.Core().Store.Apply(&b))
	first.Restart()
	first.MustServe(manual)
	Eventually(t, "the other station took the root", func() bool { return second.Core().WorkingStation().Head().Hash == root })
	provesToANewBoat(f, map[string][]string{root.String(): first.All(root.String())})
}
