package tidewater

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/db/atlas"
)

// In these tests a station is out of reach by being stopped, so that nothing depends on timing.

func stop(stations ...*testPeer) {
	for _, s := range stations {
		check(s.t, s.Close())
	}
}

func start(stations ...*testPeer) {
	for _, s := range stations {
		s.reopen(s.options())
	}
}

func (p *testPeer) markerPath() string {
	if atlas.VolatileDir() == "" {
		p.t.Skip("this system has no volatile storage")
	}
	return filepath.Join(atlas.VolatileDir(), "witness-"+p.self.ID().Hex())
}

// reboot stops stations as a loss of power would, as far as their restart markers go.
func reboot(stations ...*testPeer) {
	for _, s := range stations {
		stop(s)
		if err := os.Remove(s.markerPath()); !errors.Is(err, fs.ErrNotExist) {
			check(s.t, err)
		}
	}
}

// backUp copies a stopped station's folder, and returns a function that stops the station and puts the copy back.
func (p *testPeer) backUp() (restore func()) {
	backup := p.t.TempDir()
	check(p.t, os.CopyFS(backup, os.DirFS(p.dir)))
	return func() {
		stop(p)
		check(p.t, os.RemoveAll(p.dir))
		check(p.t, os.CopyFS(p.dir, os.DirFS(backup)))
	}
}

// witnesses returns a fleet of n, all caught up, and its stations, oldest first.
func witnesses(t *testing.T, n int) (*fleet, []*testPeer) {
	f := newFleet(t, n, 6)
	f.awaitAllCopies()
	return f, slices.Clone(f.stations)
}

// settleFresh has the sighting in a fresh root.
func (p *testPeer) settleFresh(n int) {
	p.t.Helper()
	p.commit(put(n))
	p.syncsFresh(n)
}

func (p *testPeer) syncsFresh(n int) {
	p.t.Helper()
	if result := p.sync(); !result.Fresh || !p.has(idOf(n)) {
		p.t.Fatalf("%+v should be fresh, and hold sighting %d", result, n)
	}
}

// doubts checks that p calls no root fresh, and that status on doubter blames the absent station.
func (p *testPeer) doubts(doubter, absent *testPeer) {
	p.t.Helper()
	if result := p.sync(); result.Fresh {
		p.t.Fatalf("%+v is called fresh", result)
	}
	if st := must(doubter.Status(patient)); !slices.ContainsFunc(st.Waiting, func(line string) bool {
		return strings.Contains(line, "until it hears from") && strings.Contains(line, absent.self.ID().String())
	}) {
		p.t.Fatalf("status says only %q", st.Waiting)
	}
}

func awaitCaughtUp(stations ...*testPeer) {
	for _, s := range stations {
		eventually(s.t, "a station caught up", func() bool {
			waiting := strings.Join(must(s.Status(patient)).Waiting, "\n")
			return !strings.Contains(waiting, "until it hears from") && !strings.Contains(waiting, "catching up")
		})
	}
}

func TestTwoWitnessesOnOldDisksCallNoStaleRootFresh(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 5)
	stop(s[:2]...)
	restoreA, restoreB := s[0].backUp(), s[1].backUp()
	start(s[:2]...)
	awaitCaughtUp(s[:2]...)
	stop(s[3:]...)
	s[2].settleFresh(1)
	stop(s[2])
	restoreA()
	restoreB()
	start(s[0], s[1], s[3], s[4])
	s[3].doubts(s[0], s[2])

	start(s[2])
	f.awaitAllCopies()
	stop(s[2], s[4])
	s[3].syncsFresh(1)
}

func TestWitnessesThatOnlyRestartedVoteWhileTwoAreDown(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 5)
	s[0].markerPath()
	stop(s[3:]...)
	s[2].settleFresh(1) // reading it there leaves a copy, whichever two disks the round waited for
	stop(s...)
	start(s[2:]...)
	s[4].syncsFresh(1)
}

func TestAfterAPowerCutALostWitnessIsWaitedForUntilItIsRetired(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	s[0].settleFresh(1)
	reboot(s...)
	start(s...)
	f.awaitAllCopies()
	s[1].syncsFresh(1)

	reboot(s...)
	start(s[:2]...)
	s[1].waitsFor(s[2])
	s[0].waitsFor(s[2])
	check(t, s[0].Retire(patient, s[2].self.ID().String()))
	awaitCaughtUp(s[:2]...)
	s[1].syncsFresh(1)
}

// The station runs on another machine for a while. Then the first is switched back to, with its folder and its restart marker as they were.
func TestAMemoThatWasLeftBehindProvesNothing(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 3)
	stop(s[0])
	restore, thawMarker := s[0].backUp(), s[0].freezeMarker()
	reboot(s[0])
	start(s[0])
	awaitCaughtUp(s[0])
	stop(s[2])
	s[1].settleFresh(1)
	stop(s[1])
	restore()
	thawMarker()
	start(s[0], s[2])
	s[2].doubts(s[0], s[1])
}

// Of five witnesses three remain, and two of those never saw the root.
func TestFewerWitnessesCatchUpWithTheEarlierOnes(t *testing.T) {
	t.Parallel()
	_, s := witnesses(t, 5)
	stop(s[:2]...)
	s[2].settleFresh(1)
	stop(s[2:]...)
	start(s[:2]...)
	for _, lost := range s[3:] {
		check(t, s[0].Retire(patient, lost.self.ID().String()))
	}
	s[0].doubts(s[0], s[2])

	start(s[2])
	awaitCaughtUp(s[:3]...)
	s[0].syncsFresh(1)
}
