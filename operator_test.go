package tidewater

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater/test/knownbug"
)

func (p *testPeer) takeAtlasKey(from *testPeer) {
	check(p.t, os.WriteFile(filepath.Join(p.dir, "atlas.key"), must(os.ReadFile(filepath.Join(from.dir, "atlas.key"))), 0o600))
}

func TestAnAtlasKeyThatIsPutBackWhileServingIsUsed(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 2)
	boat := f.join("boat")
	s[1].takeAtlasKey(s[0])
	must(s[1].Invite(patient, "boat"))
	check(t, s[1].Name(patient, boat.self.ID().String(), "Skua"))
	check(t, s[1].Revoke(patient, "Skua"))
	check(t, os.Remove(filepath.Join(s[1].dir, "atlas.key")))
	if _, err := s[1].Invite(patient, "boat"); err == nil {
		t.Error("it keeps the key once that is taken away again")
	}
}

func TestRetireAsksTheStationsBeforeItGoesByAnOldRoster(t *testing.T) {
	t.Parallel()
	for name, which := range map[string]int{"the only one that it knows": 0, "one that it doesn't know": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, s := witnesses(t, 1)
			boat := f.join("boat")
			stop(boat)
			boat.takeAtlasKey(s[0])
			f.stations = append(f.stations, f.join("station").serve(ServeOptions{ManualSync: true}))
			f.awaitCopies()
			boat.openAtRest()
			check(t, boat.Retire(patient, f.stations[which].self.ID().String()))
			if err := boat.Retire(patient, "0123456789abcdef"); !errors.Is(err, ErrBadInput) {
				t.Errorf("of an id that no station has, it says: %v", err)
			}
			stop(f.stations...)
			if err := boat.Retire(hasty, "0123456789abcdef"); !errors.Is(err, ErrUnreachable) {
				t.Errorf("with nobody to ask, it says: %v", err)
			}
		})
	}
}

func TestARevokedStationSaysThatItsHeadIsStale(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 3)
	check(t, s[0].Revoke(patient, s[2].self.ID().String()))
	eventually(t, "only the revoked station called its head stale", func() bool {
		return must(s[2].Status(patient)).Stale != nil && must(s[0].Status(patient)).Stale == nil
	})
}

// twoOfFiveGoBack restores two stations to when they were the whole fleet, and starts only those.
func twoOfFiveGoBack(t *testing.T, lose func(*testPeer)) []*testPeer {
	f, s := witnesses(t, 2)
	stop(s...)
	restores := []func(){s[0].backUp(), s[1].backUp()}
	start(s...)
	for range 3 {
		f.stations = append(f.stations, f.join("station").serve(ServeOptions{ManualSync: true}))
	}
	f.awaitAllCopies()
	f.stations[2].settleFresh(1)
	stop(f.stations...)
	for i, restore := range restores {
		lose(s[i])
		restore()
	}
	start(s...)
	return f.stations
}

func TestStationsThatAreRestoredToWhenTheyWereTheFleetWaitForTheOthers(t *testing.T) {
	t.Parallel()
	s := twoOfFiveGoBack(t, (*testPeer).losePower)
	if result, err := s[0].Sync(aWhile, SyncOptions{}); !errors.Is(err, ErrUnreachable) {
		t.Fatalf("two of five stations answered: %+v, %v", result, err)
	}
	start(s[2:]...)
	awaitCaughtUp(s...)
	s[0].syncsFresh(1)
}

func TestKnownBugStationsThatAreRestoredOnOtherMachinesTakeThemselvesForTheFleet(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "is called fresh, and lacks", func(t *testing.T) {
		s := twoOfFiveGoBack(t, (*testPeer).changeMachine)
		awaitCaughtUp(s[:2]...)
		s[0].lacksNothingIfFresh(1)
	})
}

func TestAnOnlyStationDeniesARootOnlyIfNoOtherWriterHasJoined(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 1)
	want := func(root string, kind error) {
		t.Helper()
		stop(s[0])
		start(s[0]) // so that nobody is in touch
		if _, err := s[0].Get(patient, idOf(1), root); !errors.Is(err, kind) {
			t.Errorf("got %v, want %v", err, kind)
		}
	}
	want("0123456789abcdef", ErrBadInput)
	stop(f.join("reader"))
	want("0123456789abcdef", ErrBadInput)
	boat := f.join("boat")
	root := boat.commit(put(1))
	stop(boat)
	want(root, ErrUnreachable)
}
