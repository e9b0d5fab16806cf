package restore_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/peer"

	. "tidewater"
	"tidewater/internal/merge/audit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// waitsFor checks that a station doesn't sync, and blames the absent one.
func waitsFor(p *TestPeer, absent *TestPeer) {
	p.T.Helper()
	Eventually(p.T, "a station said whom it waits for", func() bool {
		result, err := p.Sync(Hasty, SyncOptions{})
		if !errors.Is(err, ErrUnreachable) {
			p.T.Fatalf("a station that may have an old disk synced: %+v, %v", result, err)
		}
		waiting := strings.Join(Must(p.Status(Patient)).Waiting, "\n")
		return strings.Contains(waiting, "until it hears from") && strings.Contains(waiting, absent.Core().Self.ID().String())
	})
}

// holdsBackItsHead checks that all that uses the head is out of reach.
func holdsBackItsHead(p *TestPeer) {
	p.T.Helper()
	second := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"query":     second(p.Query(Hasty, Query{}, io.Discard)),
		"get":       second(p.Get(Hasty, IDOf(1), "")),
		"conflicts": p.Conflicts(Hasty, "", io.Discard),
		"diff":      p.Diff(Hasty, "", "", io.Discard),
		"log":       second(p.Log(Hasty, "", 0)),
		"writers":   second(p.Writers(Hasty, "")),
		"history":   second(p.History(Hasty, IDOf(1), "")),
		"verify":    second(p.Verify(Hasty, "", VerifyOptions{})),
		"tag":       second(p.Tag(Hasty, "now", "")),
		"measure":   second(p.Measure(Hasty, West)),
		"keep":      second(p.Keep(Hasty, West)),
		"patch":     second(p.Commit(Hasty, strings.NewReader(Patch(1, `"a":1`)), CommitOptions{})),
		"delete":    second(p.Commit(Hasty, strings.NewReader(Remove(1)), CommitOptions{})),
		"import":    second(p.Import(Hasty, Sightings(0, 2), ImportOptions{})),
		"resolve":   second(p.Resolve(Hasty, Resolution{ID: IDOf(1), Field: "a"})),
	} {
		if !errors.Is(err, ErrUnreachable) {
			p.T.Errorf("%s on a station that has not caught up: %v", name, err)
		}
	}
}

func TestAStationWithAnEmptyDiskAnswersOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	boat, token := f.Join("boat"), Must(s[0].Invite(Patient, "boat"))
	f.Load(20)
	f.AwaitAllCopies()
	Stop(s...)
	s[2].Wipe()
	s[2].OpenAtRest()
	holdsBackItsHead(s[2])
	Stop(s[2])
	Start(s[2])
	holdsBackItsHead(s[2])
	if joined, err := Join(WithTimeout(Patient, 3*time.Second), t.TempDir(), token, s[2].Addr(), Options{}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a boat joined at a station that has not caught up: %v", errors.Join(err, joined.Close()))
	}
	if _, err := boat.Core().RunSync(WithTimeout(Patient, 3*time.Second), peer.SyncOptions{Peer: s[2].Addr()}, true); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a casual call at a station that has not caught up: %v", err)
	}
	s[2].MustCommit(Put(100)) // which reads nothing
	Must(s[2].Status(Patient))

	Start(s[:2]...)
	if got := Must(s[2].Ask(Patient, Query{})); len(got) != 21 {
		t.Fatalf("it has %d records of 21", len(got))
	}
}

func TestAStationAtRestCatchesUpToAnswer(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	s[2].MarkerPath()
	f.Load(20)
	f.AwaitAllCopies()
	Stop(s[2])
	s[2].Wipe()
	s[2].OpenAtRest()
	if got := Must(s[2].Ask(Patient, Query{})); len(got) != 20 {
		t.Fatalf("it has %d records of 20", len(got))
	}
	Stop(s...)
	s[2].OpenAtRest()
	holdsBackItsHead(s[2])
	s[0].OpenAtRest()
	Must(s[0].Writers(Patient, "")) // its restart marker vouches for it
}

// No root is settled after the backup, so the old disk has all the heads of the restart marker.
func TestAnOldDiskGetsBackAllItsRecordsBeforeItCounts(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	s[2].MarkerPath()
	f.Load(5)
	f.AwaitAllCopies()
	Stop(s[2])
	restore := s[2].BackUp()
	Start(s[2])
	f.AwaitAllCopies()
	boat := f.Join("boat")
	Must(s[2].ShareTag(Patient, "survey", f.Loaded))
	Stop(s...)
	restore()
	Start(s[2])
	waitsFor(s[2], s[0])

	Start(s[:2]...)
	Must(s[2].Writers(Patient, ""))
	if s[2].Core().Directory.Tags()["survey"].String() != f.Loaded {
		t.Error("it has caught up without the shared tag")
	}
	claims := 0
	Check(t, s[2].Core().Store.ScanMeta("station/claim/", func(string, []byte) error { claims++; return nil }))
	if claims == 0 {
		t.Error("it has caught up without the claim")
	}
	found := false
	for _, m := range Must(custody.Joined(s[2].Core().Store)) {
		found = found || m.ID == boat.Core().Self.ID()
	}
	if !found {
		t.Error("it has caught up without the used token")
	}
}

