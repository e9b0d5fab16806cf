package tidewater

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidewater/internal/net/member"
)

// aWhile is for a call that must get as far as a station's answer, and must then fail.
var aWhile = WithTimeout(patient, 4*time.Second)

// grownFleet returns three stations with sighting 1 in a fresh root, a boat that knows of
// them but not of that, and a function that takes the founder back to when it was alone.
func grownFleet(t *testing.T) (s []*testPeer, boat *testPeer, restore func()) {
	f := newFleet(t, 1, 6)
	stop(f.stations[0])
	restore = f.stations[0].backUp()
	start(f.stations[0])
	for range 2 {
		f.stations = append(f.stations, f.join("station").serve(ServeOptions{ManualSync: true}))
	}
	f.awaitAllCopies()
	boat = f.join("boat")
	f.stations[1].settleFresh(1)
	f.awaitAllCopies()
	return f.stations, boat, restore
}

func TestABoatDoesNotBelieveAFounderThatTakesItselfForAlone(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]SyncOptions{"fresh": {}, "handed over": {NoWait: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, boat, restore := grownFleet(t)
			reboot(s...)
			s[0].changeMachine()
			restore()
			start(s[0])
			if o.Peer = s[0].addr(); o.NoWait {
				boat.commit(put(2))
			}
			eventually(t, "the founder learnt of the others", func() bool {
				if result, err := boat.Sync(aWhile, o); !errors.Is(err, ErrUnreachable) {
					t.Fatalf("one of three stations answered: %+v, %v", result, err)
				}
				return !s[0].isOnlyStation()
			})
			s[0].holdsBackItsHead()

			start(s[1:]...)
			awaitCaughtUp(s...)
			boat.syncsFresh(1)
		})
	}
}

func TestAMemoGivesARestoredFounderItsRosterBack(t *testing.T) {
	t.Parallel()
	s, _, restore := grownFleet(t)
	s[0].markerPath()
	restore()
	s[0].loseSpareRoster()
	s[0].openAtRest()
	s[0].syncsFresh(1)
}

func TestAMemoKnowsItsFolderThroughALink(t *testing.T) {
	t.Parallel()
	s, _, restore := grownFleet(t)
	s[0].markerPath()
	restore()
	s[0].loseSpareRoster()
	alias := filepath.Join(t.TempDir(), "link")
	check(t, os.Symlink(s[0].dir, alias))
	s[0].adopt(Open(alias, s[0].options()))
	s[0].syncsFresh(1)
}

func TestARevokedBoatCannotWriteThroughAStationThatMissedIt(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "current"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			f, s := witnesses(t, 3)
			stolen := f.join("boat")
			if stop(s[2]); disk == "old" {
				reboot(s[2])
			}
			check(t, s[0].Revoke(patient, stolen.self.ID().String()))
			stop(s[:2]...)
			start(s[2])
			stolen.commit(put(1))
			if _, err := stolen.Sync(aWhile, SyncOptions{Peer: s[2].addr()}); !errors.Is(err, ErrUnreachable) {
				t.Fatalf("the call ended with %v", err)
			}
			stop(stolen)
			if st := must(s[2].Status(patient)); st.Unsettled > 0 {
				t.Fatal("the commit is in the inbox, and will be settled")
			}
		})
	}
}

func TestOnlyOneOfTheLastTwoStationsRetires(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 2)
	f.load(5)
	boat := f.join("boat")
	var errs [2]error
	var wg sync.WaitGroup
	for i := range s {
		wg.Go(func() { errs[i] = s[i].Retire(patient, "") })
	}
	wg.Wait()
	if errs[0] != nil {
		errs[0], errs[1] = errs[1], errs[0]
	}
	if errs[0] != nil || !errors.Is(errs[1], ErrBadInput) {
		t.Fatalf("one should retire, and the other be refused: %v", errs)
	}
	boat.settleFresh(10)
}

func TestAStationThatIsLeavingDoesNotSayThatItStays(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 2)
	check(t, s[0].workingStation().Leave(patient, func() error {
		err := s[1].workingStation().Leave(WithTimeout(patient, 2*time.Second), func() error { return nil })
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("while the one was about to retire, the other was told: %v", err)
		}
		return nil
	}))
}

