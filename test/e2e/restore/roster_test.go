package restore_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

// grownFleet returns three stations with sighting 1 in a fresh root, a boat that knows of
// them but not of that, and a function that takes the founder back to when it was alone.
func grownFleet(t *testing.T) (s []*TestPeer, boat *TestPeer, restore func()) {
	return grownFleetWith(t, (*TestPeer).BackUp)
}

func grownFleetWith(t *testing.T, backUp func(*TestPeer) func()) (s []*TestPeer, boat *TestPeer, restore func()) {
	f := NewFleet(t, 1, 6)
	Stop(f.Stations[0])
	restore = backUp(f.Stations[0])
	Start(f.Stations[0])
	for range 2 {
		f.Stations = append(f.Stations, f.Join("station").MustServe(ServeOptions{ManualSync: true}))
	}
	f.AwaitAllCopies()
	boat = f.Join("boat")
	settleFresh(f.Stations[1], 1)
	f.AwaitAllCopies()
	return f.Stations, boat, restore
}

func TestABoatDoesNotBelieveAFounderThatTakesItselfForAlone(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]SyncOptions{"fresh": {}, "handed over": {NoWait: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, boat, restore := grownFleet(t)
			Reboot(s...)
			s[0].ChangeMachine()
			restore()
			Start(s[0])
			if o.Peer = s[0].Addr(); o.NoWait {
				boat.MustCommit(Put(2))
			}
			Eventually(t, "the founder learnt of the others", func() bool {
				if result, err := boat.Sync(AWhile, o); !errors.Is(err, ErrUnreachable) {
					t.Fatalf("one of three stations answered: %+v, %v", result, err)
				}
				return !s[0].Core().IsOnlyStation()
			})
			holdsBackItsHead(s[0])

			Start(s[1:]...)
			awaitCaughtUp(s...)
			syncsFresh(boat, 1)
		})
	}
}

func TestAMemoGivesARestoredFounderItsRosterBack(t *testing.T) {
	t.Parallel()
	s, _, restore := grownFleet(t)
	s[0].MarkerPath()
	restore()
	s[0].LoseSpareRoster()
	s[0].OpenAtRest()
	syncsFresh(s[0], 1)
}

func TestAMemoKnowsItsFolderThroughALink(t *testing.T) {
	t.Parallel()
	s, _, restore := grownFleet(t)
	s[0].MarkerPath()
	restore()
	s[0].LoseSpareRoster()
	alias := filepath.Join(t.TempDir(), "link")
	Check(t, os.Symlink(s[0].Dir, alias))
	s[0].Adopt(Open(alias, s[0].Options()))
	syncsFresh(s[0], 1)
}

func TestARevokedBoatCannotWriteThroughAStationThatMissedIt(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "current"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			f, s := Witnesses(t, 3)
			stolen := f.Join("boat")
			if Stop(s[2]); disk == "old" {
				Reboot(s[2])
			}
			Check(t, s[0].Revoke(Patient, stolen.Core().Self.ID().String()))
			Stop(s[:2]...)
			Start(s[2])
			stolen.MustCommit(Put(1))
			if _, err := stolen.Sync(AWhile, SyncOptions{Peer: s[2].Addr()}); !errors.Is(err, ErrUnreachable) {
				t.Fatalf("the call ended with %v", err)
			}
			Stop(stolen)
			if st := Must(s[2].Status(Patient)); st.Unsettled > 0 {
				t.Fatal("the commit is in the inbox, and will be settled")
			}
		})
	}
}

func TestOnlyOneOfTheLastTwoStationsRetires(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 2)
	f.Load(5)
	boat := f.Join("boat")
	var errs [2]error
	var wg sync.WaitGroup
	for i := range s {
		wg.Go(func() { errs[i] = s[i].Retire(Patient, "") })
	}
	wg.Wait()
	if errs[0] != nil {
		errs[0], errs[1] = errs[1], errs[0]
	}
	if errs[0] != nil || !errors.Is(errs[1], ErrBadInput) {
		t.Fatalf("one should retire, and the other be refused: %v", errs)
	}
	settleFresh(boat, 10)
}

func TestAStationThatIsLeavingDoesNotSayThatItStays(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 2)
	Check(t, s[0].Core().WorkingStation().Leave(Patient, func() error {
		err := s[1].Core().WorkingStation().Leave(WithTimeout(Patient, 2*time.Second), func() error { return nil })
		if !errors.Is(err, ErrUnreachable) {
			t.Errorf("while the one was about to retire, the other was told: %v", err)
		}
		return nil
	}))
}