func TestAnEmptyDiskGetsBackTheListOfRootsBeforeItCounts(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	f.Load(5)
	old := s[0].Core().WorkingStation().Head().Hash
	settleFresh(s[0], 10)
	f.AwaitAllCopies()
	Stop(s[2])
	s[2].Wipe()
	s[2].OpenAtRest() // so that nothing but catching up can bring it
	Must(s[2].Writers(Patient, ""))
	if _, listed, _ := (history.Names{Store: s[2].Core().Store}).Get(old); !listed {
		t.Error("it has caught up without an older root")
	}
}

// The station's machine is resumed from a snapshot, so its next commit forks its writer, and its head can't move until that is settled.
func TestAStationWhoseWriterHasForkedCanSyncAfterCatchingUp(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	s[2].MarkerPath()
	s[2].MustCommit(Put(1))
	Stop(s[2])
	restore := s[2].BackUp()
	note := s[2].NoteOfLastCommit()
	Start(s[2])
	settleFresh(s[2], 2)
	f.AwaitAllCopies()
	restore()
	Check(t, os.WriteFile(note, nil, 0o600))
	s[2].OpenAtRest()
	s[2].MustCommit(Put(3))
	Stop(s[2])
	Start(s[2])
	s[2].MustSync()
	if !s[2].Has(IDOf(2)) || !s[2].Has(IDOf(3)) {
		t.Error("it lacks one of its two histories")
	}
}

// At rest, nothing but catching up can bring them.
func TestAnEmptyDiskGetsBackTagsClaimsAndTokensBeforeItCounts(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	f.Load(5)
	boat := f.Join("boat")
	Must(s[0].ShareTag(Patient, "survey", f.Loaded))
	f.AwaitAllCopies()
	Stop(s[2])
	s[2].Wipe()
	s[2].OpenAtRest()
	Check(t, s[2].Core().AwaitHead(Patient))
	claims := 0
	Check(t, s[2].Core().Store.ScanMeta("station/claim/", func(string, []byte) error { claims++; return nil }))
	token := slices.Contains(Must(custody.Joined(s[2].Core().Store)), boat.Core().Self.Member())
	if _, tag := s[2].Core().Directory.Tags()["survey"]; !tag || claims == 0 || !token {
		t.Errorf("it has caught up with the shared tag: %v, %d claims, and the used token: %v", tag, claims, token)
	}
}

// Two witnesses go back to before they took a root back from the third, which is down.
func TestOldDisksDoNotSayThatARootIsCollected(t *testing.T) {
	t.Parallel()
	f, s := Witnesses(t, 3)
	f.Load(5)
	settleFresh(s[0], 10)
	f.AwaitAllCopies()
	boat := f.Join("boat")
	Reboot(s...)
	for _, p := range s[:2] {
		p.OpenAtRest()
		p.NoteAsGivenUp(f.Loaded)
	}
	Start(s[:2]...)
	for _, p := range []*TestPeer{s[0], boat} {
		if _, err := p.Query(AWhile, Query{Root: f.Loaded}, io.Discard); errors.Is(err, ErrCollected) {
			t.Errorf("a %s says: %v", p.Core().Self.Role(), err)
		}
	}
}

// oldHeadComesBack has a station return with a head that the others collected while it was away.
func oldHeadComesBack(t *testing.T, stations int) (f *Fleet, back *TestPeer, want []string) {
	f = NewFleet(t, stations, 4)
	f.Load(200)
	f.AwaitAllCopies()
	back, want = f.Stations[stations-1], f.Stations[0].All(f.Loaded)
	Stop(back)
	restore := back.BackUp()
	Start(back)
	f.Stations[0].Rewrite(200, 1)
	f.Stations[0].Rewrite(200, 2)
	f.AwaitAllCopies()
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(f.Loaded)
	f.Reopen(back.Options())
	for _, s := range f.Stations { // an hour passes
		var b chunk.Batch
		h := Must(chunk.ParseHash(f.Loaded))
		history.Names{Store: s.Core().Store}.Set(&b, history.Named{Hash: h, Version: history.Settled(h), Time: time.Now().Add(-time.Hour).Unix(), Collected: true})
		Check(t, s.Core().Store.Apply(&b))
	}
	restore()
	Start(back)
	f.AwaitAllCopies()
	back.MustCollect()
	return f, back, want
}

func TestAnOldHeadDoesNotBringBackARootOfWhichOnlyAShareIsLeft(t *testing.T) {
	t.Parallel()
	f, back, _ := oldHeadComesBack(t, 5)
	if !back.HasGivenUp(f.Loaded) {
		t.Fatal("the station retains the root")
	}
	if _, err := f.Join("boat").Ask(Patient, Query{Root: f.Loaded}); !errors.Is(err, ErrCollected) {
		t.Errorf("a query gave %v", err)
	}
}

