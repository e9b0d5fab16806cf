package tidewater

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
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