// Such rosters were made by earlier versions, and still are by two holders of the atlas key.
func TestARosterOnWhichAllHaveRetiredKeepsTheNewestStation(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 2)
	boat := f.Join("boat")
	Stop(s...)
	for _, p := range s {
		p.OpenAtRest()
		Check(t, p.Core().Rosters.Amend(func(r *member.Roster) (*member.Roster, error) {
			return r.WithRetired(p.Core().Self, p.Core().Self.ID())
		}))
		Stop(p)
	}
	Start(s...)
	Eventually(t, "both knew that the newer stays", func() bool {
		left := s[0].Core().Rosters.Roster().Stations()
		return len(left) == 1 && left[0].ID == s[1].Core().Self.ID() && s[1].Core().IsOnlyStation()
	})
	boat.MustCommit(Put(1))
	boat.MustSync()
	if err := s[1].Retire(Patient, ""); !errors.Is(err, ErrBadInput) {
		t.Fatalf("the last station was told: %v", err)
	}
}

func loseRoster(p *TestPeer) { Check(p.T, os.Remove(filepath.Join(p.Dir, "roster"))) }

func TestAStationThatHasLostItsRosterDoesNotTakeItselfForAlone(t *testing.T) {
	t.Parallel()
	for name, i := range map[string]int{"the founder, with its store": 0, "another, without": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s := Witnesses(t, 3)
			Stop(s[i])
			settleFresh(s[1], 1)
			Reboot(s...)
			s[i].ChangeMachine()
			if loseRoster(s[i]); i > 0 {
				s[i].Wipe()
			}
			for range 2 { // by the second start it has listed itself
				Start(s[i])
				holdsBackItsHead(s[i])
				if result, err := s[i].Sync(Hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
					t.Fatalf("one of three stations answered: %+v, %v", result, err)
				}
				if _, err := s[i].Get(Hasty, IDOf(1), "0123456789abcdef"); !errors.Is(err, ErrUnreachable) {
					t.Errorf("of a root that it doesn't know, it says: %v", err)
				}
				Stop(s[i])
				s[i].OpenAtRest()
				holdsBackItsHead(s[i])
			}
			Start(s...)
			awaitCaughtUp(s...)
			syncsFresh(s[i], 1)
		})
	}
}

func TestASecondStationAnswersBeforeItHasEverServed(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	settleFresh(s[0], 1)
	if !f.Join("station").Has(IDOf(1)) {
		t.Error("it lacks a record")
	}
}

func TestTheOnlyStationNeedsNoRoster(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 1)
	settleFresh(s[0], 1)
	Reboot(s...)
	loseRoster(s[0])
	Check(t, os.Remove(filepath.Join(s[0].Dir, "atlas.key")))
	Start(s...)
	syncsFresh(s[0], 1)
}

// The third witness never saw the root, and the new one is younger than it.
func TestARestoredFounderThatHasTakenInAStationStillDoubtsItself(t *testing.T) {
	t.Parallel()
	s, _, restore := grownFleet(t)
	Stop(s[2])
	settleFresh(s[1], 2)
	Stop(s[1])
	s[0].ChangeMachine()
	restore()
	Start(s[0])
	acceptLoss(s[0]) // or nobody could join
	added := (&Fleet{T: t, Stations: s}).Join("station").MustServe(ServeOptions{ManualSync: true})
	awaitCaughtUp(added, s[0])
	Start(s[2])
	Eventually(t, "a witness waited for the one that has the root", func() bool {
		if result, _ := s[2].Sync(AWhile, SyncOptions{}); result.Fresh {
			t.Fatal("a root is called fresh without the commit of an earlier fresh sync")
		}
		return len(s[2].Core().Rosters.Roster().Stations()) == 4 && len(s[0].Core().Rosters.Roster().Stations()) == 4
	})
	for range 2 {
		if result, _ := s[2].Sync(AWhile, SyncOptions{}); result.Fresh {
			t.Fatal("a root is called fresh without the commit of an earlier fresh sync")
		}
	}
	Start(s[1])
	awaitCaughtUp(append(s, added)...)
	syncsFresh(s[2], 2)
}

// All that is wrong with the new station is its address.
func TestAfterAPowerCutNobodyWaitsForAStationThatJoinsLater(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	settleFresh(s[0], 1)
	Reboot(s...)
	Start(s...)
	f.AwaitAllCopies()
	f.Join("station").MustServe(ServeOptions{ManualSync: true, Advertise: "127.0.0.1:1"})
	for _, p := range s {
		Eventually(t, "a station listed the new one", func() bool { return len(p.Core().Rosters.Roster().Stations()) == 4 })
	}
	for _, p := range s {
		_, err := p.Writers(Patient, "")
		Check(t, err)
	}
}