// Such rosters were made by earlier versions, and still are by two holders of the atlas key.
func TestARosterOnWhichAllHaveRetiredKeepsTheNewestStation(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 2)
	boat := f.join("boat")
	stop(s...)
	for _, p := range s {
		p.openAtRest()
		check(t, p.amendRoster(func(r *member.Roster) (*member.Roster, error) { return r.WithRetired(p.self, p.self.ID()) }))
		stop(p)
	}
	start(s...)
	eventually(t, "both knew that the newer stays", func() bool {
		left := s[0].rosters.Roster().Stations()
		return len(left) == 1 && left[0].ID == s[1].self.ID() && s[1].isOnlyStation()
	})
	boat.commit(put(1))
	boat.sync()
	if err := s[1].Retire(patient, ""); !errors.Is(err, ErrBadInput) {
		t.Fatalf("the last station was told: %v", err)
	}
}

func (p *testPeer) loseRoster() { check(p.t, os.Remove(filepath.Join(p.dir, "roster"))) }

func TestAStationThatHasLostItsRosterDoesNotTakeItselfForAlone(t *testing.T) {
	t.Parallel()
	for name, i := range map[string]int{"the founder, with its store": 0, "another, without": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := witnesses(t, 3)
			stop(s[i])
			s[1].settleFresh(1)
			reboot(s...)
			s[i].changeMachine()
			if s[i].loseRoster(); i > 0 {
				s[i].loseStore()
			}
			for range 2 { // by the second start it has listed itself
				start(s[i])
				s[i].holdsBackItsHead()
				if result, err := s[i].Sync(hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
					t.Fatalf("one of three stations answered: %+v, %v", result, err)
				}
				if _, err := s[i].Get(hasty, idOf(1), "0123456789abcdef"); !errors.Is(err, ErrUnreachable) {
					t.Errorf("of a root that it doesn't know, it says: %v", err)
				}
				stop(s[i])
				s[i].openAtRest()
				s[i].holdsBackItsHead()
			}
			start(s...)
			awaitCaughtUp(s...)
			s[i].syncsFresh(1)
		})
	}
}

func TestASecondStationAnswersBeforeItHasEverServed(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	s[0].settleFresh(1)
	if !f.join("station").has(idOf(1)) {
		t.Error("it lacks a record")
	}
}

func TestTheOnlyStationNeedsNoRoster(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 1)
	s[0].settleFresh(1)
	reboot(s...)
	s[0].loseRoster()
	check(t, os.Remove(filepath.Join(s[0].dir, "atlas.key")))
	start(s...)
	s[0].syncsFresh(1)
}

// The third witness never saw the root, and the new one is younger than it.
func TestARestoredFounderThatHasTakenInAStationStillDoubtsItself(t *testing.T) {
	t.Parallel()
	s, _, restore := grownFleet(t)
	stop(s[2])
	s[1].settleFresh(2)
	stop(s[1])
	s[0].changeMachine()
	restore()
	start(s[0])
	added := (&fleet{t: t, stations: s}).join("station").serve(ServeOptions{ManualSync: true})
	awaitCaughtUp(added, s[0])
	start(s[2])
	eventually(t, "a witness waited for the one that has the root", func() bool {
		if result, _ := s[2].Sync(aWhile, SyncOptions{}); result.Fresh {
			t.Fatal("a root is called fresh without the commit of an earlier fresh sync")
		}
		return len(s[2].rosters.Roster().Stations()) == 4 && len(s[0].rosters.Roster().Stations()) == 4
	})
	for range 2 {
		if result, _ := s[2].Sync(aWhile, SyncOptions{}); result.Fresh {
			t.Fatal("a root is called fresh without the commit of an earlier fresh sync")
		}
	}
	start(s[1])
	awaitCaughtUp(append(s, added)...)
	s[2].syncsFresh(2)
}

// All that is wrong with the new station is its address.
func TestAfterAPowerCutNobodyWaitsForAStationThatJoinsLater(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	s[0].settleFresh(1)
	reboot(s...)
	start(s...)
	f.awaitAllCopies()
	f.join("station").serve(ServeOptions{ManualSync: true, Advertise: "127.0.0.1:1"})
	for _, p := range s {
		eventually(t, "a station listed the new one", func() bool { return len(p.rosters.Roster().Stations()) == 4 })
	}
	for _, p := range s {
		_, err := p.Writers(patient, "")
		check(t, err)
	}
}

func TestTheOnlyStationTellsABoatWithAnOlderRosterThatItsRootIsFresh(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	boat := f.join("boat")
	check(t, s[0].Revoke(patient, f.join("boat").self.ID().String()))
	reboot(s...)
	start(s...)
	if result, err := boat.Sync(patient, SyncOptions{}); err != nil || !result.Fresh {
		t.Fatalf("fresh is %v: %v", result.Fresh, err)
	}
}
