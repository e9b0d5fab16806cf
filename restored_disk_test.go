package tidewater

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewater/internal/net/member"
)

func removeIfThere(t testing.TB, path string) {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		check(t, err)
	}
}

// losePower is a reboot that also loses the roster beside the restart marker.
func (p *testPeer) losePower() {
	reboot(p)
	removeIfThere(p.t, p.markerPath()+".roster")
}

func (p *testPeer) loseSpareRoster() { removeIfThere(p.t, member.SparePath(p.self.ID())) }

// changeMachine stops a station, and leaves it nothing but its folder.
func (p *testPeer) changeMachine() {
	p.losePower()
	p.loseSpareRoster()
}

func TestAFounderFromBeforeTheOthersJoinedDoesNotTakeItselfForAlone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"rebooted", "moved"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s, _, restore := grownFleet(t)
			stop(s...)
			if restore(); how == "rebooted" {
				s[0].losePower()
			} else {
				old := s[0].dir
				s[0].dir += "-moved"
				check(t, os.Rename(old, s[0].dir))
			}
			start(s[0])
			if result, err := s[0].Sync(hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
				t.Fatalf("one of three stations answered: %+v, %v", result, err)
			}
			s[0].holdsBackItsHead()
			start(s[1:]...)
			awaitCaughtUp(s...)
			s[0].syncsFresh(1)
		})
	}
}

func TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	stop(s...)
	experiment := &testPeer{t: t, dir: filepath.Join(t.TempDir(), "copy")}
	check(t, os.CopyFS(experiment.dir, os.DirFS(s[0].dir)))
	start(s...)
	f.stations = append(f.stations, f.join("station").serve(ServeOptions{ManualSync: true}))
	f.awaitCopies()
	stop(f.stations...)
	spare := must(os.ReadFile(member.SparePath(s[0].self.ID())))
	experiment.openAtRest()
	if result, err := experiment.Sync(hasty, SyncOptions{}); !errors.Is(err, ErrUnreachable) { // it may be a backup that was restored
		t.Fatalf("one of two stations answered: %+v, %v", result, err)
	} else if !strings.Contains(err.Error(), "CACHE_DIRECTORY") {
		t.Errorf("it is not told how to go on: %v", err)
	}
	if stations := experiment.rosters.Roster().Stations(); len(stations) != 1 {
		t.Errorf("the copy lists %v", stations)
	}
	if !bytes.Equal(spare, must(os.ReadFile(member.SparePath(s[0].self.ID())))) {
		t.Error("the copy has replaced the original's spare roster")
	}
	stop(experiment)
	experiment.loseSpareRoster() // as with a CACHE_DIRECTORY of its own
	experiment.openAtRest()
	experiment.settleFresh(1)
}

// oneWitnessHasTheRoot returns three stations. The second is down, and alone has a fresh root with sighting 1, as the first has been restored.
func oneWitnessHasTheRoot(t *testing.T, then func(restored *testPeer)) []*testPeer {
	_, s := witnesses(t, 3)
	s[0].markerPath()
	stop(s[0], s[2])
	restore := s[0].backUp()
	start(s[0])
	awaitCaughtUp(s[0])
	s[1].settleFresh(1)
	stop(s[1])
	restore()
	then(s[0])
	start(s[0], s[2])
	return s
}

func TestRetiringTheLastWitnessThatHasARootMakesNoStaleOneFresh(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*testPeer){
		"the other is restored":               func(*testPeer) {},
		"the other is emptied, and rebooted":  func(p *testPeer) { p.loseStore(); p.losePower() },
		"the other is restored, and rebooted": (*testPeer).losePower,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := oneWitnessHasTheRoot(t, then)
			check(t, s[0].Retire(patient, s[1].self.ID().String()))
			awaitCaughtUp(s[0], s[2])
			s[2].lacksNothingIfFresh(1)
			start(s[1])
			eventually(t, "a fresh root had the commit", func() bool { return s[2].sync().Fresh && s[2].has(idOf(1)) })
		})
	}
}

