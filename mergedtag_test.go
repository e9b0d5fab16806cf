package tidewater

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/test/knownbug"
)

func TestATagOfAnothersMergeOutlivesThatPeer(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(50)
	station, merger := f.stations[0], f.join("boat").serve(ServeOptions{ManualSync: true})
	boat, older := f.join("boat"), f.join("boat")
	merger.sync()
	own := merger.commit(put(100))
	station.commit(put(101))
	merged := must(merger.Merge(patient, []string{own, station.sync().Root}))
	want := merger.all(merged)
	eventually(t, "the boat attended", func() bool { return len(station.node.Attending()) == 1 })
	check(t, older.db.Tag("paper", must(older.db.Resolve(patient, merged)))) // as older builds did
	must(boat.Tag(patient, "paper", merged))
	station.commit(put(102))
	station.sync()
	merger.sync()
	stop(merger)
	boat.shows("paper", want)
	older.shows("paper", want)
}

// mergedFork returns a boat that was resumed from a snapshot, and its merge of both its histories, which the station has not settled.
func mergedFork(t *testing.T) (f *fleet, boat *testPeer, merged string) {
	f = newFleet(t, 1, 5)
	f.stations[0].markerPath()
	f.load(200)
	boat = f.join("boat")
	boat.sync()
	boat.commit(put(1000))
	notes := must(filepath.Glob(filepath.Join(atlas.VolatileDir(), "*-"+boat.db.Head().Tips[0].Hash.String())))
	stop(boat)
	restore := boat.backUp()
	start(boat)
	boat.commit(put(1001))
	one := boat.sync().Root
	restore()
	check(t, os.WriteFile(notes[0], nil, 0o600))
	start(boat)
	return f, boat, must(boat.Merge(patient, []string{one, boat.commit(put(1002))}))
}

func TestATagOfAMergedForkKeepsTheRootsUnderIt(t *testing.T) {
	t.Parallel()
	f, boat, merged := mergedFork(t)
	must(boat.Tag(patient, "paper", merged))
	station := f.stations[0]
	station.rewrite(200, 1)
	station.rewrite(200, 2)
	eventually(t, "old roots were collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	under := must(boat.db.Tags())["paper"]
	if claims, _, err := boat.db.TagClaims(); err != nil || len(claims) != 1 || !under.Hearsay {
		t.Fatalf("the tag is %+v, and claims %v: %v", under, claims, err)
	} else {
		for _, roots := range claims {
			if len(roots) < 2 {
				t.Fatalf("the tag claims only %v", roots)
			}
		}
	}
	if n := len(boat.all("paper")); n != 203 {
		t.Errorf("the tagged root has %d records", n)
	}
}

func TestKnownBugATaggedMergeOfAForkNeedsThePeerThatMadeIt(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "could not find root", func(t *testing.T) {
		f, boat, merged := mergedFork(t)
		must(boat.Tag(patient, "paper", merged))
		f.stations[0].commit(put(2000)) // so that the shore never settles that very root
		f.stations[0].sync()
		boat.sync()
		stop(boat)
		_, err := f.join("boat").ask(WithTimeout(patient, 3*time.Second), Query{Root: merged})
		check(t, err)
	})
}

// Nobody else knows what such a root was merged from, so a tag could hold it only while the merger does.
func TestAnothersMergeOfAForkCannotBeTagged(t *testing.T) {
	t.Parallel()
	f, merger, merged := mergedFork(t)
	merger.serve(ServeOptions{ManualSync: true})
	eventually(t, "the boat attended", func() bool { return len(f.stations[0].node.Attending()) == 1 })
	other := f.join("boat")
	if _, err := other.Tag(patient, "paper", merged); !errors.Is(err, ErrUnreachable) || len(must(other.db.Tags())) > 0 {
		t.Fatalf("a tag was made that needs the merger: %v", err)
	}
	settled := merger.sync().Root
	want := merger.all(settled)
	must(other.Tag(patient, "paper", settled))
	stop(merger)
	other.shows("paper", want)
}

// anothersMerge returns a serving boat, its merge, and a second boat that has tagged that.
func anothersMerge(t *testing.T) (station, merger, tagger *testPeer, merged string) {
	f := newFleet(t, 1, 5)
	f.load(50)
	station, merger, tagger = f.stations[0], f.join("boat").serve(ServeOptions{ManualSync: true}), f.join("boat")
	merger.sync()
	own := merger.commit(put(100))
	station.commit(put(101))
	merged = must(merger.Merge(patient, []string{own, station.sync().Root}))
	eventually(t, "the boat attended", func() bool { return len(station.node.Attending()) == 1 })
	must(tagger.Tag(patient, "paper", merged))
	return station, merger, tagger, merged
}

func TestAMergeThatWasCollectedHereIsMadeAgainForATag(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*testPeer, string){
		"after a read":  func(p *testPeer, root string) { must(p.Get(patient, idOf(0), root)) },
		"after a merge": func(p *testPeer, root string) { must(p.Merge(patient, []string{root})) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, merger, boat, merged := anothersMerge(t)
			want := merger.all(merged)
			check(t, boat.Untag(patient, "paper"))
			boat.reopen(Options{Retention: brief})
			eventually(t, "the merge was collected", func() bool { boat.collect(); return boat.hasGivenUp(merged) })
			boat.collect()
			boat.restart()
			use(boat, merged)
			must(boat.Tag(patient, "paper", merged))
			stop(merger)
			if got, err := boat.ask(patient, Query{Root: "paper"}); err != nil || !slices.Equal(got, want) {
				t.Errorf("the tag has %d records of %d: %v", len(got), len(want), err)
			}
		})
	}
}

func TestAMergeCanBeSharedOnceTheStationsHaveSettledItToo(t *testing.T) {
	t.Parallel()
	station, merger, boat, merged := anothersMerge(t)
	if _, err := boat.ShareTag(patient, "all", merged); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a root that only boats have was shared: %v", err)
	}
	if settled := merger.sync().Root; settled != merged {
		t.Fatalf("the stations settled %s, and not %s", settled, merged)
	}
	station.commit(put(102))
	station.sync()
	must(boat.ShareTag(patient, "all", merged))
}
