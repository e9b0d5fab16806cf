package tidewater

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/station/custody"
)

// waitsFor checks that a station doesn't sync, and blames the absent one.
func (p *testPeer) waitsFor(absent *testPeer) {
	p.t.Helper()
	eventually(p.t, "a station said whom it waits for", func() bool {
		result, err := p.Sync(hasty, SyncOptions{})
		if !errors.Is(err, ErrUnreachable) {
			p.t.Fatalf("a station that may have an old disk synced: %+v, %v", result, err)
		}
		waiting := strings.Join(must(p.Status(patient)).Waiting, "\n")
		return strings.Contains(waiting, "until it hears from") && strings.Contains(waiting, absent.self.ID().String())
	})
}

// loseStore leaves a stopped station with its identity and its roster.
func (p *testPeer) loseStore() { check(p.t, os.RemoveAll(filepath.Join(p.dir, "store"))) }

func (p *testPeer) openAtRest() { p.adopt(Open(p.dir, p.options())) }

// holdsBackItsHead checks that all that uses the head is out of reach.
func (p *testPeer) holdsBackItsHead() {
	p.t.Helper()
	second := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"query":     second(p.Query(hasty, Query{}, io.Discard)),
		"get":       second(p.Get(hasty, idOf(1), "")),
		"conflicts": p.Conflicts(hasty, "", io.Discard),
		"diff":      p.Diff(hasty, "", "", io.Discard),
		"log":       second(p.Log(hasty, "", 0)),
		"writers":   second(p.Writers(hasty, "")),
		"history":   second(p.History(hasty, idOf(1), "")),
		"verify":    second(p.Verify(hasty, "", VerifyOptions{})),
		"tag":       second(p.Tag(hasty, "now", "")),
		"measure":   second(p.Measure(hasty, west)),
		"keep":      second(p.Keep(hasty, west)),
		"patch":     second(p.Commit(hasty, strings.NewReader(patch(1, `"a":1`)), CommitOptions{})),
		"delete":    second(p.Commit(hasty, strings.NewReader(remove(1)), CommitOptions{})),
		"import":    second(p.Import(hasty, sightings(0, 2), ImportOptions{})),
		"resolve":   second(p.Resolve(hasty, Resolution{ID: idOf(1), Field: "a"})),
	} {
		if !errors.Is(err, ErrUnreachable) {
			p.t.Errorf("%s on a station that has not caught up: %v", name, err)
		}
	}
}

func TestAStationWithAnEmptyDiskAnswersOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	boat, token := f.join("boat"), must(s[0].Invite(patient, "boat"))
	f.load(20)
	f.awaitAllCopies()
	stop(s...)
	s[2].loseStore()
	s[2].openAtRest()
	s[2].holdsBackItsHead()
	stop(s[2])
	start(s[2])
	s[2].holdsBackItsHead()
	if joined, err := Join(WithTimeout(patient, 3*time.Second), t.TempDir(), token, s[2].addr(), Options{}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a boat joined at a station that has not caught up: %v", errors.Join(err, joined.Close()))
	}
	if _, err := boat.Peer.sync(WithTimeout(patient, 3*time.Second), SyncOptions{Peer: s[2].addr()}, true); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a casual call at a station that has not caught up: %v", err)
	}
	s[2].commit(put(100)) // which reads nothing
	must(s[2].Status(patient))

	start(s[:2]...)
	if got := must(s[2].ask(patient, Query{})); len(got) != 21 {
		t.Fatalf("it has %d records of 21", len(got))
	}
}

func TestAStationAtRestCatchesUpToAnswer(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	s[2].markerPath()
	f.load(20)
	f.awaitAllCopies()
	stop(s[2])
	s[2].loseStore()
	s[2].openAtRest()
	if got := must(s[2].ask(patient, Query{})); len(got) != 20 {
		t.Fatalf("it has %d records of 20", len(got))
	}
	stop(s...)
	s[2].openAtRest()
	s[2].holdsBackItsHead()
	s[0].openAtRest()
	must(s[0].Writers(patient, "")) // its restart marker vouches for it
}