func TestAnOldHeadThatIsWholeStays(t *testing.T) {
	t.Parallel()
	f, back, want := oldHeadComesBack(t, 3)
	if back.HasGivenUp(f.Loaded) {
		t.Fatal("the station gave the root up")
	}
	back.Shows(f.Loaded, want)
}

// withOnlyAShare returns a station, and a segment of the loaded documents that it lacks.
func withOnlyAShare(t *testing.T, f *Fleet) (*TestPeer, chunk.Hash) {
	root := Must(history.LoadRoot(Patient, f.Stations[0].Core().Store, Must(chunk.ParseHash(f.Loaded))))
	for _, segment := range Must(audit.Segments(Patient, f.Stations[0].Core().DB.Reader(), root)) {
		for _, s := range slices.Backward(f.Stations) {
			if bytes.HasPrefix(segment.Anchor, index.DocKey(nil, nil)) && !s.Core().Store.Has(segment.Hash) {
				return s, segment.Hash
			}
		}
	}
	t.Fatal("every station has all of the documents")
	return nil, chunk.Hash{}
}

// oldHeadComesBackInTime has a station return while the others still retain its head, of which it has only a share. It returns
// what makes them collect that root, and reports whether some of its documents are then on no station.
func oldHeadComesBackInTime(t *testing.T) (f *Fleet, back *TestPeer, others []*TestPeer, collect func() (gone bool)) {
	f = NewFleet(t, 5, 4)
	f.Load(200)
	f.AwaitAllCopies()
	back, lacked := withOnlyAShare(t, f)
	others = slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return s == back })
	h := Must(chunk.ParseHash(f.Loaded))
	Stop(back)
	others[0].Rewrite(200, 1)
	others[0].Rewrite(200, 2)
	for _, s := range others { // an hour passes
		Eventually(t, "the station had moved on", func() bool { return s.MustSync().Root != f.Loaded })
		var b chunk.Batch
		history.Names{Store: s.Core().Store}.Set(&b, history.Named{Hash: h, Version: history.Settled(h), Time: time.Now().Add(-time.Hour).Unix()})
		Check(t, s.Core().Store.Apply(&b))
	}
	Start(back)
	f.AwaitAllCopies()
	Eventually(t, "the station had moved on", func() bool { return back.MustSync().Root != f.Loaded })
	return f, back, others, func() bool {
		for _, s := range others {
			named, _, err := history.Names{Store: s.Core().Store}.Get(h)
			Must(s.Core().DB.GiveUp(Must(named, err)))
		}
		for _, s := range others {
			_, err := s.Core().WorkingStation().Custody().Collect(Patient, Brief, 0)
			Check(t, err)
		}
		return !slices.ContainsFunc(f.Stations, func(s *TestPeer) bool { return s.Core().Store.Has(lacked) })
	}
}

func TestAnOldHeadIsGivenUpWhenTheOthersCollectItLater(t *testing.T) {
	t.Parallel()
	f, back, _, collect := oldHeadComesBackInTime(t)
	if back.MustCollect(); back.HasGivenUp(f.Loaded) {
		t.Fatal("the station gave up a root that the others retain")
	}
	Eventually(t, "the station had given the root up", func() bool { collect(); return back.HasGivenUp(f.Loaded) })
}

func TestAnOldHeadOfWhichOnlyAShareIsLeftIsCalledCollectedBeforeItIsGivenUp(t *testing.T) {
	t.Parallel()
	f, back, others, collect := oldHeadComesBackInTime(t)
	defer back.Core().DB.Hold(Must(chunk.ParseHash(f.Loaded)))()
	Eventually(t, "the others had given the root up, and collected it", func() bool {
		return collect() && !slices.ContainsFunc(others, func(s *TestPeer) bool { return !s.HasGivenUp(f.Loaded) })
	})
	for _, p := range []*TestPeer{back, f.Join("boat")} {
		if _, err := p.Ask(WithTimeout(Patient, 5*time.Second), Query{Root: f.Loaded}); !errors.Is(err, ErrCollected) {
			t.Errorf("a %s says: %v", p.Core().Self.Role(), err)
		}
	}
}

func TestAnOldHeadThatWasInUseIsLookedIntoAgain(t *testing.T) {
	t.Parallel()
	f, back, others, collect := oldHeadComesBackInTime(t)
	release := back.Core().DB.Hold(Must(chunk.ParseHash(f.Loaded)))
	Eventually(t, "another had given the root up", func() bool { collect(); return others[0].HasGivenUp(f.Loaded) })
	Check(t, back.Core().WorkingStation().Custody().Pull(Patient, others[0].Core().Self.ID()))
	if f.AwaitAllCopies(); back.HasGivenUp(f.Loaded) {
		t.Fatal("the station gave up a root that is in use")
	}
	release()
	Eventually(t, "the station had given the root up", func() bool { collect(); return back.HasGivenUp(f.Loaded) })
}