func TestTheOnlyStationTellsABoatWithAnOlderRosterThatItsRootIsFresh(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	boat := f.Join("boat")
	Check(t, s[0].Revoke(Patient, f.Join("boat").Core().Self.ID().String()))
	Reboot(s...)
	Start(s...)
	if result, err := boat.Sync(Patient, SyncOptions{}); err != nil || !result.Fresh {
		t.Fatalf("fresh is %v: %v", result.Fresh, err)
	}
}

func TestAFounderFromBeforeTheOthersJoinedDoesNotTakeItselfForAlone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"rebooted", "moved"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s, _, restore := grownFleet(t)
			Stop(s...)
			if restore(); how == "rebooted" {
				s[0].LosePower()
			} else {
				old := s[0].Dir
				s[0].Dir += "-moved"
				Check(t, os.Rename(old, s[0].Dir))
			}
			Start(s[0])
			if result, err := s[0].Sync(Hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
				t.Fatalf("one of three stations answered: %+v, %v", result, err)
			}
			holdsBackItsHead(s[0])
			Start(s[1:]...)
			awaitCaughtUp(s...)
			syncsFresh(s[0], 1)
		})
	}
}

func TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	Stop(s...)
	experiment := &TestPeer{T: t, Dir: filepath.Join(t.TempDir(), "copy")}
	Check(t, os.CopyFS(experiment.Dir, os.DirFS(s[0].Dir)))
	Start(s...)
	f.Stations = append(f.Stations, f.Join("station").MustServe(ServeOptions{ManualSync: true}))
	f.AwaitCopies()
	Stop(f.Stations...)
	spare := Must(os.ReadFile(member.SparePath(s[0].Core().Self.ID())))
	experiment.OpenAtRest()
	if result, err := experiment.Sync(Hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) { // it may be a backup that was restored
		t.Fatalf("one of two stations answered: %+v, %v", result, err)
	} else if !strings.Contains(err.Error(), "CACHE_DIRECTORY") {
		t.Errorf("it is not told how to go on: %v", err)
	}
	if stations := experiment.Core().Rosters.Roster().Stations(); len(stations) != 1 {
		t.Errorf("the copy lists %v", stations)
	}
	if !bytes.Equal(spare, Must(os.ReadFile(member.SparePath(s[0].Core().Self.ID())))) {
		t.Error("the copy has replaced the original's spare roster")
	}
	Stop(experiment)
	experiment.LoseSpareRoster() // as with a CACHE_DIRECTORY of its own
	experiment.OpenAtRest()
	freshOnlyOnceAccepted(experiment, experiment)
	settleFresh(experiment, 1)
}

// oneWitnessHasTheRoot returns three stations. The second is down, and alone has a fresh root with sighting 1, as the first has been restored.
func oneWitnessHasTheRoot(t *testing.T, backUp func(*TestPeer) func(), then func(restored *TestPeer)) []*TestPeer {
	_, s := Witnesses(t, 3)
	s[0].MarkerPath()
	Stop(s[0], s[2])
	restore := backUp(s[0])
	Start(s[0])
	awaitCaughtUp(s[0])
	settleFresh(s[1], 1)
	Stop(s[1])
	restore()
	then(s[0])
	Start(s[0], s[2])
	return s
}

func TestRetiringTheLastWitnessThatHasARootMakesNoStaleOneFresh(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*TestPeer){
		"the other is restored":               func(*TestPeer) {},
		"the other is emptied, and rebooted":  func(p *TestPeer) { p.Wipe(); p.LosePower() },
		"the other is restored, and rebooted": (*TestPeer).LosePower,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := oneWitnessHasTheRoot(t, (*TestPeer).BackUp, then)
			Check(t, s[0].Retire(Patient, s[1].Core().Self.ID().String()))
			awaitCaughtUp(s[0], s[2])
			lacksNothingIfFresh(s[2], 1)
			Start(s[1])
			Eventually(t, "a fresh root had the commit", func() bool { return s[2].MustSync().Fresh && s[2].Has(IDOf(1)) })
		})
	}
}

