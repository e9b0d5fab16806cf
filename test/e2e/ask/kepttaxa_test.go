package ask_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// keeperOfAMussel settles a classification and a mussel. It returns a boat that holds only what a filter keeps.
func keeperOfAMussel(t *testing.T, f *Fleet, taxa []string, kept Filter) *TestPeer {
	station := f.Stations[0]
	station.MustCommit(seen("mussel", "Mytilus edulis", 1))
	Must(station.ImportTaxa(Patient, taxaOf(taxa...), TaxaOptions{}))
	station.MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, kept))
	dropCache(boat)
	findsAtSea(t, "on sailing", boat, kept, "mussel")
	return boat
}

func findsAtSea(t *testing.T, when string, boat *TestPeer, kept Filter, want ...string) {
	t.Helper()
	lines, err := boat.Ask(core.Offline(Patient), Query{Filter: kept})
	if errors.Is(err, ErrUnreachable) {
		t.Fatalf("%s, the kept search is out of reach: %v", when, err)
	} else if err != nil || !slices.Equal(idsOf(lines), want) {
		t.Fatalf("%s, the kept search finds %q, %v; want %q", when, idsOf(lines), err, want)
	}
}

func TestAnothersPendingTaxaLeaveAKeptSearchWorking(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(2000)
	boat, other := keeperOfAMussel(t, f, animals, ofTaxon("Mollusca")), f.Join("boat")
	other.MustSync()
	Must(other.ImportTaxa(Patient, taxaOf(append(slices.Clone(animals), "10|7||Solea")...), TaxaOptions{}))
	f.CutOff(true)
	var file bytes.Buffer
	Must(other.SyncToFile(Patient, &file))
	if r := Must(boat.SyncFromFile(core.Offline(Patient), &file)); r.Commits != 1 {
		t.Fatalf("the file has %d commits", r.Commits)
	}
	findsAtSea(t, "with the other's taxa", boat, ofTaxon("Mollusca"), "mussel")
}

func TestAKeptTaxonPlacesANewName(t *testing.T) {
	t.Parallel()
	f, kept := NewFleet(t, 1, 8), Filter{BBox: West.BBox, Taxon: []string{"Mollusca"}}
	boat := keeperOfAMussel(t, f, withOtherTaxa(20_000), kept)
	f.CutOff(true)
	boat.MustCommit(seen("new", otherTaxon(9), 2))
	findsAtSea(t, "with a new name", boat, kept, "mussel", "new")
}

func TestAKeptAreaPlacesTheNamesThatWerePendingInPort(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	boat := keeperOfAMussel(t, f, withOtherTaxa(20_000), West)
	boat.MustCommit(seen("new", otherTaxon(9), 2))
	Must(boat.Keep(Patient, East))
	boat.MustCommit(seen("newer", otherTaxon(10), 2))
	Must(boat.Sync(Patient, SyncOptions{NoWait: true}))
	dropCache(boat)
	findsAtSea(t, "with pending names", boat, Filter{BBox: West.BBox, Taxon: []string{"Mollusca"}}, "mussel", "new", "newer")
}

func TestAKeepOfStatedNamesNeedsNoClassification(t *testing.T) {
	t.Parallel()
	const others = 20_000
	f, kept := NewFleet(t, 1, 8), Filter{Taxon: []string{"Mytilus"}, StatedOnly: true}
	keeperOfAMussel(t, f, withOtherTaxa(others), West)
	boat := f.Join("boat")
	boat.MustSync()
	if got := boat.Received(func() { Must(boat.Keep(Patient, kept)) }); got > others*otherTaxonBytes/4 {
		t.Errorf("the boat received %d bytes for one name", got)
	}
	dropCache(boat)
	boat.MustCommit(seen("new", "Mytilus novus", 2), seen("other", otherTaxon(9), 2))
	findsAtSea(t, "with new names", boat, kept, "mussel", "new")
}

// An earlier build kept an area with a taxon as this one keeps the area alone.
func TestASyncCompletesAnEarlierBuildsKeepAtTheSameRoot(t *testing.T) {
	t.Parallel()
	boat := keeperOfAMussel(t, NewFleet(t, 1, 8), withOtherTaxa(20_000), West)
	k := Must(boat.Core().DB.Views.Kept())[0]
	k.Filter.Taxon = []string{"Mollusca"}
	boat.Core().Note("keep/earlier", k)
	boat.MustSync()
	boat.MustCommit(seen("new", otherTaxon(9), 2))
	findsAtSea(t, "with a new name", boat, Filter(k.Filter), "mussel", "new")
}

func TestKnownBugANewNameEndsASearchByTaxonInAKeptArea(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "with a new name, the kept search is out of reach", func(t *testing.T) {
		f := NewFleet(t, 1, 8)
		boat := keeperOfAMussel(t, f, withOtherTaxa(20_000), West)
		f.CutOff(true)
		boat.MustCommit(seen("new", otherTaxon(9), 2))
		findsAtSea(t, "with a new name", boat, Filter{BBox: West.BBox, Taxon: []string{"Mollusca"}}, "mussel", "new")
	})
}

func TestKnownBugABoatsOwnPendingTaxaEndItsKeptSearch(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "with its own taxa, the kept search is out of reach", func(t *testing.T) {
		f := NewFleet(t, 1, 6)
		f.Load(2000)
		boat := keeperOfAMussel(t, f, animals, ofTaxon("Mollusca"))
		f.CutOff(true)
		Must(boat.ImportTaxa(Patient, taxaOf(append(slices.Clone(animals), "10|7||Solea")...), TaxaOptions{}))
		findsAtSea(t, "with its own taxa", boat, ofTaxon("Mollusca"), "mussel")
	})
}

func TestADryRunOfASyncWeighsTheClassification(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{Taxon: []string{"Mytilus"}}))
	Must(station.ImportTaxa(Patient, taxaOf(withOtherTaxa(20_000)...), TaxaOptions{}))
	station.MustSync()
	foretold := *Must(boat.Sync(Patient, SyncOptions{DryRun: true})).DownBytes
	if got := boat.MustSync().ReceivedBytes; got > 2*foretold || got < 50_000 {
		t.Errorf("%d bytes were foretold, and %d came", foretold, got)
	}
}