// No root is settled after the backup, so the old disk has all the heads of the restart marker.
func TestAnOldDiskGetsBackAllItsRecordsBeforeItCounts(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	s[2].markerPath()
	f.load(5)
	f.awaitAllCopies()
	stop(s[2])
	restore := s[2].backUp()
	start(s[2])
	f.awaitAllCopies()
	boat := f.join("boat")
	must(s[2].ShareTag(patient, "survey", f.loaded))
	stop(s...)
	restore()
	start(s[2])
	s[2].waitsFor(s[0])

	start(s[:2]...)
	must(s[2].Writers(patient, ""))
	if s[2].directory.Tags()["survey"].String() != f.loaded {
		t.Error("it has caught up without the shared tag")
	}
	claims := 0
	check(t, s[2].store.ScanMeta("station/claim/", func(string, []byte) error { claims++; return nil }))
	if claims == 0 {
		t.Error("it has caught up without the claim")
	}
	found := false
	for _, m := range must(custody.Joined(s[2].store)) {
		found = found || m.ID == boat.self.ID()
	}
	if !found {
		t.Error("it has caught up without the used token")
	}
}

func TestAnEmptyDiskGetsBackTheListOfRootsBeforeItCounts(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	f.load(5)
	old := s[0].workingStation().Head().Hash
	s[0].settleFresh(10)
	f.awaitAllCopies()
	stop(s[2])
	s[2].loseStore()
	s[2].openAtRest() // so that nothing but catching up can bring it
	must(s[2].Writers(patient, ""))
	if _, listed, _ := (history.Names{Store: s[2].store}).Get(old); !listed {
		t.Error("it has caught up without an older root")
	}
}

// The station's machine is resumed from a snapshot, so its next commit forks its writer, and its head can't move until that is settled.
func TestAStationWhoseWriterHasForkedCanSyncAfterCatchingUp(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	s[2].markerPath()
	s[2].commit(put(1))
	stop(s[2])
	restore := s[2].backUp()
	notes := must(filepath.Glob(filepath.Join(atlas.VolatileDir(), "*-"+s[2].db.Head().Tips[0].Hash.String())))
	start(s[2])
	s[2].settleFresh(2)
	f.awaitAllCopies()
	restore()
	check(t, os.WriteFile(notes[0], nil, 0o600))
	s[2].openAtRest()
	s[2].commit(put(3))
	stop(s[2])
	start(s[2])
	s[2].sync()
	if !s[2].has(idOf(2)) || !s[2].has(idOf(3)) {
		t.Error("it lacks one of its two histories")
	}
}

// At rest, nothing but catching up can bring them.
func TestAnEmptyDiskGetsBackTagsClaimsAndTokensBeforeItCounts(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	f.load(5)
	boat := f.join("boat")
	must(s[0].ShareTag(patient, "survey", f.loaded))
	f.awaitAllCopies()
	stop(s[2])
	s[2].loseStore()
	s[2].openAtRest()
	check(t, s[2].awaitHead(patient))
	claims := 0
	check(t, s[2].store.ScanMeta("station/claim/", func(string, []byte) error { claims++; return nil }))
	token := slices.Contains(must(custody.Joined(s[2].store)), boat.self.Member())
	if _, tag := s[2].directory.Tags()["survey"]; !tag || claims == 0 || !token {
		t.Errorf("it has caught up with the shared tag: %v, %d claims, and the used token: %v", tag, claims, token)
	}
}

// Two witnesses go back to before they took a root back from the third, which is down.
func TestOldDisksDoNotSayThatARootIsCollected(t *testing.T) {
	t.Parallel()
	f, s := witnesses(t, 3)
	f.load(5)
	s[0].settleFresh(10)
	f.awaitAllCopies()
	boat := f.join("boat")
	reboot(s...)
	for _, p := range s[:2] {
		p.openAtRest()
		p.noteAsGivenUp(f.loaded)
	}
	start(s[:2]...)
	for _, p := range []*testPeer{s[0], boat} {
		if _, err := p.Query(aWhile, Query{Root: f.loaded}, io.Discard); errors.Is(err, ErrCollected) {
			t.Errorf("a %s says: %v", p.self.Role(), err)
		}
	}
}