func TestAStationThatHasLostARevocationWithItsDiskLetsNoBoatRead(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked when a folder was made")
	}
	f, s := witnesses(t, 3)
	f.load(5)
	stolen, honest := f.join("boat"), f.join("boat")
	f.awaitAllCopies()
	stop(s[2])
	restore := s[2].backUp()
	start(s[2])
	check(t, s[0].Revoke(patient, stolen.self.ID().String()))
	stop(s[:2]...)
	s[2].changeMachine()
	restore()
	for range 2 { // it must remember what it has found out
		start(s[2])
		if _, err := stolen.Query(WithTimeout(patient, 3*time.Second), Query{Root: f.loaded}, io.Discard); !errors.Is(err, ErrUnreachable) {
			t.Fatalf("a revoked boat has read a root: %v", err)
		}
		stop(s[2])
	}
	start(s...)
	awaitCaughtUp(s...)
	stop(s[:2]...)
	must(honest.Query(patient, Query{Root: f.loaded}, io.Discard))
}

func TestRevokeFailsWhileTwoStationsCouldTakeTheMembersCommits(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 4)
	stolen := f.join("boat").self.ID().String()
	stop(s[2:]...)
	if err := s[0].Revoke(WithTimeout(patient, 2*time.Second), stolen); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("two stations don't know, and it says: %v", err)
	}
	start(s[2])
	check(t, s[0].Revoke(patient, stolen))
}

// growACopy copies a stopped founder's folder, gives the copy a second station, revokes a member there, and deletes the copy.
func growACopy(founder *testPeer, revoked member.ID) {
	t := founder.t
	experiment := &testPeer{t: t, dir: filepath.Join(t.TempDir(), "copy")}
	check(t, os.CopyFS(experiment.dir, os.DirFS(founder.dir)))
	experiment.openAtRest()
	f := &fleet{t: t, stations: []*testPeer{experiment.serve(ServeOptions{ManualSync: true})}}
	f.stations = append(f.stations, f.join("station").serve(ServeOptions{ManualSync: true}))
	f.awaitCopies()
	check(t, experiment.Revoke(patient, revoked.String()))
	stop(f.stations...)
	check(t, os.RemoveAll(experiment.dir))
}

func TestAnExperimentWithACopyLeavesALoneFounderAsItWas(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	boat := f.join("boat")
	stop(s...)
	growACopy(s[0], boat.self.ID())
	start(s...)
	if roster := s[0].rosters.Roster(); len(roster.Stations()) != 1 || roster.Revoked(boat.self.Member()) {
		t.Fatalf("the original has the copy's roster, with %d stations", len(roster.Stations()))
	}
	if _, err := os.Stat(member.SparePath(s[0].self.ID())); err == nil {
		t.Error("the copy's spare roster is left to mislead the original once that is moved")
	}
	boat.settleFresh(1)
}

// A later copy can't be told from a backup that was restored to another path, so it waits for the stations. That can be undone.
func TestASpareRosterFromAnotherFolderRevokesNobody(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	boat := f.join("boat")
	stop(s...)
	growACopy(s[0], boat.self.ID())
	later := &testPeer{t: t, dir: filepath.Join(t.TempDir(), "later")}
	check(t, os.CopyFS(later.dir, os.DirFS(s[0].dir)))
	later.openAtRest()
	if roster := later.rosters.Roster(); len(roster.Stations()) != 2 || roster.Revoked(boat.self.Member()) {
		t.Fatalf("it lists %d stations, and the boat is revoked: %v", len(roster.Stations()), roster.Revoked(boat.self.Member()))
	}
}

func TestARevokedBoatCannotWriteThroughARetiredStationAndOneThatMissedIt(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 4)
	s[0].markerPath()
	stolen, honest := f.join("boat"), f.join("boat")
	check(t, s[3].Retire(patient, ""))
	awaitCaughtUp(s...)
	honest.commit(put(2))
	if result := must(honest.Sync(patient, SyncOptions{Peer: s[3].addr()})); !result.Settled {
		t.Fatal("a call at a retired station did not settle")
	}
	stop(s[2:]...)
	check(t, s[0].Revoke(patient, stolen.self.ID().String()))
	stop(s[:2]...)
	start(s[2:]...)
	stolen.commit(put(1))
	if result, _ := stolen.Sync(aWhile, SyncOptions{Peer: s[3].addr(), NoWait: true}); result.HandedOver {
		t.Fatal("a revoked boat has handed over a commit")
	}
}
