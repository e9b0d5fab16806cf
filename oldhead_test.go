package tidewater

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// oldHeadComesBack has a station return with a head that the others collected while it was away.
func oldHeadComesBack(t *testing.T, stations int) (f *fleet, back *testPeer, want []string) {
	f = newFleet(t, stations, 4)
	f.load(200)
	f.awaitAllCopies()
	back, want = f.stations[stations-1], f.stations[0].all(f.loaded)
	stop(back)
	restore := back.backUp()
	start(back)
	f.stations[0].rewrite(200, 1)
	f.stations[0].rewrite(200, 2)
	f.awaitAllCopies()
	f.reopen(Options{Retention: brief})
	f.awaitCollected(f.loaded)
	f.reopen(back.options())
	for _, s := range f.stations { // an hour passes
		var b chunk.Batch
		h := must(chunk.ParseHash(f.loaded))
		history.Names{Store: s.store}.Set(&b, history.Named{Hash: h, Version: history.Settled(h), Time: time.Now().Add(-time.Hour).Unix(), Collected: true})
		check(t, s.store.Apply(&b))
	}
	restore()
	start(back)
	f.awaitAllCopies()
	back.collect()
	return f, back, want
}

func TestAnOldHeadDoesNotBringBackARootOfWhichOnlyAShareIsLeft(t *testing.T) {
	t.Parallel()
	f, back, _ := oldHeadComesBack(t, 5)
	if !back.hasGivenUp(f.loaded) {
		t.Fatal("the station retains the root")
	}
	if _, err := f.join("boat").ask(patient, Query{Root: f.loaded}); !errors.Is(err, ErrCollected) {
		t.Errorf("a query gave %v", err)
	}
}

func TestAnOldHeadThatIsWholeStays(t *testing.T) {
	t.Parallel()
	f, back, want := oldHeadComesBack(t, 3)
	if back.hasGivenUp(f.loaded) {
		t.Fatal("the station gave the root up")
	}
	back.shows(f.loaded, want)
}

// oldHeadComesBackInTime has a station return while the others still retain its head. It returns what makes them collect that root.
func oldHeadComesBackInTime(t *testing.T) (f *fleet, back *testPeer, collect func()) {
	f = newFleet(t, 5, 4)
	f.load(200)
	f.awaitAllCopies()
	back, others, h := f.stations[4], f.stations[:4], must(chunk.ParseHash(f.loaded))
	stop(back)
	f.stations[0].rewrite(200, 1)
	f.stations[0].rewrite(200, 2)
	for _, s := range others { // an hour passes
		eventually(t, "the station had moved on", func() bool { return s.sync().Root != f.loaded })
		var b chunk.Batch
		history.Names{Store: s.store}.Set(&b, history.Named{Hash: h, Version: history.Settled(h), Time: time.Now().Add(-time.Hour).Unix()})
		check(t, s.store.Apply(&b))
	}
	start(back)
	f.awaitAllCopies()
	eventually(t, "the station had moved on", func() bool { return back.sync().Root != f.loaded })
	return f, back, func() {
		for _, s := range others {
			named, _, err := history.Names{Store: s.store}.Get(h)
			must(s.db.GiveUp(must(named, err)))
		}
		for _, s := range others {
			_, err := s.workingStation().Custody().Collect(patient, brief, 0)
			check(t, err)
		}
	}
}

func TestAnOldHeadIsGivenUpWhenTheOthersCollectItLater(t *testing.T) {
	t.Parallel()
	f, back, collect := oldHeadComesBackInTime(t)
	if back.collect(); back.hasGivenUp(f.loaded) {
		t.Fatal("the station gave up a root that the others retain")
	}
	eventually(t, "the station had given the root up", func() bool { collect(); return back.hasGivenUp(f.loaded) })
}

func TestAnOldHeadThatWasInUseIsLookedIntoAgain(t *testing.T) {
	t.Parallel()
	f, back, collect := oldHeadComesBackInTime(t)
	release := back.db.Hold(must(chunk.ParseHash(f.loaded)))
	eventually(t, "another had given the root up", func() bool { collect(); return f.stations[0].hasGivenUp(f.loaded) })
	check(t, back.workingStation().Custody().Pull(patient, f.stations[0].self.ID()))
	if f.awaitAllCopies(); back.hasGivenUp(f.loaded) {
		t.Fatal("the station gave up a root that is in use")
	}
	release()
	eventually(t, "the station had given the root up", func() bool { collect(); return back.hasGivenUp(f.loaded) })
}