func TestAStationThatHasLostARevocationWithItsDiskLetsNoBoatRead(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked when a folder was made")
	}
	f, s := Witnesses(t, 3)
	f.Load(5)
	stolen, honest := f.Join("boat"), f.Join("boat")
	f.AwaitAllCopies()
	Stop(s[2])
	restore := s[2].BackUp()
	Start(s[2])
	Check(t, s[0].Revoke(Patient, stolen.Core().Self.ID().String()))
	Stop(s[:2]...)
	s[2].ChangeMachine()
	restore()
	for range 2 { // it must remember what it has found out
		Start(s[2])
		if _, err := stolen.Query(WithTimeout(Patient, 3*time.Second), Query{Root: f.Loaded}, io.Discard); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("a revoked boat has read a root: %v", err)
		}
		Stop(s[2])
	}
	Start(s...)
	awaitCaughtUp(s...)
	Stop(s[:2]...)
	Must(honest.Query(Patient, Query{Root: f.Loaded}, io.Discard))
}

func TestRevokeFailsWhileTwoStationsCouldTakeTheMembersCommits(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 4)
	stolen := f.Join("boat").Core().Self.ID().String()
	Stop(s[2:]...)
	if err := s[0].Revoke(WithTimeout(Patient, 2*time.Second), stolen); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("two stations don't know, and it says: %v", err)
	}
	Start(s[2])
	Check(t, s[0].Revoke(Patient, stolen))
}

// growACopy copies a stopped founder's folder, gives the copy a second station, revokes a member there, and deletes the copy.
func growACopy(founder *TestPeer, revoked member.ID) {
	t := founder.T
	experiment := &TestPeer{T: t, Dir: filepath.Join(t.TempDir(), "copy")}
	Check(t, os.CopyFS(experiment.Dir, os.DirFS(founder.Dir)))
	experiment.OpenAtRest()
	f := &Fleet{T: t, Stations: []*TestPeer{experiment.MustServe(ServeOptions{ManualSync: true})}}
	f.Stations = append(f.Stations, f.Join("station").MustServe(ServeOptions{ManualSync: true}))
	f.AwaitCopies()
	Check(t, experiment.Revoke(Patient, revoked.String()))
	Stop(f.Stations...)
	Check(t, os.RemoveAll(experiment.Dir))
}

func TestAnExperimentWithACopyLeavesALoneFounderAsItWas(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	boat := f.Join("boat")
	Stop(s...)
	growACopy(s[0], boat.Core().Self.ID())
	Start(s...)
	if roster := s[0].Core().Rosters.Roster(); len(roster.Stations()) != 1 || roster.Revoked(boat.Core().Self.Member()) {
		t.Fatalf("the original has the copy's roster, with %d stations", len(roster.Stations()))
	}
	if _, err := os.Stat(member.SparePath(s[0].Core().Self.ID())); err == nil {
		t.Error("the copy's spare roster is left to mislead the original once that is moved")
	}
	freshOnlyOnceAccepted(boat, s[0]) // the copy has gone further, and may have served boats
	settleFresh(boat, 1)
}

// A later copy can't be told from a backup that was restored to another path, so it waits for the stations. That can be undone.
func TestASpareRosterFromAnotherFolderRevokesNobody(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	boat := f.Join("boat")
	Stop(s...)
	growACopy(s[0], boat.Core().Self.ID())
	later := &TestPeer{T: t, Dir: filepath.Join(t.TempDir(), "later")}
	Check(t, os.CopyFS(later.Dir, os.DirFS(s[0].Dir)))
	later.OpenAtRest()
	if roster := later.Core().Rosters.Roster(); len(roster.Stations()) != 2 || roster.Revoked(boat.Core().Self.Member()) {
		t.Fatalf("it lists %d stations, and the boat is revoked: %v", len(roster.Stations()), roster.Revoked(boat.Core().Self.Member()))
	}
}

func TestARevokedBoatCannotWriteThroughARetiredStationAndOneThatMissedIt(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 4)
	s[0].MarkerPath()
	stolen, honest := f.Join("boat"), f.Join("boat")
	Check(t, s[3].Retire(Patient, ""))
	awaitCaughtUp(s...)
	honest.MustCommit(Put(2))
	if result := Must(honest.Sync(Patient, SyncOptions{Peer: s[3].Addr()})); !result.Settled {
		t.Fatal("a call at a retired station did not settle")
	}
	Stop(s[2:]...)
	Check(t, s[0].Revoke(Patient, stolen.Core().Self.ID().String()))
	Stop(s[:2]...)
	Start(s[2:]...)
	stolen.MustCommit(Put(1))
	if result, _ := stolen.Sync(AWhile, SyncOptions{Peer: s[3].Addr(), NoWait: true}); result.HandedOver {
		t.Fatal("a revoked boat has handed over a commit")
	}
}

func takeAtlasKey(p *TestPeer, from *TestPeer) {
	Check(p.T, os.WriteFile(filepath.Join(p.Dir, "atlas.key"), Must(os.ReadFile(filepath.Join(from.Dir, "atlas.key"))), 0o600))
}

func TestAnAtlasKeyThatIsPutBackWhileServingIsUsed(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 2)
	boat := f.Join("boat")
	takeAtlasKey(s[1], s[0])
	Must(s[1].Invite(Patient, "boat"))
	Check(t, s[1].Name(Patient, boat.Core().Self.ID().String(), "Skua"))
	Check(t, s[1].Revoke(Patient, "Skua"))
	Check(t, os.Remove(filepath.Join(s[1].Dir, "atlas.key")))
	if _, err := s[1].Invite(Patient, "boat"); err == nil {
		t.Error("it keeps the key once that is taken away again")
	}
}

func TestRetireAsksTheStationsBeforeItGoesByAnOldRoster(t *testing.T) {
	t.Parallel()
	for name, which := range map[string]int{"the only one that it knows": 0, "one that it doesn't know": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, s := Witnesses(t, 1)
			boat := f.Join("boat")
			Stop(boat)
			takeAtlasKey(boat, s[0])
			f.Stations = append(f.Stations, f.Join("station").MustServe(ServeOptions{ManualSync: true}))
			f.AwaitCopies()
			boat.OpenAtRest()
			Check(t, boat.Retire(Patient, f.Stations[which].Core().Self.ID().String()))
			if err := boat.Retire(Patient, "0123456789abcdef"); !errors.Is(err, ErrBadInput) {
				t.Errorf("of an id that no station has, it says: %v", err)
			}
			Stop(f.Stations...)
			if err := boat.Retire(Hasty, "0123456789abcdef"); !errors.Is(err, ErrUnreachable) {
				t.Errorf("with nobody to ask, it says: %v", err)
			}
		})
	}
}

func TestARevokedStationSaysThatItsHeadIsStale(t *testing.T) {
	t.Parallel()
	_, s := Witnesses(t, 3)
	Check(t, s[0].Revoke(Patient, s[2].Core().Self.ID().String()))
	Eventually(t, "only the revoked station called its head stale", func() bool {
		return Must(s[2].Status(Patient)).Stale != nil && Must(s[0].Status(Patient)).Stale == nil
	})
}

// twoOfFiveGoBack restores two stations to when they were the whole fleet, and starts only those.
func twoOfFiveGoBack(t *testing.T, backUp func(*TestPeer) func(), lose func(*TestPeer)) []*TestPeer {
	f, s := Witnesses(t, 2)
	Stop(s...)
	restores := []func(){backUp(s[0]), backUp(s[1])}
	Start(s...)
	for range 3 {
		f.Stations = append(f.Stations, f.Join("station").MustServe(ServeOptions{ManualSync: true}))
	}
	f.AwaitAllCopies()
	settleFresh(f.Stations[2], 1)
	Stop(f.Stations...)
	for i, restore := range restores {
		lose(s[i])
		restore()
	}
	Start(s...)
	return f.Stations
}

func TestStationsThatAreRestoredToWhenTheyWereTheFleetWaitForTheOthers(t *testing.T) {
	t.Parallel()
	s := twoOfFiveGoBack(t, (*TestPeer).BackUp, (*TestPeer).LosePower)
	if result, err := s[0].Sync(AWhile, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("two of five stations answered: %+v, %v", result, err)
	}
	Start(s[2:]...)
	awaitCaughtUp(s...)
	syncsFresh(s[0], 1)
}

func TestAnOnlyStationDeniesARootOnlyIfNoOtherWriterHasJoined(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 1)
	want := func(root string, kind error) {
		t.Helper()
		Stop(s[0])
		Start(s[0]) // so that nobody is in touch
		if _, err := s[0].Get(Patient, IDOf(1), root); !errors.Is(err, kind) {
			t.Errorf("got %v, want %v", err, kind)
		}
	}
	want("0123456789abcdef", ErrBadInput)
	Stop(f.Join("reader"))
	want("0123456789abcdef", ErrBadInput)
	boat := f.Join("boat")
	root := boat.MustCommit(Put(1))
	Stop(boat)
	want(root, ErrUnreachable)
}
